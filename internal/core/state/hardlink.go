package state

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// A file with several names has a whole copy of its entry under each, and a change
// through one name rewrites them all. So no query follows a pointer, and a directory's
// hash still covers everything that can be read below it.
//
// Only apply has to find the other names, and the registry tells it where they are:
// see location.go. A directory's Linked count leads the other way, from a tree that
// is being removed to the linked files in it.
//
// One change can reach many names, so the meter is read before each of them.

// A name is one of the names of a file, with its copy of the entry.
type name struct {
	location
	path  format.Path
	entry format.Entry
	isNew bool // its directory does not hold it yet
}

func (ed *editor) hardLink(c *format.Change, leaf *merkle.Node, e *format.Entry) format.Status {
	target, status := ed.find(c.To)
	switch {
	case status != format.OK:
		return status
	case target != nil:
		return format.Exists
	case leaf.IsDir():
		return format.IsDir
	case ed.ruleOf(c.Path) != ed.ruleOf(c.To):
		return format.CrossZone
	case e.Names >= format.MaxNames:
		return format.TooManyNames
	}
	if status := ed.permit(c.To); status != format.OK {
		return status
	}
	names, status := ed.names(c.Path, e)
	if status != format.OK {
		return status
	}
	if e.Names == 0 {
		status = ed.countLinked(c.Path, 1)
	}
	status = cmp.Or(status, ed.countLinked(c.To, 1))
	if status != format.OK {
		return status
	}
	added := name{location: ed.locate(c.To), path: c.To, entry: *e, isNew: true}
	added.entry.Name = c.Name
	ed.setVersion(&added.entry)
	return ed.setNames(e.ID, append(names, added))
}

// ruleOf returns the rule that governs the entry at a path.
func (ed *editor) ruleOf(path format.Path) *format.Rule {
	parent, _ := split(path)
	return ed.policy.Rule(parent)
}

// movesLinkAcrossRules reports whether a rename of e would take a name of a linked file under another
// rule. Writers of its other names might then lose the right to write it.
func (ed *editor) movesLinkAcrossRules(c *format.Change, e *format.Entry) bool {
	isLinked := e.Names > 0 || e.Linked > 0
	return isLinked && ed.policy.Settings.Apply >= format.ApplyConfinedLinks && ed.ruleOf(c.Path) != ed.ruleOf(c.To)
}

// names returns all the names of the file whose entry at a path is e.
//
// In a protected directory the entries are signed by a writer, but the registry rests
// on vouches. So its list counts only if it leads to as many distinct copies in that
// directory as the entry says there are.
func (ed *editor) names(path format.Path, e *format.Entry) ([]name, format.Status) {
	if ed.overBudget() {
		return nil, format.TooLarge
	}
	if e.Names == 0 {
		return []name{{location: ed.locate(path), path: path, entry: *e}}, format.OK
	}
	if ed.following != nil {
		return searchNames(ed.root, *ed.following, e)
	}
	locations := ed.records.locations(ed.walk, e.ID)
	if len(locations) != int(e.Names) {
		return nil, format.Invalid
	}
	chain := ed.ruleOf(path).Chain
	if chain == 0 {
		locations = slices.DeleteFunc(locations, location.isDetached)
	}
	names := make([]name, 0, len(locations))
	seen := map[string]bool{}
	for _, at := range locations {
		n, status := ed.nameAt(at)
		if status != format.OK {
			return nil, status
		}
		key := string(codec.Encode(&n.path))
		if seen[key] || n.entry.ID != e.ID || n.entry.Names != e.Names || ed.ruleOf(n.path).Chain != chain {
			return nil, format.Invalid
		}
		seen[key] = true
		names = append(names, n)
	}
	return names, format.OK
}

func (ed *editor) nameAt(at location) (name, format.Status) {
	if ed.overBudget() {
		return name{}, format.TooLarge
	}
	path := ed.records.path(ed.walk, at)
	leaf, _ := ed.find(path)
	if leaf == nil || leaf.IsDir() {
		return name{}, format.Invalid
	}
	return name{location: at, path: path, entry: decodeEntry(ed.walk.Value(leaf))}, format.OK
}

// locate returns the location of a path whose directory exists.
func (ed *editor) locate(path format.Path) location {
	parent, tag := split(path)
	at := location{tag: tag}
	if dir, _ := ed.find(parent); dir != nil {
		at.dir = decodeEntry(ed.walk.Value(dir)).ID
	}
	return at
}

// writeEveryName gives all the names of a file the entry e. The writer must be
// permitted each of them: a new rule can bring them under different rules, as renames once could.
func (ed *editor) writeEveryName(path format.Path, e *format.Entry) format.Status {
	names, status := ed.names(path, e)
	for i := 0; i < len(names) && status == format.OK; i++ {
		n := &names[i]
		own := n.entry.Name
		n.entry = *e
		n.entry.Name = own
		ed.setVersion(&n.entry)
		status = cmp.Or(ed.permit(n.path), ed.storeCopy(n))
	}
	return status
}

// setNames makes these all the names of a file, and gives it the update's time as its ctime.
func (ed *editor) setNames(file format.Stamp, names []name) format.Status {
	var list locations
	if len(names) > 1 {
		for i := range names {
			list = append(list, names[i].location)
		}
	}
	for i := range names {
		n := &names[i]
		n.entry.Names = uint16(len(list))
		n.entry.Ctime = ed.time
		if status := ed.storeCopy(n); status != format.OK {
			return status
		}
	}
	ed.records.setLocations(ed.walk, file, list)
	if len(names) == 1 {
		return ed.countLinked(names[0].path, -1)
	}
	return format.OK
}

func (ed *editor) storeCopy(n *name) format.Status {
	if ed.overBudget() {
		return format.TooLarge
	}
	_, tag := split(n.path)
	value := codec.Encode(&n.entry)
	ed.walk.Charge(len(value)) // the update pays for one copy, but each name holds its own
	leaf := merkle.Leaf(tag.File(), value)
	ed.place(n.path, placement{tag: leaf.Tag(), leaf: leaf, namesChange: n.isNew})
	ed.linked = append(ed.linked, n.path)
	return format.OK
}

// moveLinked renames a file with several names, or a directory that leads to one.
func (ed *editor) moveLinked(c *format.Change, leaf *merkle.Node, e *format.Entry) format.Status {
	var names []name
	status := format.OK
	if e.Names > 0 {
		names, status = ed.names(c.Path, e)
	}
	status = cmp.Or(status, ed.countLinked(c.To, 1), ed.countLinked(c.Path, -1))
	if status != format.OK {
		return status
	}
	if ed.overBudget() {
		return format.TooLarge
	}
	ed.move(c, leaf, e)
	at := ed.locate(c.To)
	if e.Names == 0 {
		ed.records.set(ed.walk, locationTag(e.ID), &at)
		return format.OK
	}
	for i := range names {
		if slices.Equal(names[i].path, c.Path) {
			names[i] = name{location: at, path: c.To, entry: *e}
		}
	}
	return ed.setNames(e.ID, names)
}

// release takes the names at and below a path from the files that have several. The
// caller then removes or replaces the leaf there, whose entry is e.
func (ed *editor) release(path format.Path, leaf *merkle.Node, e *format.Entry) format.Status {
	if e.Names == 0 && e.Linked == 0 {
		return format.OK
	}
	found := linkedTree{seen: map[format.Stamp]bool{}}
	status := ed.gather(&found, path, leaf, e)
	for i := 0; i < len(found.files) && status == format.OK; i++ {
		status = ed.dropNames(&found.files[i], path)
	}
	for _, dir := range found.dirs {
		if status != format.OK || ed.overBudget() {
			return cmp.Or(status, format.TooLarge)
		}
		ed.records.remove(ed.walk, locationTag(dir))
	}
	status = cmp.Or(status, ed.countLinked(path, -1))
	if status == format.OK && ed.overBudget() {
		return format.TooLarge
	}
	return status
}

// releaseOrDetach is release for one name of a file. Whoever may write beside that
// name can put the others out of the meter's reach, and must not be able to make it
// impossible to remove. So if half of the meter does not suffice, the name is only struck
// from the registry's list. The others still count it until a name next comes, goes or moves.
func (ed *editor) releaseOrDetach(path format.Path, leaf *merkle.Node, e *format.Entry) format.Status {
	before := *ed
	ed.limit -= MaxCost / 2
	status := ed.release(path, leaf, e)
	ed.limit = before.limit
	if status != format.TooLarge {
		return status
	}
	*ed = before
	others := ed.records.locations(ed.walk, e.ID).detach(ed.locate(path))
	ed.records.setLocations(ed.walk, e.ID, others)
	ed.account.unreached = others
	return ed.countLinked(path, -1)
}

// A linkedTree is what a tree has to do with hard links.
type linkedTree struct {
	files []name // one name of each linked file
	seen  map[format.Stamp]bool
	dirs  []format.Stamp // those that lead to them
}

// gather adds an entry that is a linked file, or leads to some.
func (ed *editor) gather(found *linkedTree, path format.Path, leaf *merkle.Node, e *format.Entry) format.Status {
	ed.walk.Charge(len(path) * len(format.Tag{})) // for the copy of the path
	if !leaf.IsDir() {
		if !found.seen[e.ID] {
			found.seen[e.ID] = true
			found.files = append(found.files, name{path: path, entry: *e})
		}
		return format.OK
	}
	found.dirs = append(found.dirs, e.ID)
	status := format.OK
	left := e.Linked
	ed.walk.Range(leaf.Children(), nil, func(child *merkle.Node, value []byte) bool {
		entry := decodeEntry(value)
		switch {
		case ed.overBudget():
			status = format.TooLarge
		case entry.Names > 0 || entry.Linked > 0:
			left--
			status = ed.gather(found, append(slices.Clip(path), child.Tag().Name()), child, &entry)
		}
		return status == format.OK && left > 0
	})
	return status
}

// dropNames leaves a file with those of its names that are not at or below a path.
func (ed *editor) dropNames(file *name, path format.Path) format.Status {
	names, status := ed.names(file.path, &file.entry)
	if status != format.OK {
		return status
	}
	names = slices.DeleteFunc(names, func(n name) bool { return n.path.Within(path) })
	return ed.setNames(file.entry.ID, names)
}

// countLinked adds 1 or -1 to the Linked count of the directory that holds a path.
func (ed *editor) countLinked(path format.Path, delta int) format.Status {
	if ed.overBudget() {
		return format.TooLarge
	}
	dir, _ := split(path)
	ed.root, _ = ed.recount(ed.root, 0, dir, delta)
	return format.OK
}

// recount does that for the directory at a path in the trie of the directory with an
// ID. It returns the new trie, and whether that directory's own count must change too.
// A directory has a location in the registry for as long as its count is not 0.
func (ed *editor) recount(trie *merkle.Node, id format.Stamp, path format.Path, delta int) (*merkle.Node, bool) {
	if len(path) == 0 {
		return trie, true
	}
	tag := path[0]
	leaf := ed.walk.Get(trie, tag)
	if leaf == nil {
		return trie, false // the walk has failed
	}
	e := decodeEntry(ed.walk.Value(leaf))
	children, changes := ed.recount(leaf.Children(), e.ID, path[1:], delta)
	if !changes {
		return ed.walk.Set(trie, tag, ed.walk.WithChildren(leaf, children)), false
	}
	wasZero := e.Linked == 0
	e.Linked = add(e.Linked, delta)
	if e.Linked == 0 {
		ed.records.remove(ed.walk, locationTag(e.ID))
	} else if wasZero {
		ed.records.set(ed.walk, locationTag(e.ID), &location{dir: id, tag: tag})
	}
	return ed.walk.Set(trie, tag, ed.walk.Dir(tag, encodeEntry(ed.walk, &e), children)), wasZero != (e.Linked == 0)
}

// MayReachOtherNames reports whether a change could alter a linked file under a
// name that the change does not mention.
func MayReachOtherNames(c *format.Change) bool {
	switch c.Action {
	case format.Check, format.MakeDir, format.EnsureDir, format.RemoveDir, format.Reencrypt:
		return false
	}
	return c.If != format.IfAbsent
}

// LinkedNames returns the names of linked files that a structure would rewrite. It
// makes the changes to find out, but only if one of them makes or meets a link.
func (s *State) LinkedNames(w *merkle.Walk, by *format.Structure) []format.Path {
	limit := w.Cost() + MaxCost
	for i := 0; i < len(by.Update.Changes) && w.Cost() <= limit; i++ {
		c := &by.Update.Changes[i]
		if c.Action == format.HardLink || s.meetsLink(w, c) {
			ed := new(editor)
			ed.edit(s, w, &by.Update, format.NewStamp(by.Device, by.Counter, 0), tokenOf(by))
			return ed.linked
		}
	}
	return nil
}

func (s *State) meetsLink(w *merkle.Walk, c *format.Change) bool {
	return MayReachOtherNames(c) && (s.isLinked(w, c.Path) || s.isLinked(w, c.To))
}

// isLinked reports whether a path holds a linked file, or a directory that leads to
// one. The first directory on the way mostly shows that it does not.
func (s *State) isLinked(w *merkle.Walk, path format.Path) bool {
	dir := s.Files
	for _, tag := range path {
		leaf := ancestor(w, dir, tag)
		if leaf == nil {
			return false
		}
		if e := decodeEntry(w.Value(leaf)); e.Names == 0 && e.Linked == 0 {
			return false
		}
		dir = leaf.Children()
	}
	return len(path) > 0
}

// add changes a count. One that a made-up state has too low stays at 0.
func add(count uint32, delta int) uint32 { return uint32(max(int64(count)+int64(delta), 0)) }
