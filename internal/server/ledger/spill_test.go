package ledger_test

import (
	"fmt"
	"io"
	"runtime"
	"sync"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestALargeLayerIsNotHeldInOneBatch(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("it makes a large directory")
	}
	a := newAging(t)
	a.save(fx.Update(a.client.Policy, fx.Do(format.MakeDir, "dir")), 0)
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	before := a.LayerBytes()
	const epochs, each = 150, 1000
	for epoch := range epochs {
		var changes []format.Change
		for i := range each {
			changes = append(changes, a.write(fmt.Sprint("dir/", epoch, "-", i)))
		}
		a.save(fx.Update(a.client.Policy, changes...), 0)
	}

	err := a.Saver.Checkpoint(func() error {
		if a.LayerBytes() == before {
			t.Error("all pages wait in memory for the end of the checkpoint")
		}
		return io.ErrShortWrite
	})
	if err == nil || a.LayerBytes() != before {
		t.Fatalf("a checkpoint that failed has left pages: %v", err)
	}

	var crashing sync.WaitGroup
	crashing.Go(func() { a.Saver.Checkpoint(func() error { runtime.Goexit(); return nil }) })
	crashing.Wait()
	a.Restart()
	if a.LayerBytes() != before {
		t.Fatal("a checkpoint that was cut short has left pages")
	}

	fx.Must(0, a.Saver.Checkpoint(unpaced))
	a.Restart()
	if files := len(a.files(a.Size())); files != format.MaxPage { // reading any checks the hash of all
		t.Errorf("%d files are left", files)
	}
}
