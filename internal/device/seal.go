package device

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

const (
	// A device that only reads seals this often in a retention period, and at least once in maxSealInterval.
	sealsPerRetention = 32
	maxSealInterval   = time.Hour
	// sealOverdue is the least time from an unsealed result until the device stalls for lack of its seal.
	sealOverdue = 2 * time.Second
)

// drawSealAfter differs among devices, or all that began together would seal together.
func drawSealAfter() time.Duration { return 1400*time.Millisecond + rand.N(350*time.Millisecond) }

// The sealer signs seals, which put the device's view into the history under its counter. Pins prove a fork
// without one. A seal is for a result that asks for it, for a note that is to say "consistent" with no server,
// and now and then for its date: by that the device refuses an early horizon, and nodes prove a true one.
// So a device that works has a recent date acknowledged, or stalls.
type sealer struct {
	*core

	sealAfter     time.Duration
	unsealedSince time.Time // when this run's oldest unsealed operation finished, or zero
	unpinned      bool      // a version from before pins has left results unsealed
	savesSealNot  bool      // the last acknowledgement came without the vector
	noting        int       // callers that want all operations sealed
	sealWaiters   int       // callers that want their own operation sealed
	rehearsing    bool      // see beginRehearsal
}

func (s *sealer) noteUnsealed() {
	if s.isJob() {
		s.job.noteResult()
	} else if s.unsealedSince.IsZero() && !s.verifier.Sealed() {
		s.unsealedSince = time.Now()
		s.armTimer(s.unsealedSince.Add(s.sealAfter))
	}
}

// dateLasts returns the time until the last acknowledged date is some intervals old.
func (s *sealer) dateLasts(intervals time.Duration) time.Duration {
	if s.unpinned {
		return 0
	}
	interval := min(cmp.Or(s.verifier.Policy.Retention()/sealsPerRetention, maxSealInterval), maxSealInterval)
	interval = interval / 1000 * (1000 * min(s.sealAfter, sealOverdue) / sealOverdue) // so that devices drift apart
	return intervals*interval - s.config.Clock().Sub(time.Unix(0, s.verifier.LastSignedAt)).Abs()
}

func (s *sealer) needsDate() bool { return !s.unsealedSince.IsZero() && s.dateLasts(1) <= 0 }

func (s *sealer) isOverdue() bool {
	return !s.unsealedSince.IsZero() && time.Since(s.unsealedSince) >= sealOverdue && s.dateLasts(2) <= 0
}

func (s *sealer) sealIfDue(now time.Time) {
	if s.unsealedSince.IsZero() {
		return
	}
	if wait := max(s.sealAfter-now.Sub(s.unsealedSince), s.dateLasts(1)); wait > 0 {
		s.armTimer(now.Add(wait))
	} else {
		s.sealSoon()
	}
}

// sealSoon sends a seal, unless a structure that will do is on its way.
func (s *sealer) sealSoon() {
	if s.yieldsToRehearsal() || s.pipeline.yieldsToCopy() {
		return
	}
	covers := func(f *signedOp) bool {
		if s.savesSealNot && !f.op.IsPlainSeal() {
			return false
		}
		view := f.op.View.Size
		return view >= s.verifier.FinishedSize || view > s.verifier.SealedSize && !f.signed.Before(s.unsealedSince)
	}
	maySign := s.enrolled && s.fatal == nil && !s.lane.reserving
	if maySign && !s.verifier.Sealed() && !slices.ContainsFunc(s.pipeline.inFlight, covers) {
		s.pipeline.signCounted(format.Structure{Op: format.OpSeal}, &Draft{}) // a failure reaches callers through failAll
	}
}

// noteSettled takes in that f has been acknowledged, which may seal all that finished before it was signed.
func (s *sealer) noteSettled(f *signedOp) {
	if !f.op.IsPlainSeal() {
		s.savesSealNot = s.verifier.VectorCheckpoint.Size() != s.verifier.Size()
	}
	switch {
	case s.verifier.Sealed():
		s.unsealedSince = time.Time{}
		s.unpinned = false
	case !s.unsealedSince.IsZero():
		if f.op.View.Size <= s.verifier.SealedSize && f.signed.After(s.unsealedSince) {
			s.unsealedSince = f.signed.Add(1)
		}
		s.armTimer(time.Now().Add(max(time.Until(s.unsealedSince)+s.sealAfter, s.dateLasts(1))))
	}
}

// awaitSeals is awaitOrFail that seals as needed.
func (s *sealer) awaitSeals(ctx context.Context, done func() bool) error {
	return s.awaitOrFail(ctx, func() bool {
		if done() {
			return true
		}
		s.sealSoon()
		return false
	})
}

// sealAll seals every finished operation, and lets no more finish meanwhile.
func (s *sealer) sealAll(ctx context.Context) error {
	s.noting++
	defer s.wakeWaiters()
	defer func() { s.noting-- }()
	if s.job.needsCountersignatures() {
		return s.job.awaitCountersigned(ctx, s.verifier.FinishedSize)
	}
	return s.awaitSeals(ctx, func() bool { return s.verifier.Sealed() || !s.enrolled })
}

// awaitSealed waits until an acknowledged structure's view has at least the given
// size, which is no more than FinishedSize, and the disk holds that acknowledgement.
// Unlike sealAll, it holds up no other operation, and all that wait together share a
// seal. The mutex is held before and after.
func (s *sealer) awaitSealed(ctx context.Context, size uint64) error {
	if s.job.needsCountersignatures() {
		return s.job.awaitCountersigned(ctx, size)
	}
	s.sealWaiters++
	err := s.awaitSeals(ctx, func() bool { return s.verifier.SealedSize >= size || !s.enrolled })
	s.sealWaiters--
	if err != nil {
		return err
	}
	return s.syncJournal()
}

// beginRehearsal returns the counter that a link's announcement will take. Until
// endDryRun, only a seal that has waited for long may take it first, or readers
// that each want a seal would keep the writer rehearsing for ever. The mutex is held.
func (s *sealer) beginRehearsal() uint32 {
	if s.sealWaiters > 0 {
		s.sealSoon()
	}
	s.rehearsing = true
	return s.verifier.NextCounter()
}

// endDryRun is called with the mutex held.
func (s *sealer) endDryRun() {
	s.rehearsing = false
	s.wakeWaiters()
}

// yieldsToRehearsal reports whether a seal should leave the next counter to a link.
func (s *sealer) yieldsToRehearsal() bool { return s.rehearsing && s.canWait() }

// canWait is false for a seal that has waited for long, and for one that a note needs.
func (s *sealer) canWait() bool { return s.noting == 0 && time.Since(s.unsealedSince) < s.sealAfter }
