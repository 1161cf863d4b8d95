package state_test

import (
	"fmt"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// seal returns a device's word that it has held the history of size aged for a term.
func (w *world) seal(by format.DeviceID, aged uint64) order {
	return order{Structure: format.Structure{Device: by, Op: format.OpSeal, Aged: aged, View: format.Head{Size: w.size()}}}
}

func (w *world) size() uint64 { return w.header.Number + 1 }

// renewal is by incarnation 1.
func (w *world) renewal(by format.DeviceID, take *format.Acquire, keep ...uint32) order {
	o := w.seal(by, 0)
	o.Incarnation = 1
	o.Renewal = &format.Renewal{Keep: keep, Acquire: take}
	return o
}

func (w *world) after(aged uint64, o order) order {
	o.Aged = aged
	o.View.Size = w.size()
	return o
}

func (w *world) wantClock(holders uint32, ripe, forced uint64) {
	w.t.Helper()
	if h := w.header; h.Holders != holders || h.QuorumAged != ripe || h.UnconfirmedAged != forced {
		w.t.Fatalf("%d holders, ripe %d and forced %d; want %d, %d and %d", h.Holders, h.QuorumAged, h.UnconfirmedAged, holders, ripe, forced)
	}
}

func lease(serial uint32, kind format.HoldKind, dir string) *format.Acquire {
	return &format.Acquire{Serial: serial, Kind: kind, Path: fx.Path(dir)}
}

func rootLock(serial uint32, exclusive bool) *format.Acquire {
	return &format.Acquire{Serial: serial, Kind: format.FileLock, Ranges: []format.Range{{End: 1, Exclusive: exclusive}}}
}

// leasedWorld has device 1 hold a lease on a/b, as serial 7, and returns when it was taken.
func leasedWorld(t *testing.T) (w *world, renewed uint64) {
	w = newWorld(t)
	w.expect(format.OK, w.update(0, fx.Do(format.MakeDir, "a"), fx.Do(format.MakeDir, "a/b"), fx.Do(format.MakeDir, "c")))
	w.expect(format.OK, w.renewal(1, lease(7, format.SharedLease, "a/b")))
	return w, w.size()
}

func TestALeaseYieldsOnlyToItsOwnIncarnationOrToTime(t *testing.T) {
	w, renewed := leasedWorld(t)
	write := fx.Write("a/b/f", 1)
	w.expect(format.OK, w.update(2, fx.Write("a/f", 1), fx.Do(format.EnsureDir, "a/b"), fx.Do(format.Check, "a/b")))
	own := w.update(1, write)
	own.Incarnation = 2
	w.expect(format.Leased, own)
	own.Incarnation = 1
	w.expect(format.OK, own)
	own.Device = 2
	w.expect(format.Leased, own)
	w.expect(format.Leased, w.after(renewed-1, w.update(2, write)))
	unseen := w.after(renewed, w.update(2, write))
	unseen.View.Size = renewed - 1
	w.expect(format.Leased, unseen)

	// A renewal starts the term again, and one that is declined does not.
	w.expect(format.OK, w.renewal(1, nil, 7))
	again := w.size()
	w.expect(format.Leased, w.after(renewed, w.update(2, write)))
	declined := w.renewal(1, nil, 7)
	declined.void = true
	w.expect(format.Void, declined)
	w.expect(format.OK, w.after(again, w.update(2, write)))
	w.wantClock(0, 0, again)
	w.expect(format.Lost, w.renewal(1, nil, 7))
	own.Device = 1
	own.Update.Fences = []uint32{7}
	w.expect(format.Lost, own)
}

func TestTheClockTakesDistinctUsersWhoMayVouch(t *testing.T) {
	w, renewed := leasedWorld(t)
	second := team.Policy.Devices[2]
	second.ID = 3
	second.Name = "second"
	second.Key = fx.Key("a second device").Public()
	silent := team.Policy.Users[1]
	silent.NoVouch = true
	w.expect(format.OK, w.amendment(0, format.Edits{Devices: []format.Device{second}, Users: []format.User{silent}}))
	w.epoch(w.seal(2, renewed+1), w.seal(3, renewed), w.seal(1, renewed+1))
	w.wantClock(1, 0, 0)
	w.epoch(w.seal(0, renewed))
	w.wantClock(1, renewed, 0)
	w.epoch(w.seal(0, 1), w.seal(2, 1))
	w.expect(format.OK, w.update(1, fx.Write("a/b/f", 1)))
	w.wantClock(0, renewed, 0)
}

func TestForcedLastsUntilOthersAgree(t *testing.T) {
	w, renewed := leasedWorld(t)
	w.expect(format.OK, w.after(renewed, w.update(2, fx.Move("a", "z"))))
	w.epoch(w.seal(2, w.size()), w.seal(0, renewed-1))
	w.wantClock(0, renewed-1, renewed)
	w.epoch(w.seal(0, renewed))
	w.wantClock(0, renewed, 0)
}

func TestOnlyAnOrderedUpdateVoidsThoseBehindIt(t *testing.T) {
	for unordered, want := range map[bool]format.Status{false: format.Void, true: format.OK} {
		w, _ := leasedWorld(t)
		first, next := w.update(2, fx.Write("a/b/f", 1)), w.update(2, fx.Write("c/f", 1))
		first.Update.Unordered = unordered
		next.lags = 1
		if got := w.epoch(first, next); got[0].Status != format.Leased || got[1].Status != want {
			t.Errorf("unordered is %v: %v", unordered, got)
		}
	}
}

func TestAnExclusiveLeaseOverlapsNoOther(t *testing.T) {
	w, _ := leasedWorld(t)
	w.expect(format.Locked, w.renewal(2, lease(1, format.ExclusiveLease, "a")))
	w.expect(format.OK, w.renewal(2, lease(1, format.ExclusiveLease, "c")))
	w.expect(format.Locked, w.renewal(0, lease(1, format.SharedLease, "")))
	w.expect(format.Locked, w.renewal(0, lease(1, format.ExclusiveLease, "c")))
	w.expect(format.OK, w.renewal(0, lease(1, format.SharedLease, "a")))
}

func TestHoldsNeedTheRightToReadOrWrite(t *testing.T) {
	w := newWorld(t)
	root := w.Policy.Rules[0]
	root.Readers = &format.UserSet{Users: []format.UserID{1}}
	root.Writers = format.UserSet{}
	w.expect(format.OK, w.amendment(0, format.Edits{Rules: []format.Rule{root}}))
	w.expect(format.Denied, w.renewal(2, lease(1, format.SharedLease, "")))
	w.expect(format.Denied, w.renewal(2, rootLock(1, false)))
	w.expect(format.Denied, w.renewal(1, lease(1, format.ExclusiveLease, "")))
	w.expect(format.OK, w.renewal(1, rootLock(1, false)))
	w.expect(format.Denied, w.renewal(1, rootLock(1, true), 1))
	w.expect(format.Invalid, w.renewal(1, lease(1, format.SharedLease, ""), 1))
}

func TestALockIsBrokenOnlyOnceItsTermHasPassed(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.renewal(1, rootLock(1, true)))
	renewed := w.size()
	w.expect(format.Locked, w.after(renewed-1, w.renewal(2, rootLock(1, false))))
	w.expect(format.OK, w.after(renewed, w.renewal(2, rootLock(1, false))))
	w.wantClock(1, 0, renewed)
	w.expect(format.Lost, w.renewal(1, rootLock(1, false), 1))
}

func TestReleasingLeavesNothingBehind(t *testing.T) {
	w, _ := leasedWorld(t)
	w.epoch(w.renewal(1, lease(8, format.ExclusiveLease, "a"), 7), w.renewal(1, rootLock(9, true), 7, 8))
	declined := w.renewal(1, nil)
	declined.void = true
	w.expect(format.Void, declined)
	w.wantClock(0, 0, 0)
	if records := w.records(); records != 3 {
		t.Errorf("the registry has %d records, and not just those of two devices and the root", records)
	}
}

func TestOneDeviceCannotGrowTheStateWithoutBound(t *testing.T) {
	w := newWorld(t)
	take := func(incarnation int, aged uint64) format.Status {
		o := w.after(aged, w.renewal(1, rootLock(1, false)))
		o.Incarnation = format.Incarnation(incarnation)
		return w.epoch(o)[0].Status
	}
	granted := 0
	for take(granted+1, 0) == format.OK && granted < 100 {
		granted++
	}
	full := w.records()
	for i := range 50 {
		if status := take(1000+i, w.size()); status != format.OK {
			t.Fatalf("an incarnation that has run out does not make room: %v", status)
		}
	}
	if granted != 32 || w.records() > full+1 {
		t.Errorf("%d incarnations were granted, and %d records became %d", granted, full, w.records())
	}
}

func TestAnUpdateBreaksAnyNumberOfLeasesInAFewAttempts(t *testing.T) {
	w, _ := leasedWorld(t)
	const dirs = 250
	var changes []format.Change
	for i := range dirs {
		changes = append(changes, fx.Do(format.MakeDir, fmt.Sprint("a/", i)))
	}
	w.expect(format.OK, w.update(0, changes...))
	var takes []order
	for holder := range 6 {
		var keep []uint32
		for i := range dirs {
			o := w.renewal(format.DeviceID(holder%2), lease(uint32(i), format.SharedLease, fmt.Sprint("a/", i)), keep...)
			o.Incarnation = format.Incarnation(10 + holder)
			takes = append(takes, o)
			keep = append(keep, uint32(i))
		}
	}
	w.epoch(takes...)
	w.wantClock(7, 0, 0)
	attempts := 1
	for w.epoch(w.after(w.size(), w.update(2, fx.Do(format.RemoveTree, "a"))))[0].Status == format.Leased && attempts < 50 {
		attempts++
	}
	if attempts == 1 || attempts == 50 || w.header.Holders > 0 {
		t.Errorf("%d attempts left %d holders", attempts, w.header.Holders)
	}
	t.Log(attempts, "attempts")
}

func (w *world) records() (n int) {
	new(merkle.Walk).Range(w.Registry, nil, func(*merkle.Node, []byte) bool {
		n++
		return true
	})
	return n
}

func TestANodeLeavesOutAnUpdateThatWouldBreakAYoungHold(t *testing.T) {
	w, renewed := leasedWorld(t)
	w.wantLeftOut(t, renewed) // here it moves the clock first, which must be undone
	w.epoch(w.seal(0, renewed), w.seal(1, renewed))
	w.wantLeftOut(t, renewed)
}

// wantLeftOut checks that an update which breaks the hold changes nothing until the node has waited.
func (w *world) wantLeftOut(t *testing.T, renewed uint64) {
	t.Helper()
	o := w.after(renewed, w.update(2, fx.Write("a/b/f", 1)))
	o.Counter = 1
	ordered := w.Begin(new(merkle.Walk), &w.header, noHistory)
	ordered.UnagedFrom = renewed
	_, err := ordered.Apply(&o.Structure, o.Hash(), false)
	header, _ := ordered.End(state.Ending{})
	empty, _ := w.Begin(new(merkle.Walk), &w.header, noHistory).End(state.Ending{})
	if err != state.ErrTooEarly || header != empty || ordered.Registry != w.Registry {
		t.Errorf("the node's error is %v, and its header %+v; an empty epoch has %+v", err, header, empty)
	}
	later := w.Begin(new(merkle.Walk), &w.header, noHistory)
	later.UnagedFrom = renewed + 1
	if result := fx.Must(later.Apply(&o.Structure, o.Hash(), false)); result.Status != format.OK {
		t.Errorf("once the node has waited: %v", result)
	}
}

func TestATakeBreaksNoLockThatItsRenewalKeeps(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.renewal(1, rootLock(1, true)))
	w.expect(format.Locked, w.after(w.size(), w.renewal(1, rootLock(2, true), 1)))
	w.epoch(w.seal(0, w.size()), w.seal(2, w.size()))
	w.expect(format.Locked, w.renewal(1, rootLock(2, true), 1))
	w.expect(format.OK, w.renewal(1, nil, 1))

	// One that an earlier run of the device has left runs out like anyone's.
	next := w.after(w.size(), w.renewal(1, rootLock(1, true)))
	next.Incarnation = 2
	w.expect(format.OK, next)
}

// A node declines only those renewals that name a recalled lease.
func TestARenewalRenewsNothingThatItLeavesOut(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(0, fx.Do(format.MakeDir, "d")))
	ranges := slices.Repeat([]format.Range{{Start: 1 << 63, End: 1<<63 + 1}}, format.MaxRanges)
	var (
		changes []format.Change
		takes   []order
		keep    []uint32
	)
	const files, locksEach = 25, 10
	for i := range files {
		changes = append(changes, fx.Write(fmt.Sprint(i), 1))
	}
	w.expect(format.OK, w.update(0, changes...))
	for i := range uint32(files * locksEach) { // each is costly to release
		name := fmt.Sprint(i / locksEach)
		take := &format.Acquire{Serial: i, Kind: format.RangeLock, Path: fx.Path(name), File: w.stat(name).ID, Ranges: ranges}
		takes = append(takes, w.renewal(1, take, keep...))
		keep = append(keep, i)
	}
	w.epoch(takes...)
	w.expect(format.OK, w.renewal(1, lease(1000, format.SharedLease, "d"), keep...))
	renewed := w.size()
	w.epoch(w.renewal(1, nil))
	if w.header.Holders == 0 {
		t.Fatal("one renewal has released them all")
	}
	w.expect(format.OK, w.after(renewed, w.update(2, fx.Write("d/f", 1))))
}

func TestALapsingLeaseRunsOutWhileTheOtherHoldsAreRenewed(t *testing.T) {
	w, _ := leasedWorld(t)
	w.expect(format.OK, w.renewal(1, rootLock(8, true), 7))
	renewed := w.size()
	for range 2 {
		renewal := w.renewal(1, nil, 7, 8)
		renewal.Renewal.Lapsing = []uint32{7}
		w.expect(format.OK, renewal)
	}
	write := fx.Write("a/b/f", 1)
	w.expect(format.Leased, w.after(renewed-1, w.update(2, write)))
	w.expect(format.Locked, w.after(renewed, w.renewal(2, rootLock(1, true))))
	w.expect(format.OK, w.after(renewed, w.update(2, write)))
	w.expect(format.Lost, w.renewal(1, nil, 7, 8))
	w.expect(format.OK, w.renewal(1, nil, 8))
}

func TestANodeVoidsATakeThatWouldBreakAYoungHold(t *testing.T) {
	w, renewed := leasedWorld(t)
	o := w.after(renewed, w.renewal(2, lease(1, format.ExclusiveLease, "a/b")))
	o.Counter = 1
	ordered := w.Begin(new(merkle.Walk), &w.header, noHistory)
	ordered.UnagedFrom = renewed
	result := fx.Must(ordered.Apply(&o.Structure, o.Hash(), false))
	header, _ := ordered.End(state.Ending{})
	o.void = true
	w.expect(format.Void, o)
	if result.Status != format.Void || header != w.header {
		t.Errorf("the node's result is %v, and its header %+v; a replay gives %+v", result, header, w.header)
	}
}

func TestAnAmendmentIsRefusedWithoutItsFences(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.renewal(0, rootLock(1, true)))
	renewed := w.size()
	fenced := func() order {
		o := w.amendment(0, format.Edits{Users: []format.User{team.Policy.Users[1]}})
		o.Incarnation = 1
		o.Update.Fences = []uint32{1}
		return o
	}
	w.expect(format.OK, fenced())
	w.expect(format.OK, w.after(renewed, w.renewal(2, rootLock(1, true))))
	w.expect(format.Lost, fenced())
}
