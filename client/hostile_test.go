package client_test

import (
	"io"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/secret"
)

// Servers cannot check what they cannot read, so a writer can store anything.
func TestAHostileWriterHarmsOnlyItsOwnEntries(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", none), alice.file("/d/good", "x"))
	named := func(name, at string) func(*secret.Zone, *format.Change) {
		return func(z *secret.Zone, c *format.Change) { c.Path[1], c.Name = z.Tag(at), z.SealName(name, z.Tag(at)) }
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
