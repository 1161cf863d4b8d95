//go:build linux

package main

import (
	"errors"
	"fmt"

	"forkguard.dev/forkguard/client"
)

func lockAfterReaders() {
	admin := open("alice", client.Options{})
	must(admin.Apply(ctx, client.Mkdir("/team", client.Attr{})))
	for _, user := range []string{"bob", "carol"} {
		c := open(user, client.Options{})
		must(c.Stat(ctx, "/team"))
		check(c.Close(ctx))
	}
	if team := []string{"alice", "bob", "carol"}; !control {
		check(admin.SetRule(ctx, client.Rule{Path: "/team", Readers: team, Writers: team}))
	}
	id := must(admin.Apply(ctx, write(admin, "/team/db", "x"), client.Mkdir("/team/out", client.Attr{}))).Version(0)

	bob, carol := open("bob", client.Options{}), open("carol", client.Options{})
	errLock := bob.NewLock("/team/db", id, client.FileLock).TryLock(ctx, client.WholeFile(true))
	_, errOwn := carol.Own(ctx, "/team/out")
	must(bob.Stat(ctx, "/team/db"))
	must(carol.Stat(ctx, "/team/out"))
	if errors.Is(errLock, client.ErrNotExist) || errors.Is(errOwn, client.ErrNotExist) {
		bug("both paths exist, but TryLock gave %q and Own gave %q", fmt.Sprint(errLock), fmt.Sprint(errOwn))
	}
	fmt.Println("ok:", errLock, errOwn)
}
