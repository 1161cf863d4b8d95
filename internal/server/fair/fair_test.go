package fair

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

func TestBusyMachinesNeverWaitWhileThereIsTimeToSpare(t *testing.T) {
	for name, change := range map[string]func(*sim){
		"a quiet node":                                   func(*sim) {},
		"a node that is short of CPU":                    func(s *sim) { s.slowness, s.perEntry, s.stalls = 2, 3*time.Millisecond, true },
		"vouchers that are short of CPU, and few epochs": func(s *sim) { s.starved, s.perEntry = 50*time.Millisecond, 8*time.Millisecond },
		"distant voters":                                 func(s *sim) { s.ordering = 100 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSim(t)
			change(s)
			s.add(1, device{rate: 1000})
			s.add(5, device{rate: 200})
			s.add(100, device{rate: 10})
			s.run(5 * time.Second)
			if n := holds(s.devices); n > 0 {
				t.Errorf("saves were held back %d times", n)
			}
		})
	}
}

func TestFloodersShareWhatOthersLeave(t *testing.T) {
	for _, c := range []struct {
		flooders, window, changes int
		slowness                  float64
	}{
		{1, 256, 1, 1}, {4, 256, 1, 1}, {15, 256, 1, 1}, {64, 64, 1, 1}, {4, 256, 1, 3}, {4, 256, 1, 10}, {15, 64, 100, 1},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := newSim(t)
			s.slowness = c.slowness
			others := s.add(100, device{rate: 5 / c.slowness})
			machine := s.add(1, device{rate: 100 / c.slowness})
			flooders := s.add(c.flooders, device{window: c.window, changes: c.changes})
			s.run(3 * time.Second)
			const length = 5 * time.Second
			s.run(length)
			used := s.working.Seconds() / length.Seconds()
			t.Logf("%.0f%% of the time is used, the others' p99 is %v, and the spread %.2f", 100*used, p99(others), spread(flooders))
			if n := holds(others) + holds(machine); n > 0 {
				t.Errorf("the others were held back %d times", n)
			}
			if p99(others) > time.Duration(c.slowness)*30*time.Millisecond {
				t.Error("the others wait behind the flood")
			}
			if used < 0.7 {
				t.Error("the flooders do not get what is left")
			}
			if spread(flooders) > 1.2 {
				t.Error("their shares differ")
			}
		})
	}
}

func TestBulkLoadsLeaveRoomAtSlowVouchers(t *testing.T) {
	s := newSim(t)
	s.replay = 3
	others := s.add(100, device{rate: 1})
	s.add(4, device{window: 8, changes: 500})
	s.run(time.Second)
	const length = 3 * time.Second
	s.run(length)
	used := s.replay * s.working.Seconds() / length.Seconds()
	t.Logf("%.0f%% of the voucher's time is used, and the others' p99 is %v", 100*used, p99(others))
	if used < 0.5 || p99(others) > 75*time.Millisecond {
		t.Error("the loads get too little, or the others wait behind them")
	}
}

func TestFloodsOfSmallSavesLeaveRoomAtSlowVouchers(t *testing.T) {
	s := newSim(t)
	s.slowness, s.replay = 0.4, 2.5 // a voucher also checks each signature
	others := s.add(100, device{rate: 1})
	s.add(16, device{window: 128})
	s.run(time.Second)
	const length = 3 * time.Second
	s.run(length)
	used := s.replay * s.working.Seconds() / length.Seconds()
	t.Logf("%.0f%% of the voucher's time is used, and the others' p99 is %v", 100*used, p99(others))
	if used < 0.5 || p99(others) > 50*time.Millisecond {
		t.Error("the floods get too little, or the others wait behind them")
	}
}

func TestAUserGainsNothingByMoreDevicesOrLargerUpdates(t *testing.T) {
	s := newSim(t)
	plain := s.add(4, device{window: 256})
	bulk := s.add(1, device{window: 64, changes: 100})
	many := s.add(20, device{window: 256})
	for _, d := range many {
		d.user = many[0].user
	}
	s.run(5 * time.Second)
	s.run(5 * time.Second)
	together := new(device)
	for _, d := range many {
		together.work += d.work
	}
	if got := spread([]*device{plain[0], bulk[0], together}); got > 1.2 {
		t.Errorf("one user gets %.1f times as much as another", got)
	}
}

func TestAFloodingDeviceLeavesRoomForItsUsersOthers(t *testing.T) {
	s := newSim(t)
	flooder := s.add(4, device{window: 256})[0]
	laptop := s.add(1, device{rate: 5})
	laptop[0].user, laptop[0].node = flooder.user, flooder.node
	s.run(5 * time.Second)
	s.run(10 * time.Second)
	if wait := p99(laptop); wait > 100*time.Millisecond {
		t.Errorf("its saves take %v, and the flooder's %v", wait, p99([]*device{flooder}))
	}
}

func TestNobodyWaitsLongForANodeThatHasNothingToDo(t *testing.T) {
	var s Scheduler
	e := Entry{Took: time.Minute} // the node was paused
	for user := range format.UserID(100) {
		e.Saves = append(e.Saves, Applied{User: user})
	}
	s.Charge(e, start)
	if !s.InDebt(Sender{}, start.Add(idleHalfLife)) || s.InDebt(Sender{}, start.Add(maxDebt+3*idleHalfLife)) {
		t.Error("the debt does not last, or outlasts the work")
	}
}

// The model takes a microsecond at a time from each debtor in turn.
func TestAPoolServesAllDebtorsAlike(t *testing.T) {
	rng, now := newSim(t).rng, start
	var (
		p      pool
		shares [20]share
		debts  [len(shares)]time.Duration
	)
	p.advance(now)
	for turn, round := 0, 0; round < 2000; round++ {
		user, took := rng.IntN(len(shares)), time.Duration(rng.IntN(3000))*time.Microsecond
		p.charge(&shares[user], took, now)
		debts[user] += took
		passed := rng.IntN(1600) * 4
		now = now.Add(time.Duration(passed) * time.Microsecond)
		p.advance(now)
		for left, skipped := int(float64(passed)*usablePart), 0; left > 0 && skipped < len(debts); turn = (turn + 1) % len(debts) {
			if skipped++; debts[turn] > 0 {
				debts[turn] -= time.Microsecond
				left, skipped = left-1, 0
			}
		}
		for i := range shares {
			if got := p.debt(&shares[i]); (got - debts[i]).Abs() > 20*time.Microsecond {
				t.Fatalf("after %d rounds, user %d owes %v and not %v", round, i, got, debts[i])
			}
		}
	}
}

// Each operation is one save at ten times the peak, from 25,000 users: admitted, charged and refunded.
func BenchmarkSave(b *testing.B) {
	var (
		s        Scheduler
		deposits [120]Deposit
		e        = Entry{Took: 3500 * time.Microsecond}
		now      = start
	)
	for b.Loop() {
		user := format.UserID(rand.IntN(25_000))
		deposits[len(e.Saves)], _ = s.Admit(Sender{User: user}, Save{Changes: 1, Bytes: 2000}, now)
		e.Saves = append(e.Saves, Applied{User: user, Bytes: 2000, Cost: 10_000})
		now = now.Add(time.Second / 30_000)
		if len(e.Saves) == len(deposits) {
			s.Charge(e, now)
			for i := range deposits {
				s.Refund(&deposits[i])
			}
			e.Saves = e.Saves[:0]
		}
	}
}
