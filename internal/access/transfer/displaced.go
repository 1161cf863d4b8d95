package transfer

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"forkguard.dev/forkguard/client"
)

// A displaced file was in a directory's way. With Delete it may have moved in the source, so it is
// kept aside until the deletions. If those are left out, it gets its name back, unless the directory holds anything.
type displaced struct {
	name, aside string
	back        Change // for the report
}

// temporaryBeside returns a free name in the same directory.
func temporaryBeside(name string) string { return path.Join(path.Dir(name), partialPrefix+rand.Text()) }

// makeWay takes a file or a symlink from where a folder is to be.
func (g *getter) makeWay(local string, old fs.FileInfo) error {
	if !g.Delete {
		return g.root.Remove(local)
	}
	if err := g.checkInStock(local, old); err != nil {
		return err
	}
	d := &displaced{name: local, aside: temporaryBeside(local), back: newChange(Replace, local, old.Mode(), old.Size())}
	if err := g.root.Rename(local, d.aside); err != nil {
		return err
	}
	g.stock.Store(d.aside, old)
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
				return g.removeAside(d)
			}
			return g.putBack(d)
		})
		g.do(func() error { return err })
	}
}

func (g *getter) removeAside(d *displaced) error {
	now, err := g.root.Lstat(d.aside)
	if err == nil {
		err = g.checkInStock(d.aside, now)
	}
	if err != nil {
		return err
	}
	return g.root.Remove(d.aside)
}

func (g *getter) putBack(d *displaced) error {
	if g.root.Remove(d.name+"/") != nil {
		g.observer.Skipped(keptAside(g.path(d.name), g.path(d.aside)))
		return nil
	}
	g.dirs = slices.DeleteFunc(g.dirs, func(dir madeDir) bool { return dir.local == d.name })
	if err := g.root.Rename(d.aside, d.name); err != nil {
		return err
	}
	g.Report(d.back)
	return nil
}

func keptAside(name, aside string) error {
	return fmt.Errorf("the deletion of the file that was at %s, which is now %s", name, aside)
}

// makeDir queues a new directory, in place of old if there is one.
func (p *putter) makeDir(e edit, old *client.Info) {
	if old != nil && p.Delete && !p.DryRun {
		e.displaces = &displaced{name: e.name, aside: temporaryBeside(e.name), back: newChange(Replace, e.report.Path, old.Mode, old.Size)}
		e.changes[0] = client.RenameNoReplace(e.name, e.displaces.aside)
		e.basis = &basis{seen: old, demand: sameSave}
	} else if old != nil && p.Update {
		e.basis = &basis{seen: old, demand: notNewer, kind: fs.ModeDir}
	}
	p.queue <- e
}

func (d *displaced) removal() edit {
	return edit{name: d.name, changes: []client.Change{client.Unlink(d.aside)}}
}

func (p *putter) settleDisplaced() {
	isComplete := p.isComplete()
	for _, d := range p.displaced {
		if isComplete {
			p.save([]edit{d.removal()})
			continue
		}
		putBack := edit{name: d.name, changes: []client.Change{client.Rmdir(d.name), client.RenameNoReplace(d.aside, d.name)}, report: &d.back}
		if p.ctx.Err() != nil || p.apply([]edit{putBack}) != nil {
			p.observer.Skipped(keptAside(d.name, d.aside))
		} else {
			delete(p.stale, d.name)
		}
	}
}
