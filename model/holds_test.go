package model

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

const (
	reliedOn        = "a hold is relied on after its break has finished"
	revokedRelies   = "a revoked device still relies on its hold"
	staleRead       = "a stale read leaves the devices on one history"
	unpinnedRead    = "a read from one side of a fork has no receipt from there"
	belowFloor      = "a read misses what a note has shown"
	oldKeys         = "a lease outlives its keys"
	twoHolders      = "conflicting locks are held on one history"
	lateUpdate      = "a fenced update applies after its lock is lost"
	unmetLease      = "an update alters what a lease covers without meeting it"
	missedOwnUpdate = "the cache misses its holder's update"
	pendingServed   = "the cache answers for a pending update"
	overlap         = "an exclusive lease overlaps another"
	protectedLeased = "a lease covers a protected directory"
)

// These witnesses need a part that some searches leave out.
const (
	staleOnAFork = "a stale read on a fork"
	allUpdates   = "a read shows the updates of all three"
	newKeys      = "a read under a lease with the new keys"
	lockedOnFork = "conflicting locks are held on a fork"
	threeOwners  = "three owners share a lock"
)

func TestLeasesAndLocksHold(t *testing.T) {
	skip.Slow(t)
	runAll(t, []search{
		{name: "the clock", file: "clock.pml"},
		{name: "paths", file: "paths.pml"},
		{name: "leases and forks", file: "lease.pml", settings: "COPIES=0 NEW_KEYS=0 STRUCTURES=4", unreached: []string{allUpdates, newKeys}},
		{name: "leases, copies and keys", file: "lease.pml", settings: "FORKS=0", unreached: []string{staleOnAFork}},
		{name: "locks and forks", file: "lock.pml", settings: "SECOND_OWNER=0", unreached: []string{threeOwners}},
		{name: "two owners in one process", file: "lock.pml", settings: "FORKS=0", unreached: []string{lockedOnFork}},
	})
}

func TestLeasesAndLocksHoldWithinLargerBounds(t *testing.T) {
	if !*deep {
		t.Skip("run with -deep")
	}
	runAll(t, []search{
		{name: "the clock", file: "clock.pml", settings: "RENEWALS=6"},
		{name: "the clock without a cap on claims", file: "clock.pml", settings: "CAP=0"},
		{name: "paths", file: "paths.pml", settings: "LAST=15"},
		{name: "leases", file: "lease.pml"},
		{name: "locks", file: "lock.pml", settings: "BOBS_RENEWALS=3"},
	})
}

func TestEachRuleOfTheClockIsNeeded(t *testing.T) {
	skip.Slow(t)
	runAll(t, []search{
		{name: "the margin", file: "clock.pml", settings: "MARGIN=0 REVOCATION=0", violation: reliedOn},
		{name: "a resend starts no term", file: "clock.pml", settings: "FIRST_SIGNED=0 REVOCATION=0", violation: reliedOn},
		{name: "sleep counts", file: "clock.pml", settings: "COUNTS_SLEEP=0 REVOCATION=0", violation: reliedOn},
		{name: "the size after a renewal", file: "clock.pml", settings: "STAMP=0", violation: reliedOn},
		{name: "forced", file: "clock.pml", settings: "FORCED=0", violation: reliedOn},
		{name: "two claims", file: "clock.pml", settings: "QUORUM=0", violation: reliedOn},
		{name: "distinct users", file: "clock.pml", settings: "DISTINCT=0", violation: reliedOn},
		{name: "users who may vouch", file: "clock.pml", settings: "VOUCHERS_ONLY=0", violation: reliedOn},
		{name: "claims go with the right to vouch", file: "clock.pml", settings: "DROP=0", violation: reliedOn},
		{name: "views", file: "clock.pml", settings: "VIEWS=0", violation: reliedOn},
		{name: "a revocation waits", file: "clock.pml", settings: "OUTLAST=0", violation: revokedRelies},
		{name: "a revocation waits for forced", file: "clock.pml", settings: "OUTLAST_FORCED=0", violation: revokedRelies},
	})
}

// The threat model states this limit.
func TestAsManyLiarsAsVouchersCutATermShort(t *testing.T) {
	runAll(t, []search{{name: "two liars", file: "clock.pml", settings: "COLLUSION=1", violation: reliedOn}})
}

func TestEachRuleOfPathsIsNeeded(t *testing.T) {
	skip.Slow(t)
	const updates = "TAKES=0 LAST=5 "
	runAll(t, []search{
		{name: "leases above", file: "paths.pml", settings: updates + "ABOVE=0", violation: unmetLease},
		{name: "leases at a path", file: "paths.pml", settings: updates + "AT=0", violation: unmetLease},
		{name: "leases below", file: "paths.pml", settings: updates + "BELOW=0", violation: unmetLease},
		{name: "a rename's target", file: "paths.pml", settings: updates + "TARGET=0", violation: unmetLease},
		{name: "new directories", file: "paths.pml", settings: updates + "WAS_THERE=0", violation: unmetLease},
		{name: "the holder's change above", file: "paths.pml", settings: updates + "DISPLACES=0", violation: missedOwnUpdate},
		{name: "the holder's rename across", file: "paths.pml", settings: updates + "CROSSING=0", violation: missedOwnUpdate},
		{name: "a pending change above", file: "paths.pml", settings: updates + "PENDING_ABOVE=0", violation: pendingServed},
		{name: "a pending change below", file: "paths.pml", settings: updates + "PENDING_BELOW=0", violation: pendingServed},
		{name: "a shared take", file: "paths.pml", settings: "EITHER=0", violation: overlap},
		{name: "above a protected directory", file: "paths.pml", settings: "ABOVE_PROTECTED=0", violation: protectedLeased},
	})
}

func TestEachRuleOfTheCacheIsNeeded(t *testing.T) {
	skip.Slow(t)
	const (
		plain  = "FORKS=0 COPIES=0 NEW_KEYS=0 STRUCTURES=2 "
		copies = "FORKS=0 NEW_KEYS=0 STRUCTURES=2 "
		forks  = "COPIES=0 NEW_KEYS=0 STRUCTURES=1 "
	)
	runAll(t, []search{
		{name: "a broken lease is not renewed", file: "lease.pml", settings: plain + "LOST=0", violation: staleRead},
		{name: "a declined renewal", file: "lease.pml", settings: plain + "DECLINED=0", violation: staleRead},
		{name: "stop before the release", file: "lease.pml", settings: plain + "STOP_FIRST=0", violation: staleRead},
		{name: "an earlier cache", file: "lease.pml", settings: "FORKS=0 COPIES=0 NEW_KEYS=0 RECHECK=0", violation: staleRead},
		{name: "a pending update", file: "lease.pml", settings: plain + "PENDING=0", violation: staleRead},
		{name: "the holder's update", file: "lease.pml", settings: plain + "FOLLOW=0", violation: staleRead},
		{name: "incarnations", file: "lease.pml", settings: copies + "INCARNATIONS=0", violation: staleRead},
		{name: "an unknown outcome", file: "lease.pml", settings: copies + "UNKNOWN=0", violation: staleRead},
		{name: "a grant's receipt", file: "lease.pml", settings: "COPIES=0 NEW_KEYS=0 GRANT_PINNED=0", violation: unpinnedRead},
		{name: "an update's receipt", file: "lease.pml", settings: "COPIES=0 NEW_KEYS=0 SAVE_PINNED=0", violation: unpinnedRead},
		{name: "a witness's receipt", file: "lease.pml", settings: "COPIES=0 NEW_KEYS=0 FILL_PINNED=0", violation: unpinnedRead},
		{name: "floors", file: "lease.pml", settings: forks + "FLOORS=0", violation: belowFloor},
		{name: "new keys", file: "lease.pml", settings: "FORKS=0 COPIES=0 STRUCTURES=1 SECRECY=0", violation: oldKeys},
	})
}

func TestEachRuleOfLocksIsNeeded(t *testing.T) {
	skip.Slow(t)
	const plain = "FORKS=0 SECOND_OWNER=0 "
	runAll(t, []search{
		{name: "a process's own locks", file: "lock.pml", settings: "FORKS=0 ALICES_RENEWALS=0 OWN_LOCKS=0", violation: twoHolders},
		{name: "a shared take", file: "lock.pml", settings: plain + "EITHER=0", violation: twoHolders},
		{name: "forced", file: "lock.pml", settings: plain + "FORCED=0", violation: twoHolders},
		{name: "stop before the release", file: "lock.pml", settings: plain + "STOP_FIRST=0", violation: twoHolders},
		{name: "a broken lock is not renewed", file: "lock.pml", settings: plain + "LOST=0", violation: lateUpdate},
		{name: "a renewal's receipt", file: "lock.pml", settings: "SECOND_OWNER=0 RENEWAL_PINNED=0", violation: twoHolders},
		{name: "fences", file: "lock.pml", settings: plain + "FENCES=0", violation: lateUpdate},
		{name: "fresh serial numbers", file: "lock.pml", settings: plain + "FRESH_IDS=0", violation: lateUpdate},
	})
}
