package ledger

import (
	"errors"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/tree"
)

// An epoch that does not fit in a message could never be replayed, and would
// stop every client for good. Weight does not prevent that: a small update can
// touch large entries, or tries that their writer has made deep.
const (
	maxEpochBytes = 20 << 20
	// A lookup passes at most 128 branches, each with a stub beside it. So few
	// of these fit that their nodes cannot be too many for a client either.
	maxLookupBytes = 128*34 + 50
)

// An order is an entry that has a place.
type order struct {
	*Entry
	void bool
}

// finish ends the epoch. If it is too large it becomes several, and a structure
// that is too large by itself is void.
func (b *builder) finish(tickets []format.Hash) []*Epoch {
	if b.bound() <= maxEpochBytes || b.fits() {
		return []*Epoch{b.end(tickets)}
	}
	b.walk.Release()
	l := b.ledger
	if len(b.orders) == 1 {
		return []*Epoch{l.redo(b.before, order{b.orders[0].Entry, true}).end(tickets)}
	}
	half := len(b.orders) / 2
	made := l.redo(b.before, b.orders[:half]...).finish(nil)
	return append(made, l.redo(made[len(made)-1], b.orders[half:]...).finish(tickets)...)
}

func (l *Ledger) redo(before *Epoch, orders ...order) *builder {
	b := l.begin(before)
	for _, o := range orders {
		b.add(o.Entry, o.void)
	}
	return b
}

// bound is cheap, and never less than what fits measures.
func (b *builder) bound() int {
	var (
		lookups int
		last    format.Path
	)
	visit := func(p format.Path) {
		shared := 0
		for shared < min(len(p), len(last)) && p[shared] == last[shared] {
			shared++
		}
		lookups, last = lookups+len(p)-shared, p
	}
	for _, o := range b.orders {
		s := &o.Structure
		lookups++ // its device's record
		if s.Declares {
			lookups += 2
		}
		if s.Update.Link != nil || s.Update.Announcement != nil {
			lookups += 3
		}
		for i := range s.Update.Changes {
			if visit(s.Update.Changes[i].Path); s.Update.Changes[i].Action.Moves() {
				visit(s.Update.Changes[i].To)
			}
		}
		if s.Op == format.OpAmend {
			lookups += format.MaxProtected
			for _, r := range s.Amendment.Rules {
				visit(r.Path)
			}
		}
	}
	return sizeOf(b.Counted) + lookups*maxLookupBytes + b.walk.BytesRead()
}

// fits makes the witness, which is the same on every node.
func (b *builder) fits() bool {
	before := b.before.view()
	witness, parser := before.Witness(&b.walk), tree.NewParser()
	defer parser.Release()
	_, files := parser.Parse(witness.Files, before.Header.Files)
	_, registry := parser.Parse(witness.Registry, before.Header.Registry)
	return errors.Join(files, registry) == nil && sizeOf(b.Counted)+len(witness.Files)+len(witness.Registry) <= maxEpochBytes
}

// sizeOf returns a little more than the bytes that structures take.
func sizeOf(counted []format.Counted) (bytes int) {
	for i := range counted {
		s := &counted[i].Structure
		if bytes += 400; s.Op == format.OpAmend {
			bytes += len(codec.Encode(s.Amendment))
		}
		for j := range s.Update.Changes {
			c := &s.Update.Changes[j]
			bytes += 120 + len(format.Tag{})*(len(c.Path)+len(c.To)) + len(c.Name) + len(c.Attr.Xattrs) + len(c.Content.Secret)
		}
	}
	return bytes
}
