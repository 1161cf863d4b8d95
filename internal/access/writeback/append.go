//go:build linux

package writeback

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/source"
	"forkguard.dev/forkguard/internal/access/vfs/turns"
)

// An append whose lease is lost, and whose file has changed since, goes the way of one that was never
// deferred: to the end of the newest version, with the file's turn, and never into another's unfinished append.

// leadingAppends returns those at the front of some tickets that have lost their leases, and go to one file.
func leadingAppends(batch []*Ticket) []*Ticket {
	first := batch[0]
	end := slices.IndexFunc(batch, func(t *Ticket) bool {
		isSameFile := t.Paths[0] == first.Paths[0] && t.after.Inode == first.after.Inode
		return !t.unleased || t.Appended == 0 || !isSameFile
	})
	if end < 0 {
		return batch
	}
	return batch[:end]
}

// HasAppends reports whether an append to the file with an inode number is queued. Its bytes may yet move.
func (q *Queue) HasAppends(inode uint64) bool {
	if q == nil {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.ContainsFunc(q.tickets, func(t *Ticket) bool { return t.Appended > 0 && t.after.Inode == inode })
}

// appendAgain saves some leadingAppends as one.
func (q *Queue) appendAgain(ctx context.Context, batch []*Ticket) error {
	first, at := batch[0], batch[0].Paths[0]
	var added []byte
	for _, t := range batch {
		added = append(added, t.Data[int64(len(t.Data))-t.Appended:]...)
	}
	races := turns.Contest{Limit: turns.Longest}
	defer races.Finish(ctx)
	var lock *client.Lock // nil until the file is known
	for heedsLocks := true; ; races.Lost++ {
		var err error
		if heedsLocks && lock != nil && !races.KeepsTurn(ctx) {
			_, err = races.AwaitTurn(ctx, lock)
		}
		found, findErr := first.findFile(ctx, q.client)
		if findErr != nil {
			return findErr
		}
		lock = q.client.NewLock(at, found.ID, client.RangeLock)
		if err == nil && heedsLocks && meta.MayEndMidCall(&found) {
			err = turns.CheckEnd(ctx, lock)
		}
		if err == nil {
			if err = q.appendTo(ctx, &found, batch, added); !errors.Is(err, client.ErrConflict) {
				return err
			}
			continue
		}
		if err == turns.ErrEndIsLocked {
			err = races.AwaitEnd(ctx)
		}
		if errors.Is(err, turns.ErrOverdue) {
			q.log.Warn(err.Error(), "path", at)
			heedsLocks = false
		} else if err != nil {
			return err
		}
	}
}

// findFile returns the newest version of the file to which r appends. If r has created the file, that is whichever has its name in the same directory.
func (r *record) findFile(ctx context.Context, c *client.Client) (client.Info, error) {
	dir, found, err := source.StatApart(ctx, source.Fresh(c), r.Paths[0], true)
	isSameFile := meta.Inode(&found) == r.before[0].Inode
	isRival := !r.before[0].exists() && meta.Inode(&dir) == r.dirs[0]
	isPlain := meta.FileType(&found) == syscall.S_IFREG && found.Mode&(fs.ModeSetuid|fs.ModeSetgid) == 0
	if err == nil && (!isSameFile && !isRival || !isPlain) {
		err = &client.Error{Op: "save", Path: r.Paths[0], Err: client.ErrConflict}
	}
	return found, err
}

// appendTo makes one attempt to put a batch's bytes after a version.
func (q *Queue) appendTo(ctx context.Context, found *client.Info, batch []*Ticket, added []byte) error {
	first, at := batch[0], batch[0].Paths[0]
	end := client.Extent{Start: found.Size, End: found.Size + int64(len(added))}
	newest := q.client.OpenInfo(*found)
	content, err := newest.Rewrite(ctx, at, client.Edit{Size: end.End, Kept: end.Start, Written: []client.Extent{end}, Bytes: longerFile{ctx, newest, added}})
	if err != nil {
		return err
	}
	counts := meta.SaveCountsOf(found)
	counts.Appends += uint64(len(added))
	attr := client.Attr{Xattrs: counts.Encode(false).ApplyTo(found.Xattrs)}
	if _, err := q.apply(ctx, batch, first.after.write(at, content, attr).IfVersion(found.Version)); err != nil {
		return err
	}
	if !first.before[0].exists() {
		q.followRival(first, found)
	}
	return nil
}

// followRival comes when an append has gone to another machine's file instead of creating one. Later appends go there too.
// So do the writes of descriptors that are still open, if the file is their owner's: nobody has checked its mode for them.
func (q *Queue) followRival(first *Ticket, rival *client.Info) {
	q.mu.Lock()
	defer q.mu.Unlock()
	first.id = rival.ID
	if rival.UID != first.after.UID {
		first.Created = nil
	}
	for _, t := range q.tickets {
		if t.Appended > 0 && t.before[0].Inode == first.after.Inode {
			t.before[0].Inode = meta.Inode(rival)
		}
	}
}

// A longerFile reads a saved version with some bytes after it.
type longerFile struct {
	ctx   context.Context
	saved *client.File
	added []byte
}

func (f longerFile) ReadAt(p []byte, off int64) (int, error) {
	size, err := f.saved.ReadAt(f.ctx, p, off)
	if err != io.EOF {
		return size, err
	}
	more, err := bytes.NewReader(f.added).ReadAt(p[size:], off+int64(size)-f.saved.Info().Size)
	return size + more, err
}
