package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/node/ledger"
)

// overwriteManyFiles makes a history with several checkpoints, and returns the files of each state.
func (a *aging) overwriteManyFiles() map[uint64]map[format.Hash]bool {
	if testing.Short() {
		a.t.Skip("it reads hundreds of states, on one goroutine")
	}
	was := map[uint64]map[format.Hash]bool{}
	for epoch := range 400 {
		a.save(fixture.Update(a.client.Policy, a.write(fmt.Sprint(epoch%30)), a.write(fmt.Sprint("often", epoch%2))), 0)
		was[a.Size()] = a.files(a.Size())
		if epoch%25 == 24 {
			fixture.Must(0, a.Checkpoint(unpaced))
		}
	}
	return was
}

// loseEverywhere goes on with the ledger that two copies with the same damage give.
func (a *aging) loseEverywhere(at ...flip) {
	var sent bytes.Buffer
	if err := a.damaged(a.Server, at...).PatchedSnapshot(&sent, from(a.damaged(a.Server, at...))); err != nil {
		a.t.Fatalf("no snapshot can be made: %v", err)
	}
	a.goOnWith(&sent)
}

// lostEpochs fails the test if an epoch is neither whole nor known to be lost.
func (a *aging) lostEpochs() (lost []uint64) {
	for number := range a.Size() {
		if _, err := a.Epoch(number); errors.Is(err, ledger.ErrLost) {
			lost = append(lost, number)
		} else if err != nil {
			a.t.Fatalf("epoch %d: %v", number, err)
		}
	}
	return lost
}

// checkShownOrLost demands that each served state is right and would be backed up, or else is said to be lost.
func (a *aging) checkShownOrLost(was map[uint64]map[format.Hash]bool) {
	listed := map[format.Hash]bool{}
	fixture.Must(0, a.ServedContents(unpaced, func(h format.Hash, _ uint8) error {
		listed[h] = true
		return nil
	}))
	for size := a.Horizon(); size <= a.Size(); size++ {
		if _, err := a.View(size); was[size] == nil || errors.Is(err, ledger.ErrLost) {
			continue
		}
		if !maps.Equal(a.files(size), was[size]) {
			a.t.Fatalf("the state at size %d has changed", size)
		}
		for h := range was[size] {
			if !listed[h] {
				a.t.Fatalf("a backup would lack a file of the state at size %d", size)
			}
		}
	}
	fixture.Must(0, a.Err())
}

func TestALedgerIsMadeThoughAllHaveLostTheSameEpochs(t *testing.T) {
	for _, at := range []flip{{'e', 10}, {'e', 50}, {'h', 50}} {
		a := newAging(t)
		was := a.overwriteManyFiles()
		present := a.presentContents()
		a.loseEverywhere(at)
		lost := a.lostEpochs()
		if len(lost) == 0 || len(lost) > 150 || !maps.Equal(a.presentContents(), present) {
			t.Fatalf("%v: epochs %v are lost, and %d files of %d are present", at, lost, len(a.presentContents()), len(present))
		}
		a.checkShownOrLost(was)
		if _, _, err := a.Find(0, uint32(lost[0])); !errors.Is(err, ledger.ErrLost) {
			t.Errorf("%v: a lost structure is looked for with the result %v", at, err)
		}

		// A device from within the hole gets over it with vouches, or from the horizon.
		middle := lost[len(lost)/2]
		a.limit(ledger.Limits{Horizon: middle})
		for range 2 {
			plan := ledger.Plan{Jump: &ledger.Vouched{Size: a.Size()}, Desk: ledger.NewDesk()}
			reply, err := a.Reply(&ledger.Cursor{Size: lost[1]}, plan)
			if err != nil || len(reply.Amendments) > 0 {
				t.Errorf("%v: a jump brings %d amendments, and %v", at, len(reply.Amendments), err)
			}
			plan.Desk.Release()
			a.prune()
		}
		a.checkShownOrLost(was)

		a.limit(ledger.Limits{Horizon: a.Size()})
		a.prune()
		if left := fixture.Must(a.TakeLostEpochs(nil)); left > 0 {
			t.Errorf("%v: %d lost epochs have not expired", at, left)
		}
		a.live()
	}
}

// The lost epochs saved files that only old states have. For a time, the device's last structure before the horizon is among them.
func TestNoBlockIsFreedWhileAKeptStateNeedsALostEpoch(t *testing.T) {
	a := newAging(t)
	a.overwriteManyFiles()
	a.loseEverywhere(flip{'e', 50})
	lost := a.lostEpochs()
	mustRefuse := func(when string) {
		a.prune()
		if err := a.Contents(unpaced, func(format.Hash, uint8) error { return nil }); !errors.Is(err, ledger.ErrLost) {
			t.Errorf("%s, the list of live files ends with %v", when, err)
		}
	}
	mustRefuse("at first")
	a.snapshot(0, lost[len(lost)/2])
	a.limit(ledger.Limits{Horizon: lost[len(lost)-1]})
	mustRefuse("with the horizon in the hole")
	a.limit(ledger.Limits{Horizon: a.Size()})
	mustRefuse("with a snapshot in the hole")
	a.snapshot(0, 0)
	a.limit(ledger.Limits{Horizon: a.Size()})
	a.prune()
	a.live()
}

// Each ledger has two bad blocks with good ones between them, so neither can give the other a whole patch.
func TestNoEpochIsGivenUpThatSomeLedgerCanRead(t *testing.T) {
	a := newAging(t)
	a.overwriteManyFiles()
	var sent bytes.Buffer
	own, others := []flip{{'e', 10}, {'e', 70}}, []flip{{'e', 30}, {'e', 85}}
	fixture.Must(0, a.damaged(a.Server, own...).PatchedSnapshot(&sent, from(a.damaged(a.Server, others...))))
	a.goOnWith(&sent)
	if lost := a.lostEpochs(); len(lost) > 0 {
		t.Errorf("epochs %v are lost", lost)
	}
}

func TestAHoleIsNotPassedOnToALedgerThatAThirdCanPatch(t *testing.T) {
	a := newAging(t)
	a.overwriteManyFiles()
	whole := a.Fork(a.Size())
	defer whole.Close()
	fixture.Must(0, whole.Checkpoint(unpaced))
	l := a.damaged(a.Server, flip{'e', 50})
	a.loseEverywhere(flip{'e', 50})
	var sent bytes.Buffer
	fixture.Must(0, l.PatchedSnapshot(&sent, from(a.Ledger, whole.Ledger)))
	a.goOnWith(&sent)
	if lost := a.lostEpochs(); len(lost) > 0 {
		t.Errorf("epochs %v are lost", lost)
	}
}

func TestLostEpochsAreTakenFromAnEarlierLedger(t *testing.T) {
	a := newAging(t)
	a.overwriteManyFiles()
	o := ledger.Options{Dir: "earlier", FS: vfs.NewMem()}
	var whole bytes.Buffer
	fixture.Must(0, a.Snapshot(&whole))
	fixture.Must(0, ledger.Receive(o, &whole))
	earlier := fixture.Must(ledger.OpenRemains(o))
	defer earlier.Close()
	a.loseEverywhere(flip{'e', 50}, flip{'h', 50})
	if count := fixture.Must(a.TakeLostEpochs(nil)); count == 0 || count != len(a.lostEpochs()) {
		t.Errorf("%d epochs are counted as lost, of %v", count, a.lostEpochs())
	}
	if count := fixture.Must(a.TakeLostEpochs(earlier)); count > 0 || len(a.lostEpochs()) > 0 {
		t.Errorf("%d epochs are still counted as lost, of %v", count, a.lostEpochs())
	}
}

// The index of removals is made again by replaying the history, which cannot get over the hole.
func TestALedgerIsMadeThoughAllHaveLostEpochsAndPartOfAnIndex(t *testing.T) {
	openbug.Expect(t)
	a := newAging(t)
	a.removeManyFiles()
	at := []flip{{'e', 10}, {'r', 50}}
	var sent bytes.Buffer
	fixture.Must(0, a.damaged(a.Server, at...).PatchedSnapshot(&sent, from(a.damaged(a.Server, at...))))
	if err := ledger.Receive(ledger.Options{Dir: "received", FS: vfs.NewMem()}, &sent); err != nil {
		openbug.Shown(t, "no ledger can be made: %v", err)
	}
}
