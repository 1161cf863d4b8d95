package branch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/mounttest"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// moment is time enough for a wrong result to come. A slower machine only makes the attack weaker.
const moment = 300 * time.Millisecond

// A result prepares a client before the servers fork it. What it returns then gets
// a result, and fails if that is not the expected one.
type result func(w *world, c *client.Client) func() error

func expecting(want, got error) error {
	if !errors.Is(got, want) {
		return fmt.Errorf("%v, and not %v", got, want)
	}
	return nil
}

func (w *world) lockOn(c *client.Client, path string) *client.Lock {
	return c.NewLock(path, fx.Must(c.Stat(w.ctx, path)).ID, client.FileLock)
}

var resultsOfPrograms = map[string]result{
	"a lock": func(w *world, c *client.Client) func() error {
		lock := w.lockOn(c, "/dir/file")
		return func() error { return lock.TryLock(w.ctx, client.WholeFile(true)) }
	},
	"a refused lock": func(w *world, c *client.Client) func() error {
		w.ok(w.lockOn(c, "/dir/file").TryLock(w.ctx, client.WholeFile(true)))
		second := w.lockOn(c, "/dir/file")
		return func() error {
			if err := second.TryLock(w.ctx, client.WholeFile(true)); err != nil {
				return expecting(client.ErrLocked, err)
			}
			return nil // the first has lapsed on a slow machine, and a grant is a result too
		}
	},
	"a test for locks": func(w *world, c *client.Client) func() error {
		lock := w.lockOn(c, "/dir/file")
		return func() error {
			_, err := lock.Test(w.ctx, client.WholeFile(true))
			return err
		}
	},
	"a refused update": func(w *world, c *client.Client) func() error {
		return func() error {
			_, err := c.Apply(w.ctx, client.Mkdir("/dir", client.Attr{}))
			return expecting(client.ErrExist, err)
		}
	},
	"a refused update of a protected directory": func(w *world, c *client.Client) func() error {
		return func() error {
			_, err := c.Apply(w.ctx, client.Remove("/keys/none"))
			return expecting(client.ErrNotExist, err)
		}
	},
	"a missing file": func(w *world, c *client.Client) func() error {
		return func() error {
			_, err := c.Stat(w.ctx, "/dir/none")
			return expecting(client.ErrNotExist, err)
		}
	},
	"a lease": func(w *world, c *client.Client) func() error {
		return func() error {
			_, err := c.Own(w.ctx, "/dir")
			return err
		}
	},
}

func (w *world) mountOf(c *client.Client, o mount.Options) (dir string) {
	dir = w.t.TempDir()
	o.TempDir = w.t.TempDir()
	o.Logger = slog.New(slog.DiscardHandler)
	m := fx.Must(mount.Start(c, dir, o))
	w.t.Cleanup(func() { m.Close(context.Background()) })
	return dir
}

// withholdProof forks Bob just before he gets a result. The servers order all that they can of his on the
// main side too, and hold back each structure after the first few. They give in once he has waited for some time.
func withholdProof(t *testing.T, few int32, patience time.Duration, prepare result) {
	w := newWorld(t, "bob")
	w.as("founder", func(c *client.Client) {
		fx.Must(c.Apply(w.ctx, client.Mkdir("/dir", client.Attr{}), client.Mkdir("/keys", client.Attr{})))
		fx.Must(c.WriteFile(w.ctx, "/dir/file", []byte("old")))
		w.ok(c.SetRule(w.ctx, client.Rule{Path: "/keys", Writers: []string{"bob"}, Protected: true}))
	})
	bobs := w.split("bob")
	alices := w.split("founder")
	ended, end := context.WithCancel(w.ctx)
	end()
	c := fx.Must(client.Open(w.ctx, client.Options{Home: w.home("bob")}))
	t.Cleanup(func() { c.Close(ended) })
	fx.Must(c.Stat(w.ctx, "/"))
	get := prepare(w, c)

	givenIn := make(chan struct{})
	giveIn := sync.OnceFunc(func() { close(givenIn) })
	defer giveIn()
	var counted atomic.Int32
	bobs.Use(func(h *History) {
		alices.Use(func(theirs *History) { *theirs = h.prefix(h.Size()) })
		h.Order(Random())
		bobs.intercept(func(_ *wire.Conn, r *wire.Request) bool {
			if r.Structure.Op == format.OpRead {
				return true
			}
			if counted.Add(1) > few {
				time.AfterFunc(patience, giveIn)
				<-givenIn
			}
			alices.Use(func(h *History) {
				if h.Holds(r.Structure.View) {
					h.Order(Random(), format.Counted{Structure: r.Structure})
				}
			})
			return true
		})
	})
	w.ok(get())
	note := fx.Must(c.Note(ended))
	alices.pad(int(bobs.Size()))
	w.noteOf("founder")
	alices.intercept(ignoreAll)
	alices.noPrefixes.Store(true)
	if verdict, err := w.compare("founder", note); verdict != client.Forked {
		t.Errorf("Bob has given out a result from his side, and Alice is told %v: %v", verdict, err)
	}
}

func TestNoResultOfAProgramComesWithoutProofOfItsFork(t *testing.T) {
	for name, prepare := range resultsOfPrograms {
		for few := range int32(2) {
			faketime.Run(t, fmt.Sprint(name, " after ", few), func(t *testing.T) {
				faketime.Parallel(t)
				withholdProof(t, few, moment, prepare)
			})
		}
	}
}

// The servers order one renewal on both sides, which would carry the lease beyond the term that it had before the fork.
func TestNoReadUnderARenewedLeaseComesWithoutProofOfItsFork(t *testing.T) {
	faketime.Test(t, testNoReadUnderARenewedLeaseComesWithoutProofOfItsFork)
}

func testNoReadUnderARenewedLeaseComesWithoutProofOfItsFork(t *testing.T) {
	faketime.Parallel(t)
	withholdProof(t, 1, format.LeaseTerm+moment, func(w *world, c *client.Client) func() error {
		fx.Must(c.Own(w.ctx, "/dir"))
		fx.Must(c.Stat(w.ctx, "/dir/file"))
		return func() error {
			time.Sleep(format.LeaseTerm)
			_, err := c.Stat(w.ctx, "/dir/file")
			return err
		}
	})
}

func TestNoResultOfAMountComesWithoutProofOfItsFork(t *testing.T) {
	mounttest.NeedFUSE(t)
	mounttest.NeedTools(t, "flock", "sync")
	for name, m := range map[string]struct {
		options mount.Options
		line    string
	}{
		"a read":            {line: "cat dir/file"},
		"a listing":         {line: "ls dir"},
		"a refusal":         {line: "! rmdir dir"},
		"a lock":            {line: "flock -n dir/file true"},
		"a write-back sync": {mount.Options{Writeback: true}, "echo new >dir/new && sync dir/new"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withholdProof(t, 0, moment, func(w *world, c *client.Client) func() error {
				return mounttest.Shell(w.mountOf(c, m.options), m.line).Run
			})
		})
	}
}

// Bob reads a file, and the servers then serve him a history in which it has its earlier contents.
func TestNoDeviceIsSentBackToAnEarlierVersion(t *testing.T) {
	lies := map[string]func(w *world, earlier *side){
		"a longer branch": func(w *world, earlier *side) {
			earlier.pad(200)
			w.main.Use(func(h *History) { earlier.Use(func(e *History) { *h = e.prefix(e.Size()) }) })
		},
		"a false epoch": func(w *world, earlier *side) {
			lie := w.state()
			earlier.Use(func(e *History) { lie.Files = e.Tip().State.Files })
			w.Use(func(h *History) { h.Forge(lie) })
		},
		"a horizon": func(w *world, earlier *side) {
			earlier.pad(200)
			w.Use(func(h *History) {
				earlier.Use(func(e *History) { *h = e.prefix(e.Size()) })
				w.Horizon = h.Size()
				w.Marks = w.backdate(h.Head())
			})
		},
	}
	for name, lie := range lies {
		for _, path := range []string{"/dir/file", "/keys/file"} {
			faketime.Run(t, name+" for "+strings.Split(path, "/")[1], func(t *testing.T) {
				faketime.Parallel(t)
				sendBack(t, path, lie)
			})
		}
	}
}

func sendBack(t *testing.T, path string, lie func(w *world, earlier *side)) {
	w := newWorld(t, "bob")
	var earlier *side
	w.as("founder", func(c *client.Client) {
		fx.Must(c.Apply(w.ctx, client.Mkdir("/dir", client.Attr{}), client.Mkdir("/keys", client.Attr{})))
		w.ok(c.SetRule(w.ctx, client.Rule{Path: "/keys", Writers: []string{"alice"}, Protected: true}))
		fx.Must(c.WriteFile(w.ctx, path, []byte("old")))
		earlier = w.split()
		fx.Must(c.WriteFile(w.ctx, path, []byte("new")))
	})
	wantNoOld := func(c *client.Client, when string) {
		ctx, cancel := context.WithTimeout(w.ctx, moment)
		defer cancel()
		if got, _, _ := c.ReadFile(ctx, path); string(got) == "old" {
			t.Errorf("%s, Bob reads the earlier version", when)
		}
	}
	c := fx.Must(client.Open(w.ctx, client.Options{Home: w.home("bob")}))
	fx.Must(c.Stat(w.ctx, "/"))
	fx.Must(c.Own(w.ctx, "/dir"))
	if got, _, err := c.ReadFile(w.ctx, path); string(got) != "new" {
		t.Fatalf("control: Bob reads %q: %v", got, err)
	}
	lie(w, earlier)
	wantNoOld(c, "under his lease")
	ended, end := context.WithCancel(w.ctx)
	end()
	c.Close(ended)
	w.command("bob", func(_ context.Context, c *client.Client) { wantNoOld(c, "after a restart") })
	w.admitForks(w.main)
	w.command("bob", func(ctx context.Context, c *client.Client) {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		c.Recover(ctx) // no administrator has resumed
		wantNoOld(c, "after recover")
	})
}
