//go:build linux

// Program has the Go side of the scripts in the folder above. Its argument is a script's name.
package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"forkguard.dev/forkguard/client"
)

var (
	control = os.Getenv("CONTROL") == "1"
	ctx     = within(200 * time.Second)
)

var cases = map[string]func(){
	"a-failed-journal-write-and-a-rekey-refuse-all-later-saves":                       failedJournalWrite,
	"kept-lock-lets-a-former-holders-update-land-under-the-next":                      keptLock,
	"lock-and-own-deny-a-path-that-exists-after-a-directory-got-readers":              lockAfterReaders,
	"probe-in-gives-a-directorys-old-link-count":                                      probeIn,
	"settle-first-misses-an-update-that-a-full-home-left-in-doubt":                    settleFirst,
	"unlock-of-one-range-overtakes-an-update-that-then-lands-under-a-colleagues-lock": unlockOfOneRange,
	"update-that-changes-nothing-in-a-protected-directory-passes-a-lost-lock":         emptyUpdate,
	"watch-misses-a-write-through-a-link-that-a-chmod-follows":                        watchThroughALink,
}

func main() { cases[os.Args[1]]() }

func within(d time.Duration) context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	time.AfterFunc(d, cancel)
	return ctx
}

func must[T any](v T, err error) T { check(err); return v }

func check(err error) {
	if err != nil {
		fmt.Println("set-up failed:", err)
		os.Exit(2)
	}
}

func bug(text string, args ...any) { fmt.Printf("THE BUG SHOWED: "+text+"\n", args...); os.Exit(1) }

func open(user string, o client.Options) *client.Client {
	o.Home = filepath.Join(os.Getenv("C"), "users", user)
	return must(client.Open(ctx, o))
}

func write(c *client.Client, path, text string) client.Change {
	return client.Write(path, must(c.Seal(ctx, path, []byte(text))), client.Attr{})
}

func read(c *client.Client, path string) string {
	data, _, err := c.ReadFile(ctx, path)
	check(err)
	return string(data)
}
