package client_test

import (
	"os"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// Nothing but its writer's own client has checked a name.
func TestAHostileNameLeadsNoDeletionAstray(t *testing.T) {
	faketime.Test(t, testAHostileNameLeadsNoDeletionAstray)
}

func testAHostileNameLeadsNoDeletionAstray(t *testing.T) {
	_, alice, bob := start(t, 1)
	mirror := transfer.Options{Sync: transfer.Sync{Delete: true}}
	for _, name := range []string{"..", "../victim", "sub/../../victim", ".", "garbled"} {
		alice.apply(client.Mkdir("/t", none), client.Mkdir("/t/sub", none), alice.file("/victim", "kept"))
		for _, forged := range []string{"/t/f", "/t/sub/f"} {
			bob.ok(bob.Forge(bob.ctx, bob.file(forged, "hostile"), func(z *secret.Zone, c *format.Change) {
				tag := z.Tag(name)
				c.Path[len(c.Path)-1], c.Name = tag, z.EncryptName(name, tag)
				if name == "garbled" {
					falseName(z, c)
				}
			}))
		}
		local := t.TempDir()
		alice.ok(os.MkdirAll(local+"/out/f", 0o755))
		alice.ok(os.WriteFile(local+"/victim", []byte("kept"), 0o644))
		if transfer.GetTree(alice.ctx, alice.Client, alice.view(), "/t", local+"/out", mirror) == nil {
			t.Errorf("%q: get called an unreadable source mirrored", name)
		}
		alice.ok(os.Remove(local + "/out/f")) // so it was not deleted
		if got := must(os.ReadFile(local + "/victim")); string(got) != "kept" {
			t.Errorf("%q: the file outside holds %q", name, got)
		}
		if transfer.PutTree(alice.ctx, alice.Client, t.TempDir(), "/t", mirror) == nil {
			t.Errorf("%q: put called a target mirrored that it could not empty", name)
		}
		alice.reads("/victim", "kept")
		alice.apply(client.RemoveAll("/t"))
	}
}
