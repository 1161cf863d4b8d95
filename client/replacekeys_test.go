package client_test

import (
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

func TestNewKeysReachEveryZoneAndTheTokensThatStillWork(t *testing.T) {
	faketime.Test(t, testNewKeysReachEveryZoneAndTheTokensThatStillWork)
}

func testNewKeysReachEveryZoneAndTheTokensThatStillWork(t *testing.T) {
	_, alice, bob, _ := startForJobs(t, 1)
	alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/build/out", Readers: []string{"bob"}, Writers: []string{"bob"}}))
	token := bob.token(client.TokenSpec{})
	oldKeys := len(fixture.Must(alice.FreshPolicy(alice.ctx)).Keys)
	bob.is(bob.ReplaceKeys(bob.ctx), client.ErrPermission)
	alice.ok(alice.ReplaceKeys(alice.ctx))
	job := bob.job(token)
	job.apply(job.file("/build/out/f", "new"))
	bob.apply(bob.file("/f", "new"))
	for _, path := range []string{"/build/out/f", "/f"} {
		alice.reads(path, "new")
		if key := fixture.Must(bob.Zone(bob.ctx, path)).Newest().ID(); int(key) < oldKeys {
			t.Errorf("%s is still under key %d", path, key)
		}
	}
}
