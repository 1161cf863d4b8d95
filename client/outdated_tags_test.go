package client_test

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestAnIdleDevicesFirstCallFindsWhatIsInADirectoryThatGotReaders(t *testing.T) {
	for name, call := range map[string]func(bob user, file uint64) error{
		"stat": func(bob user, _ uint64) error { _, err := bob.Stat(bob.ctx, "/team/db"); return err },
		"own":  func(bob user, _ uint64) error { _, err := bob.Own(bob.ctx, "/team/out"); return err },
		"lock": func(bob user, file uint64) error {
			return bob.NewLock("/team/db", file, client.FileLock).TryLock(bob.ctx, client.WholeFile(true))
		},
		"kept lock": func(bob user, file uint64) error {
			return bob.NewKeptLock("/team/db", file, client.RangeLock).Lock(bob.ctx, client.WholeFile(true))
		},
		"quotas": func(bob user, _ uint64) error {
			if len(must(bob.QuotasAt(bob.ctx, "/team/out"))) != 1 {
				return errors.New("no quota is shown")
			}
			return nil
		},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			cluster, alice, bob := start(t, 1)
			alice.apply(client.Mkdir("/team", none))
			bob.stat("/team")
			cluster.CloseClient("bob")
			alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/team", Readers: who("alice", "bob"), Writers: who("alice", "bob")}))
			file := alice.apply(alice.file("/team/db", "x"), client.Mkdir("/team/out", none)).Version(0)
			alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Files: 100}, "/team/out"))

			c := must(client.Open(bob.ctx, client.Options{Home: cluster.Home("bob")}))
			defer c.Close(bob.ctx)
			if err := call(user{c, t, bob.ctx}, file); err != nil && !(name == "own" && errors.Is(err, client.ErrLocked)) {
				t.Error(err)
			}
		})
	}
}
