package history

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/device/fault"
)

// maxFollowedRenames bounds the work that a colleague can cause.
const maxFollowedRenames = 64

func (l *Log) EachOfFile(ctx context.Context, visit func(Version) bool) error {
	era, err := l.PresentEra(ctx)
	if err != nil || len(era.Tags) == 0 {
		return fault.At("log", l.Path, err)
	}
	var left *Version
	for range maxFollowedRenames + 1 {
		came, err := l.eachOfStay(ctx, era, left, visit)
		if left != nil && errors.Is(err, fault.ErrPermission) {
			return nil
		}
		if err != nil || came == nil {
			return fault.At("log", l.Path, err)
		}
		era.Tags = slices.Concat(came.Cause.Path, era.Tags[len(came.Cause.To):])
		era.Until = came.Epoch
		left = came
	}
	return nil
}

// eachOfStay visits a file's versions at one path, from the rename by which it left that, if any.
// It returns the rename by which it came there, or nil if nothing is left to visit.
func (l *Log) eachOfStay(ctx context.Context, era Era, left *Version, visit func(Version) bool) (came *Version, err error) {
	later := left
	isBeforeLeaving := left == nil
	_, err = l.EachSince(ctx, &era, 0, func(v Version) bool {
		if !isBeforeLeaving {
			isBeforeLeaving = v.hasCauseOf(left)
			return v.Epoch == left.Epoch
		}
		if v.Entry == nil || later != nil && v.Entry.ID != later.Entry.ID || !visit(v) {
			return false
		}
		later = &v
		if v.Cause == nil || !v.Cause.Action.HasTo() || !v.Tags.Within(v.Cause.To) {
			return true
		}
		if v.Cause.Action.Moves() {
			came = &v
		}
		return false
	})
	return came, err
}

// hasCauseOf reports whether v came from the same rename as a version of another path.
func (v *Version) hasCauseOf(other *Version) bool {
	return v.Cause != nil && v.Event == other.Event && slices.Equal(v.Cause.Path, other.Cause.Path) && slices.Equal(v.Cause.To, other.Cause.To)
}
