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
