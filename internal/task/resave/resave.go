// Package resave lists the saves that a recovery has cut off, and makes them again on the history that was chosen.
//
// It replaces or removes only its own versions, and those that it can prove to be from before the history split.
// It puts nothing where more people can read it than could before. Each step is logged first, so a killed run can go on.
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
	MayWrite(ctx context.Context, name string) error
	// Missing returns the blocks that the servers do not hold safely.
	Missing(ctx context.Context, blocks []format.Hash) ([]format.Hash, error)
	// Download writes out the contents of a change, and Upload gives it new ones.
	Download(ctx context.Context, h *plain.Change, w io.Writer) error
	Upload(ctx context.Context, h *plain.Change, r io.Reader) error
}

// SaveAgain is client.Client.SaveAgainWithProgress. kept is where a version that the change would have replaced is now.
func (l List) SaveAgain(ctx context.Context, c Client, progress func(), report func(x *CutOff, at, kept string, left error)) error {
	all, err := l.read()
	if err != nil {
		return err
	}
	log := l.log()
	defer log.close()
	r := newResaver(c, &all, log, progress)
	earlier, err := log.read()
	if err != nil {
		return fault.At("read", "cut-off saves", err)
	}
	for _, x := range all.list {
		last := earlier[x.key()]
		if last.done && last.effect == movedDir {
			r.movesAhead = append(r.movesAhead, x)
		}
		if last.done && last.version != 0 {
			r.updatesAhead[updateOf(last.version)] = true
		}
	}
	if err := r.findSequels(ctx, all.list, earlier); err != nil {
		return err
	}
	if err := r.findReserves(ctx, all.list, earlier); err != nil {
		return err
	}
	anyLeft := false
	for list := all.list; len(list) > 0; {
		results, err := r.takeNext(ctx, list, earlier)
		if err != nil {
			return fault.At(list[0].Op, list[0].Path, errors.Join(err, ctx.Err()))
		}
		for i, res := range results {
			if !res.isOld {
				anyLeft = anyLeft || res.left != nil
				report(&list[i], res.at, res.kept, res.left)
			}
		}
		list = list[len(results):]
	}
	if anyLeft {
		return nil
	}
	return l.Forget()
}

// endsRepeating reports whether an error is more than a reason to leave one change.
func endsRepeating(err error) bool {
	return errors.Is(err, fault.ErrTampering) || errors.Is(err, fault.ErrNoAnswer) || errors.Is(err, fault.ErrMayApply) || errors.Is(err, errUnlogged)
}
