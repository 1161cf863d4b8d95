package ledger_test

import (
	"fmt"
	"io"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
)

func TestALeapMovesOnlyWhatHasChanged(t *testing.T) {
	const files = 2000
	for _, isShortLived := range []bool{false, true} {
		a, away := newAging(t), ledger.Options{Dir: "away", FS: vfs.NewMem()}
		var changes []format.Change
		for i := range files {
			changes = append(changes, a.write(fmt.Sprint(i)))
		}
		a.save(fx.Update(a.client.Policy, changes...), 0)
		fx.Must(0, a.Checkpoint(unpaced))
		a.save(fx.Update(a.client.Policy, a.write("last")), 0)
		twin := a.Fork(a.Size())
		fx.Must(0, twin.Checkpoint(unpaced))
		l, _, err := catchUp(away, &a.team.Genesis, fx.Must(twin.Target()), from(twin))
		fx.Must(l, err).Close()
		twin.Close()

		if isShortLived { // so no layer of the giver has it, and the changes do not add up
			a.save(fx.Update(a.client.Policy, fx.Do(format.Remove, "last")), 0)
		}
		a.save(fx.Update(a.client.Policy, a.write("1"), fx.Do(format.Remove, "2")), 0)
		a.limit(ledger.Limits{Horizon: a.Size()})
		fx.Must(0, a.Checkpoint(unpaced))
		var moved byteCount
		counting := giverFunc(func(w io.Writer, r *ledger.Request) error { return a.Give(io.MultiWriter(w, &moved), r) })
		l, leapt, err := catchUp(away, &a.team.Genesis, fx.Must(a.Target()), from(counting))
		if fx.Must(0, err); !leapt || !maps.Equal(present(l), a.presentContents()) || !isShortLived && moved > files {
			t.Errorf("it has other files, or has not leapt (%v), or has moved too much (%d bytes)", leapt, moved)
		}
		l.Close()
	}
}

func present(l *ledger.Ledger) map[format.Hash]bool {
	return (&aging{Server: &fx.Server{Archive: ledger.Archive{Ledger: l}}}).presentContents()
}
