package synced

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/sys/durable"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// An agreement says what has changed only if the folder, the home and the servers have all gone forward from it. Backups undo that.
// The home sees to it that the servers go forward. The record and the home watch each other, by a count of the record's writes that both keep.

// An origin tells a record from its copies and its earlier states.
type origin struct {
	name   string // random
	writes uint64
	// The lock file is never written. Its identity outlasts a new mode or owner, and its time of change a disk that numbers its files anew.
	lock     string
	lockTime int64
}

func (r *run) newOrigin() origin {
	o := origin{name: rand.Text(), lock: fileid.Of(r.local(lockFile))}
	if info, err := os.Lstat(r.local(lockFile)); err == nil {
		o.lockTime = fileid.StatOf(info).ChangeTime
	}
	return o
}

// adoptRecord forgets what the record cannot say about these two sides as they are now.
func (r *run) adoptRecord(local *scanned) error {
	const keepsAll = ", so nothing is deleted, and both versions are kept of each file that differs"
	known, here := r.record, r.newOrigin()
	generation := r.client.Status().Generation
	writes, err := known.memos.writes(known.origin)
	isSameLock := here.lock == known.origin.lock || here.lockTime == known.origin.lockTime && here.lockTime != 0
	isReplaced := r.saved.tree == nil || r.saved.tree.Top().ID != known.id
	if isReplaced && !known.isNew {
		known.load()
	}
	switch {
	case known.isNew, r.Anew:
		r.traceAgreed()
		clear(known.private)
	case err != nil:
		return err
	case known.path != r.top:
		return fmt.Errorf("%s is synced with %s; to sync it with %s from now on, give --anew", r.dir, known.path, r.top)
	case known.generation != generation: // What the servers have lost would look like a colleague's edits and removals.
		r.Say("the file system has gone back to an earlier state since the last sync" + keepsAll)
	case writes < known.origin.writes: // The servers may have gone back with it, and no alarm would say so.
		r.Say("this device's home is from before the last sync" + keepsAll)
	case isReplaced && len(known.top.Children) > 0:
		return r.errReplaced()
	case !isSameLock || writes > known.origin.writes+1: // A kill can come between the home's count and one write.
		return r.adoptCopy(local, here)
	default:
		if here.lock != known.origin.lock || here.lockTime != known.origin.lockTime {
			known.origin.lock, known.origin.lockTime, known.isDirty = here.lock, here.lockTime, true
		}
		return nil
	}
	r.traceAgreed()
	known.origin = here
	known.restart(r.top, generation)
	return nil
}

func (r *run) errReplaced() error {
	return fmt.Errorf("%s has been moved, removed or replaced: %w", r.top, ErrMissing)
}

// checkSameTop is for each later answer of a run. Another directory of that name would look like the removal of all files.
func (r *run) checkSameTop(top client.Info) error {
	if top.ID != r.record.id && !r.DryRun {
		return r.errReplaced()
	}
	return nil
}

func (r *run) askIfSameTop(ctx context.Context) error {
	top, err := r.client.Stat(ctx, r.top)
	if errors.Is(err, client.ErrNotExist) {
		return r.errReplaced()
	}
	return cmp.Or(err, r.checkSameTop(top))
}

// adoptCopy is for a folder that has been copied or restored. That may still be going on, and its files may be older than its record.
func (r *run) adoptCopy(local *scanned, here origin) error {
	r.traceAgreed()
	if err := r.enter(local); err != nil {
		return err
	}
	if r.walk.Context().Err() != nil {
		return errEnded
	}
	if name := r.forgetChanged(r.record.top, ""); name != "" {
		return fmt.Errorf("%s has been copied or restored, and is not whole, as it lacks %s: %w", r.dir, name, ErrMissing)
	}
	r.record.origin, r.record.isDirty = here, true
	return nil
}

// forgetChanged drops the agreement on each entry that is not as agreed here. It returns the path of one that is missing, if any is.
func (r *run) forgetChanged(dir *plan.Entry, prefix string) (missing string) {
	for _, e := range dir.Children {
		r.readIfSent(prefix+e.Name, e)
		if e.Sent != nil && !haveSameContents(e.Now[plan.Local], e.Sent[plan.Local]) { // The file was copied before that update, and the record after.
			r.record.agree(prefix+e.Name, e, e.Agreed)
		}
		switch now, agreed := e.Now[plan.Local], e.Agreed[plan.Local]; {
		case now.Kind == plan.Excluded:
		case e.Sent != nil && now.Kind != plan.Dir:
			e.Sent[plan.Local].Mode = now.Mode
		case agreed.Kind == plan.None, e.Sent != nil:
			r.forgetChanged(e, prefix+e.Name+"/") // Nothing is agreed there, but some may be in doubt.
		case now.Kind == plan.None:
			if !r.Exclude.Match(prefix+e.Name, agreed.Kind == plan.Dir) && !r.record.covered[prefix+e.Name] {
				return prefix + e.Name
			}
		case !haveSameContents(now, agreed):
			r.record.agree(prefix+e.Name, e, plan.Pair{})
		case now.Kind == plan.File: // Not every way to copy keeps the mode.
			r.record.acceptMode(e, now.Mode)
		default:
			if missing = r.forgetChanged(e, prefix+e.Name+"/"); missing != "" {
				return missing
			}
		}
	}
	return ""
}

// readIfSent gives a Sum to a file that may be the one which an update in doubt has sent.
func (r *run) readIfSent(name string, e *plan.Entry) {
	now := &e.Now[plan.Local]
	if e.Sent != nil && now.Kind == plan.File && now.Sum == [32]byte{} && now.Mark.Size == e.Sent[plan.Local].Mark.Size {
		if read, err := r.readFile(name, discard); err == nil {
			*now = read
		}
	}
}

// memos is the folder in which a home remembers the folders that it has synced, or "" to remember nothing.
type memos string

func (r *run) memos() memos {
	if r.Home == "" {
		return ""
	}
	return memos(filepath.Join(r.Home, "synced"))
}

func (m memos) ofDir(dir string) string {
	return filepath.Join(string(m), fmt.Sprintf("%x", sha256.Sum256([]byte(filepath.Clean(dir)))))
}

func (m memos) has(dir string) bool {
	_, err := os.Stat(m.ofDir(dir))
	return m != "" && err == nil
}

func (m memos) add(dir string) error {
	if m == "" || m.has(dir) {
		return nil
	}
	return m.create(m.ofDir(dir), dir+"\n")
}

func (m memos) create(file, text string) error {
	if err := durable.MkdirAll(string(m), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(file, []byte(text))
}

// writes returns how many of a record's writes the home knows of.
func (m memos) writes(o origin) (uint64, error) {
	if m == "" || o.name == "" {
		return o.writes, nil
	}
	text, err := os.ReadFile(filepath.Join(string(m), o.name))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	count, _ := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64) // One that is damaged knows of none.
	return count, err
}

// setWrites writes in place, which takes no room and one wait for the disk.
func (m memos) setWrites(name string, count uint64) error {
	if m == "" {
		return nil
	}
	file, text := filepath.Join(string(m), name), fmt.Sprintf("%20d\n", count)
	f, err := os.OpenFile(file, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return m.create(file, text)
	}
	if err != nil {
		return err
	}
	_, err = f.WriteString(text)
	return errors.Join(err, durable.SyncData(f), f.Close())
}
