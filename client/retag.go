package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/secret"
)

// Every user can see the tags in a zone, and a former reader has their key. So once he has gone, new names get their tags
// from a key that he lacks. That takes a list of the names that keep theirs. See journal/hiding-new-names.md.

// retagPatience is for how long the first list is brought up to date, while writers keep changing the zone.
const retagPatience = 10 * time.Second

var (
	errTooBusy      = errors.New("it never stays unchanged for a moment: repeat this while its writers pause")
	errTooManyNames = fmt.Errorf("it has more than %d different new names", format.MaxKeptNames)
)

// hideNewNames gives new tags to the zones at or below some directories that need them. It follows
// a change that may have taken readers from those, or an interrupted one that is being repeated.
func (c *Client) hideNewNames(ctx context.Context, op, subject string, dirs ...format.Path) error {
	p, isAny := c.device.KnownPolicy(), false
	for i := range p.Rules {
		zone := &p.Rules[i]
		if !slices.ContainsFunc(dirs, zone.Path.Within) || !needsRetag(p, zone) {
			continue
		}
		err := c.retag(ctx, zone.ID)
		isAny = isAny || err == nil
		if errors.Is(err, errTooManyNames) || errors.Is(err, errTooBusy) || errors.Is(err, errNotGranted) {
			c.log.Warn("former readers of a directory can still test guesses of its new names", "rule", zone.ID, "error", err)
		} else if err != nil {
			return fail(op, subject, fmt.Errorf("that is done, but former readers can still test guesses of a directory's new names: %w", err))
		}
	}
	if !isAny {
		return nil
	}
	return fail(op, subject, c.device.OutlastKeys(ctx))
}

// needsRetag reports whether somebody may have the key of a zone's tags, and not its newest secret. An unfinished break comes first.
func needsRetag(p *state.Policy, zone *format.Rule) bool {
	if zone.ID == 0 || zone.Removed || zone.Readers == nil || p.Charter == nil || zone.IsUnfinished() {
		return false
	}
	newest := p.NewestKey(zone.ID).ID
	if last := p.LastRetag(zone); last > 0 {
		return p.Retags[last-1].Key != newest
	}
	return zone.InheritsTags() || slices.ContainsFunc(p.Keys[:newest], func(k format.ZoneKey) bool { return k.Zone == zone.ID })
}

// A nameList gathers the marks of the tags that a zone must keep.
type nameList struct {
	client *Client
	keys   *secret.Zone
	marks  map[uint32]bool
	listed map[format.Hash]bool // the trees whose names are among those
	began  time.Time            // when the first list was whole
}

func (c *Client) retag(ctx context.Context, id format.RuleID) error {
	var list *nameList
	var listedUnder uint32
	edit := func(d *draft) (err error) {
		p := d.before
		zone := &p.Rules[id]
		if !needsRetag(p, zone) {
			return nil
		}
		if list == nil || listedUnder != p.KeyVersion {
			if list, err = c.newNameList(ctx, p, zone); err != nil {
				return err
			}
			listedUnder = p.KeyVersion
		}
		retag := list.keys.Retag()
		if retag.Tree, err = list.awaitQuiet(ctx, p, zone); err != nil {
			return err
		}
		retag.Kept = slices.Sorted(maps.Keys(list.marks))
		d.Retags = append(slices.Clip(d.Retags), retag)
		d.interim = true // hideNewNames waits once for all zones
		return nil
	}
	for { // If the tree has changed meanwhile, only the directories that differ are listed again.
		if err := c.editAsAdmin(ctx, "hide", "new names", edit); !errors.Is(err, ErrNotEmpty) {
			return err
		}
	}
}

// newNameList begins with the paths of rules, which must hold even if a name on them is false, and those
// of tokens, whose jobs use these tags even for a directory that they make again.
func (c *Client) newNameList(ctx context.Context, p *state.Policy, zone *format.Rule) (*nameList, error) {
	keys, err := c.keys.entryKeys(ctx, p, zone)
	if err == nil && (keys == nil || !keys.Holds(p.NewestKey(zone.ID))) {
		err = errNotGranted
	}
	if err != nil {
		return nil, err
	}
	list := &nameList{client: c, keys: keys, marks: map[uint32]bool{}, listed: map[format.Hash]bool{}}
	keep := func(dir format.Path) {
		for i := len(zone.Path); i < len(dir) && dir.Within(zone.Path); i++ {
			list.marks[dir[i].Mark()] = true
		}
	}
	for _, r := range p.Rules {
		if !r.Removed {
			keep(r.Path)
		}
	}
	for users := range slices.Chunk(p.Users, usersPerRead) {
		if !c.device.HasHadTokens() {
			break
		}
		grants, _, err := c.listedTokens(ctx, users)
		if err != nil {
			return nil, err
		}
		for _, t := range grants {
			for _, dir := range t.Dirs {
				keep(dir)
			}
		}
	}
	return list, nil
}

// awaitQuiet updates the list until the zone's tree is twice the same, since each amendment that fails would stay in the history.
func (l *nameList) awaitQuiet(ctx context.Context, p *state.Policy, zone *format.Rule) (format.Hash, error) {
	last, err := l.update(ctx, p, zone)
	if l.began.IsZero() {
		l.began = time.Now()
	}
	for err == nil && time.Since(l.began) < retagPatience {
		var tree format.Hash
		if tree, err = l.update(ctx, p, zone); tree == last {
			return tree, err
		}
		last = tree
	}
	return last, cmp.Or(err, errTooBusy)
}

// update adds the names that the zone has now, and returns its tree.
func (l *nameList) update(ctx context.Context, p *state.Policy, zone *format.Rule) (tree format.Hash, err error) {
	view, err := l.client.View(ctx)
	if err != nil {
		return tree, err
	}
	walk := view.newWalk(false)
	walk.Visit = func(dir format.Path, child *state.Child) bool {
		l.client.activity.NoteVerified()
		if name, err := l.keys.DecryptName(child.Entry.Name, child.Tag); err == nil && l.keys.NeedsKeeping(name) {
			l.marks[child.Tag.Mark()] = true
		}
		isDue := child.Entry.Kind == format.Dir && !l.listed[child.Tree] && len(l.marks) <= format.MaxKeptNames
		return isDue && p.Zone(append(slices.Clip(dir), child.Tag)).ID == zone.ID
	}
	var listed []format.Hash
	walk.Listed = func(dir format.Path, hash format.Hash) {
		if listed = append(listed, hash); len(dir) == len(zone.Path) {
			tree = hash
		}
	}
	if err := walk.Run(ctx, zone.Path); err != nil {
		return tree, err
	}
	if len(l.marks) > format.MaxKeptNames {
		return tree, errTooManyNames
	}
	for _, hash := range listed {
		l.listed[hash] = true
	}
	return tree, nil
}
