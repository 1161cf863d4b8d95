package gc_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestAuditAndRecoveryNeedNothingThatHasExpired(t *testing.T) {
	faketime.Test(t, testAuditAndRecoveryNeedNothingThatHasExpired)
}

func testAuditAndRecoveryNeedNothingThatHasExpired(t *testing.T) {
	faketime.Parallel(t)
	c, ctx, quiet := inproc.Start(t, 1), patient(t), func() {}
	alice := c.Client("alice")
	ok(t, alice.SetRetention(ctx, time.Second))
	auditor := alice.Auditor()
	first := fixture.Must(auditor.Advance(ctx, quiet))
	outlast(t, ctx, c)
	if later := fixture.Must(auditor.Advance(ctx, quiet)); later.From <= first.Head.Size || later.Head.Size < later.From {
		t.Errorf("audited %+v, and then %+v", first, later)
	}
	ok(t, alice.SetRetention(ctx, time.Hour))
	c.CloseClient("alice")
	c.CloseClient("bob")
	c.CloseClient("carol")

	data, backup := filepath.Join(c.NodeDir(0), "data"), filepath.Join(t.TempDir(), "backup")
	c.Stop(0)
	ok(t, os.CopyFS(backup, os.DirFS(data)))
	c.Restart(0)
	alice = c.Client("alice")
	fixture.Must(alice.WriteFile(ctx, "/late", []byte("late")))
	c.Stop(0)
	ok(t, os.RemoveAll(data))
	ok(t, os.Rename(backup, data))
	c.Restart(0)

	fixture.Must(alice.Resume(ctx, fixture.Must(alice.Survey(ctx, quiet)).Head, quiet))
	ok(t, alice.SaveAgain(ctx, func(_ client.CutOff, _ string, left error) { ok(t, left) }))
	if got, _, err := c.Client("bob").ReadFile(ctx, "/late"); string(got) != "late" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAnAuditThatTheHorizonOvertakesGoesOn(t *testing.T) {
	faketime.Test(t, testAnAuditThatTheHorizonOvertakesGoesOn)
}

func testAnAuditThatTheHorizonOvertakesGoesOn(t *testing.T) {
	faketime.Parallel(t)
	c, ctx := inproc.Start(t, 1), patient(t)
	alice := c.Client("alice")
	for range 300 { // more epochs than one message holds
		fixture.Must(alice.Stat(device.SealFirst(ctx, false), "/"))
	}
	audited, err := c.Client("carol").Auditor().Advance(ctx, sync.OnceFunc(func() {
		ok(t, alice.SetRetention(ctx, time.Second))
		outlast(t, ctx, c)
	}))
	if err != nil || audited.From <= 300 || audited.Head.Size < audited.From {
		t.Errorf("audited %+v: %v", audited, err)
	}
}
