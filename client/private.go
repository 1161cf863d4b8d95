package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/task/history"
)

// A HiddenPast says who can still decrypt what a private directory held before it was private. Besides Readers, those
// are its own readers' present devices, all administrators, and any token that has had its keys or those of Zones.
type HiddenPast struct {
	// Zones are the directories above whose keys it has had, outermost first. Later devices and tokens get none of their past from that time either.
	Zones []string
	// Readers have had those keys, its own or those of a zone inside it, and do not read it now. Leavers are among them.
	// Each is a user or, if the user still reads it, a "user/device" that does not.
	Readers []string
	// HadKeys says that it, or a directory in it, had keys of its own already. Their later readers can read that part of the past.
	HadKeys bool
}

// MakePrivate is [Client.ChangeRule] that can give readers of its own to a directory which has, or has had, files. It then hides the
// directory's past as [Client.HidePast] does. It returns nil if there was nothing to hide. Others go on working meanwhile.
// If it is interrupted, repeat it. A file in the directory must have no hard link outside. For administrators.
func (c *Client) MakePrivate(ctx context.Context, dir string, change func(rule *Rule, exists bool) error) (*HiddenPast, error) {
	step := privateStep{client: c, dir: dir}
	for {
		err := c.changeRule(ctx, dir, change, step.put)
		switch {
		case errors.Is(err, errUnfinished) && step.next == afterOtherBreaks:
			if err := c.finishBreaks(ctx); err != nil {
				return nil, fail("set rule", dir, err)
			}
		case errors.Is(err, ErrNotEmpty) && step.next == againIfFilled, err == nil && step.next == again:
		case err != nil:
			return nil, err
		default:
			return c.finishHiding(ctx, dir, step.past)
		}
	}
}

// HidePast keeps what a directory held before it had readers of its own from every device and token that comes later,
// but for administrators'. That takes new keys for each zone above under whose keys it has held anything, so they get none of that zone's other past either, and each of
// its entries is encrypted again. It returns nil if there is none. No contents are uploaded, and no entry's ID, version, writer or times change.
// Until it has finished, that zone can get no new readers or tokens. If it is interrupted, repeat it. For administrators.
func (c *Client) HidePast(ctx context.Context, dir string) (*HiddenPast, error) {
	const op = "hide the past of"
	if err := c.finishBreaks(ctx); err != nil {
		return nil, fail(op, dir, err)
	}
	var past history.Past
	err := c.editAsAdmin(ctx, op, dir, func(d *draft) error {
		at, err := c.keys.locate(ctx, d.before, dir)
		if err != nil {
			return err
		}
		if rule := d.ruleAt(at.tags); rule == nil || rule.Readers == nil || rule.ID == 0 {
			return because(ErrInvalid, "it has no readers of its own: giving it some hides its past too")
		}
		if past, err = history.PastOf(ctx, taskClient{c}, d.before, dir, at.tags); err != nil {
			return err
		}
		return d.breakZones(past.Outer)
	})
	if err != nil {
		return nil, err
	}
	if len(past.Outer) == 0 {
		return nil, nil
	}
	return c.finishHiding(ctx, dir, past)
}

// breakZones gives those that are open a break.
func (d *draft) breakZones(zones []history.OuterZone) error {
	for _, zone := range zones {
		switch {
		case !zone.IsOpen:
			continue
		case d.Charter == nil:
			return errNoRootKeys
		case slices.ContainsFunc(d.before.Rules, func(r format.Rule) bool { return r.IsUnfinished() }):
			return errUnfinished
		}
		d.breaking = append(d.breaking, zone.ID)
	}
	return nil
}

// finishHiding follows the amendment that began to hide a directory's past. If that is empty, an interrupted call may have.
func (c *Client) finishHiding(ctx context.Context, dir string, past history.Past) (*HiddenPast, error) {
	p := c.device.KnownPolicy()
	at, err := c.keys.locate(ctx, p, dir)
	if err != nil || len(at.tags) == 0 || len(p.Zone(at.tags).Path) < len(at.tags) {
		return nil, fail("set rule", dir, err)
	}
	isUnfinished := slices.ContainsFunc(p.Rules, func(r format.Rule) bool { return r.IsUnfinished() && at.tags.Within(r.Path) })
	if past.IsEmpty() && isUnfinished {
		past, err = history.PastOf(ctx, taskClient{c}, p, dir, at.tags)
		past.UnderOwnKeys = past.UnderOwnKeys && !p.Zone(at.tags).InheritsTags()
	}
	if err == nil && isUnfinished {
		err = c.finishBreaks(ctx)
	}
	if err != nil {
		return nil, fail("hide the past of", dir, fmt.Errorf("it has its readers, but that is not finished until it is repeated: %w", err))
	}
	if past.IsEmpty() {
		return nil, nil
	}
	hidden, err := c.hiddenPast(ctx, dir, at.tags, past)
	return hidden, fail("name the former readers of", dir, err)
}

func (c *Client) hiddenPast(ctx context.Context, dir string, tags format.Path, past history.Past) (*HiddenPast, error) {
	p := c.device.KnownPolicy()
	amendments, err := c.device.LocalAmendments(ctx, p)
	if err != nil {
		return nil, err
	}
	names, _ := split(dir) // it has been located
	own, hidden := p.Zone(tags), new(HiddenPast)
	devices := map[format.DeviceID]bool{}
	for _, zone := range past.Outer {
		outer := &p.Rules[zone.ID]
		hidden.Zones = append(hidden.Zones, "/"+strings.Join(names[:len(outer.Path)], "/"))
		maps.Copy(devices, everReaders(amendments, zone.ID, chainStart(outer)))
	}
	for _, r := range p.Rules {
		if r.Readers != nil && r.Path.Within(tags) && (r.ID != own.ID || past.UnderOwnKeys) {
			hidden.HadKeys = hidden.HadKeys || !r.Removed
			maps.Copy(devices, everReaders(amendments, r.ID, format.KeyID(len(p.Keys))))
		}
	}
	hidden.Readers = namesBeyond(p, devices, audienceOf(p, own))
	return hidden, nil
}

// A privateStep is one amendment of MakePrivate.
type privateStep struct {
	client      *Client
	dir         string
	past        history.Past
	next        nextStep
	hasMadeRule bool // in an earlier step
}

type nextStep int

const (
	lastStep nextStep = iota
	again
	againIfFilled
	afterOtherBreaks
)

// put is draft.putRule that also sees to the directory's entries and to its past.
func (s *privateStep) put(ctx context.Context, d *draft, next format.Rule, protected bool) error {
	err := s.putRule(ctx, d, next, protected)
	d.dropLostReaders(next.Path, s.hasMadeRule)
	return err
}

func (s *privateStep) putRule(ctx context.Context, d *draft, next format.Rule, protected bool) error {
	s.past, s.next = history.Past{}, lastStep
	old := d.ruleAt(next.Path)
	becomesPrivate := next.Readers != nil && !next.Readers.Everyone && (old == nil || old.Readers == nil || old.Readers.Everyone)
	if !becomesPrivate || len(next.Path) == 0 {
		return d.putRule(next, protected)
	}
	if old != nil && old.Readers != nil { // it has keys of its own already
		return s.putAndHide(ctx, d, next, protected)
	}
	view, err := s.client.ViewOf(ctx, s.dir)
	if err != nil {
		return err
	}
	info, err := view.Stat(ctx, s.dir)
	switch {
	case errors.Is(err, ErrNotExist), errors.Is(err, ErrNotDir), err == nil && !info.IsDir():
		return d.putRule(next, protected) // which apply refuses
	case err != nil:
		return err
	case info.Tree == [32]byte{}:
		s.next = againIfFilled
		return s.putAndHide(ctx, d, next, protected)
	case d.Charter == nil:
		return errNoRootKeys
	case protected != (old != nil && old.Protects()) || old != nil && old.Scratch && !next.Scratch:
		return because(ErrNotEmpty, "%v: it can get readers of its own, but not also another protection, or cease to be scratch", ErrNotEmpty)
	}
	if info.holdsLinks {
		if err := view.checkLinksInside(ctx, next.Path); err != nil {
			return err
		}
	}
	if old == nil { // No hard link can be made across a rule, so the next step's check holds for good.
		s.next, s.hasMadeRule = again, true
		next.Readers = nil
		return d.putRule(next, false)
	}
	old.Writers, old.Readers, old.Scratch = next.Writers, next.Readers, next.Scratch
	return s.hide(ctx, d, next.Path, true)
}

func (s *privateStep) putAndHide(ctx context.Context, d *draft, next format.Rule, protected bool) error {
	if err := d.putRule(next, protected); err != nil {
		return err
	}
	return s.hide(ctx, d, next.Path, false)
}

// hide has the zones get a break that need one. A directory inherits its tags by that of the zone above, which so needs one in any case.
func (s *privateStep) hide(ctx context.Context, d *draft, dir format.Path, inherits bool) (err error) {
	if s.past, err = history.PastOf(ctx, taskClient{s.client}, d.before, s.dir, dir); err != nil {
		return err
	}
	if above := d.before.Zone(dir).ID; inherits {
		s.past.Outer = append(slices.DeleteFunc(s.past.Outer, func(z history.OuterZone) bool { return z.ID == above }), history.OuterZone{ID: above, IsOpen: true})
	}
	err = d.breakZones(s.past.Outer)
	if err == errUnfinished {
		s.next = afterOtherBreaks
	}
	return err
}

// checkLinksInside refuses a directory in which a file has a name outside, as no file can be under two zones' keys.
func (v *View) checkLinksInside(ctx context.Context, dir format.Path) error {
	type file struct {
		path    format.Path
		missing int
	}
	files := map[format.Stamp]*file{}
	err := v.walkTags(ctx, dir, func(dir format.Path, child *state.Child) bool {
		if e := &child.Entry; e.Names > 0 {
			if files[e.ID] == nil {
				files[e.ID] = &file{append(slices.Clip(dir), child.Tag), int(e.Names)}
			}
			files[e.ID].missing--
		}
		return child.Entry.Linked > 0
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(files, func(_ format.Stamp, f *file) bool { return f.missing <= 0 })
	if len(files) == 0 {
		return nil
	}
	first := files[slices.Min(slices.Collect(maps.Keys(files)))]
	name, err := history.Spell(ctx, taskClient{v.client}, v.client.device.KnownPolicy(), first.path, v.epoch)
	if err != nil {
		return err
	}
	return because(ErrCrossZone, "%d of its files, such as %q, have hard links outside it, which would stay readable: "+
		"remove those links, or replace the files by copies", len(files), name)
}
