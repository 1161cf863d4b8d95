package gc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/sys/dial"
)

func patient(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func noise(seed uint64, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return data
}

// outlast keeps two users at work until the present has been pruned. Each time
// that the horizon moves is another round: the first makes a checkpoint, the
// third has a horizon beyond that, and the fourth shows that it has ended.
func outlast(t *testing.T, ctx context.Context, c *inproc.Cluster) {
	t.Helper()
	for range 4 {
		saved := fixture.Must(c.Client("bob").WriteFile(ctx, "/clock", []byte("tick")))
		for fixture.Must(c.Client("bob").Retention(ctx)).Horizon <= saved.Epoch {
			for _, user := range []string{"bob", "carol"} {
				fixture.Must(c.Client(user).WriteFile(ctx, "/clock", []byte("tock")))
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func TestOldVersionsGoAndSnapshotsStay(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testOldVersionsGoAndSnapshotsStay)
}

func testOldVersionsGoAndSnapshotsStay(t *testing.T) {
	faketime.Parallel(t)
	c, ctx := inproc.Start(t, 1), patient(t)
	alice := c.Client("alice")
	ok(t, alice.SetRetention(ctx, time.Second))
	kept, last := noise(1, 5<<20), noise(2, 100<<10)
	fixture.Must(alice.WriteFile(ctx, "/f", kept))
	ok(t, alice.AddSnapshot(ctx, "kept", fixture.Must(alice.View(ctx))))
	fixture.Must(alice.Upload(ctx, "/abandoned", bytes.NewReader(noise(3, 30<<20))))
	fixture.Must(alice.WriteFile(ctx, "/f", noise(4, 30<<20)))
	old := fixture.Must(alice.View(ctx))
	opened := fixture.Must(old.OpenFile(ctx, "/f"))
	copied := opened.Content()
	fixture.Must(alice.WriteFile(ctx, "/f", last))
	c.CloseClient("alice")

	outlast(t, ctx, c)
	for c.Stats(0).Blocks.Bytes > 10<<20 {
		ok(t, ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	c.Restart(0)
	bob := c.Client("bob")
	if _, err := bob.ViewAt(ctx, old.Epoch()); !errors.Is(err, client.ErrExpired) {
		t.Errorf("reading an expired state gave %v", err)
	}
	if err := bob.OpenInfo(opened.Info()).Verify(ctx, io.Discard); !errors.Is(err, client.ErrExpired) || errors.Is(err, client.ErrTampering) {
		t.Errorf("reading a file that expired while it was open gave %v", err)
	}
	if _, err := bob.Apply(ctx, client.Write("/copy", copied, client.Attr{})); !errors.Is(err, client.ErrNotSaved) {
		t.Errorf("copying an expired version gave %v", err)
	}
	snapshot := fixture.Must(bob.ViewSnapshot(ctx, "kept"))
	for want, v := range map[*[]byte]*client.View{&kept: snapshot, &last: fixture.Must(bob.View(ctx))} {
		if got, _, err := v.ReadFile(ctx, "/f"); !bytes.Equal(got, *want) {
			t.Errorf("at epoch %d, read %d other bytes: %v", v.Epoch(), len(got), err)
		}
	}
	var versions []client.Version
	log := bob.Log("/f")
	ok(t, log.Each(ctx, func(v client.Version) bool { versions = append(versions, v); return true }))
	if len(versions) != 1 || versions[0].User != "alice" || versions[0].Action != "" || log.Horizon <= old.Epoch() {
		t.Errorf("the log is %+v, back to epoch %d", versions, log.Horizon)
	}
	ok(t, snapshot.Restore(ctx, "/f", nil))
}

// deafConn hears nothing but the handshake while deaf is set. So a client that gives up
// its connection before it has sent everything can send the rest on another.
type deafConn struct {
	net.Conn
	deaf   *atomic.Bool
	writes atomic.Int64 // the second ends the handshake
}

func (c *deafConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func (c *deafConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.deaf.Load() && c.writes.Load() > 1 {
		io.Copy(io.Discard, c.Conn)
		return 0, io.EOF
	}
	return n, err
}

// A transcript is a log that can be read while it is written.
type transcript struct {
	sync.Mutex
	strings.Builder
}

func (w *transcript) Write(p []byte) (int, error) {
	w.Lock()
	defer w.Unlock()
	return w.Builder.Write(p)
}

// inUse is a home without its half-written files, which may be renamed during a copy.
type inUse struct{ fs.FS }

func (h inUse) ReadDir(name string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(h.FS, name)
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return strings.HasSuffix(e.Name(), ".new") }), err
}

func TestDevicesComeBackAfterTheRetentionPeriod(t *testing.T) {
	faketime.Test(t, testDevicesComeBackAfterTheRetentionPeriod)
}

func testDevicesComeBackAfterTheRetentionPeriod(t *testing.T) {
	faketime.Parallel(t)
	c, ctx := inproc.Start(t, 1, "alice", "bob", "carol", "dave", "erin"), patient(t)
	ok(t, c.Client("alice").SetRetention(ctx, time.Second))

	// Dave leaves with updates that were ordered, and whose results he never heard.
	var deaf atomic.Bool
	dave := fixture.Must(client.Open(ctx, client.Options{Home: c.Home("dave"), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial.TCP(ctx, addr)
		return &deafConn{Conn: conn, deaf: &deaf}, err
	}}))
	fixture.Must(dave.WriteFile(ctx, "/dave", nil))
	backup := t.TempDir()
	ok(t, errors.Join(os.CopyFS(backup, inUse{os.DirFS(c.Home("dave"))}), os.Chmod(backup+"/key", 0o600)))
	fixture.Must(dave.WriteFile(ctx, "/dave", []byte("after the backup")))
	c.Enrol("frank") // the policy moves on while he is away
	deaf.Store(true)
	for i := range 3 {
		fixture.Must(dave.Submit(ctx, client.Mkdir(fmt.Sprint("/d", i), client.Attr{})))
	}
	for _, err := c.Client("bob").Stat(ctx, "/d2"); err != nil; _, err = c.Client("bob").Stat(ctx, "/d2") {
		ok(t, ctx.Err())
	}
	gone, cancel := context.WithCancel(ctx)
	cancel()
	dave.Close(gone)
	fixture.Must(c.Client("bob").Apply(ctx, client.Remove("/d1")))
	// Frank stops just after reads, which rest on heads that he has not accepted.
	frank := fixture.Must(client.Open(ctx, client.Options{Home: c.Home("frank")}))
	for range 20 {
		fixture.Must(frank.Stat(ctx, "/dave"))
	}
	frank.Close(gone)
	c.CloseClient("alice")
	outlast(t, ctx, c)
	c.Restart(0)

	var said transcript
	returning := []client.Options{{Home: c.Home("dave")}, {Home: backup}, {Home: c.Home("frank")},
		{Home: c.Home("erin"), NoVouches: true, Logger: slog.New(slog.NewTextHandler(&said, nil))}}
	for _, o := range returning {
		back := fixture.Must(client.Open(ctx, o))
		if _, err := back.WriteFile(ctx, "/back", nil); err != nil && !(o.Home == backup && errors.Is(err, client.ErrNotSaved)) {
			t.Fatal(err)
		}
		if _, err := back.Stat(ctx, "/d1"); !errors.Is(err, client.ErrNotExist) || back.Status().Pending > 1 {
			t.Errorf("%s: an update applied twice, or is unsettled: %v, %+v", o.Home, err, back.Status())
		}
		ok(t, back.Close(ctx))
	}
	if !strings.Contains(said.String(), "starts from the horizon") {
		t.Errorf("a device that accepts no vouches said only %q", said.String())
	}
}

func TestAForkIsCaughtAfterTheRetentionPeriod(t *testing.T) {
	faketime.Test(t, testAForkIsCaughtAfterTheRetentionPeriod)
}

func testAForkIsCaughtAfterTheRetentionPeriod(t *testing.T) {
	faketime.Parallel(t)
	c, ctx := inproc.Start(t, 1), patient(t)
	ok(t, c.Client("alice").SetRetention(ctx, time.Second))
	c.Stop(0)
	data, before := c.NodeDir(0)+"/data", t.TempDir()
	ok(t, os.CopyFS(before, os.DirFS(data)))
	c.Restart(0)
	fixture.Must(c.Client("alice").WriteFile(ctx, "/lost", nil))
	c.CloseClient("alice")
	c.Stop(0)
	ok(t, errors.Join(os.RemoveAll(data), os.CopyFS(data, os.DirFS(before))))
	c.Restart(0)
	outlast(t, ctx, c)
	c.Restart(0)
	if _, err := c.Client("alice").Stat(ctx, "/"); !errors.As(err, new(*client.Alarm)) {
		t.Fatalf("a device from another branch got %v", err)
	}
}

func TestNodesThatRestartOftenFreeBlocks(t *testing.T) {
	faketime.Test(t, testNodesThatRestartOftenFreeBlocks)
}

func testNodesThatRestartOftenFreeBlocks(t *testing.T) {
	faketime.Parallel(t)
	const period = 8 * time.Second
	c, ctx := inproc.Start(t, 3), patient(t)
	alice, kept := c.Client("alice"), noise(1, 1<<20)
	ok(t, alice.SetRetention(ctx, 2*period))
	fixture.Must(alice.WriteFile(ctx, "/kept", kept))
	began := time.Now()
	fixture.Must(alice.Upload(ctx, "/abandoned", bytes.NewReader(noise(2, 8<<20))))
	held := func() int64 { return c.Stats(0).Blocks.Bytes + c.Stats(1).Blocks.Bytes + c.Stats(2).Blocks.Bytes }
	for held() > 6<<20 {
		ok(t, ctx.Err())
		for n := range 3 {
			c.Restart(n)
		}
		time.Sleep(period * 3 / 4)
	}
	if took := time.Since(began); took < period {
		t.Errorf("an upload was freed after only %v", took)
	}
	ok(t, fixture.Must(c.Client("bob").OpenFile(ctx, "/kept")).Verify(ctx, io.Discard))
}

// The node's calendar moves only while the node is down, so no round falls due while it is up.
func TestANodeThatIsDownWheneverARoundIsDueFreesBlocks(t *testing.T) {
	faketime.Test(t, testANodeThatIsDownWheneverARoundIsDueFreesBlocks)
}

func testANodeThatIsDownWheneverARoundIsDueFreesBlocks(t *testing.T) {
	faketime.Parallel(t)
	const period = 6 * time.Second
	c, ctx := inproc.Start(t, 1), patient(t)
	c.HoldNodeClock(0, time.Now())
	ok(t, c.Client("alice").SetRetention(ctx, 2*period))
	fixture.Must(c.Client("alice").Upload(ctx, "/abandoned", bytes.NewReader(noise(1, 1<<20))))
	c.Stop(0)
	time.Sleep(2 * period) // a round spares an upload for up to so long
	c.HoldNodeClock(0, time.Now())
	c.Restart(0)
	for c.Stats(0).Blocks.Blocks > 0 {
		ok(t, ctx.Err())
		time.Sleep(20 * time.Millisecond)
	}
}

func TestARoundThatFailsShows(t *testing.T) { faketime.Test(t, testARoundThatFailsShows) }

func testARoundThatFailsShows(t *testing.T) {
	faketime.Parallel(t)
	c, ctx := inproc.Start(t, 2), patient(t)
	ok(t, c.Client("alice").SetRetention(ctx, time.Second))
	c.CloseClient("alice")
	await := func(failing bool) {
		for c.Stats(0).CollectionFailing != failing {
			ok(t, ctx.Err())
			time.Sleep(50 * time.Millisecond)
		}
	}
	c.Stop(1)
	await(true)
	c.Restart(1)
	await(false)
}
