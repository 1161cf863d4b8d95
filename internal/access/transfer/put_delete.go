package transfer

import (
	"io/fs"
	"path"

	"forkguard.dev/forkguard/client"
)

// A savedExtra is an entry that the local tree lacks, or a directory where that has something else.
type savedExtra struct {
	relative     string
	info         *client.Info
	hasSuccessor bool
}

// noteExtra is given the directory that holds the entry, from the top.
func (p *putter) noteExtra(dir string, info *client.Info, hasSuccessor bool) error {
	if err := checkName(path.Join(p.top, dir), info.Name); err != nil {
		return err
	}
	if relative := path.Join(dir, info.Name); p.deletes(relative, info.IsDir()) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.extras = append(p.extras, savedExtra{relative, info, hasSuccessor})
	}
	return nil
}

func (p *putter) deleteExtras() {
	for _, extra := range p.extras {
		p.directory(func() error { return p.deleteExtra(extra) })
	}
	p.wait()
}

func (p *putter) deleteExtra(extra savedExtra) error {
	_, name := p.paths(extra.relative)
	isGone, err := p.deleteEntry(extra.relative, extra.info)
	if isGone {
		p.mu.Lock()
		p.stale[path.Dir(name)] = true
		p.mu.Unlock()
	}
	switch {
	case err != nil || !extra.hasSuccessor:
		return err
	case !isGone:
		return &fs.PathError{Op: "put", Path: name, Err: errHoldsMore}
	}
	return p.putEntry(extra.relative, nil)
}

// deleteEntry names each entry that goes. So what a colleague adds meanwhile stays, with its directory.
func (p *putter) deleteEntry(relative string, info *client.Info) (isGone bool, err error) {
	if !p.deletes(relative, info.IsDir()) {
		return false, nil
	}
	_, name := p.paths(relative)
	removal := client.Unlink(name)
	if info.IsDir() {
		removal = client.Rmdir(name)
		if isEmpty, err := p.emptyDir(relative, info); !isEmpty {
			return false, err
		}
	}
	if err := p.client.MayWrite(p.ctx, name); err != nil {
		return false, err
	}
	p.queue <- edit{name: name, changes: []client.Change{removal}, report: new(newChange(Delete, relative, info.Mode, info.Size))}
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
