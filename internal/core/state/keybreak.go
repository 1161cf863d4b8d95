package state

import (
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// A directory that has entries becomes a zone with a break in its keys, and the zone above gets one too. While a break is
// unfinished, administrators encrypt the zone's entries again. That leaves their tags, IDs, versions and times as they are,
// so paths, conditions, locks and logs are not affected. See journal/making-a-directory-private.md.

// mayChangeKeys reports whether a rule's readers and break may follow those that it had.
func mayChangeKeys(old, r *format.Rule) bool {
	switch {
	case old.Readers == nil:
		return r.Readers == nil || r.InheritsTags()
	case r.Readers == nil, old.InheritsTags() != r.InheritsTags():
		return false
	case old.Break == nil:
		return true
	}
	return r.Break != nil && r.Break.Since >= old.Break.Since && (!r.Break.Inherited || r.Break.Tags == old.Break.Tags && r.Break.Retag == old.Break.Retag)
}

// changesBreak reports whether an edit gives a rule another break than it has.
func (p *Policy) changesBreak(r *format.Rule) bool {
	if r.Break == nil {
		return false
	}
	return int(r.ID) >= len(p.Rules) || p.Rules[r.ID].Break == nil || *p.Rules[r.ID].Break != *r.Break
}

func (p *Policy) checkBreak(r *format.Rule) error {
	b := r.Break
	switch {
	case b == nil:
		return nil
	case p.Settings.Apply < format.ApplyLeavers:
		return errors.New("no keys can have a break under this version of apply")
	case r.Readers == nil, b.Inherited && len(r.Path) == 0, int(b.Since) >= len(p.Keys) || p.Keys[b.Since].Zone != r.ID:
		return errors.New("a break must begin at a key of its zone")
	case int(b.Retag) > len(p.Retags):
		return errors.New("a zone cannot inherit tags that do not exist")
	case b.Unfinished && (b.Former >= b.Since || !p.MayHoldKeysOf(r, p.Keys[b.Former].Zone)):
		return errors.New("a break must follow an earlier key of its entries")
	}
	return nil
}

// MayHoldKeysOf reports whether an entry of a zone can ever have been under the keys of another.
func (p *Policy) MayHoldKeysOf(zone *format.Rule, other format.RuleID) bool {
	return zone.ID == other || slices.Contains(p.FormerZones(zone), other)
}

// FormerZones returns the zones that the entries of one were in before it became a zone, innermost first.
func (p *Policy) FormerZones(zone *format.Rule) (former []format.RuleID) {
	for zone.InheritsTags() && len(zone.Path) > 0 {
		zone = p.Zone(zone.Path[:len(zone.Path)-1])
		former = append(former, zone.ID)
	}
	return former
}

// mayReencrypt reports whether a device may encrypt again what a rule governs.
func (p *Policy) mayReencrypt(id format.DeviceID, r *format.Rule) bool {
	return p.Zone(r.Path).IsUnfinished() && p.Administers(id)
}

// mayLink reports whether a device may add to the chain of a protected directory.
func (p *Policy) mayLink(id format.DeviceID, r *format.Rule) bool {
	return p.MayWrite(id, r) || p.mayReencrypt(id, r)
}

// reencrypt passes over an entry that is gone, and over a ciphertext that a writer has replaced
// meanwhile. So busy writers fail no update. The administrator looks again at what is left.
func (ed *editor) reencrypt(c *format.Change) format.Status {
	if len(c.Path) == 0 {
		return format.Invalid
	}
	rule := ed.ruleOf(c.Path)
	if ed.token != nil || !ed.policy.mayReencrypt(ed.stamp.Device(), rule) {
		return format.Denied
	}
	if status := ed.confine(rule); status != format.OK {
		return status
	}
	leaf, _ := ed.find(c.Path)
	if leaf == nil {
		return format.OK
	}
	e := decodeEntry(ed.walk.Value(leaf))
	if len(c.Name) > 0 {
		e.Name = c.Name
	}
	if len(c.Content.Secret) > 0 && format.CiphertextMark(e.Content.Secret) == c.Replaced.Secret {
		e.Content.Secret = c.Content.Secret
	}
	if len(c.Attr.Xattrs) > 0 && format.CiphertextMark(e.Xattrs) == c.Replaced.Xattrs {
		e.Xattrs = c.Attr.Xattrs
	}
	value := encodeEntry(ed.walk, &e)
	next := merkle.Leaf(leaf.Tag(), value)
	if leaf.IsDir() {
		next = merkle.Dir(leaf.Tag(), value, leaf.Children())
	}
	ed.store(c.Path, placement{tag: leaf.Tag(), leaf: next}) // no quota's usage changes
	return format.OK
}
