package client_test

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// Servers cannot check what they cannot read, so a writer can store anything.
func TestAHostileWriterHarmsOnlyItsOwnEntries(t *testing.T) {
	faketime.Test(t, testAHostileWriterHarmsOnlyItsOwnEntries)
}

func testAHostileWriterHarmsOnlyItsOwnEntries(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", none), alice.file("/d/good", "x"))
	named := func(name, at string) func(*secret.Zone, *format.Change) {
		return func(z *secret.Zone, c *format.Change) { c.Path[1], c.Name = z.Tag(at), z.EncryptName(name, z.Tag(at)) }
	}
	for path, forge := range map[string]func(*secret.Zone, *format.Change){
		"/d/1":      named("..", ".."),
		"/d/2":      named("../../etc/passwd", "../../etc/passwd"),
		"/d/3":      named("good", "twin"),
		"/d/4":      func(_ *secret.Zone, c *format.Change) { c.Name = nil },
		"/d/huge":   func(_ *secret.Zone, c *format.Change) { c.Content.Size = 1<<64 - 1 },
		"/d/key":    func(_ *secret.Zone, c *format.Change) { c.Content.Secret = []byte{9} },
		"/d/xattrs": func(_ *secret.Zone, c *format.Change) { c.Attr.Xattrs = []byte{0, 1} },
	} {
		bob.ok(bob.Forge(bob.ctx, bob.file(path, "y"), forge))
	}
	alice.lists("/d", "good", "huge", "key", "xattrs")
	for path, want := range map[string]error{"/d/huge": client.ErrInvalid, "/d/key": client.ErrGarbled} {
		_, _, err := alice.ReadFile(alice.ctx, path)
		alice.is(err, want)
		_, err = alice.OpenInfo(alice.stat(path)).WriteTo(alice.ctx, io.Discard)
		alice.is(err, client.ErrGarbled)
	}
	alice.reads("/d/good", "x")
	alice.apply(client.RemoveAll("/d"))
}

// Bob uses none of the zone's keys: he is a writer who may not read, or no longer.
// He names the root of Alice's file with a key that he knows, and she copies that.
func TestACopyGivesAwayNoKey(t *testing.T) { faketime.Test(t, testACopyGivesAwayNoKey) }

func testACopyGivesAwayNoKey(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(alice.file("/secret", "the release key"))
	target, block, err := alice.Stored(alice.ctx, "/secret")
	alice.ok(err)
	bob.ok(bob.Forge(bob.ctx, bob.file("/bait", "y"), func(_ *secret.Zone, c *format.Change) {
		c.Content = target
		c.Content.Secret = nil
	}))
	bait, before := alice.stat("/bait"), alice.view()
	alice.apply(client.Remove("/bait"), client.Write("/copy", alice.OpenInfo(bait).Content(), none))
	alice.ok(before.Restore(alice.ctx, "/bait", nil))

	for _, path := range []string{"/bait", "/copy"} {
		copied, _, err := alice.Stored(alice.ctx, path)
		alice.ok(err)
		var key secret.BlockKey
		tail := func(wrapped []byte) []byte { return wrapped[len(wrapped)-len(key):] }
		subtle.XORBytes(key[:], tail(target.Secret), tail(copied.Secret))
		if plain, err := key.Decrypt(block); err == nil {
			t.Errorf("with %s, the servers can read %q", path, plain)
		}
	}
}

// An update under old keys would show the servers the file's key.
func TestASaveAfterARevocationGivesAwayNoKey(t *testing.T) {
	faketime.Test(t, testASaveAfterARevocationGivesAwayNoKey)
}

func testASaveAfterARevocationGivesAwayNoKey(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	bob.apply(bob.file("/old", "the release key"))
	stolen := must(as(t, cluster, "carol").Zone(alice.ctx, "/new"))
	cluster.CloseClient("carol")
	cluster.CloseClient("bob")
	alice.ok(alice.Revoke(alice.ctx, "carol"))

	bob = as(t, cluster, "bob")
	must(bob.WriteFile(bob.ctx, "/new", []byte("the new release key")))
	_, block, err := alice.Stored(alice.ctx, "/new")
	alice.ok(err)
	signed := must(alice.Signed(alice.ctx, "/new"))
	if len(signed) == 0 {
		t.Error("the history lacks the write")
	}
	for _, c := range signed {
		wrapped := stolen.ParseKey(c.Secret)
		key, _ := wrapped.Unwrap(&c)
		if plain, err := key.Decrypt(block); err == nil {
			t.Errorf("the revoked device can read %q", plain)
		}
	}
}

// Its readers would take a block that never came for one that is withheld.
func TestAWriterCannotFrameTheServers(t *testing.T) {
	faketime.Test(t, testAWriterCannotFrameTheServers)
}

func testAWriterCannotFrameTheServers(t *testing.T) {
	_, _, bob := start(t, 1)
	index := codec.Encode(&format.Index{Children: []format.Hash{{1}}})
	for levels, root := range map[uint8][]byte{1: {}, 2: index} {
		err := bob.Forge(bob.ctx, bob.file("/f", "y"), func(_ *secret.Zone, c *format.Change) {
			c.Content.Root, c.Content.Levels = format.BlockHash(root), levels
		}, root)
		if !errors.Is(err, client.ErrNotSaved) {
			t.Errorf("saving a file of %d levels without its blocks gave %v", levels, err)
		}
	}
}

// An honest node notices the rot itself, and says that it has no such block.
func TestARottenBlockIsNeverRead(t *testing.T) { faketime.Test(t, testARottenBlockIsNeverRead) }

func testARottenBlockIsNeverRead(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	alice.apply(alice.file("/f", noiseText(1, 500<<10)))
	cluster.Stop(0)
	alice.ok(filepath.Walk(filepath.Join(cluster.NodeDir(0), "data", "blocks"), func(path string, info os.FileInfo, err error) error {
		if err != nil || info.Size() < 500<<10 {
			return err
		}
		f, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err == nil {
			defer f.Close()
			_, err = f.WriteAt([]byte("a few bytes"), 250<<10)
		}
		return err
	}))
	cluster.Restart(0)
	var out bytes.Buffer
	_, err := bob.OpenInfo(bob.stat("/f")).WriteTo(bob.ctx, &out)
	if bob.is(err, client.ErrTampering); out.Len() > 0 {
		t.Errorf("%d bytes came out", out.Len())
	}
}

func TestAKeyFromAnotherHomeIsDamage(t *testing.T) { faketime.Test(t, testAKeyFromAnotherHomeIsDamage) }

func testAKeyFromAnotherHomeIsDamage(t *testing.T) {
	cluster, _, bob := start(t, 1)
	bob.ok(os.Rename(filepath.Join(cluster.Home("bob"), "key"), filepath.Join(cluster.Home("carol"), "key")))
	_, err := client.Open(bob.ctx, client.Options{Home: cluster.Home("carol")})
	bob.is(err, client.ErrBrokenHome)
}
