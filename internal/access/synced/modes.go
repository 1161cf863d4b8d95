package synced

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// A mode is not contents. A new one is set on the file that the other side has, or it would count as an edit there.

// probeModes reports whether the folder's disk keeps modes. FAT, NTFS and most shares show for all files what their mount's options say.
func (r *run) probeModes() bool {
	if !r.hasRecord() {
		return true
	}
	takes := func(mode fs.FileMode) bool {
		r.root.Chmod(recordFile, mode)
		info, err := r.root.Lstat(recordFile)
		return err == nil && info.Mode().Perm() == mode
	}
	takesOne, takesAnother := takes(0o740), takes(0o600)
	return takesOne && takesAnother
}

// savedMode returns the mode to save a local entry with, or nil if it has none.
func (r *run) savedMode(local fs.FileMode) *fs.FileMode {
	if !r.keepsModes() {
		return nil
	}
	return transfer.SavedMode(local)
}

// formerMode is for a disk that keeps no modes. It returns the saved one that a file has had, under this name or another, or nil.
func (r *round) formerMode(s *plan.Step) *fs.FileMode {
	if mode, hasMoved := r.moves.modes[s]; hasMoved {
		return &mode
	}
	if old := s.Entry.Agreed[plan.Saved]; old.Kind == plan.File {
		return &old.Mode
	}
	return nil
}

// acceptMode is for a local mode that no user has chosen.
func (r *record) acceptMode(e *plan.Entry, mode fs.FileMode) {
	r.mu.Lock()
	defer r.mu.Unlock()
	e.Agreed[plan.Local].Mode, r.isDirty = mode, true
}

// isModeOnly reports whether a step is the Copy of a file whose contents are as agreed on both sides.
func isModeOnly(s *plan.Step) bool {
	now, agreed := &s.Entry.Now, &s.Entry.Agreed
	isAsAgreed := haveSameContents(now[plan.Local], agreed[plan.Local]) && haveSameContents(now[plan.Saved], agreed[plan.Saved])
	return s.Op == plan.Copy && now[plan.Local].Kind == plan.File && isAsAgreed
}

// sendMode returns the edit for a step that isModeOnly.
func (r *round) sendMode(ctx context.Context, s *plan.Step) (edit, error) {
	name, old := r.remote(s.Path), s.Entry.Now[plan.Saved]
	e := edit{Step: s, agreed: s.Entry.Now}
	mode := e.agreed[plan.Local].Mode
	e.agreed[plan.Saved].Mode = mode
	if !old.Mark.Flag {
		e.changes = []client.Change{client.SetAttr(name, client.Attr{Mode: &mode}).IfVersion(old.Mark.ID)}
		return e, nil
	}
	info, err := r.client.Stat(ctx, name) // Any other names of the file keep their mode.
	info.Mode = info.Mode.Type() | mode
	e.changes = []client.Change{client.Unlink(name).IfVersion(old.Mark.ID), client.Recreate(name, info)}
	return e, ifRefuted(err)
}

// fetchMode does a step that isModeOnly, and reports whether it has dealt with it. A file that has other names, which may
// be outside the folder, or another owner is replaced instead.
func (r *round) fetchMode(s *plan.Step) bool {
	agreed := s.Entry.Now
	if !r.keepsModes() {
		r.record.agree(s.Path, s.Entry, agreed)
		return true
	}
	err := r.onDisk(func() error {
		f, err := r.root.OpenFile(s.Path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		if err != nil {
			return r.ifTaken(s.Path, err)
		}
		defer f.Close()
		info, err := f.Stat()
		if err != nil {
			return r.explain(s.Path, err)
		}
		if stat := fileid.StatOf(info); stat.Links > 1 || stat.IsAnothers {
			return errors.ErrUnsupported
		}
		local := &agreed[plan.Local]
		if now := fileState(info); !isSameSave(now.Mark, local.Mark) || now.Mode != local.Mode {
			return raced{fmt.Errorf("%s: %w", r.local(s.Path), errChanging)}
		}
		if err := cmp.Or(r.checkAlarm(), r.folder.CheckReplaceable(s.Path)); err != nil {
			return err
		}
		local.Mode, local.Mark.Flag = agreed[plan.Saved].Mode|0o400, true // or it could never be compared
		r.reached("place")
		return r.explain(s.Path, f.Chmod(local.Mode))
	})
	if err == errors.ErrUnsupported {
		return false
	}
	if r.fail(s, err); err == nil {
		r.report(s)
		r.record.agree(s.Path, s.Entry, agreed)
	}
	return true
}

// noteModeLeft asks for another round if a step has left a new mode on either side to the next plan.
func (r *round) noteModeLeft(now, agreed plan.Pair) {
	isLeft := func(side plan.Side) bool { return now[side].Kind == plan.File && now[side].Mode != agreed[side].Mode }
	if isLeft(plan.Local) || isLeft(plan.Saved) {
		r.planAgain()
	}
}
