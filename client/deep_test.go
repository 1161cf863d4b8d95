package client_test

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestFilesBelowTheDeepestLeaseAreReadUnderOne(t *testing.T) {
	faketime.Test(t, testFilesBelowTheDeepestLeaseAreReadUnderOne)
}

func testFilesBelowTheDeepestLeaseAreReadUnderOne(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	dir := ""
	for range 2 * format.MaxLeaseDepth {
		dir += "/d"
		alice.apply(client.Mkdir(dir, none))
	}
	alice.apply(alice.file(dir+"/f", "deep"))
	walker := as(t, cluster, "carol")
	for reader, read := range map[user]func() error{
		bob:    func() error { _, err := bob.Stat(bob.ctx, dir+"/f"); return err },
		walker: func() error { _, _, err := walker.ProbeIn(walker.ctx, dir+"/f", false); return err },
	} {
		reader.until("a lease serves "+reader.Status().User, func() bool {
			time.Sleep(50 * time.Millisecond)
			return reader.asks(func() { reader.ok(read()) }) == 0
		})
	}
}
