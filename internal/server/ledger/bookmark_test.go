package ledger_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// flipEndOfManifest spoils the last record of a closed ledger's manifest.
func flipEndOfManifest(o store.Options) {
	names := slices.DeleteFunc(fx.Must(o.FS.List(o.Dir)), func(name string) bool { return !strings.HasPrefix(name, "MANIFEST-") })
	manifest := fx.Must(o.FS.OpenReadWrite(o.FS.PathJoin(o.Dir, slices.Max(names)), vfs.WriteCategoryUnspecified))
	defer manifest.Close()
	at := fx.Must(manifest.Stat()).Size() - 9
	bit := make([]byte, 1)
	fx.Must(manifest.ReadAt(bit, at))
	bit[0] ^= 1
	fx.Must(manifest.WriteAt(bit, at))
}

// The epoch that is lost wrote only what is later written again, so the present state still matches its hashes.
func TestALedgerThatHasLostACheckpointInTheMiddleIsDamaged(t *testing.T) {
	s := &story{Server: team.Server(), t: t, writer: team.Client(0)}
	s.save(fx.Write("f", 1))
	s.checkpoint()
	s.Restart()
	s.save(fx.Write("f", 2))
	s.checkpoint()
	s.Restart() // which moves that checkpoint into tables
	s.save(fx.Write("f", 3))
	for i := range 200 {
		s.Order(nil, format.Hash{byte(i)})
	}
	s.checkpoint()
	fx.Must(0, s.Close())
	flipEndOfManifest(s.Options)

	if _, err := ledger.Open(s.Options, &team.Genesis); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("opening it: got %v", err)
	}
	// Its remains give the rest, and what they have lost does not pass for empty epochs.
	remains := fx.Must(ledger.OpenRemains(s.Options))
	defer remains.Close()
	whole := s.Fork(fx.Must(remains.Target()).Head.Size)
	defer whole.Close()
	fx.Must(0, whole.Saver.Checkpoint(nothing))
	hashes := giverFunc(func(w io.Writer, r *catchup.Request) error {
		if ledger.AsksForRun(r) {
			return catchup.GiveNothing(w)
		}
		return whole.Giver.Give(w, r)
	})
	s.Options.FS = vfs.NewMem()
	fx.Must(0, ledger.Succeed(s.Options, &team.Genesis, fx.Must(remains.Target()), from(remains, hashes)))
	l := fx.Must(ledger.Open(s.Options, &team.Genesis))
	defer l.Close()
	backfill(l, remains)
	if lack := l.History.Lack(); !slices.Equal(lack.Epochs, epoch.Spans{{From: 2, To: 3}}) {
		t.Errorf("its successor lacks %v", lack)
	}
	if err := l.Lister.Contents(0, unpaced, func(format.Hash, uint8) error { return nil }); !errors.Is(err, store.ErrWanted) {
		t.Errorf("a sweep would get %v", err)
	}
}

// An earlier version may have lost the epoch, and left no sign of that.
func TestAPresentFileIsLiveThoughItsEpochIsLost(t *testing.T) {
	s := newStory(t)
	write := fx.Write("f", 1)
	write.Content = format.Content{Root: format.Hash{1}, Levels: 1}
	s.save(write)
	s.checkpoint()
	s.LoseStructures(s.Size() - 1)
	live := false
	fx.Must(0, s.Lister.Contents(0, unpaced, func(root format.Hash, _ uint8) error {
		live = live || root == write.Content.Root
		return nil
	}))
	if !live {
		t.Error("a sweep would free the file's block")
	}
}
