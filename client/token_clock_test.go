package client_test

import (
	"errors"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestAFastClockHidesNoTokenAndLeavesItsKeysOwed(t *testing.T) {
	faketime.Test(t, testAFastClockHidesNoTokenAndLeavesItsKeysOwed)
}

func testAFastClockHidesNoTokenAndLeavesItsKeysOwed(t *testing.T) {
	cluster, alice, bob, _ := startForJobs(t, 1)
	token := bob.token(client.TokenSpec{})
	cluster.SetUserClock("alice", 2*time.Hour)
	if listed := must(alice.Tokens(alice.ctx, "bob")); len(listed) != 2 {
		t.Errorf("%d of two working tokens are listed", len(listed))
	}
	alice.is(alice.ReplaceKeys(alice.ctx), client.ErrClock)
	cluster.SetUserClock("alice", 0)
	alice.ok(alice.FinishKeyChange(alice.ctx))
	job := bob.job(token)
	job.apply(job.file("/build/out/f", "built"))
}

func TestANodeWithASlowClockEndsATokenWithTheOthers(t *testing.T) {
	faketime.Test(t, testANodeWithASlowClockEndsATokenWithTheOthers)
}

func testANodeWithASlowClockEndsATokenWithTheOthers(t *testing.T) {
	cluster, _, bob, token := startForJobs(t, 3)
	cluster.SetNodeClock(0, 2*time.Hour)
	cluster.SetNodeClock(1, 2*time.Hour)
	bob.job(token).isRefused("the token has expired")
}

func TestASlowClockProlongsNoTokenWhileANodeIsDown(t *testing.T) {
	faketime.Test(t, testASlowClockProlongsNoTokenWhileANodeIsDown)
}

func testASlowClockProlongsNoTokenWhileANodeIsDown(t *testing.T) {
	cluster, _, bob, token := startForJobs(t, 3)
	cluster.Stop(1)
	cluster.SetNodeClock(0, 2*time.Hour)
	job := bob.job(token)
	job.isRefused("the token has expired")
	if _, err := job.WriteFile(job.ctx, "/build/out/late", nil); err == nil {
		t.Error("a job has saved a file after its token's time was up")
	}
}

// The nodes see the same as in the test above. See journal/bugs/one-fast-clock-ends-tokens-while-a-node-is-down.md.
func TestAFastClockIsNamedAndEndsNoTokenForGoodWhileANodeIsDown(t *testing.T) {
	faketime.Test(t, testAFastClockIsNamedAndEndsNoTokenForGoodWhileANodeIsDown)
}

func testAFastClockIsNamedAndEndsNoTokenForGoodWhileANodeIsDown(t *testing.T) {
	cluster, _, bob, token := startForJobs(t, 3)
	job := bob.job(token)
	for began := time.Now(); time.Since(began) < 4*time.Second; { // while the nodes tell their dates
		_, err := job.Stat(job.ctx, "/build/out")
		job.ok(err)
	}
	cluster.Stop(1)
	cluster.SetNodeClock(0, 2*time.Hour)
	bob.job(token).isRefused("the nodes' clocks disagree")

	cluster.SetNodeClock(0, 0)
	for {
		job = bob.job(token)
		if _, err := job.Stat(job.ctx, "/build/out"); !errors.Is(err, client.ErrNotEnrolled) {
			job.ok(err)
			break
		}
		time.Sleep(200 * time.Millisecond)
	}
	job.apply(job.file("/build/out/f", "built"))
}
