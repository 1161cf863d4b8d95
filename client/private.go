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
)

// A HiddenPast says who can still decrypt what a private directory held before it was private. Besides Readers, those
// are its own readers' present devices, all administrators, and any device or token that has ever had the keys of Zone.
type HiddenPast struct {
	// Zone is the directory above whose keys it had. Later devices and tokens get none of that directory's past either.
	Zone string
	// Readers are the users who read Zone now, and not the private directory.
	Readers []string
}

// MakePrivate is [Client.ChangeRule] that can give readers of its own to a directory which has, or has had, files. It then hides the
// directory's past as [Client.HidePast] does. It returns nil if there was nothing to hide. Others go on working meanwhile.
// If it is interrupted, repeat it. A file in the directory must have no hard link outside. For administrators.
func (c *Client) MakePrivate(ctx context.Context, dir string, change func(rule *Rule, exists bool) error) (*HiddenPast, error) {
	for {
		step := privateStep{client: c, dir: dir}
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
			return c.finishHiding(ctx, dir, step.hasBreak)
		}
	}
}

// HidePast keeps what a directory held before it had readers of its own from every device and token that comes later,
// but for administrators'. That takes new keys for the zone above, so they get none of its other past either, and each of
// its entries is encrypted again. No contents are uploaded, and no entry's ID, version, writer or times change.
// Until it has finished, that zone can get no new readers or tokens. If it is interrupted, repeat it. For administrators.
func (c *Client) HidePast(ctx context.Context, dir string) (*HiddenPast, error) {
	const op = "hide the past of"
	if err := c.finishBreaks(ctx); err != nil {
		return nil, fail(op, dir, err)
	}
	err := c.editAsAdmin(ctx, op, dir, func(d *draft) error {
		at, err := c.keys.locate(ctx, d.before, dir)
		if err != nil {
			return err
		}
		if rule := d.ruleAt(at.tags); rule == nil || rule.Readers == nil || rule.ID == 0 {
			return because(ErrInvalid, "it has no readers of its own: giving it some hides its past too")
		}
		return d.breakAbove(at.tags)
	})
	if err != nil {
		return nil, err
	}
	return c.finishHiding(ctx, dir, true)
}

// breakAbove has the keys of the zone that holds a directory's entry get a break.
func (d *draft) breakAbove(dir format.Path) error {
	switch {
	case d.Charter == nil:
		return errNoRootKeys
	case slices.ContainsFunc(d.Rules, func(r format.Rule) bool { return r.IsUnfinished() }):
		return errUnfinished
	}
	d.breaking = append(d.breaking, d.before.Zone(dir[:len(dir)-1]).ID)
	return nil
}

// finishHiding follows the amendment that began to hide a directory's past, be that this call's or an interrupted one's.
func (c *Client) finishHiding(ctx context.Context, dir string, hasBegun bool) (*HiddenPast, error) {
	p := c.device.KnownPolicy()
	at, err := c.keys.locate(ctx, p, dir)
	if err != nil || len(at.tags) == 0 || len(p.Zone(at.tags).Path) < len(at.tags) {
		return nil, fail("set rule", dir, err)
	}
	if !hasBegun && !p.Zone(at.tags[:len(at.tags)-1]).IsUnfinished() {
		return nil, nil
	}
	if err := c.finishBreaks(ctx); err != nil {
		return nil, fail("hide the past of", dir, fmt.Errorf("it has its readers, but that is not finished until it is repeated: %w", err))
	}
	return hiddenPast(c.device.KnownPolicy(), dir, at.tags), c.hideNewNames(ctx, "set rule", dir, p.Zone(at.tags).ID)
}

func hiddenPast(p *state.Policy, dir string, tags format.Path) *HiddenPast {
	own, above := p.Zone(tags), p.Zone(tags[:len(tags)-1])
	names, _ := split(dir) // it has been located
	hidden := &HiddenPast{Zone: "/" + strings.Join(names[:len(above.Path)], "/")}
	for i := range p.Devices {
		if d := &p.Devices[i]; mayRead(p, above, d) && !mayRead(p, own, d) {
			hidden.Readers = append(hidden.Readers, p.Users[d.User].Name)
		}
	}
	slices.Sort(hidden.Readers)
	hidden.Readers = slices.Compact(hidden.Readers)
	return hidden
}

// A privateStep is one amendment of MakePrivate.
type privateStep struct {
	client   *Client
	dir      string
	hasBreak bool
	next     nextStep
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
	s.hasBreak, s.next = false, lastStep
	old := d.ruleAt(next.Path)
	becomesPrivate := next.Readers != nil && !next.Readers.Everyone && (old == nil || old.Readers == nil)
	if !becomesPrivate {
		return d.putRule(next, protected)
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
		return s.putOnEmpty(ctx, d, next, protected)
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
		s.next = again
		next.Readers = nil
		return d.putRule(next, false)
	}
	old.Writers, old.Readers, old.Scratch = next.Writers, next.Readers, next.Scratch
	return s.breakAbove(d, next.Path)
}

func (s *privateStep) putOnEmpty(ctx context.Context, d *draft, next format.Rule, protected bool) error {
	s.next = againIfFilled
	if err := d.putRule(next, protected); err != nil {
		return err
	}
	hadFiles, err := s.client.mayHaveHadFiles(ctx, s.dir, map[string]bool{})
	if err != nil || !hadFiles {
		return err
	}
	return s.breakAbove(d, next.Path)
}

func (s *privateStep) breakAbove(d *draft, dir format.Path) error {
	err := d.breakAbove(dir)
	if err == errUnfinished {
		s.next = afterOtherBreaks
	}
	s.hasBreak = err == nil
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
	name, err := v.client.spellAt(ctx, v.client.device.KnownPolicy(), first.path, v.epoch)
	if err != nil {
		return err
	}
	return because(ErrCrossZone, "%d of its files, such as %q, have hard links outside it, which would stay readable: "+
		"remove those links, or replace the files by copies", len(files), name)
}
