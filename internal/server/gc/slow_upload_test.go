package gc_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// A stall is a reader that waits for something, and gives nothing.
type stall func()

func (wait stall) Read([]byte) (int, error) {
	wait()
	return 0, io.EOF
}

// The upload stalls until the node has freed garbage that is newer than the upload's first blocks, twice over.
func TestAnOpenUploadKeepsItsBlocks(t *testing.T) { faketime.Test(t, testAnOpenUploadKeepsItsBlocks) }

func testAnOpenUploadKeepsItsBlocks(t *testing.T) {
	faketime.Parallel(t)
	c, ctx := inproc.Start(t, 1), patient(t)
	alice, bob := c.Client("alice"), c.Client("bob")
	ok(t, alice.SetRetention(ctx, 4*time.Second))
	outlastRounds := stall(func() {
		for seed := range uint64(2) {
			swept := c.Stats(0).Blocks.Swept
			bob.Upload(ctx, "/abandoned", bytes.NewReader(noise(seed, 100<<10)))
			for c.Stats(0).Blocks.Swept == swept && ctx.Err() == nil {
				time.Sleep(50 * time.Millisecond)
			}
		}
	})
	content := fixture.Must(alice.Upload(ctx, "/slow", io.MultiReader(bytes.NewReader(noise(9, 20<<20)), outlastRounds)))
	_, err := alice.Apply(ctx, client.Write("/slow", content, client.Attr{}))
	ok(t, err)
	ok(t, fixture.Must(bob.OpenFile(ctx, "/slow")).Verify(ctx, io.Discard))
}

// The line of an uploader is dead for a whole round, just before it sends the last block.
func TestAnUpdateIsVoidIfItsRootIsNewAndItsLeavesAreSwept(t *testing.T) {
	faketime.Test(t, testAnUpdateIsVoidIfItsRootIsNewAndItsLeavesAreSwept)
}

func testAnUpdateIsVoidIfItsRootIsNewAndItsLeavesAreSwept(t *testing.T) {
	faketime.Parallel(t)
	c, ctx := inproc.Start(t, 1, "alice"), patient(t)
	alice, blocks := c.Client("alice"), blocksOf(t, c.Home("alice"))
	content := fixture.Must(alice.Upload(ctx, "/slow", bytes.NewReader(noise(9, 5<<20))))
	root := fixture.Must(blocks.Get(ctx, client.Info{}.WithContent(content).Tree))
	ok(t, alice.SetRetention(ctx, time.Second))
	for c.Stats(0).Blocks.Blocks > 0 && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
	ok(t, alice.SetRetention(ctx, time.Hour))
	ok(t, blocks.Put(ctx, [][]byte{root}))
	if _, err := alice.Apply(ctx, client.Write("/slow", content, client.Attr{})); !errors.Is(err, client.ErrNotSaved) {
		t.Fatalf("saving a file whose leaves are gone gave %v", err)
	}
}
