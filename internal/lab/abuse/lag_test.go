package abuse_test

import (
	"fmt"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// Each update is over a megabyte, for which the smallest ration needs more than two terms.
func TestAWriterWhoIsSlowedForALaggingDeviceKeepsItsLock(t *testing.T) {
	skip.Slow(t)
	c := inproc.Start(t, 1, "alice", "bob")
	ctx := within(t, patience)
	bob := c.Client("bob")
	lock := bob.NewLock("/", 0, client.FileLock)
	first := client.Range{End: 1, Exclusive: true}
	must(t, "lock", lock.Lock(ctx, first))
	rival := c.Client("alice").NewLock("/", 0, client.FileLock)
	rivalGot := make(chan error, 1)
	go func() { rivalGot <- rival.Lock(ctx, first) }()
	attr := client.Attr{Xattrs: map[string][]byte{"user.a": make([]byte, 3000)}}
	began := time.Now()
	for round := range 2 {
		var writes []client.Change
		for i := range 400 {
			writes = append(writes, client.Write(fmt.Sprint("/f", round, "-", i), nil, attr))
		}
		c.ReportLag(0)
		_, err := bob.Apply(ctx, writes...)
		must(t, "save", err)
	}
	if len(rivalGot) > 0 {
		t.Fatalf("another user's wait for the lock has ended with %v", <-rivalGot)
	}
	if took := time.Since(began); took < 3*time.Second {
		t.Errorf("with a lock, the updates took only %v", took)
	}
}
