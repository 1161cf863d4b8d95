package client_test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
)

var walkSeeds = flag.Uint64("walk-seeds", 20, "trees in the random test of walkers")

// A walker and a colleague change a leased tree at random. Even seeds have a partial lease, as the colleague has just written the tree.
func TestAWalkerShowsEveryChangeUnderItsLease(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testAWalkerShowsEveryChangeUnderItsLease)
}

func testAWalkerShowsEveryChangeUnderItsLease(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	for seed := range seeded.Seeds(t, *walkSeeds) {
		cluster.CloseClient("bob") // After a recall it would go without leases for a while.
		bob.Client = cluster.Client("bob")
		w := walkedTree{Rand: rand.New(rand.NewPCG(seed, 0)), walker: bob, top: fmt.Sprint("/", seed)}
		busiest := []user{alice, bob}[seed%2]
		w.plant(busiest)
		bob.until("the tree is leased", func() bool {
			w.compare(w.top + "/in")
			return bob.IsLeased(w.top + "/in")
		})
		for step := 0; step < 15 && bob.IsLeased(w.top+"/in"); step++ {
			w.change([]user{alice, bob, busiest, busiest, busiest}[w.IntN(5)])
			w.compare(w.top + "/in")
		}
	}
}

// A walkedTree is one directory of the root. The walker reads only "in", and links and moves cross that border.
type walkedTree struct {
	*rand.Rand
	walker  user
	top     string
	history []string
}

var (
	walkedDirs  = []string{"/in", "/out", "/in/a", "/in/a/a"}
	walkedNames = []string{"a", "f", "g", "link", "new"}
)

// attr mostly makes an entry active for any cutoff, and otherwise for none.
func (w *walkedTree) attr() client.Attr {
	changed := time.Now().Add(time.Hour)
	if w.IntN(4) == 0 {
		changed = time.Now().Add(-time.Hour)
	}
	return client.Attr{ChangeTime: &changed, Mode: new(fs.FileMode(w.IntN(0o1000)))}
}

func (w *walkedTree) dir() string { return w.top + walkedDirs[w.IntN(len(walkedDirs))] }

func (w *walkedTree) path() string {
	if w.IntN(30) == 0 {
		return path.Dir(w.dir())
	}
	return w.dir() + "/" + walkedNames[w.IntN(len(walkedNames))]
}

func (w *walkedTree) plant(by user) {
	changes := []client.Change{client.Mkdir(w.top, w.attr())}
	for _, dir := range walkedDirs {
		at := w.top + dir
		changes = append(changes, client.Mkdir(at, none), client.Write(at+"/f", nil, none), client.Write(at+"/g", nil, w.attr()))
	}
	file := w.dir() + "/g"
	changes = append(changes, client.Link(file, w.dir()+"/link"), client.SetAttr(file, w.attr()))
	for _, dir := range walkedDirs {
		changes = append(changes, client.SetAttr(w.top+dir, w.attr()))
	}
	by.apply(changes...)
}

// change sends an update, which may be refused.
func (w *walkedTree) change(by user) {
	var changes []client.Change
	for range 1 + w.IntN(2) {
		from, to := w.path(), w.path()
		choices := []client.Change{
			client.Write(from, nil, w.attr()), client.Symlink(from, to, w.attr()), client.SetAttr(from, w.attr()),
			client.EnsureDir(from, w.attr()), client.Rename(from, to), client.Link(from, to), client.RemoveAll(from),
		}
		if w.IntN(4) > 0 { // Most of those would end a partial lease.
			from = w.dir()
			choices = []client.Change{client.Write(from+"/f", nil, none), client.SetAttr(from+"/f", w.attr()), client.Write(from+"/new", nil, w.attr())}
		}
		choice := w.IntN(len(choices))
		changes = append(changes, choices[choice])
		w.history = append(w.history, fmt.Sprintln("choice", choice, from, to))
	}
	_, err := by.Apply(by.ctx, changes...)
	w.history = append(w.history, fmt.Sprintln("by the walker:", by.Client == w.walker.Client, err))
}

// compare checks all that the walker shows at a path against a view, for which no lease answers.
func (w *walkedTree) compare(at string) {
	u := w.walker
	shown := w.describe(at, func(at string) (client.Info, error) {
		_, info, err := u.ProbeIn(u.ctx, at, false)
		return info, err
	}, func(at string) (entries []client.Info, err error) {
		_, err = u.ListWithDir(u.ctx, at, func(info client.Info) bool {
			entries = append(entries, info)
			return true
		})
		return entries, err
	})
	view, err := u.ViewOf(u.ctx)
	u.ok(err)
	saved := w.describe(at, func(at string) (client.Info, error) { return view.Stat(u.ctx, at) }, func(at string) ([]client.Info, error) {
		_, entries, err := view.ReadDir(u.ctx, at)
		return entries, err
	})
	slices.Sort(shown)
	slices.Sort(saved)
	if !slices.Equal(shown, saved) {
		u.t.Fatalf("after\n%sthe walker shows\n%s\nand not\n%s", w.history, shown, saved)
	}
}

func (w *walkedTree) describe(at string, stat func(string) (client.Info, error), list func(string) ([]client.Info, error)) []string {
	info, err := stat(at)
	if errors.Is(err, client.ErrNotExist) || errors.Is(err, client.ErrNotDir) {
		return nil
	}
	w.walker.ok(err)
	lines := []string{fmt.Sprintln(at, info.ID, info.Version, info.Mode, info.Links, info.ModTime.UnixNano(), info.ChangeTime.UnixNano())}
	if !info.IsDir() {
		return lines
	}
	entries, err := list(at)
	w.walker.ok(err)
	for _, e := range entries {
		lines = append(lines, fmt.Sprintln(at, "lists", e.Name, e.Version, e.Mode))
	}
	for _, name := range walkedNames {
		lines = append(lines, w.describe(at+"/"+name, stat, list)...)
	}
	return lines
}
