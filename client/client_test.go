package client_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

var none client.Attr

// A user is a client whose helpers fail the test.
type user struct {
	*client.Client
	t   *testing.T
	ctx context.Context
}

func start(t *testing.T, nodes int) (cluster *inproc.Cluster, alice, bob user) {
	faketime.Parallel(t)
	return startAlone(t, nodes)
}

// startAlone is start for a test that fails if it is slow, as when a lock is not renewed in time. No other test takes its CPU.
func startAlone(t *testing.T, nodes int) (cluster *inproc.Cluster, alice, bob user) {
	if runsAsJobs(t) {
		return startJobs(t, nodes)
	}
	cluster = inproc.Start(t, nodes)
	return cluster, as(t, cluster, "alice"), as(t, cluster, "bob")
}

func as(t *testing.T, cluster *inproc.Cluster, name string) user {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	return user{cluster.Client(name), t, ctx}
}

func (u user) ok(err error) {
	u.t.Helper()
	u.is(err, nil)
}

func (u user) is(err, want error) {
	u.t.Helper()
	if !errors.Is(err, want) {
		u.t.Fatalf("got %v, want %v", err, want)
	}
}

func (u user) try(changes ...client.Change) error {
	_, err := u.Apply(u.ctx, changes...)
	return err
}

func (u user) apply(changes ...client.Change) client.Saved {
	u.t.Helper()
	saved, err := u.Apply(u.ctx, changes...)
	u.ok(err)
	return saved
}

func (u user) file(path, text string) client.Change {
	u.t.Helper()
	content, err := u.Upload(u.ctx, path, strings.NewReader(text))
	u.ok(err)
	return client.Write(path, content, none)
}

func (u user) stat(path string) client.Info {
	u.t.Helper()
	info, err := u.Stat(u.ctx, path)
	u.ok(err)
	return info
}

func (u user) reads(path, want string) {
	u.t.Helper()
	if got, _, err := u.ReadFile(u.ctx, path); err != nil || string(got) != want {
		u.t.Fatalf("%s: got %.40q (%d bytes), %v; want %.40q", path, got, len(got), err, want)
	}
}

func (u user) lists(path string, want ...string) {
	u.t.Helper()
	_, entries, err := u.ReadDir(u.ctx, path)
	var got []string
	for _, e := range entries {
		got = append(got, e.Name)
	}
	if err != nil || !slices.Equal(got, want) {
		u.t.Fatalf("%s: got %q, %v; want %q", path, got, err, want)
	}
}

// traffic returns the bytes that do sends and receives.
func (u user) traffic(do func()) (sent, received int64) {
	before, got, _ := u.Traffic()
	do()
	sent, received, _ = u.Traffic()
	return sent - before, received - got
}

func noise(seed byte, size int64) io.Reader {
	return io.LimitReader(rand.NewChaCha8([32]byte{seed}), size)
}

func noiseText(seed byte, size int64) string {
	data, _ := io.ReadAll(noise(seed, size))
	return string(data)
}

func TestFilesOfEverySize(t *testing.T) { faketime.Test(t, testFilesOfEverySize) }

func testFilesOfEverySize(t *testing.T) {
	_, alice, bob := start(t, 3)
	for i, size := range []int64{0, 1, 64<<10 - 1, 64 << 10, 64<<10 + 1, 700 << 10, 5 << 20} {
		text := noiseText(byte(i), size)
		alice.apply(alice.file("/f", text))
		bob.reads("/f", text)
		bob.reads("/f", text)
		f := bob.OpenInfo(bob.stat("/f"))
		for other, want := range map[string]bool{text: true, text + "x": false, noiseText(99, size+1)[1:]: size == 0} {
			if same, err := f.Matches(bob.ctx, strings.NewReader(other)); err != nil || same != want {
				t.Errorf("%d bytes against %d: %v, %v", size, len(other), same, err)
			}
		}
	}
}

func TestALargeFileMovesOnlyWhatIsNeeded(t *testing.T) {
	skip.Slow(t)
	_, alice, bob := start(t, 3)
	const size = 48 << 20
	text := noiseText(1, size)
	alice.apply(alice.file("/big", text))
	if sent, _ := alice.traffic(func() { alice.apply(alice.file("/longer", text+"more")) }); sent > 6<<20 {
		t.Errorf("a near copy sent %d bytes", sent)
	}
	f, err := bob.OpenFile(bob.ctx, "/big")
	bob.ok(err)
	alice.apply(client.Remove("/big"))
	p := make([]byte, 100)
	if _, got := bob.traffic(func() { _, err = f.ReadAt(bob.ctx, p, size/2) }); err != nil || got > size/2 || string(p) != text[size/2:][:100] {
		t.Errorf("100 bytes took %d, %v", got, err)
	}
	sum := sha256.New()
	if n, err := f.WriteTo(bob.ctx, sum); err != nil || [32]byte(sum.Sum(nil)) != sha256.Sum256([]byte(text)) {
		t.Errorf("copied %d bytes, %v", n, err)
	}
	bob.apply(client.Write("/copy", f.Content(), none))
	alice.reads("/copy", text)
}

func TestASmallFileIsNotSentTwice(t *testing.T) { faketime.Test(t, testASmallFileIsNotSentTwice) }

func testASmallFileIsNotSentTwice(t *testing.T) {
	_, alice, bob := start(t, 1)
	for seed := range byte(2) {
		text, before := noiseText(seed, 60<<10), bob.Status().ContentBytes
		alice.apply(alice.file("/f", text))
		bob.reads("/f", text)
		bob.reads("/f", text)
		if got := bob.Status().ContentBytes - before; got != 60<<10 {
			t.Errorf("fetched %d bytes", got)
		}
	}
}

func TestManySmallFilesInOneUpdate(t *testing.T) { faketime.Test(t, testManySmallFilesInOneUpdate) }

func testManySmallFilesInOneUpdate(t *testing.T) {
	_, alice, bob := start(t, 3)
	var changes []client.Change
	for i := range byte(60) {
		changes = append(changes, alice.file(fmt.Sprint("/", i), noiseText(i, 50<<10)))
	}
	saved := alice.apply(changes...)
	for i := range byte(60) {
		bob.reads(fmt.Sprint("/", i), noiseText(i, 50<<10))
	}
	if info := bob.stat("/59"); info.ID != saved.Version(59) || info.Version != info.ID || info.Writer != "alice" {
		t.Errorf("%+v", info)
	}
}

func TestAttributes(t *testing.T) { faketime.Test(t, testAttributes) }

func testAttributes(t *testing.T) {
	_, alice, bob := start(t, 1)
	then, xattrs := time.Unix(1e9, 7), map[string][]byte{"user.a": {1, 2}, "user.empty": {}}
	attr := client.Attr{Mode: new(0o750 | fs.ModeSetgid), UID: new(uint32(5)), GID: new(uint32(6)), ModTime: &then, Xattrs: xattrs}
	alice.apply(client.Write("/f", nil, attr), client.Symlink("/l", "../x", none), client.Mkdir("/d", none))
	if f := bob.stat("/f"); f.Mode != *attr.Mode || f.UID != 5 || f.GID != 6 || !f.ModTime.Equal(then) || !reflect.DeepEqual(f.Xattrs, xattrs) {
		t.Errorf("%+v", f)
	}
	if l, d := bob.stat("/l"), bob.stat("/d"); l.Target != "../x" || l.Mode != fs.ModeSymlink|0o777 || d.Mode != fs.ModeDir|0o755 {
		t.Errorf("%+v\n%+v", l, d)
	}
	bob.apply(bob.file("/f", "new"))
	if f := alice.stat("/f"); f.Mode != *attr.Mode || !f.ModTime.After(then) || len(f.Xattrs) != 2 || f.Writer != "bob" {
		t.Errorf("after a write: %+v", f)
	}
	bob.apply(client.SetAttr("/f", client.Attr{Xattrs: map[string][]byte{}}))
	if f := alice.stat("/f"); len(f.Xattrs) != 0 || f.Size != 3 {
		t.Errorf("after clearing the extended attributes: %+v", f)
	}
	// The largest values must still fit the format.
	name := "/" + strings.Repeat("n", client.MaxName)
	alice.apply(client.Symlink(name, strings.Repeat("t", client.MaxTarget), client.Attr{Xattrs: map[string][]byte{"a": make([]byte, client.MaxXattrs-5)}}))
	bob.lists("/", "d", "f", "l", name[1:])
}

func TestRefusals(t *testing.T) { faketime.Test(t, testRefusals) }

func testRefusals(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/d", none), alice.file("/d/f", "x"))
	f := alice.stat("/d/f")
	for i, c := range []struct {
		change client.Change
		want   error
	}{
		{client.Mkdir("d2", none), client.ErrInvalid},
		{client.Mkdir("/d/../e", none), client.ErrInvalid},
		{client.Mkdir("/a\x00", none), client.ErrInvalid},
		{client.Mkdir("/"+strings.Repeat("n", 256), none), client.ErrNameTooLong},
		{client.Mkdir(strings.Repeat("/n", 257), none), client.ErrNameTooLong},
		{client.Symlink("/l", "", none), client.ErrInvalid},
		{client.SetAttr("/d", client.Attr{Xattrs: map[string][]byte{"a": make([]byte, 9000)}}), client.ErrNoSpace},
		{client.RemoveAll("/"), client.ErrInvalid},
		{client.Rename("/d", "/d/e"), client.ErrInvalid},
		{client.Write("/d/f", nil, none).IfAbsent(), client.ErrExist},
		{client.Write("/d/f", nil, none).IfVersion(f.Version + 1), client.ErrConflict},
		{client.Check("/d/f").IfID(f.ID + 1), client.ErrConflict},
		{client.Unlink("/d"), client.ErrIsDir},
		{client.Rmdir("/d"), client.ErrNotEmpty},
	} {
		var e *client.Error
		if err := alice.try(client.Mkdir("/first", none), c.change); !errors.As(err, &e) || e.Kind != c.want || e.Change != 1 {
			t.Errorf("case %d: got %v, want %v", i, err, c.want)
		}
	}
	alice.is(alice.try(), client.ErrInvalid)
	alice.lists("/", "d")
	alice.apply(client.Write("/d/f", nil, none).IfVersion(f.Version))
}

func TestListingInPagesShowsOneMoment(t *testing.T) {
	faketime.Test(t, testListingInPagesShowsOneMoment)
}

func testListingInPagesShowsOneMoment(t *testing.T) {
	_, alice, bob := start(t, 1)
	const count = 10000
	changes := []client.Change{client.Mkdir("/d", none)}
	for i := range count {
		changes = append(changes, client.Write(fmt.Sprint("/d/", i), nil, none))
	}
	for batch := range slices.Chunk(changes, client.MaxChanges) {
		alice.apply(batch...)
	}
	seen := map[string]bool{}
	for info, err := range bob.List(bob.ctx, "/d") {
		if bob.ok(err); len(seen) == 0 {
			alice.apply(client.RemoveAll("/d"))
		}
		if seen[info.Name] {
			t.Fatalf("%s came twice", info.Name)
		}
		seen[info.Name] = true
	}
	if len(seen) != count {
		t.Errorf("listed %d", len(seen))
	}
}

func TestViewAndTrees(t *testing.T) { faketime.Test(t, testViewAndTrees) }

func testViewAndTrees(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/a", none), client.Mkdir("/b", none), alice.file("/a/f", "old"), alice.file("/b/f", "b"))
	view, err := bob.View(bob.ctx)
	bob.ok(err)
	a, b := bob.stat("/a").Tree, bob.stat("/b").Tree
	alice.apply(alice.file("/a/f", "new"))
	if data, _, err := view.ReadFile(bob.ctx, "/a/f"); string(data) != "old" {
		t.Errorf("the view shows %q, %v", data, err)
	}
	if bob.stat("/a").Tree == a || bob.stat("/b").Tree != b {
		t.Error("the wrong trees changed")
	}
	_, trees, epoch, err := bob.Lookup(bob.ctx, "/b/no/such")
	if bob.is(err, client.ErrNotExist); len(trees) != 2 || trees[0] != bob.stat("/").Tree || trees[1] != b || epoch <= view.Epoch() {
		t.Errorf("%x at %d", trees, epoch)
	}
}

func TestFS(t *testing.T) { faketime.Test(t, testFS) }

func testFS(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", none), client.Mkdir("/d/empty", none), alice.file("/d/f", "hello"), alice.file("/zero", ""),
		client.Symlink("/link", "d/f", none), alice.file("/d/medium", noiseText(1, 70<<10)))
	fsys := bob.FS(bob.ctx)
	bob.ok(fstest.TestFS(fsys, "d/f", "d/empty", "d/medium", "zero", "link"))
	alice.apply(client.Symlink("/d/up", "..", none), client.Symlink("/abs", "/d", none), client.Symlink("/loop", "loop", none))
	for name, want := range map[string]error{"abs/up/link": nil, "d/f/x": client.ErrNotDir, "abs/no": fs.ErrNotExist, "loop": fs.ErrInvalid} {
		if data, err := fs.ReadFile(fsys, name); !errors.Is(err, want) || err == nil && string(data) != "hello" {
			t.Errorf("%s: %q, %v", name, data, err)
		}
	}
}

func TestSubmittedUpdatesKeepTheirOrder(t *testing.T) {
	faketime.Test(t, testSubmittedUpdatesKeepTheirOrder)
}

func testSubmittedUpdatesKeepTheirOrder(t *testing.T) {
	_, alice, bob := start(t, 3)
	alice.apply(alice.file("/0", "x"))
	var pending []*client.Pending
	for i := range 300 {
		p, err := alice.Submit(alice.ctx, client.Rename(fmt.Sprint("/", i), fmt.Sprint("/", i+1)))
		alice.ok(err)
		pending = append(pending, p)
	}
	for _, p := range pending {
		_, err := p.Wait(alice.ctx)
		alice.ok(err)
	}
	bob.lists("/", "300")
}

func TestCompareAndSwapLosesNoIncrement(t *testing.T) {
	faketime.Test(t, testCompareAndSwapLosesNoIncrement)
}

func testCompareAndSwapLosesNoIncrement(t *testing.T) {
	_, alice, bob := start(t, 3)
	alice.apply(alice.file("/n", ""))
	var all sync.WaitGroup
	for _, u := range []user{alice, bob, alice, bob} {
		all.Go(func() {
			for done := 0; done < 10; {
				data, info, err := u.ReadFile(u.ctx, "/n")
				content, uploadErr := u.Upload(u.ctx, "/n", bytes.NewReader(append(data, 'x')))
				if err = errors.Join(err, uploadErr); err == nil {
					err = u.try(client.Write("/n", content, none).IfVersion(info.Version))
				}
				if err == nil {
					done++
				} else if !errors.Is(err, client.ErrConflict) {
					t.Error(err)
					return
				}
			}
		})
	}
	all.Wait()
	bob.reads("/n", strings.Repeat("x", 40))
}

func TestSilenceIsNotTampering(t *testing.T) { faketime.Test(t, testSilenceIsNotTampering) }

func testSilenceIsNotTampering(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	alice.apply(alice.file("/big", noiseText(1, 1<<20)))
	big, change := bob.OpenInfo(bob.stat("/big")), alice.file("/late", "x")
	cluster.Stop(0)
	for name, call := range map[string]func(context.Context) error{
		"stat":   func(ctx context.Context) error { _, err := bob.Stat(ctx, "/"); return err },
		"blocks": func(ctx context.Context) error { _, err := big.WriteTo(ctx, io.Discard); return err },
		"upload": func(ctx context.Context) error { _, err := bob.Upload(ctx, "/x", noise(2, 3<<20)); return err },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if err := call(ctx); !errors.Is(err, client.ErrNoAnswer) || errors.Is(err, client.ErrTampering) || errors.Is(err, client.ErrMayApply) {
			t.Errorf("%s: %v", name, err)
		}
		cancel()
	}
	pending, err := alice.Submit(alice.ctx, change)
	alice.ok(err)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = pending.Wait(ctx)
	alice.is(err, client.ErrNoAnswer)
	alice.is(err, client.ErrMayApply)
	cluster.Restart(0)
	_, err = pending.Wait(alice.ctx)
	alice.ok(err)
	bob.reads("/late", "x")
}

func TestOneClientAtATimeAndNotes(t *testing.T) { faketime.Test(t, testOneClientAtATimeAndNotes) }

func testOneClientAtATimeAndNotes(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, err := client.Open(ctx, client.Options{Home: cluster.Home("bob")})
	bob.is(err, client.ErrBusy)

	alice.apply(alice.file("/f", "x"))
	bob.reads("/f", "x")
	note, err := alice.Note(alice.ctx)
	alice.ok(err)
	cluster.CloseClient("bob")
	cluster.Stop(0)
	bob = as(t, cluster, "bob")
	if verdict, err := bob.Compare(bob.ctx, note); verdict != client.Consistent || err != nil {
		t.Errorf("%v, %v", verdict, err)
	}
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestAFullDiskHereIsNotBlamedOnTheServers(t *testing.T) {
	faketime.Test(t, testAFullDiskHereIsNotBlamedOnTheServers)
}

func testAFullDiskHereIsNotBlamedOnTheServers(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(alice.file("/f", "x"))
	_, err := alice.OpenInfo(alice.stat("/f")).WriteTo(alice.ctx, fullDisk{})
	if alice.is(err, client.ErrNoSpace); strings.Contains(err.Error(), "servers") {
		t.Error(err)
	}
}

func TestFSResolvesASymlinkBeforeTheDotsAfterIt(t *testing.T) {
	faketime.Test(t, testFSResolvesASymlinkBeforeTheDotsAfterIt)
}

func testFSResolvesASymlinkBeforeTheDotsAfterIt(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/releases", none), client.Mkdir("/releases/v2", none), alice.file("/releases/conf", "right"), alice.file("/conf", "wrong"),
		client.Symlink("/current", "releases/v2", none), client.Symlink("/via", "current/../conf", none), client.Symlink("/up", "/../current/..", none),
		client.Symlink("/through-a-file", "conf/../conf", none), client.Symlink("/loop", "loop/../loop", none))
	for name, want := range map[string]error{"via": nil, "up/conf": nil, "through-a-file": client.ErrNotDir, "loop": fs.ErrInvalid} {
		if data, err := fs.ReadFile(bob.FS(bob.ctx), name); !errors.Is(err, want) || err == nil && string(data) != "right" {
			t.Errorf("%s: %q, %v", name, data, err)
		}
	}
}

func TestASecondConditionDoesNotReplaceTheFirst(t *testing.T) {
	faketime.Test(t, testASecondConditionDoesNotReplaceTheFirst)
}

func testASecondConditionDoesNotReplaceTheFirst(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(alice.file("/f", "old"))
	old := alice.stat("/f")
	alice.apply(alice.file("/f", "newer"))
	alice.is(alice.try(alice.file("/f", "lost update").IfVersion(old.Version).IfID(old.ID)), client.ErrInvalid)
	alice.reads("/f", "newer")
}
