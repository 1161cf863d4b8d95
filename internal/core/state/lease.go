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
	if dir := x.leasesAbove(kind, path); dir != nil {
		x.leasesIn(dir, true)
	}
}

// leasesAbove finds those, and returns the path's own directory in the index, or nil.
func (x *search) leasesAbove(kind format.HoldKind, path format.Path) *merkle.Node {
	dir := x.indexes[kind]
	for i := 0; dir != nil && i < len(path); i++ {
		x.leasesIn(dir, false)
		x.unbudgeted(func() { dir = x.walk.Get(dir.Children(), path[i]) })
	}
	return dir
}

// A visit is a directory of an index that a search has been through.
type visit struct {
	dir   format.Stamp // each has an ID of its own
	below bool
}

// visits has, for each, the latest cutoff among the leases that were spared there, or 0. Most searches make too few to pay for a map.
type visits struct {
	first  [16]visit
	latest [16]int64
	count  int
	others map[visit]int64
}

func (vs *visits) get(v visit) (latest int64, isVisited bool) {
	if i := slices.Index(vs.first[:vs.count], v); i >= 0 {
		return vs.latest[i], true
	}
	latest, isVisited = vs.others[v]
	return latest, isVisited
}

func (vs *visits) set(v visit, latest int64) {
	switch i := slices.Index(vs.first[:vs.count], v); {
	case i >= 0:
		vs.latest[i] = latest
	case vs.count < len(vs.first):
		vs.first[vs.count], vs.latest[vs.count] = v, latest
		vs.count++
	case vs.others == nil:
		vs.others = map[visit]int64{v: latest}
	default:
		vs.others[v] = latest
	}
}

// leasesIn finds the leases on one directory of an index, and perhaps all below it.
func (x *search) leasesIn(dir *merkle.Node, below bool) {
	v := visit{below: below}
	x.unbudgeted(func() { v.dir = EntryID(x.walk.Value(dir)) })
	latest, isVisited := x.visited.get(v)
	nothingNew := isVisited && (latest == 0 || x.passes(latest))
	if nothingNew || x.done() {
		return
	}
	x.visited.set(v, 0)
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
			latest, _ := x.visited.get(v)
			x.visited.set(v, max(latest, e.Ctime))
		default:
			x.add(id)
		}
		return !x.done()
	})
}
