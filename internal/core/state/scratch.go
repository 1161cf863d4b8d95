package state

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// Servers keep no old contents of scratch files. So no writer may get such a file to a
// path that an administrator has not made scratch: a version there would leave no trace.

func isScratch(r format.Rule) bool { return r.Scratch }

// HasScratch reports whether some directory is scratch.
func (p *Policy) HasScratch() bool {
	return slices.ContainsFunc(p.Rules, func(r format.Rule) bool { return r.Scratch && !r.Removed })
}

// HadScratch reports whether one ever was, so that some files may be.
func (p *Policy) HadScratch() bool { return slices.ContainsFunc(p.Rules, isScratch) }

// mayEndScratch reports whether an edit of a rule may take a path from under a scratch rule.
// It needs no index, so it can be used while amendments are applied.
func (p *Policy) mayEndScratch(edit *format.Rule) bool {
	comesOrGoes := edit.Removed || int(edit.ID) >= len(p.Rules)
	covers := func(r format.Rule) bool { return r.Scratch && !r.Removed && edit.Path.Within(r.Path) }
	return comesOrGoes && slices.ContainsFunc(p.Rules, covers)
}

// mayBeScratch reports whether every name of the entry at path is under a scratch rule.
func (ed *editor) mayBeScratch(path format.Path, e *format.Entry) bool {
	if !ed.ruleOf(path).Scratch {
		return false
	}
	if e.Names == 0 {
		return true
	}
	names, status := ed.names(path, e)
	return status == format.OK && !slices.ContainsFunc(names, func(n name) bool { return !ed.ruleOf(n.path).Scratch })
}

func (ed *editor) leavesScratch(rename *format.Change) bool {
	return ed.ruleOf(rename.Path).Scratch && !ed.ruleOf(rename.To).Scratch
}

// checkScratchEnds refuses a policy that takes a scratch file in dir from under its scratch rule.
// It stops at a directory that does not cease to be scratch: any below that one that does has an edited rule.
func (e *EpochBuilder) checkScratchEnds(next *Policy, path format.Path, dir *merkle.Node, limit int) format.Status {
	if !e.Policy.Rule(path).Scratch || next.Rule(path).Scratch {
		return format.OK
	}
	status := format.OK
	e.walk.Range(dir, nil, func(child *merkle.Node, value []byte) bool {
		switch {
		case e.walk.Cost() > limit:
			status = format.TooLarge
		case isDir(child):
			status = e.checkScratchEnds(next, append(slices.Clip(path), child.Tag()), child.Children(), limit)
		case decodeEntry(value).Content.Scratch:
			status = format.NotEmpty
		}
		return status == format.OK
	})
	return status
}
