package state

import (
	"bytes"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// Each kind of lease has an index in the registry: a tree with the shape of the
// files, but with only the directories that lead to leases. A lease is a plain
// leaf in its directory there. So an update far from any lease looks at little.

var indexTags = [...]format.Tag{
	format.SharedLease:    recordTag('s', 0, 0),
	format.ExclusiveLease: recordTag('x', 0, 0),
}

// lastName is the tag that the plain leaves of a directory come after.
var lastName = format.Tag(bytes.Repeat([]byte{0xff}, len(format.Tag{}))).Name()

// Leasable reports whether a directory may be leased. Nothing in a protected
// directory may rest on vouches, as a lease does.
func (p *Policy) Leasable(dir format.Path) bool {
	overlaps := func(r format.Rule) bool { return r.Protects() && (r.Path.Within(dir) || dir.Within(r.Path)) }
	return len(dir) <= format.MaxLeaseDepth && !slices.ContainsFunc(p.Rules, overlaps)
}

// leaseLeaf returns a lease as an index holds it: an empty file named by its HoldID, with any cutoff as its Ctime.
// A node stores the indexes like directories, and expects only entries in those.
func leaseLeaf(id format.HoldID, cutoff int64) *merkle.Node {
	return merkle.Leaf(holdTag(id).File(), codec.Encode(&format.Entry{Name: codec.Encode(&id), Ctime: cutoff}))
}

// indexLease puts a lease's leaf into its index, or removes it if leaf is nil.
// New directories of the index take their IDs from stamp on.
func (e *EpochBuilder) indexLease(h *hold, id format.HoldID, leaf *merkle.Node, stamp format.Stamp) {
	path := slices.Concat(format.Path{indexTags[h.kind]}, h.path, format.Path{holdTag(id).File()})
	e.Registry = setInIndex(e.walk, e.Registry, path, leaf, stamp)
}

func setInIndex(w *merkle.Walk, dir *merkle.Node, path format.Path, leaf *merkle.Node, stamp format.Stamp) *merkle.Node {
	tag := path[0]
	if len(path) == 1 {
		return w.Set(dir, tag, leaf)
	}
	next := w.Get(dir, tag)
	if next == nil {
		// A node stores a directory's children under the ID in its entry.
		next = merkle.Dir(tag, codec.Encode(&format.Entry{Kind: format.Dir, ID: stamp}), nil)
	}
	children := setInIndex(w, next.Children(), path[1:], leaf, stamp+1)
	if children == nil {
		return w.Set(dir, tag, nil)
	}
	return w.Set(dir, tag, w.WithChildren(next, children))
}

// change finds the leases that a change could make false.
func (x *search) change(c *format.Change) {
	isOutOfScope := !x.Policy.tokenAllows(tokenOf(x.by), c)
	if c.Action == format.Check || isOutOfScope || x.done() {
		return
	}
	if c.Action == format.MakeDir || c.Action == format.EnsureDir {
		// If an earlier change has removed the directory, that one meets the leases.
		var status format.Status
		x.unbudgeted(func() { _, status = descend(x.walk, x.Files, c.Path, nil) })
		if status == format.OK {
			return
		}
	}
	mayChange := x.Policy.MayWrite
	if c.Action == format.Reencrypt {
		mayChange = x.Policy.mayReencrypt
	}
	for _, path := range [...]format.Path{c.Path, c.To} {
		if len(path) > 0 && mayChange(x.by.Principal(), x.Policy.Rule(path[:len(path)-1])) {
			x.changed = changedPath{action: c.Action, path: path}
			x.leases(format.SharedLease, path)
			x.changed = changedPath{}
			x.leases(format.ExclusiveLease, path)
		}
	}
}

// leases finds those of a kind that are above, at or below a path.
func (x *search) leases(kind format.HoldKind, path format.Path) {
	dir := x.indexes[kind]
	for _, tag := range path {
		if dir == nil {
			return
		}
		x.leasesIn(dir, false)
		x.unbudgeted(func() { dir = x.walk.Get(dir.Children(), tag) })
	}
	if dir != nil {
		x.leasesIn(dir, true)
	}
}

// A visit is a directory of an index that a search has been through.
type visit struct {
	dir   string // its entry, which has an ID of its own
	below bool
}

// leasesIn finds the leases on one directory of an index, and perhaps all below it.
func (x *search) leasesIn(dir *merkle.Node, below bool) {
	v := visit{below: below}
	x.unbudgeted(func() { v.dir = string(x.walk.Value(dir)) })
	latest, isVisited := x.visited[v]
	nothingNew := isVisited && (latest == 0 || x.passes(latest))
	if nothingNew || x.done() {
		return
	}
	if x.visited == nil {
		x.visited = map[visit]int64{}
	}
	x.visited[v] = 0
	after := &lastName
	if below {
		after = nil
	}
	x.walk.Range(dir.Children(), after, func(leaf *merkle.Node, value []byte) bool {
		var id format.HoldID
		e := decodeEntry(value)
		switch {
		case leaf.IsDir():
			x.leasesIn(leaf, true)
		case codec.Decode(e.Name, &id) != nil: // only in a state that no replay would accept
		case x.isOwn(id):
		case e.Ctime > 0 && !below && x.spare(e.Ctime):
			x.visited[v] = max(x.visited[v], e.Ctime)
		default:
			x.add(id)
		}
		return !x.done()
	})
}
