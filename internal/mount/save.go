//go:build linux

package mount

import (
	"context"
	"errors"
	"fmt"
	"path"
	"syscall"

	"forkguard.dev/forkguard/client"
)

// applyAll is Apply that sends an update again if the servers ordered it as not
// saved, as they may when a node fails at a bad moment.
func applyAll(ctx context.Context, c *client.Client, changes ...client.Change) (saved client.Saved, err error) {
	for range 3 {
		if saved, err = c.Apply(ctx, changes...); !errors.Is(err, client.ErrNotSaved) {
			break
		}
	}
	return saved, err
}

// isMissing reports whether err says that nothing is at a path.
func isMissing(err error) bool {
	return errors.Is(err, client.ErrNotExist) || errors.Is(err, client.ErrNotDir)
}

// update changes the entry that n stands for, wherever it is by now, and
// returns its path. If another machine has removed it, the path is empty and
// nothing is saved, as with any unlinked file.
func (f *fileSystem) update(ctx context.Context, n *node, change func(at string) client.Change) (at string, saved client.Saved, err error) {
	f.mu.Lock()
	at = n.path()
	info := n.info
	open := n.opens > 0
	f.mu.Unlock()
	if info.ID == 0 || info.IsDir() {
		saved, err = applyAll(ctx, f.client, change(at))
		return at, saved, err
	}
	for at != "" {
		saved, err = applyAll(ctx, f.client, change(at).IfID(info.ID))
		if !isMissing(err) && !errors.Is(err, client.ErrConflict) && !errors.Is(err, client.ErrIsDir) {
			return at, saved, err
		}
		if !open {
			return at, saved, syscall.ESTALE // The call came by path, and the kernel looks it up again.
		}
		at, err = f.relocate(ctx, n)
		if err != nil {
			return at, saved, err
		}
	}
	return "", client.Saved{}, nil
}

// relocate finds an open file that another machine has taken from its path. It
// returns the new path, which is empty if the file was removed.
func (f *fileSystem) relocate(ctx context.Context, n *node) (string, error) {
	at, err := f.search(ctx, f.pathOf(n), f.infoOf(n).ID)
	if err != nil {
		return "", err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n.detach()
	n.movedTo = at
	n.gone = at == ""
	return at, nil
}

// searchLimit is how many entries are looked at to find a file that has moved.
const searchLimit = 50_000

// search returns the path of the entry with an ID, or "" if it is nowhere. It
// starts where the entry was, and works outwards. If the tree is too large to
// be sure, it fails with ESTALE.
func (f *fileSystem) search(ctx context.Context, from string, id uint64) (string, error) {
	view, err := f.client.ViewOf(ctx, from)
	if err != nil {
		return "", err
	}
	left := searchLimit
	for searched := ""; from != "/"; searched = from {
		from = path.Dir(from)
		for dirs := []string{from}; len(dirs) > 0; dirs = dirs[1:] {
			left -= 20 // a listing costs about as much as this many entries
			for info, err := range view.List(ctx, dirs[0]) {
				at := path.Join(dirs[0], info.Name)
				switch left--; {
				case errors.Is(err, client.ErrNotExist), errors.Is(err, client.ErrNotDir), errors.Is(err, client.ErrPermission):
				case errors.Is(err, client.ErrOutdated): // nothing moves into a protected directory
				case err != nil:
					return "", err
				case info.ID == id:
					return at, nil
				case left < 0:
					return "", syscall.ESTALE
				case info.IsDir() && at != searched:
					dirs = append(dirs, at)
				}
			}
		}
	}
	return "", nil
}

// save makes n's draft its saved version. The caller holds n's lock.
func (f *fileSystem) save(ctx context.Context, n *node) error {
	f.mu.Lock()
	at, skip := n.path(), n.draft == nil || n.gone
	f.mu.Unlock()
	if skip {
		return nil
	}
	content, err := n.draft.upload(ctx, f.client, at)
	if err == nil {
		err = f.enter(ctx, 1, func() error { return f.saveContent(ctx, n, content) })
	}
	if err != nil && ctx.Err() == nil {
		// The writer may try again, but nobody else gets to see the draft.
		f.mu.Lock()
		defer f.mu.Unlock()
		n.refused = true
		n.detach()
		f.Logger.Warn("a file was not saved", "path", at, "error", err)
	}
	return err
}

func (f *fileSystem) saveContent(ctx context.Context, n *node, content *client.Content) (err error) {
	f.mu.Lock()
	at, attr, isNew := n.path(), n.unsaved, n.isNew
	attr.ChangeTime = new(n.info.ChangeTime) // programs have seen it already
	f.mu.Unlock()
	var id, epoch uint64
	if isNew {
		id, epoch, err = f.saveNew(ctx, n, client.Write(at, content, attr))
	} else {
		var saved client.Saved
		at, saved, err = f.update(ctx, n, func(at string) client.Change { return client.Write(at, content, attr) })
		epoch = saved.Epoch
	}
	if err != nil || at == "" {
		return err
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if isNew {
		n.info.ID = id
	}
	n.info = n.info.WithContent(content)
	n.info.Epoch = max(n.info.Epoch, epoch)
	n.draft.discard()
	n.draft, n.file, n.unsaved, n.isNew, n.refused, n.changed = nil, nil, client.Attr{}, false, false, f.next()
	return nil
}

// saveNew saves a file for the first time, and returns its ID if that is known.
func (f *fileSystem) saveNew(ctx context.Context, n *node, write client.Change) (id, epoch uint64, err error) {
	id, epoch, err = f.create(ctx, n, write.IfAbsent())
	if !errors.Is(err, client.ErrExist) {
		return id, epoch, err
	}
	if n.draft.size == 0 {
		return 0, 0, nil // Another machine made it meanwhile, and a touch must not empty it.
	}
	saved, err := applyAll(ctx, f.client, write)
	return 0, saved.Epoch, err
}

// create saves a new file, which may share its update with others.
func (f *fileSystem) create(ctx context.Context, n *node, write client.Change) (id, epoch uint64, err error) {
	if n.draft.size <= groupedSize {
		return f.group.create(ctx, write)
	}
	saved, err := applyAll(ctx, f.client, write)
	return saved.Version(0), saved.Epoch, err
}

// saveAll saves every draft.
func (f *fileSystem) saveAll(ctx context.Context) error {
	var drafts []*node
	f.mu.Lock()
	for _, n := range f.nodes {
		if n.draft != nil && !n.refused {
			drafts = append(drafts, n)
		}
	}
	f.mu.Unlock()
	var errs []error
	for _, n := range drafts {
		if err := n.with(ctx, func() error { return f.save(ctx, n) }); err != nil {
			errs = append(errs, fmt.Errorf("%s was still open, and may not be saved: %w", f.pathOf(n), err))
		}
	}
	return errors.Join(errs...)
}
