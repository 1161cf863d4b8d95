// Package resave lists the saves that a recovery has cut off, and makes them again on the history that was chosen.
//
// It plays them in memory on the tree from before the split (tree.go), chooses how far to go (choice.go), and merges
// the resulting state into the present tree (merge.go), in one update if that can be. These hold:
//
//   - What it leaves under the files' own names is a state that the device had, but for colleagues' work, which stays.
//   - It replaces or removes only its own versions, and those that it can prove to be from before the split.
//   - It puts nothing where more people can read it than last could.
//   - Each update is logged first, so a killed run can go on.
package resave

import (
	"context"
	"errors"
	"io"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/task"
)

// A Client is what saving again needs. Package client describes the methods that it has too.
type Client interface {
	task.Client
	// Seal returns once no earlier update of this device can still apply.
	Seal(ctx context.Context) error
	// Missing returns the blocks that the servers do not hold safely.
	Missing(ctx context.Context, blocks []format.Hash) ([]format.Hash, error)
	// Download writes out the contents of a change, and Upload gives it new ones.
	Download(ctx context.Context, h *plain.Change, w io.Writer) error
	Upload(ctx context.Context, h *plain.Change, r io.Reader) error
}

// Options has those of client.SaveAgainOptions, and more.
type Options struct {
	SkipStuck, AcceptReaders, DryRun bool
	Progress                         func()
	Report                           func(*CutOff, Outcome)
	// Batch is about how many changes are merged at a time. Zero leaves room in an update for a second change with each.
	Batch int
}

// An Outcome says what has become of a change.
type Outcome struct {
	At, Kept string   // where it went, and where a version is that it would have replaced or removed
	Remarks  []string // for the user, on all that is not as the device had it
	Left     error    // why it stays in the list
}

// SaveAgain is client.Client.SaveAgainWith.
func (l List) SaveAgain(ctx context.Context, c Client, o Options) error {
	all, done, err := l.open()
	if err != nil || len(all.list) == 0 {
		return err
	}
	if all.isOld && !o.DryRun { // so that no earlier release goes on from a log that it cannot read
		if err := l.write(&all); err != nil {
			return fault.At("write", "cut-off saves", err)
		}
	}
	if o.Batch == 0 {
		o.Batch = format.MaxChanges / 2
	}
	r := &run{Client: c, Options: o, past: newAncestry(c, &all), log: l.log(&all), progress: done, adopted: all.adopted}
	if err := r.settle(ctx); err != nil {
		return fault.At("settle", "cut-off saves", errors.Join(err, fault.ErrMayApply))
	}
	isAnyLeft := false
	for _, updates := range strandsOf(all.list) {
		s := &strand{run: r, updates: updates, keys: map[changeKey]bool{}}
		left, err := s.saveAgain(ctx)
		if err != nil {
			return fault.At("save again", "", errors.Join(err, ctx.Err()))
		}
		isAnyLeft = isAnyLeft || left
	}
	if isAnyLeft || o.DryRun {
		return nil
	}
	return l.Forget()
}

// A run is one call of SaveAgain.
type run struct {
	Client
	Options
	past     *ancestry
	log      repeatLog
	progress *progress
	adopted  []adoption
}

// endsRun reports whether an error is more than a reason to leave some changes.
func endsRun(ctx context.Context, err error) bool {
	return err != nil && ctx.Err() != nil || errors.Is(err, fault.ErrTampering) || errors.Is(err, fault.ErrNoAnswer) ||
		errors.Is(err, fault.ErrMayApply) || errors.Is(err, errUnlogged)
}
