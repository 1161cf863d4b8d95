package gc_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestContentsLastAsLongAsTheirLastName(t *testing.T) {
	faketime.Test(t, testContentsLastAsLongAsTheirLastName)
}

func testContentsLastAsLongAsTheirLastName(t *testing.T) {
	faketime.Parallel(t)
	c, ctx := inproc.Start(t, 1), patient(t)
	alice := c.Client("alice")
	ok(t, alice.SetRetention(ctx, time.Second))
	fixture.Must(alice.Apply(ctx, client.Mkdir("/d", client.Attr{}), client.Mkdir("/e", client.Attr{})))
	fixture.Must(alice.Apply(ctx, client.Write("/d/kept", nil, client.Attr{}), client.Link("/d/kept", "/kept")))
	kept := noise(1, 2<<20)
	fixture.Must(alice.WriteFile(ctx, "/d/kept", kept))
	fixture.Must(alice.WriteFile(ctx, "/d/gone", noise(2, 20<<20)))
	fixture.Must(alice.Apply(ctx, client.Link("/d/gone", "/e/gone")))
	fixture.Must(alice.Apply(ctx, client.RemoveAll("/d"), client.RemoveAll("/e")))

	outlast(t, ctx, c)
	for c.Stats(0).Blocks.Bytes > 10<<20 {
		ok(t, ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	f := fixture.Must(c.Client("bob").OpenFile(ctx, "/kept"))
	ok(t, f.Verify(ctx, io.Discard))
	if got, _, err := c.Client("bob").ReadFile(ctx, "/kept"); !bytes.Equal(got, kept) {
		t.Errorf("read %d other bytes: %v", len(got), err)
	}
}
