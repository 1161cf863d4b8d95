package client

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
)

// maxFollowedRenames bounds the work that a colleague can cause.
const maxFollowedRenames = 64

// EachOfFile is [Log.Each] for the file that is at the path now, which it follows back through its own renames and those of its
// directories. It ends where the file was made or linked, where the history ends or may not be read, or after 64 renames.
func (l *Log) EachOfFile(ctx context.Context, visit func(Version) bool) error {
	l.Horizon = 0
	l.Unproven = nil
	era, err := l.client.fresh().query(ctx, l.path, format.Query{Kind: format.Stat}, device.ReadRequest{})
	if err != nil || len(era.tags) == 0 {
		return fail("log", l.path, err)
	}
	var left *Version
	for range maxFollowedRenames + 1 {
		came, err := l.eachOfStay(ctx, era, left, visit)
		if left != nil && errors.Is(err, ErrPermission) {
			return nil
		}
		if err != nil || came == nil {
			return fail("log", l.path, err)
		}
		era.tags = slices.Concat(came.cause.Path, era.tags[len(came.cause.To):])
		era.epoch = came.Epoch
		left = came
	}
	return nil
}

// eachOfStay visits a file's versions at one path, from the rename by which it left that, if any.
// It returns the rename by which it came there, or nil if nothing is left to visit.
func (l *Log) eachOfStay(ctx context.Context, era answer, left *Version, visit func(Version) bool) (came *Version, err error) {
	later := left
	isBeforeLeaving := left == nil
	_, err = l.eachSince(ctx, &era, 0, func(v Version) bool {
		if !isBeforeLeaving {
			isBeforeLeaving = v.hasCauseOf(left)
			return v.Epoch == left.Epoch
		}
		if v.Info == nil || later != nil && v.Info.ID != later.Info.ID || !visit(v) {
			return false
		}
		later = &v
		if v.cause == nil || !v.cause.Action.HasTo() || !v.tags.Within(v.cause.To) {
			return true
		}
		if v.cause.Action.Moves() {
			came = &v
		}
		return false
	})
	return came, err
}

// hasCauseOf reports whether v came from the same rename as a version of another path.
func (v *Version) hasCauseOf(other *Version) bool {
	return v.cause != nil && v.Event == other.Event && slices.Equal(v.cause.Path, other.cause.Path) && slices.Equal(v.cause.To, other.cause.To)
}
