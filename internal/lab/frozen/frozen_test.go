// Package frozen holds a node's disk, a backup and two homes as an earlier
// version wrote them. Every later version must go on from them.
//
// If this test fails, a format has changed. Teach the code to read the old one, and
// freeze the new one beside it under a new name:
//
//	go test ./internal/lab/frozen -freeze v12
//
// v1 and v2 are from before lapsing leases and signed grants. Only from v2 on do the
// history, the state and a journal hold leases and locks. From v4 on, a note has a resumption
// and an endorsement, and a journal has landmarks and an endorsement. From v5 on, links sign their
// path, a note has its lineage, and an invitation and a newcomer's settings have an endorsement.
// From v6 on, those and the homes have certificates, and a note lists the nodes that its author knows.
// From v7 on, a charter replaces all of those, and the ledger is at version 5. From v8 on, epochs and notes have pins.
// v9 is of c5aac43, v10 of 2f4f95cf, and v11 of 250a4590.
package frozen

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/backup"
	"forkguard.dev/forkguard/internal/server/node"
)

// -freeze records today's formats, so that later code is tested against them; no gain was measured. It is off
// because data that is written anew shows nothing about upgrades. Give it once, with a new name, after a format
// has changed. See journal/bugs/an-upgrade-could-not-read-old-leases.md.
var freeze = flag.String("freeze", "", "first write testdata/`NAME`.tar.gz with the present code")

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func tar(t *testing.T, args ...string) {
	t.Helper()
	if out, err := exec.Command("tar", args...).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

// long is one block twice: the least that needs an index.
func long() []byte { return make([]byte, 2*768<<10) }

func job(t *testing.T, dir, nodeDir string, genesis []byte) *backup.Job {
	j := &backup.Job{Dir: filepath.Join(dir, "backup"), Genesis: new(format.Genesis), Progress: func(int64) {}}
	j.Key = fx.Must(node.ReadKey(filepath.Join(nodeDir, "key")))
	ok(t, codec.Decode(genesis, j.Genesis))
	return j
}

func write(t *testing.T, ctx context.Context, archive string) {
	c, none := inproc.Start(t, 1, "alice", "bob"), client.Attr{}
	alice, bob := c.Client("alice"), c.Client("bob")
	fx.Must(alice.Apply(ctx, client.Mkdir("/keys", none), client.Symlink("/link", "plan", client.Attr{Xattrs: map[string][]byte{"user.a": {1}}})))
	ok(t, alice.SetRule(ctx, client.Rule{Path: "/keys", Writers: []string{"alice"}, Readers: []string{"bob"}, Protected: true}))
	fx.Must(alice.WriteFile(ctx, "/keys/release", []byte("secret")))
	fx.Must(alice.WriteFile(ctx, "/long", long()))
	fx.Must(alice.WriteFile(ctx, "/plan", []byte("first")))
	ok(t, alice.AddSnapshot(ctx, "start", fx.Must(alice.View(ctx))))
	ok(t, alice.SetRetention(ctx, time.Second))
	for range 4 { // rounds of garbage collection, so that the ledger has been pruned
		for saved := fx.Must(alice.WriteFile(ctx, "/plan", []byte("second"))); fx.Must(alice.Retention(ctx)).Horizon < saved.Epoch; {
			time.Sleep(200 * time.Millisecond)
		}
	}
	ok(t, alice.SetRetention(ctx, 0))
	fx.Must(bob.WriteFile(ctx, "/plan", []byte("third")))
	invitation := resumeAndAdmitNode(t, ctx, alice)
	holdLeaseAndLock(t, ctx, bob)
	fx.Must(alice.WriteFile(ctx, "/leased/breaks the lease", nil))
	c.CloseClient("alice")
	dir := filepath.Dir(filepath.Dir(c.NodeDir(0)))
	ok(t, os.WriteFile(filepath.Join(dir, "note"), []byte(fx.Must(bob.Note(ctx))), 0o644))
	ok(t, os.WriteFile(filepath.Join(dir, "invitation"), []byte(invitation), 0o644))
	newcomer := filepath.Join(dir, "users", "carol")
	fx.Must(client.NewDevice(newcomer, "carol", "laptop", nil))
	ok(t, client.Accept(newcomer, invitation))
	j := job(t, dir, c.NodeDir(0), c.Genesis)
	fx.Must(j.Make(ctx, j.Genesis.Amendment.Nodes))
	c.Stop(0)
	time.Sleep(format.LeaseTerm) // for a renewal of the lock, which stays in the journal
	fx.Must(bob.Submit(ctx, client.Mkdir("/journalled", none)))
	ended, cancel := context.WithCancel(ctx)
	cancel()
	bob.Close(ended)
	ok(t, os.WriteFile(filepath.Join(dir, "genesis"), c.Genesis, 0o644))
	tar(t, "-czf", archive, "--exclude=cache", "--exclude=backup/blocks", "--owner=0", "--group=0", "-C", dir, ".")
}

// resumeAndAdmitNode begins a generation, and admits a node that is removed before it has run.
// It returns an invitation that lists that node.
func resumeAndAdmitNode(t *testing.T, ctx context.Context, admin *client.Client) string {
	fx.Must(admin.Stat(ctx, "/"))
	fx.Must(admin.Resume(ctx, client.Head(admin.Status().Head), func() {}))
	id := fx.Must(admin.AddNode(ctx, client.NodeInfo{Key: fx.Key("passing").Public(), Addr: "127.0.0.1:1"}))
	invitation := admin.Invitation()
	ok(t, admin.SetNodeState(ctx, id, client.Removed))
	return invitation
}

// holdLeaseAndLock leaves a client with a lease on /leased and a lock on /long.
func holdLeaseAndLock(t *testing.T, ctx context.Context, c *client.Client) {
	fx.Must(c.Apply(ctx, client.Mkdir("/leased", client.Attr{})))
	fx.Must(c.WriteFile(ctx, "/leased/f", nil))
	ok(t, lockLong(ctx, c))
	for start := time.Now(); time.Since(start) < format.LeaseTerm; { // reading often earns a lease
		fx.Must(c.Stat(ctx, "/leased/f"))
	}
}

func lockLong(ctx context.Context, c *client.Client) error {
	return c.NewLock("/long", fx.Must(c.Stat(ctx, "/long")).ID, client.FileLock).Lock(ctx, client.WholeFile(true))
}

func TestFrozenDataStaysReadable(t *testing.T) {
	skip.Slow(t)
	if *freeze != "" {
		write(t, t.Context(), filepath.Join("testdata", *freeze+".tar.gz"))
	}
	archives, _ := filepath.Glob("testdata/*.tar.gz")
	if len(archives) == 0 {
		t.Fatal("nothing is frozen")
	}
	for _, archive := range archives {
		for _, from := range []string{"disk", "backup"} {
			t.Run(filepath.Base(archive)+"/"+from, func(t *testing.T) {
				t.Parallel()
				ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
				t.Cleanup(cancel)
				dir := t.TempDir()
				tar(t, "-xzf", archive, "--no-same-owner", "-C", dir)
				n, addr := thaw(t, ctx, dir, from == "backup")
				read(t, ctx, dir, n, addr)
			})
		}
	}
}

// thaw starts the node, and returns it with its new address. Its history soon becomes cold.
func thaw(t *testing.T, ctx context.Context, dir string, restore bool) (*node.Node, string) {
	nodeDir, genesis := filepath.Join(dir, "nodes", "0"), fx.Must(os.ReadFile(filepath.Join(dir, "genesis")))
	data := filepath.Join(nodeDir, "data")
	if restore {
		// A backup keeps blocks as a node does, so the archive holds them once.
		ok(t, os.Rename(filepath.Join(data, "blocks"), filepath.Join(dir, "backup", "blocks")))
		ok(t, os.RemoveAll(data))
		_, err := job(t, dir, nodeDir, genesis).Restore(ctx, data)
		ok(t, err)
	}
	l := fx.Must(net.Listen("tcp", "127.0.0.1:0"))
	n, err := node.Start(node.Config{KeyFile: filepath.Join(nodeDir, "key"), DataDir: data, Genesis: genesis, Listener: l, WarmFor: 100 * time.Millisecond})
	ok(t, err)
	t.Cleanup(func() { ok(t, n.Close()) })
	return n, l.Addr().String()
}

func read(t *testing.T, ctx context.Context, dir string, n *node.Node, addr string) {
	var rootKeys client.RootKeys // a home remembers where its key was when it was frozen
	if _, err := os.Stat(filepath.Join(dir, "root-key")); err == nil {
		rootKeys.Files = []string{filepath.Join(dir, "root-key")}
	}
	open := func(user string) *client.Client {
		c, err := client.Open(ctx, client.Options{Home: filepath.Join(dir, "users", user), RootKeys: rootKeys, Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}})
		ok(t, err)
		t.Cleanup(func() { ok(t, c.Close(ctx)) })
		return c
	}
	alice, bob := open("alice"), open("bob")
	if verdict, err := alice.Compare(ctx, string(fx.Must(os.ReadFile(filepath.Join(dir, "note"))))); verdict != client.Consistent {
		t.Errorf("an old note is %v: %v", verdict, err)
	}
	if invitation, err := os.ReadFile(filepath.Join(dir, "invitation")); err == nil {
		fx.Must(client.ParseInvitation(string(invitation)))
		open("carol")
	}
	_, err := bob.WriteFile(ctx, "/journalled/new", nil)
	ok(t, err)
	for path, want := range map[string][]byte{"/long": long(), "/keys/release": []byte("secret")} {
		if got, _, err := bob.ReadFile(ctx, path); !bytes.Equal(got, want) {
			t.Errorf("%s: %d bytes, %v", path, len(got), err)
		}
	}
	if link, err := bob.Stat(ctx, "/link"); link.Target != "plan" || len(link.Xattrs) != 1 {
		t.Errorf("the link is %+v: %v", link, err)
	}
	readPast(t, ctx, alice, bob, "bob third", "alice second")
	goOn(t, ctx, alice, bob)
	awaitCold(t, ctx, n, alice, bob)
	readPast(t, ctx, alice, bob, "bob under the charter", "bob third", "alice second")
	fx.Must(alice.Auditor().Advance(ctx, func() {}))
}

// readPast reads the snapshot, and the log of /plan.
func readPast(t *testing.T, ctx context.Context, alice, bob *client.Client, want ...string) {
	start, err := bob.ViewSnapshot(ctx, "start")
	ok(t, err)
	if got, _, err := start.ReadFile(ctx, "/plan"); string(got) != "first" {
		t.Errorf("the snapshot holds %q: %v", got, err)
	}
	var versions []string
	log := alice.Log("/plan")
	ok(t, log.Each(ctx, func(v client.Version) bool {
		var text strings.Builder
		_, err := alice.OpenInfo(*v.Info).WriteTo(ctx, &text)
		versions = append(versions, v.User+" "+text.String())
		return err == nil
	}))
	if !slices.Equal(slices.Compact(versions), want) || log.Horizon == 0 {
		t.Errorf("the log is %q, back to epoch %d", versions, log.Horizon)
	}
}

// awaitCold works until all history so far has left the ledger.
func awaitCold(t *testing.T, ctx context.Context, n *node.Node, users ...*client.Client) {
	l := n.Frontend().Ledger
	for size := l.History.Tip().Size(); l.History.Chain().End() < size || l.Pruner.PrunedTo() < size; time.Sleep(100 * time.Millisecond) {
		for _, user := range users {
			_, err := user.WriteFile(ctx, "/busy", nil)
			ok(t, err)
		}
	}
}

// goOn takes over the lock that was left, and adds to the old history in each way that has changed since.
func goOn(t *testing.T, ctx context.Context, alice, bob *client.Client) {
	ok(t, lockLong(ctx, alice))
	ok(t, alice.SetAdmin(ctx, "bob", false)) // which replaces every key
	fx.Must(alice.Apply(ctx, client.Mkdir("/ruled", client.Attr{}), client.Link("/plan", "/twin")))
	ok(t, alice.SetRule(ctx, client.Rule{Path: "/ruled", Writers: []string{"alice"}}))
	if _, err := alice.Apply(ctx, client.Rename("/twin", "/ruled/twin")); !errors.Is(err, client.ErrCrossZone) {
		t.Errorf("an amendment has not brought in the present rules of apply: %v", err)
	}
	fx.Must(alice.WriteFile(ctx, "/keys/release", []byte("newer")))
	if got, _, err := bob.ReadFile(ctx, "/keys/release"); string(got) != "newer" {
		t.Errorf("under a new key, the protected file holds %q: %v", got, err)
	}
	ok(t, alice.SetAdmin(ctx, "bob", true)) // which brings the first charter
	if policy := fx.Must(bob.Policy(ctx)); policy.Charter == nil || !policy.Users[1].Devices[0].Administers {
		t.Errorf("after an appointment the policy is %+v", policy)
	}
	fx.Must(bob.WriteFile(ctx, "/plan", []byte("under the charter")))
	_, err := bob.Auditor().Advance(ctx, func() {})
	ok(t, err)
}
