package forest

import (
	"bytes"
	"errors"
	"math"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/tree"
)

// ErrGone means that a version was closed before a walk could lease it.
var ErrGone = errors.New("that state has just left memory")

// A Version is the tries as one commit left them. It is safe for concurrent use.
type Version struct {
	// Roots are stubs, or nil. They open until the version is closed.
	Roots [2]*tree.Node

	number uint64
	chunks chunks
	fading atomic.Bool
	leases atomic.Int64 // negative once it is closed
}

// Fading reports whether v is closed, or soon will be.
func (v *Version) Fading() bool { return v.fading.Load() }

func (v *Version) lease() bool { return v.leases.Add(1) > 0 }

// End ends a lease.
func (v *Version) End() { v.leases.Add(-1) }

func (v *Version) close() bool { return v.leases.CompareAndSwap(0, math.MinInt64/2) }

// holdFor leases v until a borrowed room is released.
func (v *Version) holdFor(room *tree.Room) bool {
	if room.Holds(v) {
		return true
	}
	if !room.Borrowed() || !v.lease() {
		return false
	}
	room.Hold(v)
	return true
}

// read returns a record that is good for as long as a room's nodes are.
func (v *Version) read(room *tree.Room, r ref) ([]byte, error) {
	if v.holdFor(room) {
		return v.chunks.record(r), nil
	}
	if !v.lease() {
		return nil, ErrGone
	}
	defer v.End()
	return bytes.Clone(v.chunks.record(r)), nil
}

// Open makes v a tree.Source.
func (v *Version) Open(room *tree.Room, stub *tree.Node, depth int) error {
	r := ref(stub.Ref())
	record, err := v.read(room, r)
	switch {
	case err != nil:
		return err
	case r.form() == formBranch:
		stub.BecomeBranch(v.follow(room, record), v.follow(room, record[linkBytes:]))
	case r.form() == formDir:
		closed := room.Stub(linkHash(record[linkBytes:]), nil, 0)
		stub.BecomeDir([tagBytes]byte(record[dirTag:]), record[dirValue:], closed, v.follow(room, record))
	default:
		var leaves [packLeaves]*tree.Node
		for i := range r.form() {
			tag, value, rest := cutLeaf(record)
			leaves[i], record = room.Leaf(tag, value), rest
		}
		stub.Become(room.Build(leaves[:r.form()], depth))
	}
	return nil
}

// Run makes v a tree.Runner.
func (v *Version) Run(room *tree.Room, stub *tree.Node, depth int, tag format.Tag) (*tree.Node, int) {
	r := ref(stub.Ref())
	if r.form() != formBranch || !v.holdFor(room) {
		return stub, depth
	}
	for ; ; depth++ {
		link := v.chunks.record(r)[side(&tag, depth)*linkBytes:]
		if r = linkRef(link); r.form() != formBranch {
			return v.follow(room, link), depth + 1
		}
	}
}

// Beside goes with Run.
func (v *Version) Beside(stub *tree.Node, depth int, tag format.Tag, hashes []*format.Hash) {
	r := ref(stub.Ref())
	for i := range hashes {
		record, way := v.chunks.record(r), side(&tag, depth+i)
		hashes[i], r = linkHash(record[(1-way)*linkBytes:]), linkRef(record[way*linkBytes:])
	}
}

func (v *Version) follow(room *tree.Room, link []byte) *tree.Node {
	return room.Stub(linkHash(link), v, uint64(linkRef(link)))
}
