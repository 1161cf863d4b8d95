package client_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func (u user) loseAllBlocks(cluster *inproc.Cluster) {
	u.t.Helper()
	cluster.Stop(0)
	u.ok(filepath.WalkDir(cluster.NodeDir(0), func(name string, entry os.DirEntry, err error) error {
		if err == nil && entry.Name() == "blocks" {
			u.ok(os.RemoveAll(name))
			return filepath.SkipDir
		}
		return err
	}))
	cluster.Restart(0)
}

func TestALostBlockIsExcusedOnlyIfNoKeptStateHasItsFile(t *testing.T) {
	faketime.Test(t, testALostBlockIsExcusedOnlyIfNoKeptStateHasItsFile)
}

func testALostBlockIsExcusedOnlyIfNoKeptStateHasItsFile(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	wanted := map[string]error{"/moved": client.ErrTampering, "/in-a-snapshot": client.ErrTampering, "/removed": client.ErrExpired}
	files := map[string]*client.File{}
	for name := range wanted {
		alice.apply(alice.file(name, noiseText(1, 100<<10)))
		files[name] = bob.OpenInfo(bob.stat(name))
	}
	alice.apply(client.Remove("/removed"))
	alice.keepSnapshot("kept")
	alice.apply(client.Remove("/in-a-snapshot"))
	alice.expireHistory(cluster)
	alice.apply(client.Rename("/moved", "/elsewhere"))
	alice.loseAllBlocks(cluster)
	for name, want := range wanted {
		t.Log(name)
		bob.is(files[name].Verify(bob.ctx, io.Discard), want)
	}
}

func TestARestoreGoesOnPastLostContentsAndRemovesNothing(t *testing.T) {
	faketime.Test(t, testARestoreGoesOnPastLostContentsAndRemovesNothing)
}

func testARestoreGoesOnPastLostContentsAndRemovesNothing(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(alice.file("/lost", noiseText(1, 100<<10)))
	alice.loseAllBlocks(cluster)
	alice.apply(alice.file("/work", "work"))
	old := alice.keepSnapshot("old")
	alice.apply(client.Remove("/lost"), client.Remove("/work"), alice.file("/added", "x"))
	alice.is(old.Restore(alice.ctx, "/", nil), client.ErrNotSaved)
	alice.lists("/", "added", "work")
}
