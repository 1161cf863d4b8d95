package client_test

import (
	"errors"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

func TestAFastClockHidesNoTokenAndLeavesItsKeysOwed(t *testing.T) {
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
	cluster, _, bob, token := startForJobs(t, 3)
	cluster.SetNodeClock(0, 2*time.Hour)
	cluster.SetNodeClock(1, 2*time.Hour)
	bob.job(token).isRefused("the token has expired")
}

func TestASlowClockProlongsNoTokenWhileANodeIsDown(t *testing.T) {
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
func TestAFastClockEndsNoTokenWhileANodeIsDown(t *testing.T) {
	openbug.Expect(t)
	cluster, _, bob, token := startForJobs(t, 3)
	workWhileDatesAreTold := func() {
		job := bob.job(token)
		for began := time.Now(); time.Since(began) < 4*time.Second; {
			_, err := job.Stat(job.ctx, "/build/out")
			if errors.Is(err, client.ErrNotEnrolled) {
				openbug.Shown(t, "one fast clock of three has ended the token: %v", err)
			}
			job.ok(err)
		}
	}
	workWhileDatesAreTold()
	cluster.Stop(1)
	cluster.SetNodeClock(0, 2*time.Hour)
	workWhileDatesAreTold()
}
