package transfer

import (
	"io/fs"
	"path"

	"forkguard.dev/forkguard/client"
)

// A savedExtra is an entry that the local tree lacks, or a directory where that has something else.
type savedExtra struct {
	relative  string
	info      *client.Info
	successor *successor // or nil
}

// noteExtra is given the directory that holds the entry, from the top.
func (p *putter) noteExtra(dir string, info *client.Info) error {
	if err := checkName(path.Join(p.top, dir), info.Name); err != nil {
		return err
	}
	if relative := path.Join(dir, info.Name); p.deletes(relative, info.IsDir()) {
		p.addExtra(savedExtra{relative: relative, info: info})
	}
	return nil
}

func (p *putter) addExtra(extra savedExtra) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.extras = append(p.extras, extra)
}

func (p *putter) deleteExtras() {
	for _, extra := range p.extras {
		if !extra.successor.lacksRoom() {
			p.directory(func() error { return p.deleteExtra(extra) })
		}
	}
	p.wait()
}

func (p *putter) deleteExtra(extra savedExtra) error {
	_, name := p.paths(extra.relative)
	isGone, err := p.deleteEntry(extra.relative, extra.info)
	if isGone {
		p.noteStale(path.Dir(name))
	}
	switch {
	case err != nil || extra.successor == nil:
		return err
	case !isGone:
		return &fs.PathError{Op: "put", Path: name, Err: errHoldsMore}
	}
	p.queue <- edit{name: name, changes: []client.Change{extra.successor.install(name)}, report: extra.successor.report}
	return nil
}

// deleteEntry names each entry that goes. So what a colleague saves meanwhile stays, with its directory.
func (p *putter) deleteEntry(relative string, info *client.Info) (isGone bool, err error) {
	if !p.deletes(relative, info.IsDir()) {
		return false, nil
	}
	_, name := p.paths(relative)
	removal, seen := client.Unlink(name), &basis{seen: info, demand: sameSave}
	if info.IsDir() {
		removal, seen = client.Rmdir(name), nil
		if isEmpty, err := p.emptyDir(relative, info); !isEmpty {
			return false, err
		}
	}
	if err := p.client.MayRemove(p.ctx, name); err != nil {
		return false, err
	}
	p.queue <- edit{name: name, changes: []client.Change{removal}, report: new(newChange(Delete, relative, info.Mode, info.Size)), basis: seen}
	return true, nil
}

func (p *putter) emptyDir(relative string, info *client.Info) (isEmpty bool, err error) {
	_, name := p.paths(relative)
	listing, err := p.tree.List(p.ctx, name, info)
	isEmpty = err == nil
	for _, child := range listing.Entries {
		isGone := false
		p.do(func() (err error) {
			if err = checkName(name, child.Name); err == nil {
				isGone, err = p.deleteEntry(path.Join(relative, child.Name), child)
			}
			return err
		})
		isEmpty = isEmpty && isGone
	}
	return isEmpty, err
}
