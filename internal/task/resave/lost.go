package resave

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

var errGone = errors.New("its contents are neither on this device nor on the servers")

// isWithheld reports whether the contents of a write cannot be saved again.
func (x *CutOff) isWithheld() bool {
	return x.isGone && x.standIn == nil || x.isPurged || x.isHidden
}

// parallelLooks is how many files are looked for at once, as each can take absentPatience.
const parallelLooks = 16

// surveyContents finds the writes whose contents are gone. One is stuck if the device had them in the end, and no file stands in for them.
func (s *strand) surveyContents(ctx context.Context, notes *timeline, final map[*CutOff]finalFile) error {
	looks, looking := errgroup.WithContext(ctx)
	looks.SetLimit(parallelLooks)
	var reporting sync.Mutex
	for x := range notes.ends {
		if h := &x.change; h.Ref.Levels > 0 && h.Block == nil && !x.isPurged {
			looks.Go(func() (err error) {
				x.isGone, err = s.isGone(looking, h)
				reporting.Lock()
				defer reporting.Unlock()
				s.Progress()
				return err
			})
		}
	}
	if err := looks.Wait(); err != nil {
		return err
	}
	for x := range s.changes {
		switch end := notes.ends[x]; {
		case !x.isGone:
		case end != never:
			s.stretches = append(s.stretches, stretch{x.update, end, incomplete})
		default:
			file := final[x]
			slices.Sort(file.paths)
			paths := append(file.paths, x.Path)
			if err := s.findStandIn(ctx, x, file.node, paths); err != nil {
				return err
			}
			if x.standIn == nil {
				s.updates[x.update].stick(x, fmt.Errorf("%w: save your own copy as %s, and repeat this", errGone, paths[0]))
			}
		}
	}
	return nil
}

// findStandIn looks for a file that somebody has saved since at one of the last paths of lost contents.
// The final path is the one that they were written at. If they have left it, only this device's save counts there. n may be nil.
func (s *strand) findStandIn(ctx context.Context, x *CutOff, n *node, paths []string) error {
	_, me, err := s.Device().Policy(ctx)
	if err != nil {
		return err
	}
	for i, name := range paths {
		now, err := s.Fresh().Stat(ctx, name)
		if endsRun(ctx, err) {
			return err
		}
		if err != nil || !now.Mode.IsRegular() || isSavedAgain(&now) || s.progress.hasSaved(updateOf(now.Version)) {
			continue
		}
		if hasMovedOn := i > 0 && i == len(paths)-1; hasMovedOn && format.Stamp(now.Version).Device() != me {
			continue
		}
		chosen, err := s.past.chosen.entry(ctx, name)
		if err != nil {
			return err
		}
		// A rename or a change of mode makes a new version of old contents.
		isOld := chosen != nil && chosen.Ref == now.Ref || n != nil && n.base != nil && n.base.Ref == now.Ref
		if s.past.chosen.expired {
			isOld = !now.ChangeTime.After(x.When)
		}
		if !isOld {
			x.standIn = &standIn{name, now}
			return nil
		}
	}
	return nil
}

// A standIn is a newer file that takes the place of lost contents.
type standIn struct {
	path string
	plain.Entry
}

// isGone reports whether the contents of a change cannot be read any more.
func (r *run) isGone(ctx context.Context, h *plain.Change) (bool, error) {
	absent, err := r.Missing(ctx, []format.Hash{h.Ref.Root})
	if err != nil {
		return false, err
	}
	reading, giveUp := context.WithCancel(ctx)
	defer giveUp()
	out := io.Discard
	if len(absent) > 0 { // so only the cache or a node that is away can have them
		silence := time.AfterFunc(absentPatience, giveUp)
		defer silence.Stop()
		out = postponer{silence}
	}
	err = r.Download(reading, h, out)
	if ctx.Err() != nil || reading.Err() == nil && !errors.Is(err, blockrpc.ErrMissing) && endsRun(ctx, err) {
		return false, errors.Join(err, ctx.Err())
	}
	return err != nil, nil
}

// absentPatience is how long contents that the servers do not hold safely may hold up the other changes. They stay in the list.
const absentPatience = 5 * time.Second

// A postponer resets its timer for each write.
type postponer struct{ *time.Timer }

func (p postponer) Write(data []byte) (int, error) {
	p.Reset(absentPatience)
	return len(data), nil
}

// uploadAgain gives h the contents of a write. It reads them from wherever they still are, and stores them under today's keys.
func (r *run) uploadAgain(ctx context.Context, x *CutOff, h *plain.Change) error {
	if x.uploaded == nil || x.uploaded.Path != h.Path {
		in, out := io.Pipe()
		defer in.Close()
		go func() {
			err := r.Download(ctx, &x.change, out)
			if errors.Is(err, blockrpc.ErrMissing) {
				err = errGone
			}
			out.CloseWithError(err)
		}()
		uploaded := &plain.Change{Path: h.Path}
		if err := r.Upload(ctx, uploaded, in); errors.Is(err, errGone) {
			return errGone
		} else if err != nil {
			return err
		}
		x.uploaded = uploaded
		r.Progress()
	}
	h.Ref, h.Block, h.IsUploaded = x.uploaded.Ref, x.uploaded.Block, true
	return nil
}

// forgetPurged takes out of the list the contents that a policy has purged, and their keys.
func (all *cutOffList) forgetPurged(p *state.Policy) {
	for i := range all.list {
		h := &all.list[i].change
		if h.Ref.Levels > 0 && p.IsPurged(h.Ref.Root) {
			h.Block = nil
			h.Ref.Root = format.Hash{}
			clear(h.Ref.Key[:])
		}
	}
}

// hasLostKey reports whether forgetPurged has taken a change's contents.
func hasLostKey(h *plain.Change) bool {
	return h.Ref.Levels > 0 && h.Ref.Root == format.Hash{}
}
