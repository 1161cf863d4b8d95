package client_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

func TestBuriedHardLinksCannotMakeAColleaguesFileUnwritable(t *testing.T) {
	openbug.Expect(t)
	cluster, _, bob := start(t, 1)
	carol := as(t, cluster, "carol")
	bob.apply(bob.file("/draft", "one"))
	carol.apply(client.Mkdir("/links", none))
	for i := range client.MaxLinks - 1 {
		carol.apply(client.Link("/draft", fmt.Sprint("/links/", i)))
	}
	deep := ""
	for range 200 {
		deep += "/d"
		carol.apply(client.Mkdir(deep, none))
	}
	carol.try(client.Rename("/links", deep+"/links")) // refusing this would do
	if err := bob.try(bob.file("/draft", "two")); err != nil {
		openbug.Shown(t, "Bob cannot write his file: %v", err)
	}
}

// A lock's record has the directory in which it was taken. See journal/bugs/a-former-reader-kept-his-lock.md.
func TestALockEndsWithTheRightToItsFileAfterAMove(t *testing.T) {
	openbug.Expect(t)
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/open", none), client.Mkdir("/closed", none), alice.file("/open/f", "x"))
	id, all := alice.stat("/open/f").ID, client.Range{End: 1, Exclusive: true}
	bob.ok(bob.NewLock("/open/f", id, client.RangeLock).TryLock(bob.ctx, all))
	alice.apply(client.Rename("/open/f", "/closed/f"))
	alice.ok(alice.rule("/closed", nil, who("alice"), false))
	ctx, cancel := context.WithTimeout(alice.ctx, 15*time.Second)
	defer cancel()
	if err := alice.NewLock("/closed/f", id, client.RangeLock).Lock(ctx, all); err != nil {
		openbug.Shown(t, "Bob keeps an exclusive lock where he may no longer write")
	}
}
