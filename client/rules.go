package client

import (
	"context"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/task/history"
)

// Everyone stands for all users in a Rule.
const Everyone = "everyone"

// A Rule governs what is inside a directory, down to the next rule. Its lists
// hold names of users, names of groups after "@", and [Everyone]. A directory
// with a rule, and its ancestors, cannot be moved or removed.
type Rule struct {
	Path string
	// Writers may change what is inside. They need to be readers too.
	Writers []string
	// Readers, unless nil, makes the directory a zone: it has keys of its own,
	// which only they and the administrators get. They need to be readers of
	// the zones above too.
	Readers []string
	// Protected means that what is inside is accepted only on the word of its
	// writers, never on vouches. There can be no other rule inside.
	// Servers and colluding vouchers then cannot forge its files; that gain is one of safety, and was not
	// measured. It is off because an update there takes at least four round trips, writers take turns, and no
	// lease is granted in or above it. Turn it on for what seldom changes and must not be forged, such as release
	// keys. See journal/protected-directories.md.
	Protected bool
	// Scratch means that servers free a file's contents within hours of its being replaced or removed,
	// whatever the retention period and the snapshots say. Such a file can be copied out, but not moved out.
	// While a directory holds one, making it cease to be scratch fails with [ErrNotEmpty].
	// A cache that turns over daily then takes a few hours' writes of extra disk, and not a month's. It is off
	// because nothing there can be restored. Turn it on for what can be made again. See journal/scratch-directories.md.
	Scratch bool
}

// SetRule gives a directory a rule, or replaces the one it has. Only an empty
// directory can become a zone or protected, or cease to be private, but see [Client.MakePrivate]. If someone is
// no longer a reader, the zone gets a new key, its new names get tags that they cannot work out, and they are no longer a writer
// anywhere in it. For administrators.
func (c *Client) SetRule(ctx context.Context, rule Rule) error {
	return c.ChangeRule(ctx, rule.Path, func(r *Rule, _ bool) error {
		*r = rule
		return nil
	})
}

// ChangeRule is [Client.SetRule] for a rule that depends on the present one, which change edits in place.
// If the directory has none, exists is false. The result takes effect only on the policy that it was made
// from: if another administrator gets in first, change is called again. It must not call c.
func (c *Client) ChangeRule(ctx context.Context, dir string, change func(rule *Rule, exists bool) error) error {
	return c.changeRule(ctx, dir, change, func(_ context.Context, d *draft, next format.Rule, protected bool) error {
		err := d.putRule(next, protected)
		d.dropLostReaders(next.Path, false)
		return err
	})
}

// changeRule has put enter the changed rule into the draft.
func (c *Client) changeRule(ctx context.Context, dir string, change func(*Rule, bool) error, put func(context.Context, *draft, format.Rule, bool) error) error {
	var zones []format.Path // the directory's, if it has readers of its own
	err := c.editAsAdmin(ctx, "set rule", dir, func(d *draft) error {
		zones = nil
		at, err := c.keys.locate(ctx, d.before, dir)
		if err != nil {
			return err
		}
		old := d.ruleAt(at.tags)
		rule := Rule{Path: dir}
		if old != nil {
			rule = publicRule(d.before, old, dir)
		}
		if err := change(&rule, old != nil); err != nil {
			return err
		}
		if rule.Protected && (old == nil || old.Chain == 0) {
			if err := c.checkNames(ctx, 0, at.tags); err != nil {
				return err
			}
		}
		if !rule.Scratch {
			if err := c.checkScratchEnds(ctx, d.before, dir, at.tags); err != nil {
				return err
			}
		}
		next := format.Rule{ID: format.RuleID(len(d.Rules)), Path: at.tags, Scratch: rule.Scratch}
		if next.Writers, err = d.set(rule.Writers); err != nil {
			return err
		}
		if rule.Readers != nil {
			next.Readers = new(format.UserSet)
			if *next.Readers, err = d.set(rule.Readers); err != nil {
				return err
			}
		}
		if err := put(ctx, d, next, rule.Protected); err != nil {
			return err
		}
		if next.Readers != nil {
			zones = append(zones, next.Path)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.hideNewNames(ctx, "set rule", dir, zones...)
}

// dropLostReaders takes whoever no longer reads a directory out of the writers of its rule, unless that is new, and of every rule
// inside. Without the keys they could still destroy entries, and sign for a protected directory.
func (d *draft) dropLostReaders(dir format.Path, isNewRule bool) {
	p := d.before
	isOwn := func(r format.Rule) bool { return !r.Removed && slices.Equal(r.Path, dir) }
	at := slices.IndexFunc(d.Rules, isOwn)
	if at < 0 || d.Rules[at].Readers == nil {
		return
	}
	zone := &d.Rules[at]
	isNewRule = isNewRule || len(p.Rule(dir).Path) < len(dir)
	reads := func(u format.User) bool { return u.Admin || p.Contains(zone.Readers, u.ID) }
	lost := slices.DeleteFunc(slices.Clone(p.Users), func(u format.User) bool {
		return reads(u) || !p.Contains(p.Zone(dir).Readers, u.ID)
	})
	for i := range d.Rules {
		r := &d.Rules[i]
		stillWrites := func(u format.User) bool { return p.Contains(&r.Writers, u.ID) }
		if r.Removed || !r.Path.Within(dir) || r == zone && isNewRule || !slices.ContainsFunc(lost, stillWrites) {
			continue
		}
		if r.Writers.Everyone {
			r.Writers = *zone.Readers
			continue
		}
		// A group with a lost member gives way to the names of its other members.
		kept := format.UserSet{Groups: slices.DeleteFunc(slices.Clone(r.Writers.Groups), func(g format.GroupID) bool {
			return slices.ContainsFunc(lost, func(u format.User) bool { return slices.Contains(u.Groups, g) })
		})}
		for _, u := range p.Users {
			needsName := slices.Contains(r.Writers.Users, u.ID) || !p.Contains(&kept, u.ID)
			if stillWrites(u) && reads(u) && needsName {
				kept.Users = append(kept.Users, u.ID)
			}
		}
		r.Writers = kept
	}
}

func (d *draft) putRule(next format.Rule, protected bool) error {
	old := d.ruleAt(next.Path)
	if next.Scratch && len(next.Path) == 0 {
		return because(ErrInvalid, "the root cannot be scratch")
	}
	sameKind := old != nil && (old.Readers == nil) == (next.Readers == nil) && (old.Chain > 0) == protected
	// Apply takes a new rule only for an empty directory, and its new keys open nothing of the past.
	isOpened := sameKind && len(next.Path) > 0 && next.Readers != nil && next.Readers.Everyone && !old.Readers.Everyone
	if sameKind && !isOpened && (next.Scratch || !old.Scratch) {
		old.Writers, old.Readers = next.Writers, next.Readers
		old.Scratch = next.Scratch
		return nil
	}
	if len(next.Path) == 0 {
		return because(ErrInvalid, "the root always has readers, and cannot be protected")
	}
	if old != nil {
		old.Removed = true
	}
	if protected {
		for _, r := range d.Rules {
			next.Chain = max(next.Chain, r.Chain)
		}
		if next.Chain++; next.Chain > format.MaxProtected {
			return because(ErrInvalid, "at most %d directories can ever be protected", format.MaxProtected)
		}
	}
	d.Rules = append(d.Rules, next)
	return nil
}

// RemoveRule puts a directory back under the rule above it. For administrators.
func (c *Client) RemoveRule(ctx context.Context, path string) error {
	return c.editAsAdmin(ctx, "remove rule", path, func(d *draft) error {
		at, err := c.keys.locate(ctx, d.before, path)
		if err != nil {
			return err
		}
		switch rule := d.ruleAt(at.tags); {
		case rule == nil:
			return because(ErrNotExist, "it has no rule of its own")
		case rule.ID == 0:
			return because(ErrInvalid, "the root always has a rule")
		default:
			rule.Removed = true
		}
		if above := d.before.Rule(at.tags[:len(at.tags)-1]); above.Scratch {
			return nil
		}
		return c.checkScratchEnds(ctx, d.before, path, at.tags)
	})
}

func (d *draft) ruleAt(dir format.Path) *format.Rule {
	if rule := d.before.Rule(dir); len(rule.Path) == len(dir) {
		return &d.Rules[rule.ID]
	}
	return nil
}

func (d *draft) set(names []string) (s format.UserSet, err error) {
	for _, name := range names {
		switch group, isGroup := strings.CutPrefix(name, "@"); {
		case name == Everyone:
			s.Everyone = true
		case isGroup:
			id, err := d.group(group)
			if err != nil {
				return s, err
			}
			s.Groups = append(s.Groups, id)
		default:
			u, err := d.user(name)
			if err != nil {
				return s, err
			}
			s.Users = append(s.Users, u.ID)
		}
	}
	return s, nil
}

func namesOf(p *state.Policy, s *format.UserSet) []string {
	names := []string{}
	if s.Everyone {
		names = append(names, Everyone)
	}
	for _, id := range s.Groups {
		if int(id) < len(p.Groups) {
			names = append(names, "@"+p.Groups[id].Name)
		}
	}
	for _, id := range s.Users {
		if int(id) < len(p.Users) {
			names = append(names, p.Users[id].Name)
		}
	}
	return names
}

func publicRule(p *state.Policy, r *format.Rule, dir string) Rule {
	rule := Rule{Path: dir, Writers: namesOf(p, &r.Writers), Protected: r.Chain > 0, Scratch: r.Scratch}
	if r.Readers != nil {
		rule.Readers = namesOf(p, r.Readers)
	}
	return rule
}

// Rules returns all rules, sorted by path. A name that this device may not
// read shows as "?".
func (c *Client) Rules(ctx context.Context) ([]Rule, error) {
	p, err := c.freshPolicy(ctx)
	if err != nil {
		return nil, fail("read", "rules", err)
	}
	var rules []Rule
	for _, r := range p.Rules {
		if r.Removed {
			continue
		}
		dir, err := c.spell(ctx, p, r.Path)
		if err != nil {
			return nil, fail("read", "rules", err)
		}
		rules = append(rules, publicRule(p, &r, dir))
	}
	slices.SortFunc(rules, func(a, b Rule) int { return strings.Compare(a.Path, b.Path) })
	return rules, nil
}

// Readers returns those of what is inside dir: its rule's, or those of the nearest rule above that has any.
func (c *Client) Readers(ctx context.Context, dir string) (readers []string, err error) {
	err = c.withFreshPolicy(ctx, func(p *state.Policy) error {
		at, err := c.keys.locate(ctx, p, dir)
		if err == nil {
			readers = namesOf(p, p.Zone(at.tags).Readers)
		}
		return err
	})
	return readers, fail("read", "rules", err)
}

// HasRuleInside reports whether a directory anywhere below dir has a rule. Unlike the
// paths of [Client.Rules], it does not rest on names, which a writer can garble.
func (c *Client) HasRuleInside(ctx context.Context, dir string) (bool, error) {
	p, err := c.freshPolicy(ctx)
	if err != nil {
		return false, fail("read", "rules", err)
	}
	at, err := c.keys.locate(ctx, p, dir)
	if err != nil {
		return false, fail("read", "rules", err)
	}
	isInside := func(r format.Rule) bool { return !r.Removed && len(r.Path) > len(at.tags) && r.Path.Within(at.tags) }
	return slices.ContainsFunc(p.Rules, isInside), nil
}

// spell turns tags back into names, by reading each entry on the way.
func (c *Client) spell(ctx context.Context, p *state.Policy, tags format.Path) (string, error) {
	return history.Spell(ctx, taskClient{c}, p, tags, 0)
}
