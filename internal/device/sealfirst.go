package device

import (
	"context"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// No result is given out until a seal that covers it is acknowledged, and that
// acknowledgement is on disk. If the result came from a fork, the device's vector then
// holds a counter that no other branch can have, and its note proves the fork.
//
// With Config.SealLater, a result is given out at once and sealed within two seconds.
// That saves a round trip, but servers that refuse the seal leave the fork unproven.

type sealFirstKey struct{}

// SealFirst returns a context that says whether operations are sealed before they
// return. It overrides Config.SealLater. Pass false only for a read whose result
// nobody is told.
func SealFirst(ctx context.Context, first bool) context.Context {
	return context.WithValue(ctx, sealFirstKey{}, first)
}

func (g *gate) sealsFirst(ctx context.Context) bool {
	if first, ok := ctx.Value(sealFirstKey{}).(bool); ok {
		return first
	}
	return !g.config.SealLater
}

// wantsOwnSeal reports whether the caller has asked for a seal, which an answer
// from the cache under a lease would not bring.
func wantsOwnSeal(ctx context.Context) bool {
	first, _ := ctx.Value(sealFirstKey{}).(bool)
	return first
}

// awaitSealed waits until an acknowledged structure's view has at least the given
// size, which is no more than d.v.Finished, and the disk holds that acknowledgement.
// Unlike sealAll, it holds up no other operation, and all that wait together share a
// seal. The mutex is held before and after.
func (g *gate) awaitSealed(ctx context.Context, size uint64) error {
	g.sealWaiters++
	err := g.awaitSeals(ctx, func() bool { return g.verifier.SealedSize >= size || !g.enrolled })
	g.sealWaiters--
	if err != nil || g.coveredOnDisk >= size {
		return err
	}
	return g.syncCovered()
}

// syncCovered forces the newest acknowledgement to disk, or a power cut could take
// the proof out of the device's note. The mutex is held before and after.
func (g *gate) syncCovered() error {
	if err := g.repairJournal(); err != nil {
		return err
	}
	covered := g.verifier.SealedSize
	g.mu.Unlock()
	err := g.journal.sync()
	g.mu.Lock()
	g.leaser.ahead.markBusy(time.Now()) // the caller has been waiting, and not pausing
	if err == nil {
		g.coveredOnDisk = max(g.coveredOnDisk, covered)
	}
	return g.journalFailed(err)
}

// sealSize seals a result that rests on the history up to a size, unless that has been
// done. The mutex is held before and after.
func (g *gate) sealSize(ctx context.Context, size uint64) error {
	if size > g.verifier.FinishedSize {
		if err := g.markFinished(); err != nil {
			return err
		}
	}
	return g.awaitSealed(ctx, size)
}

// awaitReadSeal waits for the seal that a reading still needs, if any. Device.finish has
// seen to fresh reads that were asked to be sealed first. That leaves reads of an
// earlier state, and reads in a protected directory, which always are.
func (g *gate) awaitReadSeal(ctx context.Context, r *ReadRequest, reading *ReadResult) error {
	isProtected := func(q format.Query) bool { return reading.Policy.Rule(q.Path).Chain > 0 }
	protected := slices.ContainsFunc(r.Queries[:len(r.Queries)-r.nonWaiting], isProtected)
	if !protected && (r.At == 0 || !g.sealsFirst(ctx)) {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if protected { // even an earlier state there was held against a fresh read of the links
		return g.awaitSealed(ctx, g.verifier.FinishedSize)
	}
	return g.sealSize(ctx, r.At)
}

// beginRehearsal returns the counter that a link's announcement will take. Until
// endRehearsal, only a seal that is due by the clock may take it first, or readers
// that each want a seal would keep the writer rehearsing for ever. The mutex is held.
func (g *gate) beginRehearsal() uint32 {
	if g.sealWaiters > 0 {
		g.sealSoon()
	}
	g.rehearsing = true
	return g.verifier.NextCounter()
}

// endDryRun is called with the mutex held.
func (g *gate) endDryRun() {
	g.rehearsing = false
	g.wakeWaiters()
}

// yieldsToRehearsal reports whether a seal should leave the next counter to a link.
func (g *gate) yieldsToRehearsal() bool {
	return g.rehearsing && g.noting == 0 && time.Since(g.unsealedSince) < g.sealAfter
}
