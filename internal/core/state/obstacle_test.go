package state_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestTheWordOfAUserWhoMayNoLongerVouchIsForgotten(t *testing.T) {
	w, renewed := leasedWorld(t)
	w.epoch(w.seal(2, renewed))
	silent := team.Policy.Users[2]
	silent.NoVouch = true
	w.expect(format.OK, w.amendment(0, format.Edits{Users: []format.User{silent}}))
	w.epoch(w.seal(1, renewed))
	w.wantClock(1, 0, 0)

	// Nor does it pass for that of user 0, as whom a revoked device is reported.
	w, renewed = leasedWorld(t)
	w.epoch(w.seal(2, renewed))
	revoked := team.Policy.Devices[2]
	revoked.Revoked = true
	w.expect(format.OK, w.amendment(0, format.Edits{Devices: []format.Device{revoked}}))
	w.epoch(w.seal(0, renewed-1))
	w.epoch(w.seal(1, renewed))
	w.wantClock(1, renewed-1, 0)
}

func TestTheIncarnationThatWasRenewedLongestAgoMakesRoom(t *testing.T) {
	w := newWorld(t)
	by := func(incarnation int, o order) order {
		o.Incarnation = format.Incarnation(incarnation)
		return o
	}
	w.expect(format.OK, by(1, w.renewal(1, rootLock(1, false))))
	w.expect(format.OK, by(2, w.renewal(1, rootLock(1, false))))
	second := w.size()
	for incarnation := 3; incarnation <= 32; incarnation++ {
		w.expect(format.OK, by(incarnation, w.renewal(1, rootLock(1, false))))
	}
	// Listing a serial number that it does not hold gets it no place.
	w.expect(format.Lost, by(33, w.renewal(1, rootLock(1, false), 1)))
	w.expect(format.OK, by(1, w.renewal(1, nil, 1)))
	w.expect(format.OK, by(33, w.after(second, w.renewal(1, rootLock(1, false)))))
	w.expect(format.OK, by(1, w.renewal(1, nil, 1)))
	w.expect(format.Lost, by(2, w.renewal(1, nil, 1)))
}

func TestALockOnAFileFollowsTheRuleOfItsDirectory(t *testing.T) {
	w := ruled(t)
	w.expect(format.OK, w.update(2, fx.Write("group/f", 1)))
	take := rootLock(1, true)
	take.Path = fx.Path("group/f")
	take.File = w.stat("group/f").ID
	w.expect(format.Denied, w.renewal(1, take))
	w.expect(format.OK, w.renewal(2, take))
	found := w.look(format.Query{Kind: format.Locks, Path: take.Path, Lock: take.Kind, Stamp: take.File})
	if found.Status != format.OK || len(found.Locks) != 1 {
		t.Errorf("the query is %q, and finds %v", found.Status, found.Locks)
	}
}

func TestANodeRecallsALeaseOnAFileThatARenameReplaces(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(0, mkdir("in"), fx.Write("in/f", 1), fx.HardLink("in/f", "g"), fx.Write("plain", 1)))
	w.expect(format.OK, w.renewal(1, lease(7, format.SharedLease, "in")))
	o := w.update(2, fx.Move("plain", "g"))
	if found := w.BlockingHolds(new(merkle.Walk), &o.Structure); len(found) != 1 {
		t.Errorf("a node would recall %v", found)
	}
	w.expect(format.Leased, o)
}

// The search stops at a limit. All that it finds before then has run out, and
// what it has not reached may be young.
func TestAnUpdateThatMeetsMoreLeasesThanItCanFindDoesNotApply(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(0, mkdir("a")))
	var takes []order
	for holder := range 8 {
		var keep []uint32
		for serial := range uint32(200) {
			o := w.renewal(format.DeviceID(holder%2), lease(serial, format.SharedLease, "a"), keep...)
			o.Incarnation = format.Incarnation(10 + holder)
			takes = append(takes, o)
			keep = append(keep, serial)
		}
	}
	w.epoch(takes...)
	o := w.after(w.size(), w.update(2, fx.Write("a/f", 1)))
	var walk merkle.Walk
	if found := w.BlockingHolds(&walk, &o.Structure); len(found) > state.MaxBlockingHolds || walk.Cost() > 1100<<10 {
		t.Errorf("%d obstacles are found, at a cost of %d", len(found), walk.Cost())
	}
	for range 50 {
		if w.epoch(o)[0].Status == format.OK {
			break
		}
	}
	if w.stat("a/f").ID == 0 || w.header.Holders > 0 {
		t.Errorf("the file has ID %d, and %d holders are left", w.stat("a/f").ID, w.header.Holders)
	}
}

func TestAUsersLatestWordOnTheTimeCountsUnlessAnEarlierSaidMore(t *testing.T) {
	for _, behind := range [][2]uint64{{1, 0}, {0, 1}} {
		w, renewed := leasedWorld(t)
		w.epoch(w.seal(2, renewed-behind[0]), w.seal(2, renewed-behind[1]), w.seal(0, renewed))
		w.wantClock(1, renewed, 0)
	}
}

func TestTheClockStandsStillWithNoHolds(t *testing.T) {
	w := newWorld(t)
	w.epoch(w.seal(0, 1), w.seal(1, 1))
	w.wantClock(0, 0, 0)
}
