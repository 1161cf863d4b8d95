package resave

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/task"
	"forkguard.dev/forkguard/internal/task/quota"
)

// A present is the file system as some ops would leave it. It reads each name once, and
// the ops rest on the versions that it has read, so the servers refuse them if a colleague gets in first.
type present struct {
	ctx      context.Context
	view     task.View
	progress func()
	root     *spot
	ops      []op
	cause    *CutOff         // of what is being planned
	altered  map[uint64]bool // the IDs of the files that an op has given a version
	unlinked map[uint64]int  // how many names the ops take from each

	// After the first error it reads no more, and its ops are of no use.
	err    error
	blamed *CutOff
}

// A spot is an entry of a present.
type spot struct {
	plain.Entry
	parent   *spot
	name     string
	saved    string           // its path in the file system, or "" if an op makes it
	children map[string]*spot // nil for a name that is not in use
	isListed bool
	unmade   *plain.Change // makes a directory that is needed only if anything goes into it
	spareAt  map[string]int

	owner   *node // that was saved here last, unless somebody has changed that since
	slot    *slot // the owner's
	holds   *node // the directory whose entries are merged into this one
	stays   bool
	isAside bool // it has made way, and has a name of the kind that freeName gives
	mobile  *bool
}

func (s *spot) path() string {
	if s.parent == nil {
		return "/"
	}
	return path.Join(s.parent.path(), s.name)
}

func (s *spot) pathOf(name string) string { return path.Join(s.path(), name) }

// entries returns those that are known, in the order of their names.
func (s *spot) entries() (spots []*spot) {
	for _, name := range slices.Sorted(maps.Keys(s.children)) {
		if child := s.children[name]; child != nil {
			spots = append(spots, child)
		}
	}
	return spots
}

func (s *spot) adopt(name string, child *spot) *spot {
	if s.children == nil {
		s.children = map[string]*spot{}
	}
	if s.children[name] = child; child != nil {
		child.parent, child.name = s, name
	}
	return child
}

func (p *present) fail(err error) {
	if p.err == nil && err != nil {
		p.err, p.blamed = err, p.cause
	}
}

// child returns what has a name in a directory, or nil.
func (p *present) child(dir *spot, name string) *spot {
	if child, isKnown := dir.children[name]; isKnown || dir.saved == "" || dir.isListed || p.err != nil {
		return child
	}
	saved := path.Join(dir.saved, name)
	e, err := p.view.Stat(p.ctx, saved)
	if p.progress(); err == nil {
		return dir.adopt(name, &spot{Entry: e, saved: saved})
	}
	if !errors.Is(err, fault.ErrNotExist) {
		p.fail(err)
	}
	return dir.adopt(name, nil)
}

// list makes all entries of a directory known.
func (p *present) list(dir *spot) {
	if dir.isListed || dir.saved == "" || p.err != nil {
		return
	}
	entries, err := p.view.ReadDir(p.ctx, dir.saved)
	p.fail(err)
	p.progress()
	for _, e := range entries {
		if _, isKnown := dir.children[e.Name]; !isKnown {
			dir.adopt(e.Name, &spot{Entry: e, saved: path.Join(dir.saved, e.Name)})
		}
	}
	dir.isListed = true
}

// freeName returns the first of NAME.cut-off, NAME.cut-off-2 and so on that is not in use.
func (p *present) freeName(dir *spot, name string) string {
	if dir.spareAt == nil {
		dir.spareAt = map[string]int{}
	}
	for n := max(dir.spareAt[name], 1); ; n++ {
		suffix := ".cut-off"
		if n > 1 {
			suffix += fmt.Sprint("-", n)
		}
		if free := name[:min(len(name), secret.MaxName-len(suffix))] + suffix; p.child(dir, free) == nil {
			dir.spareAt[name] = n
			return free
		}
	}
}

// alter adds an op on an entry that exists.
func (p *present) alter(s *spot, o op) {
	switch {
	case s.saved == "" || p.altered[s.ID]:
	case s.IsDir():
		o.Change = o.IfID(s.ID)
	default:
		o.Change = o.IfVersion(s.Version)
		p.altered[s.ID] = true
	}
	o.Path, o.cause = s.path(), p.cause
	p.ops = append(p.ops, o)
}

// create adds an op that makes an entry.
func (p *present) create(dir *spot, name string, o op) *spot {
	p.ensure(dir)
	o.Change = o.IfAbsent()
	o.Path, o.cause, o.growth = dir.pathOf(name), p.cause, quota.Amount{Bytes: o.Size(), Files: 1}
	p.ops = append(p.ops, o)
	return dir.adopt(name, &spot{stays: true})
}

// ensure makes a directory that has been put off.
func (p *present) ensure(dir *spot) {
	if h := dir.unmade; h != nil {
		dir.unmade = nil
		p.create(dir.parent, dir.name, op{Change: *h})
		dir.parent.adopt(dir.name, dir)
	}
}

// move renames an entry to a name that is not in use. That gives it a ChangeTime.
func (p *present) move(s, dir *spot, name string, at time.Time) {
	p.ensure(dir)
	h := plain.RenameNoReplace("", dir.pathOf(name))
	h.Bare.At = plain.Nanoseconds(at)
	p.alter(s, op{Change: h})
	s.parent.adopt(s.name, nil)
	dir.adopt(name, s)
}

func (p *present) link(s, dir *spot, name string, at time.Time) *spot {
	p.ensure(dir)
	h := plain.Link("", dir.pathOf(name))
	h.Bare.At = plain.Nanoseconds(at)
	p.alter(s, op{Change: h, growth: quota.Amount{Files: 1}})
	return dir.adopt(name, &spot{stays: true})
}

// moveAside gives an entry a free name beside its own, unless it has one.
func (p *present) moveAside(s *spot) {
	if !s.isAside {
		s.isAside = true
		p.move(s, s.parent, p.freeName(s.parent, s.name), s.ChangeTime)
	}
}

func (p *present) remove(s *spot) {
	o := op{Change: plain.Unlink(""), growth: quota.Amount{Bytes: -s.Size, Files: -1}}
	if s.IsDir() {
		// Only the first op sees the directory as it was read.
		p.ops = slices.Insert(p.ops, 0, op{Change: plain.Check(s.saved).When(format.IfTree, format.HashStart(s.Tree)), cause: p.cause})
		o = op{Change: plain.RemoveAll(""), growth: quota.Amount{Files: -1}}
	}
	p.alter(s, o)
	p.unlinked[s.ID]++
	s.parent.adopt(s.name, nil)
}

// A version that is saved again has the time of the first save as its ChangeTime, cut
// to a whole millisecond. So other devices can tell it from new work, and the newest
// gets the name whoever recovers first. A wrong guess, or a wrong clock, changes only
// which of two versions has the name.
func resavedTime(t time.Time) time.Time { return t.Truncate(time.Millisecond) }

func isSavedAgain(e *plain.Entry) bool {
	return !e.IsDir() && e.Version != 0 && e.ChangeTime.Equal(resavedTime(e.ChangeTime))
}

func changedAt(h plain.Change, t time.Time) plain.Change {
	h.Bare.Fields |= format.FieldCtime
	h.Bare.Ctime, h.Bare.At = plain.Nanoseconds(t), 0
	return h
}
