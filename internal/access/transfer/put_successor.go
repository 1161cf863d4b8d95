package transfer

import (
	"errors"
	"io/fs"
	"os"
	"path"

	"forkguard.dev/forkguard/client"
)

// A successor is a file or a symlink that is to take the place of a directory.
type successor struct {
	saveAs func(name string) client.Change
	staged string // its temporary name, or "" if a quota has no room for it beside the directory
	report *Change
}

func (s *successor) lacksRoom() bool { return s != nil && s.staged == "" }

func (s *successor) install(name string) client.Change {
	if s.lacksRoom() {
		return s.saveAs(name)
	}
	return client.RenameNoReplace(s.staged, name)
}

// stageSuccessor saves one under a temporary name, until the directory in its way has gone.
func (p *putter) stageSuccessor(relative string, info fs.FileInfo, dir *client.Info) error {
	local, name := p.paths(relative)
	if err := p.checkAllGoes(relative, dir); err != nil {
		return err
	}
	s, err := p.readSuccessor(local, name, info)
	if err != nil {
		return err
	}
	s.staged = temporaryBeside(name)
	if !p.DryRun {
		_, err = p.client.Apply(p.ctx, s.saveAs(s.staged))
	}
	if errors.Is(err, client.ErrOverQuota) {
		s.staged = ""
	} else if err != nil {
		return naming(name, err)
	}
	p.noteStale(path.Dir(name))
	p.addExtra(savedExtra{relative, dir, s})
	return nil
}

// checkAllGoes fails now, while nothing has been deleted, if deleteEntry would leave any of an entry.
func (p *putter) checkAllGoes(relative string, info *client.Info) error {
	_, name := p.paths(relative)
	if !p.deletes(relative, info.IsDir()) {
		return &fs.PathError{Op: "put", Path: path.Dir(name), Err: errHoldsMore}
	}
	if err := p.client.MayRemove(p.ctx, name); err != nil || !info.IsDir() {
		return err
	}
	listing, err := p.tree.List(p.ctx, name, info)
	if err == nil && listing.Unnamed > 0 {
		return &fs.PathError{Op: "put", Path: name, Err: errHoldsMore}
	}
	p.observer.Advanced(0)
	for _, child := range listing.Entries {
		if err := checkName(name, child.Name); err != nil {
			return err
		}
		if err := p.checkAllGoes(path.Join(relative, child.Name), child); err != nil {
			return err
		}
	}
	return err
}

func (p *putter) readSuccessor(local, name string, info fs.FileInfo) (*successor, error) {
	if info.Mode().IsRegular() {
		content, info, err := p.upload(local, name)
		if err != nil {
			return nil, err
		}
		write := func(at string) client.Change { return client.Write(at, content, AttrOf(info)) }
		return &successor{saveAs: write, report: p.change(Create, name, info)}, nil
	}
	target, err := fromDisk(p.observer, func() (string, error) { return os.Readlink(local) })
	link := func(at string) client.Change { return client.Symlink(at, target, AttrOf(info)) }
	return &successor{saveAs: link, report: p.change(Create, name, info)}, err
}

// discardSuccessors removes those that have not got their names.
func (p *putter) discardSuccessors() {
	for _, extra := range p.extras {
		if extra.successor == nil || extra.successor.lacksRoom() || p.DryRun {
			continue
		}
		p.do(func() error {
			_, err := p.client.Apply(p.ctx, client.Unlink(extra.successor.staged))
			if errors.Is(err, client.ErrNotExist) {
				return nil
			}
			return err
		})
	}
}
