package client_test

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestRestoreGivesNothingNewReaders(t *testing.T) {
	faketime.Test(t, testRestoreGivesNothingNewReaders)
}

func testRestoreGivesNothingNewReaders(t *testing.T) {
	faketime.Parallel(t)
	lab := inproc.Start(t, 1, "alice", "bob", "carol")
	alice := as(t, lab, "alice")
	ctx := alice.ctx
	setReaders := func(readers ...string) {
		alice.ok(alice.SetRule(ctx, client.Rule{Path: "/docs/keys", Writers: who("alice"), Readers: readers}))
	}
	alice.perform("mkdir .; mkdir keys; write code 1")
	setReaders("alice", "carol")
	alice.perform("write keys/release secret")
	then := fixture.Must(alice.View(ctx))
	secret := fixture.Must(then.Stat(ctx, "/docs/keys/release"))
	alice.perform("rm keys/release; write code 2")
	alice.ok(alice.RemoveRule(ctx, "/docs/keys"))

	refused := func(want string) {
		t.Helper()
		for _, err := range []error{
			then.Restore(ctx, "/docs", nil), then.Restore(ctx, "/docs/keys", nil), then.Restore(ctx, "/docs/keys/release", nil),
			alice.RestoreVersion(ctx, "/docs/keys/release", secret),
		} {
			if !errors.Is(err, client.ErrPermission) {
				t.Errorf("a restore gave %v", err)
			}
		}
		if got := alice.contents("/docs"); got != want {
			t.Fatalf("after the refusals there is %s", got)
		}
	}
	refused("code=2 keys/")
	alice.perform("rm keys")
	refused("code=2")
	alice.perform("mkdir keys")
	setReaders("alice", "bob")
	refused("code=2 keys/")

	setReaders("carol")
	alice.ok(then.Restore(ctx, "/docs", nil))
	if got := alice.contents("/docs"); got != "code=1 keys/ keys/release=secret" {
		t.Errorf("with the same readers, the restore left %s", got)
	}
}
