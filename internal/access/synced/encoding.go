package synced

import (
	"encoding/binary"
	"io/fs"

	"forkguard.dev/forkguard/internal/access/synced/plan"
)

// An encoder builds a frame of the record.
type encoder []byte

// A decoder reads a frame that this device has sealed, so it is well formed.
type decoder struct{ rest []byte }

func (e *encoder) number(n uint64) { *e = binary.AppendUvarint(*e, n) }

func (d *decoder) number() uint64 {
	n, length := binary.Uvarint(d.rest)
	d.rest = d.rest[length:]
	return n
}

func (d *decoder) take(n uint64) (taken []byte) {
	taken, d.rest = d.rest[:n], d.rest[n:]
	return taken
}

func (e *encoder) flag(isSet bool) {
	if isSet {
		e.number(1)
	} else {
		e.number(0)
	}
}

func (d *decoder) flag() bool { return d.number() == 1 }

func (e *encoder) text(s string) {
	e.number(uint64(len(s)))
	*e = append(*e, s...)
}

func (d *decoder) text() string { return string(d.take(d.number())) }

func (e *encoder) set(texts map[string]bool) {
	e.number(uint64(len(texts)))
	for text := range texts {
		e.text(text)
	}
}

func (d *decoder) set(texts map[string]bool) {
	for range d.number() {
		texts[d.text()] = true
	}
}

func (e *encoder) state(s *plan.State) {
	if e.number(uint64(s.Kind)); s.Kind == plan.None {
		return
	}
	*e = append(*e, s.Sum[:]...)
	for _, n := range [...]uint64{uint64(s.Mode), s.Mark.ID, uint64(s.Mark.Size), uint64(s.Mark.ModTime), uint64(s.Mark.ChangeTime)} {
		e.number(n)
	}
	e.flag(s.Mark.Flag)
}

func (d *decoder) state() (s plan.State) {
	if s.Kind = plan.Kind(d.number()); s.Kind == plan.None {
		return s
	}
	s.Sum = [32]byte(d.take(32))
	s.Mode = fs.FileMode(d.number())
	s.Mark = plan.Mark{ID: d.number(), Size: int64(d.number()), ModTime: int64(d.number()), ChangeTime: int64(d.number()), Flag: d.flag()}
	return s
}

func (e *encoder) pair(p *plan.Pair) {
	e.state(&p[plan.Local])
	e.state(&p[plan.Saved])
}

func (d *decoder) pair() plan.Pair { return plan.Pair{d.state(), d.state()} }

func (e *encoder) swap(s *swap) {
	e.text(s.slot)
	e.text(s.path)
	e.state(&s.old)
	e.pair(&s.agreed)
	e.number(uint64(s.since))
}

func (d *decoder) swap() *swap {
	return &swap{slot: d.text(), path: d.text(), old: d.state(), agreed: d.pair(), since: int64(d.number())}
}

// isWorthKeeping reports whether anything is agreed or in doubt at or below an entry.
func isWorthKeeping(e *plan.Entry) bool {
	if e.Agreed[plan.Local].Kind != plan.None || e.Sent != nil {
		return true
	}
	for _, child := range e.Children {
		if isWorthKeeping(child) {
			return true
		}
	}
	return false
}

func (e *encoder) entry(entry *plan.Entry) {
	e.text(entry.Name)
	e.pair(&entry.Agreed)
	if e.flag(entry.Sent != nil); entry.Sent != nil {
		e.pair(entry.Sent)
	}
	var kept []*plan.Entry
	for _, child := range entry.Children {
		if isWorthKeeping(child) {
			kept = append(kept, child)
		}
	}
	e.number(uint64(len(kept)))
	for _, child := range kept {
		e.entry(child)
	}
}

func (d *decoder) entry(e *plan.Entry) {
	e.Name, e.Agreed = d.text(), d.pair()
	if d.flag() {
		e.Sent = new(d.pair())
	}
	children := make([]plan.Entry, d.number())
	e.Children = make([]*plan.Entry, len(children))
	for i := range children {
		e.Children[i] = &children[i]
		d.entry(&children[i])
	}
}
