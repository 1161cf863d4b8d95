package client_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestEpochAtOutvotesAWrongClock(t *testing.T) {
	for _, wrongBy := range []time.Duration{0, -1000 * time.Hour, 1000 * time.Hour} {
		faketime.Run(t, fmt.Sprint(wrongBy), func(t *testing.T) {
			lab := inproc.Start(t, 1, "alice", "bob", "carol")
			lab.SetUserClock("carol", wrongBy)
			ctx, alice := t.Context(), lab.Client("alice")
			began := time.Now()
			var times []time.Time
			for i := range 40 {
				for _, user := range []string{"carol", "carol", "carol", "bob", "alice"} {
					if _, err := lab.Client(user).WriteFile(ctx, "/"+user, fmt.Append(nil, i)); err != nil {
						t.Fatal(err)
					}
				}
				times = append(times, time.Now())
				time.Sleep(time.Millisecond)
			}
			for i, at := range times {
				epoch, err := alice.EpochAt(ctx, at)
				if err != nil {
					t.Fatal(i, err)
				}
				view, err := alice.ViewAt(ctx, epoch)
				if err != nil {
					t.Fatal(err)
				}
				if text, _, err := view.ReadFile(ctx, "/alice"); string(text) != fmt.Sprint(i) {
					t.Errorf("at time %d, which is epoch %d, the file has %q: %v", i, epoch, text, err)
				}
			}
			if _, err := alice.EpochAt(ctx, began.Add(-2000*time.Hour)); !errors.Is(err, client.ErrExpired) {
				t.Errorf("a time before all history gives %v", err)
			}
		})
	}
}

func TestTheLogOfATreeSkipsWhatLeftItAlone(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		lab := inproc.Start(t, 1, "alice", "bob")
		ctx, alice, bob := t.Context(), lab.Client("alice"), lab.Client("bob")
		apply := func(c *client.Client, changes ...client.Change) {
			if _, err := c.Apply(ctx, changes...); err != nil {
				t.Fatal(err)
			}
		}
		var plain client.Attr
		apply(alice, client.Mkdir("/d", plain), client.Mkdir("/d/sub", plain), client.Mkdir("/other", plain))
		since := alice.Status().Head.Size
		apply(bob, client.Symlink("/d/sub/brief", "x", plain))
		apply(alice, client.Remove("/d/sub/brief"))
		for i := range 2500 {
			apply(bob, client.Symlink(fmt.Sprint("/other/", i), "x", plain))
		}
		apply(bob, client.Rename("/other/7", "/d/seven"))

		changesSince := func(since uint64) (lines []string, received int64) {
			_, before, _ := alice.Traffic()
			err := alice.Log("/d").EachChange(ctx, since, func(c client.RecentChange) bool {
				lines = append(lines, fmt.Sprint(c.User, " ", c.Action, " ", c.Path, c.To))
				return true
			})
			if err != nil {
				t.Fatal(err)
			}
			_, after, _ := alice.Traffic()
			return lines, after - before
		}
		want := []string{"bob rename /other/7/d/seven", "alice remove /d/sub/brief", "bob symlink /d/sub/brief", "alice mkdir /d/sub", "alice mkdir /d"}
		if got, _ := changesSince(0); !slices.Equal(got, want) {
			t.Errorf("all changes are %q", got)
		}
		got, received := changesSince(since)
		if !slices.Equal(got, want[:3]) {
			t.Errorf("the later changes are %q", got)
		}
		_, before, _ := alice.Traffic()
		if err := alice.Log("/other").EachChange(ctx, since, func(client.RecentChange) bool { return true }); err != nil {
			t.Fatal(err)
		}
		if _, after, _ := alice.Traffic(); received > (after-before)*3/4 {
			t.Errorf("the quiet directory's log took %d bytes, and the busy one's %d", received, after-before)
		}
	})
}

func TestTheLogOfATreeEndsAtAHorizonThatMovesMeanwhile(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		lab := inproc.Start(t, 1, "alice")
		alice := as(t, lab, "alice")
		alice.apply(client.Mkdir("/d", none))
		log := alice.Log("/d")
		log.Progress = sync.OnceFunc(func() { alice.expireHistory(lab) })
		err := log.EachChange(alice.ctx, 0, func(c client.RecentChange) bool {
			t.Errorf("%+v has not expired", c)
			return true
		})
		if err != nil || log.Horizon == 0 {
			t.Errorf("the horizon is %d: %v", log.Horizon, err)
		}
	})
}
