package history

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/tagwalk"
)

// traceChanged traces the files at and below a path, as of an epoch, that have changed since the start.
func (s *linkSearch) traceChanged(ctx context.Context, epoch uint64, tags format.Path) error {
	if epoch <= s.start {
		return nil
	}
	now, err := s.stat(ctx, epoch, tags)
	if err != nil || now == nil || now.Entry.Kind != format.Dir && !s.writes[now.Entry.Version] {
		return fault.UnlessBarred(err)
	}
	was, isRead := s.atStart[tagwalk.Key(tags)]
	if !isRead {
		was, err = s.stat(ctx, s.start, tags)
	}
	if err = fault.UnlessBarred(err); err != nil {
		return err
	}
	return s.compare(ctx, epoch, tags, was, now)
}

// mayHaveBeenLinked is for an entry that is now where another, or nil, was at the start.
func (s *linkSearch) mayHaveBeenLinked(tags format.Path, was, now *state.Child) bool {
	isRewritten := now.Entry.Kind == format.Dir || now.Entry.Version != now.Entry.ID
	return hasLinks(&now.Entry) || was != nil && hasLinks(&was.Entry) || isRewritten && s.relinked.overlaps(tags)
}

// compare is traceChanged, given what the path held at the start and holds in the epoch.
func (s *linkSearch) compare(ctx context.Context, epoch uint64, tags format.Path, was, now *state.Child) error {
	switch {
	case now == nil || !s.mayHaveBeenLinked(tags, was, now):
		return nil
	case now.Entry.Kind != format.Dir:
		return s.trace(ctx, epoch, tags, now.Entry.Version)
	case was == nil || was.Entry.Kind != format.Dir:
		return s.traceAll(ctx, epoch, tags, false)
	}
	for after, more := (*format.Tag)(nil), was.Tree != now.Tree; more; {
		page, err := s.client.Device().Differences(ctx, [2]uint64{s.start, epoch}, tags, after)
		if errors.Is(err, fault.ErrUnprotected) && !errors.Is(err, fault.ErrTampering) {
			return s.traceAll(ctx, epoch, tags, true)
		}
		for i := 0; err == nil && i < len(page.Page); i++ {
			d := page.Page[i]
			after = &cmp.Or(d[0], d[1]).Tag
			err = s.compare(ctx, epoch, append(slices.Clip(tags), after.Name()), d[0], d[1])
		}
		if err != nil {
			return err
		}
		more = page.More
	}
	return nil
}

// traceAll is compare for a directory that has nothing to be compared with. Unless isBlind, that is because it is new.
func (s *linkSearch) traceAll(ctx context.Context, epoch uint64, dir format.Path, isBlind bool) error {
	type file struct {
		tags    format.Path
		version format.Stamp
	}
	var files []file
	walk := s.client.ViewAt(epoch).NewWalk(true)
	walk.Visit = func(dir format.Path, child *state.Child) bool {
		tags := append(slices.Clip(dir), child.Tag)
		isWanted := isBlind || s.mayHaveBeenLinked(tags, nil, child)
		if isWanted && child.Entry.Kind != format.Dir && s.writes[child.Entry.Version] {
			files = append(files, file{tags, child.Entry.Version})
		}
		return isWanted
	}
	err := walk.Run(ctx, dir)
	for i := 0; err == nil && i < len(files); i++ {
		err = s.trace(ctx, epoch, files[i].tags, files[i].version)
	}
	return err
}

// trace goes back from a file's version in an epoch, for as long as the versions at its path are writes of the stretch.
func (s *linkSearch) trace(ctx context.Context, epoch uint64, tags format.Path, version format.Stamp) error {
	for epoch > s.start && s.writes[version] {
		step, err := s.client.Device().Trace(ctx, epoch, tags, device.Scan{ShowsUnprotected: true})
		if err != nil {
			return err
		}
		for _, r := range step.Revisions {
			s.reached[format.NewStamp(r.By.Device, r.By.Counter, r.Change)] = true
		}
		if step.Last {
			break
		}
		epoch, version = step.Size, step.Before.Version()
	}
	return nil
}
