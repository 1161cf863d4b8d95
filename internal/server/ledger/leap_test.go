package ledger_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

func TestALeapMovesOnlyWhatHasChanged(t *testing.T) {
	const files = 2000
	for _, isShortLived := range []bool{false, true} {
		a, away := newAging(t), store.Options{Dir: "away", FS: vfs.NewMem()}
		var changes []format.Change
		for i := range files {
			changes = append(changes, a.write(fmt.Sprint(i)))
		}
		a.save(fx.Update(a.client.Policy, changes...), 0)
		fx.Must(0, a.Saver.Checkpoint(unpaced))
		a.save(fx.Update(a.client.Policy, a.write("last")), 0)
		twin := a.Fork(a.Size())
		fx.Must(0, twin.Saver.Checkpoint(unpaced))
		l, _, err := catchUp(away, &a.team.Genesis, fx.Must(twin.History.Target()), from(twin))
		fx.Must(l, err).Close()
		twin.Close()

		if isShortLived { // so no layer of the giver has it, and the changes do not add up
			a.save(fx.Update(a.client.Policy, fx.Do(format.Remove, "last")), 0)
		}
		a.save(fx.Update(a.client.Policy, a.write("1"), fx.Do(format.Remove, "2")), 0)
		a.limit(epoch.Limits{Horizon: a.Size()})
		fx.Must(0, a.Saver.Checkpoint(unpaced))
		var moved byteCount
		counting := giverFunc(func(w io.Writer, r *catchup.Request) error { return a.Giver.Give(io.MultiWriter(w, &moved), r) })
		l, leapt, err := catchUp(away, &a.team.Genesis, fx.Must(a.History.Target()), from(counting))
		if fx.Must(0, err); !leapt || !maps.Equal(present(l), a.presentContents()) || !isShortLived && moved > files {
			t.Errorf("it has other files, or has not leapt (%v), or has moved too much (%d bytes)", leapt, moved)
		}
		l.Close()
	}
}

func present(l *ledger.Ledger) map[format.Hash]bool {
	return (&aging{Server: &fx.Server{Ledger: l}}).presentContents()
}

// The first source breaks off in each answer, so a part of the directory is written in vain.
func TestALargeDirectoryIsGivenTakenAndLoadedInRanges(t *testing.T) {
	a, away := newAging(t), store.Options{Dir: "away", FS: vfs.NewMem(), TreeMemory: 4 << 20}
	ledger.ReadDirsInRangesOf(&a.Options, 100<<10)
	ledger.ReadDirsInRangesOf(&away, 70<<10)
	a.Restart()
	halting := giverFunc(func(w io.Writer, r *catchup.Request) error {
		var answer bytes.Buffer
		fx.Must(0, a.Giver.Give(&answer, r))
		w.Write(answer.Bytes()[:answer.Len()/2])
		return io.ErrUnexpectedEOF
	})
	both := catchup.Fetch{Sources: []catchup.Source{func(r *catchup.Request, read func(io.Reader) bool) error {
		if ledger.AsksForDirs(r) {
			from(halting).Sources[0](r, read)
		}
		return from(a.Ledger).Sources[0](r, read)
	}}}
	for round, updates := range []int{10, 1} { // the second time only the changes are given
		for update := range updates {
			dir := fmt.Sprint("d", round, "-", update)
			changes := []format.Change{fx.Do(format.MakeDir, dir), a.write(dir + "/f"), a.write("d0-0/f")}
			for i := range 1000 {
				changes = append(changes, a.write(fmt.Sprint(update, "-", i+500*round)))
			}
			changes = append(changes, fx.Do(format.Remove, fmt.Sprint(update, "-", round)))
			if status := a.save(fx.Update(a.client.Policy, changes...), 0); status != format.OK {
				t.Fatal(status)
			}
			fx.Must(0, a.Saver.Checkpoint(unpaced))
		}
		a.limit(epoch.Limits{Horizon: a.Size()})
		fx.Must(0, a.Saver.Checkpoint(unpaced))
		l, leapt, err := catchUp(away, &a.team.Genesis, fx.Must(a.History.Target()), both)
		if fx.Must(0, err); !leapt || !maps.Equal(present(l), a.presentContents()) {
			t.Errorf("in round %d it has other files, or has not leapt (%v)", round, leapt)
		}
		l.Close()
		usage := a.RootUsage()
		if a.Restart(); a.RootUsage() != usage {
			t.Errorf("the directory's usage was %s, and is %s after a restart", usage, a.RootUsage())
		}
	}
}

func TestALargeDirectoryIsGivenFromBetweenTwoCheckpoints(t *testing.T) {
	a := newAging(t)
	for update := range 9 {
		var changes []format.Change
		for i := range 1000 {
			changes = append(changes, a.write(fmt.Sprint(update, "-", i)))
		}
		a.save(fx.Update(a.client.Policy, changes...), 0)
	}
	twin := a.Fork(a.Size())
	defer twin.Close()
	fx.Must(0, twin.Saver.Checkpoint(unpaced))
	a.save(fx.Update(a.client.Policy, a.write("later")), 0)
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	dirsFromAnother := giverFunc(func(w io.Writer, r *catchup.Request) error {
		if ledger.AsksForDirs(r) {
			return a.Giver.Give(w, r)
		}
		return twin.Giver.Give(w, r)
	})
	l, leapt, err := catchUp(store.Options{Dir: "new", FS: vfs.NewMem()}, &a.team.Genesis, fx.Must(twin.History.Target()), from(dirsFromAnother))
	defer fx.Must(l, err).Close()
	if !leapt || !maps.Equal(present(l), present(twin.Ledger)) {
		t.Errorf("it has other files, or has not leapt (%v)", leapt)
	}
}
