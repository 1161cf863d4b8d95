package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/node"
	"forkguard.dev/forkguard/internal/sys/dial"
)

// keyOf returns the number of the zone's key that a small file's key is wrapped with.
func (u user) keyOf(path string) byte {
	u.t.Helper()
	stored, _, err := u.Stored(u.ctx, path)
	u.ok(err)
	return stored.Secret[0]
}

// reopen starts a user's client anew with other options.
func reopen(t *testing.T, cluster *inproc.Cluster, name string, o client.Options) user {
	u := as(t, cluster, name)
	cluster.CloseClient(name)
	o.Home = cluster.Home(name)
	u.Client = must(client.Open(u.ctx, o))
	t.Cleanup(func() { u.Close(u.ctx) })
	return u
}

// A deafness keeps what the servers say from a client, while it is on.
type deafness struct{ sync.RWMutex }

type deafConn struct {
	net.Conn
	*deafness
}

func (c deafConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.RLock()
	defer c.RUnlock()
	return n, err
}

func (d *deafness) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := dial.TCP(ctx, addr)
	return deafConn{conn, d}, err
}

// opensWith reports whether a zone's keys decrypt the name or the contents in a change.
func opensWith(z *secret.Zone, h *format.Change) bool {
	wrapped := z.ParseKey(h.Content.Secret)
	_, keyErr := wrapped.Unwrap(&h.Content)
	_, nameErr := z.DecryptName(h.Name, h.Path[len(h.Path)-1])
	return keyErr == nil || nameErr == nil
}

// Bob saves into a directory without having heard that it has become private, so he
// uses keys that Carol has too.
func TestHonestServersShowNobodyAnUpdateUnderOutdatedKeys(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	var deaf deafness
	bob := reopen(t, cluster, "bob", client.Options{Dial: deaf.dial})
	carol := as(t, cluster, "carol")
	alice.apply(client.Mkdir("/keys", none))
	outer := must(carol.Zone(carol.ctx, "/keys"))

	voids := 0
	for voids == 0 { // a machine that stalls for two seconds makes Bob read first
		alice.apply(client.RemoveAll("/keys"), client.Mkdir("/keys", none))
		bob.stat("/keys")
		release := bob.file("/keys/release", "the release key")
		deaf.Lock()
		var saving sync.WaitGroup
		before := must(carol.FreshPolicy(carol.ctx)).Number
		saving.Go(func() { must(0, alice.rule("/keys", who("bob"), who("bob"), false)) }) // this returns once it is too late
		carol.until("the rule is set", func() bool { return must(carol.FreshPolicy(carol.ctx)).Number > before })
		saving.Go(func() { must(bob.Apply(bob.ctx, release)) })
		for limit := time.Now().Add(5 * time.Second); voids == 0 && time.Now().Before(limit); {
			for _, n := range must(carol.History(carol.ctx)) {
				if n.Result.Status == format.Void {
					voids++
				}
			}
		}
		deaf.Unlock()
		saving.Wait()
		bob.reads("/keys/release", "the release key")
		bob.apply(client.Remove("/keys/release"))
		alice.ok(alice.RemoveRule(alice.ctx, "/keys"))
	}

	cluster.Restart(0) // so that the history comes from the disk too
	for _, n := range must(carol.History(carol.ctx)) {
		for _, h := range n.Structure.Update.Changes {
			if len(h.Path) == 2 && opensWith(outer, &h) {
				t.Errorf("Carol can decrypt a change to the private directory, which is %q", n.Result.Status)
			}
		}
	}
}

// Whoever could encrypt a guess as the writer did would find the file by its hash.
func TestEqualFilesDoNotLookAlike(t *testing.T) { faketime.Test(t, testEqualFilesDoNotLookAlike) }

func testEqualFilesDoNotLookAlike(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/a", none), client.Mkdir("/b", none))
	for i, size := range []int64{8, 100 << 10, 500 << 10, 2 << 20} {
		text := noiseText(byte(i), size)
		alice.apply(alice.file("/a/f", text), alice.file("/b/f", text))
		bob.apply(bob.file("/a/guess", text))
		if root := bob.stat("/a/f").Tree; root == bob.stat("/b/f").Tree || root == bob.stat("/a/guess").Tree {
			t.Errorf("equal files of %d bytes have one hash", size)
		}
	}
}

// A silentNode has a node's key. It takes requests and answers none.
type silentNode struct {
	addr    string
	reads   atomic.Int64
	changes atomic.Int64 // in updates and in rehearsals
}

func newSilentNode(t *testing.T, cluster *inproc.Cluster) *silentNode {
	l := must(faketime.Listen())
	t.Cleanup(func() { l.Close() })
	n := &silentNode{addr: l.Addr().String()}
	key := must(node.ReadKey(filepath.Join(cluster.NodeDir(0), "key")))
	go wire.NewEndpoint(key, nil).Serve(t.Context(), l, []wire.Service{wire.Session}, func(c *wire.Conn) {
		for c.Borrow(n.take) == nil {
		}
	})
	return n
}

func (n *silentNode) take(kind wire.Kind, body []byte) (keep bool, err error) {
	var s *format.Structure
	switch kind {
	case wire.KindRequest:
		var r wire.Request
		err = codec.Decode(body, &r)
		s = &r.Structure
	case wire.KindReads:
		var r wire.Reads
		err = codec.Decode(body, &r)
		s = &r.Structure
	default:
		return false, nil
	}
	n.changes.Add(int64(s.Items() - len(s.Queries)))
	n.reads.Add(int64(len(s.Queries)))
	return false, err
}

func (n *silentNode) dial(ctx context.Context, _ string) (net.Conn, error) {
	return dial.TCP(ctx, n.addr)
}

func TestServersThatStallAreSentNothingUnderUnconfirmedKeys(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/f", "/protected/f"} {
		faketime.Run(t, path, func(t *testing.T) {
			cluster, alice, bob := start(t, 1)
			alice.apply(client.Mkdir("/protected", none))
			alice.ok(alice.rule("/protected", nil, who("bob"), true))
			bob.apply(bob.file(path, "the old key"))
			hostile := newSilentNode(t, cluster)
			bob = reopen(t, cluster, "bob", client.Options{Dial: hostile.dial, KeysTimeout: time.Millisecond})
			alice.ok(alice.Revoke(alice.ctx, "carol"))

			must(bob.Submit(bob.ctx, bob.file(path, "the new key")))
			// Each new session is sent all that is waiting, reads first.
			for hostile.reads.Load() < 5 && hostile.changes.Load() == 0 && bob.ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			ended, cancel := context.WithCancel(bob.ctx)
			cancel()
			bob.Close(ended)
			if hostile.changes.Load() > 0 {
				t.Error("the servers got the changes")
			}
			as(t, cluster, "bob").reads(path, "the old key")
		})
	}
}

func TestANewVersionSendsOnlyWhatChanged(t *testing.T) {
	faketime.Test(t, testANewVersionSendsOnlyWhatChanged)
}

func testANewVersionSendsOnlyWhatChanged(t *testing.T) {
	_, alice, bob := start(t, 1)
	big := noiseText(1, 32<<20)
	medium := noiseText(2, 600<<10)
	alice.apply(alice.file("/big", big), alice.file("/medium", medium))
	edited := big[:9<<20] + "an insertion" + big[9<<20:]
	for _, step := range []struct {
		path, text string
		limit      int64
	}{{"/medium", medium, 20 << 10}, {"/big", big, 300 << 10}, {"/big", edited, 9 << 20}} {
		before := bob.Status().ContentBytes
		bob.apply(bob.file(step.path, step.text))
		if moved := bob.Status().ContentBytes - before; moved > step.limit {
			t.Errorf("%s took %d bytes", step.path, moved)
		}
		alice.reads(step.path, step.text)
	}
}

// Or a revoked reader would see from the hashes what the new version holds.
func TestNoBlockIsReusedAcrossARotation(t *testing.T) {
	faketime.Test(t, testNoBlockIsReusedAcrossARotation)
}

func testNoBlockIsReusedAcrossARotation(t *testing.T) {
	_, alice, bob := start(t, 1)
	texts := map[string]string{"/medium": noiseText(1, 600<<10), "/big": noiseText(2, 6<<20)}
	for path, text := range texts {
		bob.apply(bob.file(path, text))
	}
	alice.ok(alice.Revoke(alice.ctx, "carol"))
	for path, text := range texts {
		if same, err := bob.OpenInfo(bob.stat(path)).Matches(bob.ctx, strings.NewReader(text)); !same {
			t.Errorf("%s no longer matches: %v", path, err)
		}
		if sent, _ := bob.traffic(func() { bob.apply(bob.file(path, text)) }); sent < int64(len(text)) {
			t.Errorf("%s took only %d bytes", path, sent)
		}
	}
}

func TestAnInterruptedUploadGoesOnInTheNextRun(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testAnInterruptedUploadGoesOnInTheNextRun)
}

func testAnInterruptedUploadGoesOnInTheNextRun(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	// More than a writer holds in memory, so that the first part must have been stored.
	text := noiseText(1, 64<<20)
	errCut := errors.New("cut")
	_, err := bob.Upload(bob.ctx, "/big", io.MultiReader(strings.NewReader(text[:60<<20]), iotest.ErrReader(errCut)))
	bob.is(err, errCut)
	cluster.CloseClient("bob")

	bob = as(t, cluster, "bob")
	bob.apply(bob.file("/big", text))
	if sent := bob.Status().ContentBytes; sent > 48<<20 {
		t.Errorf("the second run sent %d bytes", sent)
	}
	alice.reads("/big", text)
}

// A writer who is no reader cannot wrap a key, and must not get by without.
func TestAFileWithoutAWrappedKeyDoesNotOpen(t *testing.T) {
	faketime.Test(t, testAFileWithoutAWrappedKeyDoesNotOpen)
}

func testAFileWithoutAWrappedKeyDoesNotOpen(t *testing.T) {
	_, alice, bob := start(t, 1)
	block := new(secret.BlockKey).Encrypt(bytes.Clone([]byte("forged")))
	bob.ok(bob.Forge(bob.ctx, bob.file("/f", "honest"), func(_ *secret.Zone, c *format.Change) {
		c.Content.Root = format.BlockHash(block)
		c.Content.Secret = nil
	}, block))
	_, _, err := alice.ReadFile(alice.ctx, "/f")
	alice.is(err, client.ErrGarbled)
}

func TestAnInvitationFromBeforeAnAdministratorLeftIsNotApproved(t *testing.T) {
	faketime.Test(t, testAnInvitationFromBeforeAnAdministratorLeftIsNotApproved)
}

func testAnInvitationFromBeforeAnAdministratorLeftIsNotApproved(t *testing.T) {
	_, alice, _ := start(t, 1)
	home := t.TempDir()
	must(client.NewDevice(home, "dave", "pc", nil))
	enrolWith := func(invitation string) error {
		alice.ok(client.Accept(home, invitation))
		return alice.Enrol(alice.ctx, must(client.ReadRequest(home)))
	}
	before := alice.Invitation()
	alice.ok(alice.SetAdmin(alice.ctx, "bob", true))
	during := alice.Invitation()
	alice.ok(alice.Revoke(alice.ctx, "bob"))
	alice.is(enrolWith(before), client.ErrInvalid)
	alice.is(enrolWith(during), client.ErrInvalid)

	alice.ok(alice.SetAdmin(alice.ctx, "carol", true))
	during = alice.Invitation()
	alice.ok(alice.SetAdmin(alice.ctx, "carol", false))
	alice.is(enrolWith(during), client.ErrInvalid)

	after := alice.Invitation()
	alice.ok(alice.Revoke(alice.ctx, "carol")) // who could no longer amend the policy
	alice.ok(enrolWith(after))
}
