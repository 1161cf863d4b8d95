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

// commit changes the entry at a path: at once, or through the queue, in which
// case the result is zero. The caller is inside the gate, and holds n's lock if
// others know n.
func (f *fileSystem) commit(ctx context.Context, n *node, at string, changes ...client.Change) (client.Saved, error) {
	if err := f.source.prepare(ctx, at); err != nil {
		return client.Saved{}, err
	}
	if f.queue == nil {
		return applyAll(ctx, f.client, changes...)
	}
	t, err := f.queue.add(ctx, at, changes)
	if err == nil {
		n.ticket = t
	}
	return client.Saved{}, err
}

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

// follows reports whether an open file is followed when another machine moves
// it. That takes an ID that was fresh at the open, and an answer to act on.
func (f *fileSystem) follows() bool { return f.Stale == 0 && !f.Writeback }

// update changes the entry that n stands for, wherever it is by now, and
// returns its path. If another machine has removed it, nothing is saved, as
// with any unlinked file.
func (f *fileSystem) update(ctx context.Context, n *node, change func(at string) client.Change) (at string, epoch uint64, err error) {
	f.mu.Lock()
	at, info, open := n.path(), n.info, n.opens > 0
	f.mu.Unlock()
	if !f.follows() || info.ID == 0 || info.IsDir() {
		saved, err := f.commit(ctx, n, at, change(at))
		return at, saved.Epoch, err
	}
	for {
		saved, err := f.commit(ctx, n, at, change(at).IfID(info.ID))
		if !errors.Is(err, client.ErrConflict) && !errors.Is(err, client.ErrNotExist) &&
			!errors.Is(err, client.ErrNotDir) && !errors.Is(err, client.ErrIsDir) {
			return at, saved.Epoch, err
		}
		if !open {
			return at, 0, syscall.ESTALE // the call came by path, and the kernel looks it up again
		}
		if at, err = f.search(ctx, at, info.ID); err != nil {
			return at, 0, err
		}
		f.mu.Lock()
		n.detach()
		n.movedTo, n.gone = at, at == ""
		f.mu.Unlock()
		if at == "" {
			return at, 0, nil
		}
	}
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
		id, epoch, err = f.saveNew(ctx, n, at, client.Write(at, content, attr))
	} else {
		at, epoch, err = f.update(ctx, n, func(at string) client.Change { return client.Write(at, content, attr) })
	}
	if err != nil || at == "" {
		return err
	}

	f.mu.Lock()
	if isNew {
		n.info.ID = id
	}
	n.info = n.info.WithContent(content)
	n.info.Epoch = max(n.info.Epoch, epoch)
	info := n.info
	f.mu.Unlock()
	f.source.put(at, info) // before the draft goes, as lookups then turn to the source

	f.mu.Lock()
	defer f.mu.Unlock()
	n.draft.discard()
	n.draft, n.file, n.unsaved, n.isNew, n.refused, n.changed = nil, nil, client.Attr{}, false, false, f.next()
	return nil
}

// saveNew saves a file for the first time, and returns its ID if that is known.
func (f *fileSystem) saveNew(ctx context.Context, n *node, at string, write client.Change) (id, epoch uint64, err error) {
	if n.exclusive || f.queue == nil {
		id, epoch, err := f.create(ctx, n, at, write.IfAbsent())
		switch {
		case err == nil && f.queue == nil:
			return id, epoch, nil
		case n.exclusive || !errors.Is(err, client.ErrExist):
			return 0, 0, err
		case n.draft.size == 0:
			return 0, 0, nil // another machine made it meanwhile, and a touch must not empty it
		}
	}
	saved, err := f.commit(ctx, n, at, write)
	return 0, saved.Epoch, err
}

// create is commit for a new file, which may share its update with others.
func (f *fileSystem) create(ctx context.Context, n *node, at string, write client.Change) (id, epoch uint64, err error) {
	if f.queue != nil || n.draft.size > groupedSize {
		saved, err := f.commit(ctx, n, at, write)
		return saved.Version(0), saved.Epoch, err
	}
	if err := f.source.prepare(ctx, at); err != nil {
		return 0, 0, err
	}
	return f.group.create(ctx, write)
}

// saveAll saves every draft, and waits for the queue.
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
	if err := f.queue.sync(ctx, nil); err != nil {
		errs = append(errs, fmt.Errorf("writeback did not finish: %w", err))
	}
	return errors.Join(errs...)
}
