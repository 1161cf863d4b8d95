package gc_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/lab/skip"
)

const month = 31 * 24 * time.Hour

// awaitExpiry keeps users at work until the present state has expired, and fails
// if that takes less than the period. Dave, whose clock is right, watches.
func awaitExpiry(t *testing.T, ctx context.Context, c *inproc.Cluster, period time.Duration, users ...string) {
	t.Helper()
	began := time.Now()
	saved := fixture.Must(c.Client("dave").WriteFile(ctx, "/f", nil))
	for pace := time.Tick(100 * time.Millisecond); ; <-pace {
		for _, user := range users {
			fixture.Must(c.Client(user).WriteFile(ctx, "/f", nil))
		}
		kept, err := c.Client("dave").Retention(ctx)
		ok(t, err)
		if kept.Horizon > saved.Epoch {
			break
		}
	}
	if age := time.Since(began); age < period {
		t.Fatalf("a state expired after %v, and the period is %v", age, period)
	}
}

func TestAWrongClockExpiresNothingEarly(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	const period = 8 * time.Second
	cases := map[string]struct {
		nodes int
		spoil func(*inproc.Cluster)
	}{
		"an administrator's": {1, func(c *inproc.Cluster) { c.SetUserClock("alice", -month) }},
		"two users'": {1, func(c *inproc.Cluster) {
			c.SetUserClock("bob", -month)
			c.SetUserClock("carol", -month)
		}},
		"a fast node's":   {3, func(c *inproc.Cluster) { c.SetNodeClock(2, month) }},
		"a slow node's":   {3, func(c *inproc.Cluster) { c.SetNodeClock(2, -month) }},
		"the only node's": {1, func(c *inproc.Cluster) { c.SetNodeClock(0, month) }},
		"a fast node's and a fast administrator's": {3, func(c *inproc.Cluster) {
			c.SetNodeClock(2, month)
			c.SetUserClock("alice", month)
		}},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := inproc.Start(t, test.nodes, "alice", "bob", "carol", "dave")
			ctx := patient(t)
			ok(t, c.Client("alice").SetRetention(ctx, period))
			test.spoil(c)
			awaitExpiry(t, ctx, c, period, "alice", "bob", "carol")
			fixture.Must(c.Client("dave").Auditor().Advance(ctx, func() {}))
		})
	}
}

func TestExpiryGoesOnAfterClocksJumpBack(t *testing.T) {
	faketime.Test(t, testExpiryGoesOnAfterClocksJumpBack)
}

func testExpiryGoesOnAfterClocksJumpBack(t *testing.T) {
	faketime.Parallel(t)
	c := inproc.Start(t, 1, "alice", "dave")
	ctx := patient(t)
	ok(t, c.Client("alice").SetRetention(ctx, time.Second))
	c.SetNodeClock(0, month)
	awaitExpiry(t, ctx, c, time.Second, "alice")
	c.SetNodeClock(0, 0)
	awaitExpiry(t, ctx, c, time.Second, "alice")
}

func TestExpiryGoesOnWithAWipedNodeAndAStoppedOne(t *testing.T) {
	faketime.Test(t, testExpiryGoesOnWithAWipedNodeAndAStoppedOne)
}

func testExpiryGoesOnWithAWipedNodeAndAStoppedOne(t *testing.T) {
	faketime.Parallel(t)
	c := inproc.Start(t, 3, "alice", "dave")
	ctx := patient(t)
	ok(t, c.Client("alice").SetRetention(ctx, 2*time.Second))
	c.Stop(0)
	ok(t, os.Remove(filepath.Join(c.NodeDir(0), "data", "ages")))
	c.Restart(0)
	awaitExpiry(t, ctx, c, 2*time.Second, "alice")
	c.Stop(1)
	awaitExpiry(t, ctx, c, 2*time.Second, "alice")
}

func wantClockError(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, client.ErrClock) || errors.Is(err, client.ErrTampering) {
		t.Fatalf("got %v", err)
	}
}

func TestASlowClientIsToldOfItsClock(t *testing.T) { faketime.Test(t, testASlowClientIsToldOfItsClock) }

func testASlowClientIsToldOfItsClock(t *testing.T) {
	faketime.Parallel(t)
	c := inproc.Start(t, 3, "alice", "bob", "dave")
	ctx := patient(t)
	ok(t, c.Client("alice").SetRetention(ctx, time.Second))
	awaitExpiry(t, ctx, c, time.Second, "alice")

	c.SetUserClock("dave", -month)
	fixture.Must(c.Client("dave").WriteFile(ctx, "/f", nil))
	_, err := c.Client("dave").Auditor().Advance(ctx, func() {})
	wantClockError(t, err)
	_, err = c.Client("dave").Retention(ctx)
	wantClockError(t, err)

	// Bob has to jump to the horizon.
	ahead := -month
	options := client.Options{Home: c.Home("bob"), NoVouches: true, Clock: func() time.Time { return time.Now().Add(ahead) }}
	bob := fixture.Must(client.Open(ctx, options))
	_, err = bob.Stat(ctx, "/f")
	wantClockError(t, err)
	ok(t, bob.Close(ctx))
	ahead = 0
	bob = fixture.Must(client.Open(ctx, options))
	fixture.Must(bob.Stat(ctx, "/f"))
	ok(t, bob.Close(ctx))
}

func TestOneFastNodeAmongRightOnesLeadsToNoAccusation(t *testing.T) {
	openbug.Expect(t)
	faketime.Test(t, testOneFastNodeAmongRightOnesLeadsToNoAccusation)
}

func testOneFastNodeAmongRightOnesLeadsToNoAccusation(t *testing.T) {
	const nodes = 3
	c := inproc.Start(t, nodes, "alice", "dave", "bob")
	ctx := patient(t)
	ok(t, c.Client("alice").SetRetention(ctx, time.Second))
	signedAt := time.Now().Add(month)
	options := client.Options{Home: c.Home("bob"), NoVouches: true, Clock: func() time.Time { return signedAt }}
	bob := fixture.Must(client.Open(ctx, options))
	for range 2 { // a device leaves its first node
		fixture.Must(bob.Stat(ctx, "/"))
	}
	for n := range nodes {
		if c.Addr(n) == bob.Status().Node {
			c.HoldNodeClock(n, signedAt)
		}
	}
	fixture.Must(bob.WriteFile(ctx, "/bob", nil))
	ok(t, bob.Close(ctx))
	for n := range nodes {
		c.SetNodeClock(n, 0)
	}
	awaitExpiry(t, ctx, c, time.Second, "alice")

	for n := range nodes {
		c.HoldNodeClock(n, signedAt)
	}
	bob = fixture.Must(client.Open(ctx, options))
	_, err := bob.Stat(ctx, "/")
	if err = errors.Join(err, bob.Close(ctx)); errors.Is(err, client.ErrTampering) {
		openbug.Shown(t, "two of three nodes could have told the device that it was fast: %v", err)
	}
}

// With no other node to ask, this is just what backdated marks look like, so the device cannot do without the accusation.
func TestAClientWhoseNodeWasAsFastIsToldThatClocksMayBeTheCause(t *testing.T) {
	faketime.Test(t, testAClientWhoseNodeWasAsFastIsToldThatClocksMayBeTheCause)
}

func testAClientWhoseNodeWasAsFastIsToldThatClocksMayBeTheCause(t *testing.T) {
	faketime.Parallel(t)
	c := inproc.Start(t, 1, "alice", "dave", "bob")
	ctx := patient(t)
	ok(t, c.Client("alice").SetRetention(ctx, time.Second))
	signedAt := time.Now().Add(month)
	stat := func(at time.Time) error {
		c.HoldNodeClock(0, at)
		defer c.SetNodeClock(0, 0)
		bob := fixture.Must(client.Open(ctx, client.Options{Home: c.Home("bob"), NoVouches: true, Clock: func() time.Time { return at }}))
		_, err := bob.Stat(ctx, "/")
		return errors.Join(err, bob.Close(ctx))
	}
	ok(t, stat(signedAt))
	awaitExpiry(t, ctx, c, time.Second, "alice")

	if err := stat(signedAt); !errors.Is(err, client.ErrTampering) || !strings.Contains(err.Error(), "both clocks were fast") {
		t.Errorf("got %v", err)
	}
	ok(t, stat(signedAt.Add(time.Second)))
}

func TestAClientWhoseClockWasFastAccusesNobody(t *testing.T) {
	faketime.Test(t, testAClientWhoseClockWasFastAccusesNobody)
}

func testAClientWhoseClockWasFastAccusesNobody(t *testing.T) {
	faketime.Parallel(t)
	c := inproc.Start(t, 1, "alice", "dave", "bob")
	ctx := patient(t)
	ok(t, c.Client("alice").SetRetention(ctx, time.Second))
	signedAt := time.Now().Add(month)
	stat := func(clock func() time.Time) error {
		bob := fixture.Must(client.Open(ctx, client.Options{Home: c.Home("bob"), NoVouches: true, Clock: clock}))
		_, err := bob.Stat(ctx, "/")
		return errors.Join(err, bob.Close(ctx))
	}
	ok(t, stat(func() time.Time { return signedAt }))
	awaitExpiry(t, ctx, c, time.Second, "alice")

	// Once that date has come, the device believes that it has only just worked.
	wantClockError(t, stat(func() time.Time { return signedAt }))
	ok(t, stat(time.Now))
}
