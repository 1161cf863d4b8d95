package client_test

import (
	"fmt"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// copyHome copies a user's home, whose client it closes, to another name.
func copyHome(t *testing.T, cluster *inproc.Cluster, from, to string) {
	t.Helper()
	cluster.CloseClient(from)
	if out, err := exec.Command("cp", "-a", cluster.Home(from), cluster.Home(to)).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestEachJobFromOneImageSavesItsWork(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	bob.lists("/")
	copyHome(t, cluster, "bob", "image")
	as(t, cluster, "bob").apply(client.Mkdir("/original", none))
	for _, job := range []string{"job1", "job2"} {
		copyHome(t, cluster, "image", job)
		as(t, cluster, job).apply(client.Mkdir("/"+job, none))
		cluster.CloseClient(job)
	}
	alice.lists("/", "job1", "job2", "original")
}

func TestACopyOfAnAdministratorsHomeAmendsThePolicy(t *testing.T) {
	skip.Slow(t)
	cluster, alice, bob := start(t, 1)
	alice.lists("/")
	copyHome(t, cluster, "alice", "twin")
	alice = as(t, cluster, "alice")
	twin := as(t, cluster, "twin")
	twin.lists("/")
	alice.apply(client.Mkdir("/d", none))
	twin.ok(twin.SetRule(twin.ctx, client.Rule{Path: "/d", Writers: []string{"alice"}}))
	bob.is(bob.try(client.Mkdir("/d/e", none)), client.ErrPermission)
}

// relay renames an entry on and on, with several updates in flight, until all
// runners have gone far enough. Any update that is lost, repeated or out of
// order makes a rename fail.
func (u user) relay(prefix string, goal int, behind *atomic.Int32) error {
	name := func(i int) string { return fmt.Sprint(prefix, i) }
	if err := u.try(client.Mkdir(name(0), none)); err != nil {
		return err
	}
	var window []*client.Pending
	for i := 0; behind.Load() > 0 || len(window) > 0; {
		if behind.Load() > 0 && len(window) < 8 {
			p, err := u.Submit(u.ctx, client.Rename(name(i), name(i+1)))
			if err != nil {
				return err
			}
			window = append(window, p)
			i++
			if i == goal {
				behind.Add(-1)
			}
			continue
		}
		if _, err := window[0].Wait(u.ctx); err != nil {
			return err
		}
		window = window[1:]
	}
	return nil
}

// No copy rests until all have reached the goal, so each must be given its turn.
func TestBusyCopiesOfAHomeTakeTurns(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for name, dirs := range map[string][]string{
		"plain":             {"/", "/"},
		"protected":         {"/keys/", "/keys/"},
		"one of each":       {"/", "/keys/"},
		"three at one time": {"/", "/", "/keys/"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, alice, bob := start(t, 3)
			alice.apply(client.Mkdir("/keys", none))
			alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/keys", Writers: []string{"bob"}, Protected: true}))
			bob.lists("/keys")
			var behind atomic.Int32
			behind.Store(int32(len(dirs)))
			var running sync.WaitGroup
			var twins []user
			for i := range dirs {
				copyHome(t, cluster, "bob", fmt.Sprint("twin", i))
				twins = append(twins, as(t, cluster, fmt.Sprint("twin", i)))
			}
			for i, twin := range twins {
				running.Go(func() {
					if err := twin.relay(fmt.Sprintf("%s%d-", dirs[i], i), 30, &behind); err != nil {
						t.Errorf("copy %d: %v", i, err)
						behind.Store(0)
					}
				})
			}
			running.Wait()
			for _, twin := range twins {
				alice.agreesWith(twin)
			}
		})
	}
}

func (u user) agreesWith(other user) {
	u.t.Helper()
	note, err := other.Note(u.ctx)
	u.ok(err)
	if verdict, err := u.Compare(u.ctx, note); verdict != client.Consistent {
		u.t.Errorf("the verdict is %v: %v", verdict, err)
	}
}
