package transfer

import (
	"crypto/rand"
	"path"
	"slices"
	"strings"

	"forkguard.dev/forkguard/client"
)

// A displaced file was in a directory's way. With Delete it may have moved in the source, so it is
// kept aside until the deletions. If those are left out, it gets its name back.
type displaced struct {
	name, aside string
	filled      []string // what put has made in its place, each after its directory
}

// temporaryBeside returns a free name in the same directory.
func temporaryBeside(name string) string { return path.Join(path.Dir(name), partialPrefix+rand.Text()) }

// makeWay takes a file or a symlink from where a folder is to be.
func (g *getter) makeWay(local string) error {
	if !g.Delete {
		return g.root.Remove(local)
	}
	d := &displaced{name: local, aside: temporaryBeside(local)}
	if err := g.root.Rename(local, d.aside); err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.displaced = append(g.displaced, d)
	return nil
}

func (g *getter) settleDisplaced() {
	isComplete := g.isComplete()
	for _, d := range g.displaced {
		err := onDisk(g.observer, func() error { // even after an interruption
			if isComplete {
				return g.root.Remove(d.aside)
			}
			return g.putBack(d)
		})
		g.do(func() error { return err })
	}
}

func (g *getter) putBack(d *displaced) error {
	g.dirs = slices.DeleteFunc(g.dirs, func(dir madeDir) bool { return d.holds(dir.local) })
	if err := g.root.RemoveAll(d.name); err != nil {
		return err
	}
	return g.root.Rename(d.aside, d.name)
}

func (d *displaced) holds(name string) bool { return strings.HasPrefix(name+"/", d.name+"/") }

// makeDir queues a new directory, in place of old if there is one.
func (p *putter) makeDir(e edit, old *client.Info) {
	if old != nil && p.Delete && !p.DryRun {
		e.displaces = &displaced{name: e.name, aside: temporaryBeside(e.name)}
		e.changes[0] = client.RenameNoReplace(e.name, e.displaces.aside)
		e.basis = &basis{seen: old, demand: sameSave}
	}
	p.queue <- e
}

// noteDisplacing is told of each edit that is saved.
func (p *putter) noteDisplacing(e *edit) {
	if e.displaces != nil {
		p.displaced = append(p.displaced, e.displaces)
	}
	for _, d := range p.displaced {
		if d.holds(e.name) {
			d.filled = append(d.filled, e.name)
		}
	}
}

func (p *putter) settleDisplaced() {
	isComplete, all := p.isComplete(), p.displaced
	p.displaced = nil
	p.saveAll(func() {
		for _, d := range all {
			if isComplete {
				p.queue <- edit{name: d.name, changes: []client.Change{client.Unlink(d.aside)}}
			} else {
				p.putBack(d)
			}
		}
	})
}

// putBack names each entry that goes, so what a colleague has added stays.
func (p *putter) putBack(d *displaced) {
	for _, name := range slices.Backward(d.filled) {
		delete(p.stale, name)
		p.queue <- edit{name: name, changes: []client.Change{client.Remove(name)}}
	}
	p.queue <- edit{name: d.name, changes: []client.Change{client.RenameNoReplace(d.aside, d.name)}}
}
