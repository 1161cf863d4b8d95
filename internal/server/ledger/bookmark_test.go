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
)

// flipEndOfManifest spoils the last record of a closed ledger's manifest.
func flipEndOfManifest(o ledger.Options) {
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

	if _, err := ledger.Open(s.Options, &team.Genesis); !errors.Is(err, ledger.ErrDamaged) {
		t.Fatalf("opening it: got %v", err)
	}
	remains := fx.Must(ledger.OpenRemains(s.Options))
	defer remains.Close()
	epochs := &ledger.Gap{From: []byte("e"), To: []byte("f"), Head: fx.Must(remains.Head(1))}
	if err := remains.Fill(io.Discard, epochs); err == nil || errors.Is(err, ledger.ErrNoPatch) {
		t.Errorf("asking it for a patch: got %v", err)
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
	fx.Must(0, s.Contents(unpaced, func(root format.Hash, _ uint8) error {
		live = live || root == write.Content.Root
		return nil
	}))
	if !live {
		t.Error("a sweep would free the file's block")
	}
}
