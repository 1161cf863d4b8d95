package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/tree"
)

// newPaged returns a server with 40 directories of 100 files, and memory for about a tenth of them.
// onRead is called before each read of a page.
func newPaged(t *testing.T, onRead func() error) *aging {
	a := newAging(t)
	a.Options.TreeMemory = 128 << 10
	a.Options.FS = errorfs.Wrap(a.Options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".pages") {
			return onRead()
		}
		return nil
	}))
	for dir := range 40 {
		changes := []format.Change{fx.Do(format.MakeDir, fmt.Sprint(dir))}
		for file := range 100 {
			changes = append(changes, a.write(fmt.Sprint(dir, "/", file)))
		}
		a.save(fx.Update(a.client.Policy, changes...), 0)
	}
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	a.Restart() // as from a program that had no pages
	a.AwaitFlush()
	a.Restart()
	return a
}

func TestAStartReadsOnlyWhatHasChangedSinceTheLastFlush(t *testing.T) {
	a := newPaged(t, nothing)
	a.save(fx.Update(a.client.Policy, a.write("7/7"), fx.Do(format.Remove, "8/8")), 0)
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	want := a.files(a.Size())
	a.Restart()
	if s, memory := a.Tree.PageStats(), a.History.Tip().TreeBytes; s.Reads == 0 || s.Reads > 12 || s.Bytes < 400_000 || memory > 70<<10 {
		t.Errorf("it has %+v, and %d bytes in memory", s, memory)
	}
	if got := a.files(a.Size()); len(got) != 3999 || !maps.Equal(got, want) {
		t.Errorf("it has %d files, and had %d", len(got), len(want))
	}
}

// The client checks every epoch, and every start is checked against its header. None may give up the pages.
func TestAPagedTreeStaysWholeThroughFlushesAndRestarts(t *testing.T) {
	skip.Slow(t)
	for seed := range seeded.Seeds(t, 3) {
		a, r := newPaged(t, nothing), rand.New(rand.NewPCG(seed, 3))
		var warnings bytes.Buffer
		a.Options.Logger = slog.New(slog.NewTextHandler(&warnings, nil))
		for step := range 150 {
			dir := fmt.Sprint(r.IntN(40))
			changes := []format.Change{fx.Do(format.EnsureDir, dir)}
			switch r.IntN(12) {
			case 0:
				changes = append(changes, fx.Do(format.RemoveTree, dir))
			case 1:
				changes = append(changes, fx.Move(dir, fmt.Sprint(r.IntN(40), "/d", step)))
			case 2, 3:
				changes = append(changes, fx.Do(format.Remove, fmt.Sprint(dir, "/", r.IntN(100))))
			default:
				for _, file := range r.Perm(120)[:1+r.IntN(1<<r.IntN(7))] {
					changes = append(changes, a.write(fmt.Sprint(dir, "/", file)))
				}
			}
			a.save(fx.Update(a.client.Policy, changes...), 0)
			if r.IntN(3) > 0 {
				continue
			}
			fx.Must(0, a.Saver.Checkpoint(unpaced))
			if r.IntN(3) > 0 {
				continue
			}
			files, usage := a.files(a.Size()), a.RootUsage()
			a.Restart()
			if !maps.Equal(a.files(a.Size()), files) || !maps.Equal(a.presentContents(), files) || a.RootUsage() != usage {
				t.Fatalf("seed %d, step %d: the files have changed, or the usage %s has become %s", seed, step, usage, a.RootUsage())
			}
		}
		if warnings.Len() > 0 {
			t.Errorf("seed %d: %s", seed, &warnings)
		}
	}
}

func TestALedgerThatCannotReadAPageHaltsAndLosesNothing(t *testing.T) {
	var isBroken atomic.Bool
	a := newPaged(t, func() error {
		if isBroken.Load() {
			return syscall.EIO
		}
		return nil
	})
	tip, index := a.History.Tip(), a.History.Durable()
	update := a.client.SignCounted(fx.Update(a.client.Policy, fx.Do(format.Remove, "3/3")))
	items := []epoch.Item{{Entries: []epoch.Entry{{Structure: update.Structure}}}}
	isBroken.Store(true)
	made := a.Writer.Apply(index+1, items)
	isBroken.Store(false)
	made = append(made, a.Writer.Apply(index+2, []epoch.Item{{}})...)
	a.Writer.Skip(index + 3)
	a.Saver.Checkpoint(unpaced)
	if len(made) > 0 || a.History.Tip() != tip || a.History.Durable() != index || !errors.Is(a.Store.Err(), tree.ErrPages) {
		t.Fatalf("it has made %d epochs, and stands at entry %d of %d: %v", len(made), a.History.Durable(), index, a.Store.Err())
	}
	a.Restart()
	if status := a.Writer.Apply(index+1, items)[0].Counted[0].Result.Status; status != format.OK || len(a.files(a.Size())) != 3999 {
		t.Errorf("the removal ends with %v, and leaves %d files", status, len(a.files(a.Size())))
	}
}

func TestAReadThatWaitsForTheDiskHoldsUpNobodyElse(t *testing.T) {
	var hangs atomic.Bool
	hanging, resume, found := make(chan bool), make(chan bool), make(chan format.Entry)
	a := newPaged(t, func() error {
		if hangs.CompareAndSwap(true, false) {
			close(hanging)
			<-resume
		}
		return nil
	})
	hangs.Store(true)
	tip := a.History.Tip()
	go func() { found <- tip.Stat(a.write("1/1").Path) }()
	<-hanging
	for dir := range 20 {
		if status := a.save(fx.Update(a.client.Policy, fx.Do(format.Remove, fmt.Sprint(dir, "/1"))), 0); status != format.OK {
			t.Error(status)
		}
		fx.Must(0, a.Saver.Checkpoint(unpaced))
		a.AwaitFlush()
	}
	if files := len(a.files(a.Size())); files != 3980 {
		t.Errorf("another reader finds %d files", files)
	}
	close(resume)
	if entry := <-found; entry.ID == 0 {
		t.Error("the first reader does not find the file in its own state")
	}
}
