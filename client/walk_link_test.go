package client_test

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// Git puts each object into place with a link.
func TestANewFileCanBeLinkedWhileAWalkerKeepsReadingBesideIt(t *testing.T) {
	faketime.Test(t, testANewFileCanBeLinkedWhileAWalkerKeepsReadingBesideIt)
}

func testANewFileCanBeLinkedWhileAWalkerKeepsReadingBesideIt(t *testing.T) {
	_, alice, bob := start(t, 1)
	old := client.Attr{ChangeTime: new(time.Now().Add(-time.Hour))}
	alice.apply(client.Mkdir("/d", none), client.Write("/d/old", nil, old), alice.file("/d/tmp", ""))
	bob.until("a lease has outlasted a save", func() bool {
		lease := bob.visit("/d/old").Lease
		alice.apply(client.Remove("/d/tmp"), alice.file("/d/tmp", "1"))
		return lease.Remaining() > 0
	})
	linked := make(chan error, 1)
	go func() {
		_, err := alice.Apply(alice.ctx, client.Link("/d/tmp", "/d/object"))
		linked <- err
	}()
	bob.until("the link is made", func() bool {
		bob.visit("/d/old")
		return len(linked) > 0
	})
	alice.ok(<-linked)
	if links := bob.visit("/d/object").Links; links != 2 {
		t.Fatalf("the file has %d names", links)
	}
}
