package state

import (
	"encoding/binary"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// An editor applies the changes of one update to a root of its own, which is
// thrown away if any of them is refused.
type editor struct {
	walk         *merkle.Walk
	policy       *Policy
	token        *format.TokenGrant // if the update is a job's
	root         *merkle.Node
	time         int64
	stamp        format.Stamp // of the change under way
	limit        int          // the walk's cost at which the update is too large
	singleChange bool         // the update has no other change

	records draftRegistry
	linked  []format.Path  // each name at which it rewrote a file that has or had several
	touched []format.Touch // each path at which it has changed the tree
	account account
	// following is set by ApplyWithin, which has only that directory, and no registry.
	following *format.Path

	keepsScratch bool // see format.KeepsScratch
	wrote        bool
	protected    *format.Rule // the protected directory that it wrote in, if any
}

// edit applies an update to a state. The editor forgets any earlier one, and only keeps the memory of its lists.
func (ed *editor) edit(s *State, w *merkle.Walk, u *format.Update, first format.Stamp, token *format.TokenGrant) format.Result {
	*ed = editor{walk: w, policy: s.Policy, token: token, root: s.Files, time: u.Time, touched: ed.touched[:0], account: account{replaced: ed.account.replaced[:0]}}
	ed.singleChange = len(u.Changes) == 1
	ed.records.Registry = s.Registry
	ed.limit = w.Cost() + MaxCost - changesSize(u.Changes)
	for i := range u.Changes {
		ed.stamp = first + format.Stamp(i)
		status := format.TooLarge
		if !ed.overBudget() {
			status = ed.change(&u.Changes[i])
		}
		if status == format.OK {
			status = ed.chargeChange(&u.Changes[i], uint16(i))
		}
		if status != format.OK {
			return format.Result{Status: status, Change: uint16(i)}
		}
	}
	result := ed.settleCharges()
	if result.Status == format.OK && ed.keepsScratch {
		result = format.KeepsScratch
	}
	return result
}

func (ed *editor) overBudget() bool { return ed.walk.Cost() > ed.limit }

// descend returns the trie of the directory at path. If above is not nil, it
// gathers the hash of each trie on the way, that one included.
func descend(w *merkle.Walk, dir *merkle.Node, path format.Path, above *[]format.Hash) (*merkle.Node, format.Status) {
	for i := 0; ; i++ {
		if above != nil {
			*above = append(*above, dir.Hash())
		}
		if i == len(path) {
			return dir, format.OK
		}
		leaf := ancestor(w, dir, path[i])
		if leaf == nil {
			return nil, format.NotFound
		}
		if !isDir(leaf) {
			return nil, format.NotDir
		}
		dir = leaf.Children()
	}
}

// isDir is false of a directory in a file's place, which only a made-up state has.
// Otherwise a name could lead to one directory at a path's end, and another on the way.
func isDir(leaf *merkle.Node) bool { return leaf.IsDir() && leaf.Tag() == leaf.Tag().Name() }

// ancestor and child return the leaf of a name, or nil. Each looks first where
// it is likely to be, which keeps the other place out of the witness.
func ancestor(w *merkle.Walk, dir *merkle.Node, name format.Tag) *merkle.Node {
	if leaf := w.Get(dir, name); leaf != nil {
		return leaf
	}
	return w.Get(dir, name.File())
}

func child(w *merkle.Walk, dir *merkle.Node, name format.Tag) *merkle.Node {
	if leaf := w.Get(dir, name.File()); leaf != nil {
		return leaf
	}
	return w.Get(dir, name)
}

func split(p format.Path) (format.Path, format.Tag) { return p[:len(p)-1], p[len(p)-1] }

// decodeEntry ignores errors: apply wrote the value, or else the walk has
// failed or the state is one that no honest replay would accept.
func decodeEntry(value []byte) (e format.Entry) {
	c := codec.Reader(value)
	e.Code(&c)
	return e
}

// EntryID returns the ID in an encoded entry, which is its second field.
func EntryID(value []byte) format.Stamp {
	id, _ := binary.Uvarint(value[min(len(value), 1):])
	return format.Stamp(id)
}

func encodeEntry(w *merkle.Walk, e *format.Entry) []byte {
	const usualNumbers = 96 // and a root
	c := codec.Writer(w.Buffer(usualNumbers + len(e.Name) + len(e.Xattrs) + len(e.Content.Secret)))
	e.Code(&c)
	return c.Written()
}

// find returns the leaf at path, or nil if only its last name is missing.
func (ed *editor) find(path format.Path) (*merkle.Node, format.Status) {
	if len(path) == 0 {
		return nil, format.Invalid
	}
	parent, tag := split(path)
	dir, status := descend(ed.walk, ed.root, parent, nil)
	return child(ed.walk, dir, tag), status
}

func (ed *editor) change(c *format.Change) format.Status {
	if c.At != 0 {
		defer func(ofUpdate int64) { ed.time = ofUpdate }(ed.time)
		ed.time = c.At
	}
	if !ed.policy.tokenAllows(ed.token, c) {
		return format.Denied
	}
	if c.Action == format.Reencrypt {
		return ed.reencrypt(c)
	}
	leaf, status := ed.find(c.Path)
	if status != format.OK {
		return status
	}
	if c.Action == format.EnsureDir && leaf != nil && leaf.IsDir() && c.If == format.Always {
		return format.OK
	}
	var entry format.Entry
	if leaf != nil {
		entry = decodeEntry(ed.walk.Value(leaf))
	}
	switch {
	case leaf == nil && c.If == format.IfAbsent && c.Action == format.Check:
		return format.OK
	case leaf == nil && (!c.Action.Creates() || c.If > format.IfAbsent):
		return format.NotFound
	case leaf != nil && (c.If == format.IfAbsent || c.Action == format.MakeDir || c.Action == format.EnsureDir):
		return format.Exists
	case c.If == format.IfVersion && entry.Version != c.Stamp, c.If == format.IfID && entry.ID != c.Stamp:
		return format.Conflict
	case c.If == format.IfTree && (!leaf.IsDir() || format.HashStart(leaf.Children().Hash()) != uint64(c.Stamp)):
		return format.Conflict
	case c.Action == format.Check:
		return format.OK
	case c.Action == format.HardLink:
		return ed.hardLink(c, leaf, &entry)
	}
	if status := ed.permit(c.Path); status != format.OK {
		return status
	}
	switch {
	case c.Action <= format.SetAttr:
		return ed.write(c, leaf, &entry)
	case c.Action.Moves():
		return ed.rename(c, leaf, &entry)
	}
	return ed.remove(c, leaf, &entry)
}

// permit checks that the update may write at path.
func (ed *editor) permit(path format.Path) format.Status {
	parent, _ := split(path)
	rule := ed.policy.Rule(parent)
	writer := ed.stamp.Device()
	if ed.token != nil {
		writer = ed.token.Maker
	}
	if !ed.policy.MayWrite(writer, rule) || !ed.policy.tokenWrites(ed.token, path, rule) {
		return format.Denied
	}
	return ed.confine(rule)
}

// confine notes that the update writes under a rule. One that writes in a
// protected directory writes nowhere else, so that its link tells all.
func (ed *editor) confine(rule *format.Rule) format.Status {
	if rule.Chain == 0 {
		rule = nil
	}
	if ed.wrote && rule != ed.protected {
		return format.CrossZone
	}
	ed.wrote, ed.protected = true, rule
	return format.OK
}

func (ed *editor) write(c *format.Change, leaf *merkle.Node, e *format.Entry) format.Status {
	content := c.Content
	if content.Scratch && !ed.mayBeScratch(c.Path, e) {
		if ed.policy.Settings.Apply < format.ApplyBars || !ed.ruleOf(c.Path).Scratch {
			return format.Denied
		}
		content.Scratch, ed.keepsScratch = false, true // its writer cannot know of the other names
	}
	if ed.policy.IsPurged(c.Content.Root) {
		return format.Purged
	}
	if ed.policy.isBarred(c.Content.Root) {
		return format.Barred
	}
	kind := format.Dir
	switch c.Action {
	case format.WriteFile:
		kind = format.File
	case format.WriteSymlink:
		kind = format.Symlink
	case format.SetAttr:
		kind = e.Kind
	}
	switch {
	case leaf != nil && e.Kind == kind:
		setFields(&e.Attr, &c.Attr, c.Fields)
	case leaf != nil && leaf.IsDir():
		return format.IsDir
	default:
		if status := ed.release(c.Path, leaf, e); status != format.OK {
			return status
		}
		*e = format.Entry{Kind: kind, ID: ed.stamp, IDMaker: ed.maker(), Name: c.Name, Attr: c.Attr}
	}
	if c.Action <= format.WriteSymlink {
		e.Content = content
	}
	if e.Ctime = ed.time; c.Fields&format.FieldCtime != 0 {
		e.Ctime = c.Ctime
	}
	if e.Names > 0 {
		return ed.writeEveryName(c.Path, e)
	}
	ed.put(c.Path, e, leaf, leaf == nil)
	return format.OK
}

func setFields(to, from *format.Attr, fields format.Fields) {
	if fields&format.FieldMode != 0 {
		to.Mode = from.Mode
	}
	if fields&format.FieldUID != 0 {
		to.UID = from.UID
	}
	if fields&format.FieldGID != 0 {
		to.GID = from.GID
	}
	if fields&format.FieldMtime != 0 {
		to.Mtime = from.Mtime
	}
	if fields&format.FieldAtime != 0 {
		to.Atime = from.Atime
	}
	if fields&format.FieldXattrs != 0 {
		to.Xattrs = from.Xattrs
	}
}

func (ed *editor) rename(c *format.Change, leaf *merkle.Node, e *format.Entry) format.Status {
	target, status := ed.find(c.To)
	switch {
	case status != format.OK:
		return status
	case target != nil && c.Action == format.RenameFresh:
		return format.Exists
	case slices.Equal(c.Path, c.To):
		return format.OK
	case c.To.Within(c.Path):
		return format.Invalid
	case ed.policy.Immovable(c.Path), ed.policy.Immovable(c.To):
		return format.Pinned
	case target == nil:
	case leaf.IsDir() && !target.IsDir():
		return format.NotDir
	case !leaf.IsDir() && target.IsDir():
		return format.IsDir
	case target.Children() != nil:
		return format.NotEmpty
	}
	if status := ed.permit(c.To); status != format.OK {
		return status
	}
	if ed.policy.Zone(c.Path) != ed.policy.Zone(c.To) || ed.movesLinkAcrossRules(c, e) || ed.leavesScratch(c) {
		return format.CrossZone
	}
	if len(c.To) > len(c.Path) {
		if status := ed.fitsAt(len(c.To), leaf, e); status != format.OK {
			return status
		}
	}
	if target != nil {
		replaced := decodeEntry(ed.walk.Value(target))
		if e.Names > 0 && replaced.ID == e.ID {
			return format.OK // POSIX keeps both names
		}
		if status := ed.release(c.To, target, &replaced); status != format.OK {
			return status
		}
		if target.IsDir() {
			ed.unlink(c.To, target)
		}
	}
	if e.Names > 0 || e.Linked > 0 {
		return ed.moveLinked(c, leaf, e)
	}
	ed.move(c, leaf, e)
	return format.OK
}

func (ed *editor) move(c *format.Change, leaf *merkle.Node, e *format.Entry) {
	e.Name = c.Name
	e.Ctime = ed.time
	ed.unlink(c.Path, leaf)
	ed.put(c.To, e, leaf, true)
}

func (ed *editor) remove(c *format.Change, leaf *merkle.Node, e *format.Entry) format.Status {
	switch {
	case c.Action == format.RemoveFile && leaf.IsDir():
		return format.IsDir
	case c.Action == format.RemoveDir && !leaf.IsDir():
		return format.NotDir
	case c.Action != format.RemoveTree && leaf.Children() != nil:
		return format.NotEmpty
	case ed.policy.Immovable(c.Path):
		return format.Pinned
	}
	var status format.Status
	if ed.singleChange && e.Names > 0 && ed.ruleOf(c.Path).Chain == 0 {
		status = ed.releaseOrDetach(c.Path, leaf, e)
	} else {
		status = ed.release(c.Path, leaf, e)
	}
	if status != format.OK {
		return status
	}
	ed.unlink(c.Path, leaf)
	return format.OK
}

// unlink removes the leaf at a path from its directory.
func (ed *editor) unlink(path format.Path, leaf *merkle.Node) {
	p := placement{tag: leaf.Tag(), namesChange: true}
	if leaf.IsDir() {
		p.subdirs = -1
	}
	ed.place(path, p)
}

// maker returns the device that made the update's token, or 0.
func (ed *editor) maker() format.DeviceID {
	if ed.token == nil {
		return 0
	}
	return ed.token.Maker
}

func (ed *editor) setVersion(e *format.Entry) {
	e.Version = ed.stamp
	e.VersionMaker = ed.maker()
}

// put stamps an entry and stores it, with the children of old if there is one.
func (ed *editor) put(path format.Path, e *format.Entry, old *merkle.Node, newName bool) {
	ed.setVersion(e)
	_, tag := split(path)
	leaf := ed.walk.Leaf(tag.File(), encodeEntry(ed.walk, e))
	if e.Kind == format.Dir {
		var children *merkle.Node
		if old != nil {
			children = old.Children()
		}
		leaf = ed.walk.Dir(tag, ed.walk.Value(leaf), children)
	}
	p := placement{tag: leaf.Tag(), leaf: leaf, namesChange: newName}
	if newName {
		p.height = heightAbove(e)
	}
	if newName && e.Kind == format.Dir {
		p.subdirs = 1
	}
	ed.place(path, p)
}

// place makes a placement at a path.
func (ed *editor) place(path format.Path, p placement) {
	ed.noteReplacement(path, p)
	ed.store(path, p)
	if len(path) == 1 && p.subdirs != 0 {
		count := counter(add(ed.records.rootSubdirs(ed.walk), p.subdirs))
		ed.records.set(ed.walk, rootSubdirsTag, &count)
	}
}

// store changes the tree at a path. Whatever else an update changes in it is in the directories on the way to such a path.
func (ed *editor) store(path format.Path, p placement) {
	ed.touched = append(ed.touched, format.TouchOf(path))
	ed.root, _ = ed.set(ed.root, path, p)
}

// A placement is a leaf, or nil for none, on its way into a directory.
type placement struct {
	tag         format.Tag
	leaf        *merkle.Node
	namesChange bool  // so the directory's times move, as programs expect
	height      uint8 // the least that the directory must then have
	subdirs     int   // how many directories it gains
}

// set returns the trie dir with a placement made at path, and the least height
// that the directory of that trie must now have.
func (ed *editor) set(dir *merkle.Node, path format.Path, p placement) (*merkle.Node, uint8) {
	if len(path) == 1 {
		return ed.walk.Set(dir, p.tag, p.leaf), p.height
	}
	parent := ed.walk.Get(dir, path[0])
	if parent == nil {
		return dir, 0 // the walk has failed
	}
	children, height := ed.set(parent.Children(), path[1:], p)
	touched := len(path) == 2 && p.namesChange
	if !touched && height == 0 {
		return ed.walk.Set(dir, path[0], ed.walk.WithChildren(parent, children)), 0
	}
	e := decodeEntry(ed.walk.Value(parent))
	if touched {
		e.Mtime = ed.time
		e.Ctime = ed.time
		e.Subdirs = add(e.Subdirs, p.subdirs)
	}
	var above uint8
	if height > e.Height {
		e.Height = height
		above = heightAbove(&e)
	}
	return ed.walk.Set(dir, path[0], ed.walk.Dir(path[0], encodeEntry(ed.walk, &e), children)), above
}
