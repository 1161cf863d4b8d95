package resave

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/task/quota"
)

// An op is one change of a merge.
type op struct {
	plain.Change
	cause  *CutOff
	upload *CutOff      // whose contents it writes, if those must be stored again
	growth quota.Amount // what it adds to the quotas over its path
}

// maxWitnesses is enough that colleagues will hardly have changed them all before the next run.
const maxWitnesses = 16

// needsParts reports whether some changes cannot be one update: they are too many, or only some are in a protected directory.
func needsParts(err error) bool {
	return errors.Is(err, fault.ErrTooLarge) || errors.Is(err, fault.ErrCrossZone)
}

// apply saves ops as one update, which ends some cut-off ones. If that is refused, it may name the change that is to blame.
func (r *run) apply(ctx context.Context, ops []op, ends []changeKey) (blamed *CutOff, _ error) {
	if len(ops) == 0 || r.DryRun {
		return nil, r.record(step{kind: applied, updates: ends})
	}
	if len(ops) > format.MaxChanges {
		return nil, fault.ErrTooLarge
	}
	changes := make([]plain.Change, len(ops))
	var witnesses []witness
	for i, o := range slices.Backward(ops) {
		if changes[i] = o.Change; o.upload != nil {
			if err := r.uploadAgain(ctx, o.upload, &changes[i]); err != nil {
				return o.upload, err
			}
		}
		if w, is := witnessOf(&o.Change, i); is && len(witnesses) < maxWitnesses {
			witnesses = append(witnesses, w)
		}
	}
	if err := r.record(step{kind: begun, updates: ends, witnesses: witnesses}); err != nil {
		return nil, err
	}
	first, err := r.Apply(ctx, changes...)
	if r.Progress(); err == nil {
		return nil, r.record(step{kind: applied, updates: ends, first: first})
	}
	if endsRun(ctx, err) {
		return nil, err
	}
	if refusal, is := errors.AsType[*fault.Error](err); is && refusal.Change < len(ops) {
		blamed = ops[refusal.Change].cause
	}
	if unlogged := r.record(step{kind: refused}); unlogged != nil {
		return nil, unlogged
	}
	return blamed, err
}

func witnessOf(h *plain.Change, index int) (w witness, is bool) {
	if h.Bare.Action.Moves() {
		return witness{h.To, uint32(index), h.Bare.At}, h.Bare.At != 0
	}
	return witness{h.Path, uint32(index), h.Bare.Ctime}, h.Bare.Fields&format.FieldCtime != 0
}

// applyInParts is the last resort for a state that no single update reaches, and that has no earlier one on the way.
func (r *run) applyInParts(ctx context.Context, ops []op, ends []changeKey) (*CutOff, error) {
	blamed, err := r.apply(ctx, ops, ends)
	if !needsParts(err) || len(ops) == 1 {
		return blamed, err
	}
	if blamed, err := r.applyInParts(ctx, ops[:len(ops)/2], nil); err != nil {
		return blamed, err
	}
	return r.applyInParts(ctx, ops[len(ops)/2:], ends)
}

// removeBrief removes files that have just been saved for the history's sake. One that stays does no harm.
func (r *run) removeBrief(ctx context.Context, paths []string) error {
	for i := 0; i < len(paths) && !r.DryRun; i++ {
		e, err := r.Fresh().Stat(ctx, paths[i])
		if err == nil && r.progress.hasSaved(updateOf(e.Version)) {
			_, err = r.Apply(ctx, plain.Unlink(paths[i]).IfVersion(e.Version))
		}
		if r.Progress(); endsRun(ctx, err) {
			return err
		}
	}
	return nil
}

var errNoRoom = fault.Because(fault.ErrOverQuota, "a quota has no room for all that must be saved with it")

// checkRoom keeps a quota from stopping halfway what takes several updates, unless others take the room meanwhile.
func (r *run) checkRoom(ctx context.Context, ops []op) error {
	if !r.Device().KnownPolicy().HasQuotas() {
		return nil
	}
	quotas, asked := map[string]quota.Quota{}, map[string]bool{}
	for _, o := range ops {
		if dir := path.Dir(o.Path); !asked[dir] {
			asked[dir] = true
			over, err := quota.At(ctx, r, dir)
			if r.Progress(); err != nil {
				return err
			}
			for _, q := range over {
				quotas[q.Subject] = q
			}
		}
	}
	for subject, q := range quotas {
		var growth quota.Amount
		for _, o := range ops {
			if isUsers := !strings.HasPrefix(subject, "/"); isUsers || isWithin(o.Path, subject) {
				growth.Bytes += o.growth.Bytes
				growth.Files += o.growth.Files
			}
		}
		if q.Used != nil && (exceeds(q.Limit.Bytes, q.Used.Bytes, growth.Bytes) || exceeds(q.Limit.Files, q.Used.Files, growth.Files)) {
			return errNoRoom
		}
	}
	return nil
}

func exceeds(limit, used, growth int64) bool { return limit > 0 && growth > 0 && used+growth > limit }
