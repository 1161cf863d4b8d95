package device

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

const (
	sealOverdue = 2 * time.Second
	// Heads that only reads have seen are forced to disk this often.
	syncEvery = time.Second
)

// drawSealAfter is a little before a seal is overdue, so that one is rarely waited
// for. It differs among devices, or all that began together would seal together.
func drawSealAfter() time.Duration { return 1400*time.Millisecond + rand.N(350*time.Millisecond) }

// The gate stands between a verified answer and its caller. Nothing passes while a colleague's
// head is unproved, a spot check is overdue, or a broken hold's term may still run.
type gate struct {
	*core

	sealAfter     time.Duration
	unsealedSince time.Time // when the oldest unsealed operation finished, or zero
	noting        int       // callers that want all operations sealed
	sealWaiters   int       // callers that want their own operation sealed
	coveredOnDisk uint64    // verify.Progress.Covered, as far as it is known to be synced
	rehearsing    bool      // see beginRehearsal

	heads         elapsed.Heads
	askingForHead bool
	toldTime      uint64 // the last Aged that a node's request was answered with

	confirmingNotes semaphore
}

// sealSoon sends a seal, unless a structure that will do is on its way.
func (g *gate) sealSoon() {
	if g.yieldsToRehearsal() || g.pipeline.yieldsToCopy() {
		return
	}
	covers := func(f *signedOp) bool {
		view := f.op.View.Size
		return view >= g.verifier.FinishedSize || view > g.verifier.SealedSize && !f.signed.Before(g.unsealedSince)
	}
	if g.enrolled && g.fatal == nil && !g.lane.reserving && !g.verifier.Sealed() && !slices.ContainsFunc(g.pipeline.inFlight, covers) {
		g.pipeline.signCounted(format.Structure{Op: format.OpSeal}, &Draft{}) // a failure reaches callers through failAll
	}
}

// advanceUnsealedSince notes that all which finished before f was signed is sealed.
func (g *gate) advanceUnsealedSince(f *signedOp) {
	if g.verifier.Sealed() {
		g.unsealedSince = time.Time{}
		return
	}
	if f.signed.After(g.unsealedSince) {
		g.unsealedSince = f.signed.Add(1)
	}
	g.armTimer(g.unsealedSince.Add(g.sealAfter))
}

// awaitSeals waits until done holds, sealing as needed, and gives up if the
// nodes' answers are false. The mutex is held.
func (g *gate) awaitSeals(ctx context.Context, done func() bool) error {
	failed := g.failAllCount
	err := g.await(ctx, func() bool {
		if done() || g.failAllCount != failed {
			return true
		}
		if g.sealSoon(); g.session.outstanding() {
			g.session.expectReply(time.Now()) // it may be an earlier run's
		}
		return g.failAllCount != failed
	})
	if err == nil && !done() {
		return g.failAllErr
	}
	return err
}

// sealAll seals every finished operation, and lets no more finish meanwhile.
func (g *gate) sealAll(ctx context.Context) error {
	g.noting++
	defer g.wakeWaiters()
	defer func() { g.noting-- }()
	return g.awaitSeals(ctx, func() bool { return g.verifier.Sealed() || !g.enrolled })
}

// finish is called before an operation's result is given out. It waits for
// what must come first, and writes down the head. It seals the operation unless the
// context or the configuration says otherwise.
func (g *gate) finish(ctx context.Context) error {
	defer g.config.Stats.Finish.Since(time.Now())
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.awaitTerm(ctx); err != nil {
		return err
	}
	for {
		if err := g.awaitSeals(ctx, g.mayFinish); err != nil {
			return err
		}
		if len(g.verifier.PendingNotes) == 0 || !g.enrolled {
			break
		}
		if err := g.confirmPendingNotes(ctx); err != nil {
			return err
		}
	}
	if err := g.markFinished(); err != nil || !g.sealsFirst(ctx) {
		return err
	}
	return g.awaitSealed(ctx, g.verifier.FinishedSize)
}

// mayFinish is false while a seal or a spot check is overdue, or a note is being made.
func (g *gate) mayFinish() bool {
	if g.spots.pickIsOverdue() {
		return false
	}
	return !g.enrolled || g.noting == 0 && (g.unsealedSince.IsZero() || time.Since(g.unsealedSince) < sealOverdue)
}

func (g *gate) markFinished() error {
	before := g.verifier.FinishedSize
	if g.verifier.Finish(); g.unsealedSince.IsZero() && !g.verifier.Sealed() {
		g.unsealedSince = time.Now()
		g.armTimer(g.unsealedSince.Add(g.sealAfter))
	}
	g.unrecorded = g.unrecorded || g.verifier.FinishedSize != before
	return g.journalProgress()
}
