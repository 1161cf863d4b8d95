package plan

// An Op is what a step does to the side that it names.
type Op uint8

const (
	// Note changes no side. It records Step.Agreed.
	Note Op = iota
	// Copy gives the side the other's file or symlink, in place of the agreed one or of nothing.
	Copy
	// Mkdir makes a directory where there is nothing.
	Mkdir
	// Remove takes away the agreed file or symlink, or a directory that earlier steps have emptied.
	Remove
	// Compare is for a name that both sides have changed. If they hold the same it is a Note, and otherwise a MoveAside.
	Compare
	// MoveAside gives the side's file or symlink a new name. The next plan then copies both versions.
	MoveAside
	// Blocked cannot be done: the side has a directory, with entries that must stay, where the other now has a file.
	Blocked
	// Wait changes nothing. The local file or symlink is new or changed, and the saved side could not be looked at there.
	Wait
)

// A Step is one thing to do about one entry.
type Step struct {
	Op    Op
	To    Side
	Path  string // from the top, with slashes
	Entry *Entry
	// Agreed is what a Note or a Compare records.
	Agreed Pair
	// KeepsMode says that a Copy leaves the mode as it is, since only the contents have changed at the source.
	KeepsMode bool
	// MakesWay says that a later step needs the name that a Remove frees, or that of a directory above.
	MakesWay bool
}

// Outcome returns the agreement after a Copy that has read source, and has made copy.
func (s *Step) Outcome(source, copy State) (p Pair) {
	p[s.To.Other()], p[s.To] = source, copy
	if s.KeepsMode { // A new mode on either side is still to be copied.
		p[Local].Mode, p[Saved].Mode = s.Entry.Agreed[Local].Mode, s.Entry.Agreed[Saved].Mode
	}
	return p
}

// Dirs is the agreement on a directory.
var Dirs = Pair{{Kind: Dir}, {Kind: Dir}}

// Steps returns what is to be done below a directory that both sides have. A directory is made
// before its entries, and removed after them. It changes nothing in the tree.
func Steps(top *Entry) []Step {
	var p planner
	p.children(top, "")
	return p.steps
}

type planner struct{ steps []Step }

// An effect says, for each side, what the steps for some entries need of the directory that holds them.
type effect struct {
	arrives [2]bool // something is to be made there
	stays   [2]bool // something that is there is not removed
}

func (p *planner) children(e *Entry, prefix string) (all effect) {
	all.stays = e.HoldsMore
	for _, child := range e.Children {
		one := p.entry(child, prefix)
		for s := range 2 {
			all.arrives[s] = all.arrives[s] || one.arrives[s]
			all.stays[s] = all.stays[s] || one.stays[s]
		}
	}
	return all
}

func (p *planner) add(op Op, to Side, e *Entry, prefix string) *Step {
	p.steps = append(p.steps, Step{Op: op, To: to, Path: prefix + e.Name, Entry: e})
	return &p.steps[len(p.steps)-1]
}

func (p *planner) note(e *Entry, prefix string, agreed Pair) {
	if e.Agreed != agreed {
		p.add(Note, Local, e, prefix).Agreed = agreed
	}
}

func (p *planner) entry(e *Entry, prefix string) effect {
	local, saved := e.Now[Local].Kind, e.Now[Saved].Kind
	untouched := effect{stays: [2]bool{local != None, saved != None}}
	switch {
	case local == Excluded || saved == Excluded:
		// Forgetting lets the user delete the local copy, and have it back once it is no longer excluded.
		p.note(e, prefix, Pair{})
	case local == Unknown:
	case saved == Unknown:
		p.wait(e, prefix)
	case local == None && saved == None:
		p.note(e, prefix, Pair{})
	case local == Dir && saved == Dir:
		if e.Agreed[Local].Kind != Dir {
			p.note(e, prefix, Dirs)
		}
		p.children(e, prefix+e.Name+"/")
	case local == Dir:
		return p.loneDir(e, prefix, Local)
	case saved == Dir:
		return p.loneDir(e, prefix, Saved)
	case saved == None:
		return p.loneLeaf(e, prefix, Local)
	case local == None:
		return p.loneLeaf(e, prefix, Saved)
	default:
		p.twoLeaves(e, prefix)
	}
	return untouched
}

func (p *planner) wait(e *Entry, prefix string) {
	if e.Now[Local].Kind.IsLeaf() && e.hasChanged(Local) {
		p.add(Wait, Saved, e, prefix)
	}
	for _, child := range e.Children {
		p.wait(child, prefix+e.Name+"/")
	}
}

// copied is the effect of making on the other side what one has.
func copied(from Side) (e effect) {
	e.stays[from] = true
	e.arrives[from.Other()] = true
	return e
}

// loneLeaf lets an edit win over a removal.
func (p *planner) loneLeaf(e *Entry, prefix string, at Side) effect {
	if !e.hasChanged(at) {
		p.add(Remove, at, e, prefix)
		return effect{}
	}
	p.add(Copy, at.Other(), e, prefix)
	return copied(at)
}

func (p *planner) twoLeaves(e *Entry, prefix string) {
	switch {
	case e.hasChanged(Local) && e.hasChanged(Saved):
		p.add(Compare, Local, e, prefix).Agreed = e.Now
	case e.hasChanged(Local):
		p.replace(e, prefix, Saved)
	case e.hasChanged(Saved):
		p.replace(e, prefix, Local)
	case e.hasNewMode(Local) && e.Now[Local].Mode != e.Now[Saved].Mode:
		p.replace(e, prefix, Saved)
	case e.hasNewMode(Saved) && e.Now[Local].Mode != e.Now[Saved].Mode:
		p.replace(e, prefix, Local)
	default:
		p.note(e, prefix, e.Now)
	}
}

func (p *planner) replace(e *Entry, prefix string, to Side) {
	from := to.Other()
	staysAFile := e.Now[from].Kind == File && e.Now[to].Kind == File
	p.add(Copy, to, e, prefix).KeepsMode = staysAFile && !e.hasNewMode(from)
}

// loneDir is for a directory where the other side has nothing, a file or a symlink. A directory is
// never moved aside, since it may hold what must not be touched.
func (p *planner) loneDir(e *Entry, prefix string, at Side) effect {
	other := at.Other()
	hasLeaf := e.Now[other].Kind.IsLeaf()
	bothStay := effect{stays: [2]bool{true, true}}
	start := len(p.steps)
	if hasLeaf {
		p.add(Remove, other, e, prefix).MakesWay = true
	}
	p.add(Mkdir, other, e, prefix)
	inside := len(p.steps)
	below := p.children(e, prefix+e.Name+"/")

	if isWanted := e.hasChanged(at) || below.arrives[other]; isWanted {
		if !hasLeaf || !e.hasChanged(other) {
			return copied(at)
		}
		p.steps = p.steps[:start]
		p.add(MoveAside, other, e, prefix)
		return bothStay
	}

	// The other side has removed it, or put a file in its place.
	p.steps = append(p.steps[:start], p.steps[inside:]...)
	switch {
	case below.stays[at] && hasLeaf:
		p.add(Blocked, at, e, prefix)
		return bothStay
	case below.stays[at]:
		return effect{stays: [2]bool{at == Local, at == Saved}}
	}
	p.add(Remove, at, e, prefix)
	if !hasLeaf {
		return effect{}
	}
	for i := start; i < len(p.steps); i++ {
		p.steps[i].MakesWay = true
	}
	p.add(Copy, at, e, prefix)
	return bothStay
}
