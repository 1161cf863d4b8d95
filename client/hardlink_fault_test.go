package client_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestCutOffLinksAreSavedAgain(t *testing.T) { faketime.Test(t, testCutOffLinksAreSavedAgain) }

func testCutOffLinksAreSavedAgain(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(alice.file("/f", "old"), alice.file("/shared", "old"), client.Link("/shared", "/other"))
	cluster.CloseClient("bob")
	data, backup := filepath.Join(cluster.NodeDir(0), "data"), filepath.Join(t.TempDir(), "backup")
	cluster.Stop(0)
	alice.ok(os.CopyFS(backup, os.DirFS(data)))
	cluster.Restart(0)
	alice.apply(client.Link("/f", "/g"))
	alice.apply(client.Link("/f", "/taken"))
	alice.apply(alice.file("/g", "new"))
	alice.apply(client.Unlink("/f"))
	alice.apply(client.Unlink("/shared"))
	alice.apply(alice.file("/shared", "own"))
	cluster.Stop(0)
	alice.ok(os.RemoveAll(data))
	alice.ok(os.Rename(backup, data))
	cluster.Restart(0)

	survey, err := alice.Survey(alice.ctx, func() {})
	alice.ok(err)
	_, err = alice.Resume(alice.ctx, survey.Head, func() {})
	alice.ok(err)
	bob := as(t, cluster, "bob")
	bob.apply(bob.file("/taken", "bob's"))
	alice.ok(alice.SaveAgain(alice.ctx, func(_ client.CutOff, _ string, left error) { alice.ok(left) }))
	bob.lists("/", "g", "other", "shared", "taken", "taken.cut-off")
	bob.oneFile("new", "/g", "/taken.cut-off")
	bob.oneFile("bob's", "/taken")
	bob.oneFile("old", "/other")
	bob.oneFile("own", "/shared")
}

// linksAgree checks, in one view, that each file has as many names as it says, all alike.
func (u user) linksAgree(dirs []string) (linked int, err error) {
	view, err := u.View(u.ctx)
	if err != nil {
		return 0, err
	}
	files := map[uint64][]client.Info{}
	for _, dir := range dirs {
		_, entries, err := view.ReadDir(u.ctx, dir)
		if err != nil && !errors.Is(err, client.ErrNotExist) {
			return 0, err
		}
		for _, info := range entries {
			files[info.ID] = append(files[info.ID], info)
		}
	}
	for _, names := range files {
		for _, info := range names {
			if info.Links != len(names) || info.Tree != names[0].Tree || !info.ChangeTime.Equal(names[0].ChangeTime) {
				return 0, fmt.Errorf("one file has the names %+v", names)
			}
		}
		if len(names) > 1 {
			linked++
		}
	}
	return linked, nil
}

func (u user) changeLinks(r *rand.Rand, dirs []string) error {
	dir := func() string { return dirs[r.IntN(len(dirs))] }
	name := func() string { return fmt.Sprint(dir(), "/", r.IntN(4)) }
	var changes []client.Change
	switch n := r.IntN(20); {
	case n < 8:
		changes = append(changes, client.Link(name(), name()))
	case n < 12:
		at := name()
		changes = append(changes, client.Symlink(at, "target", none), client.Unlink(at), client.Write(at, nil, none))
	case n < 15:
		_, err := u.WriteFile(u.ctx, name(), fmt.Append(nil, r.Int()))
		return err
	case n < 18:
		changes = append(changes, client.Rename(name(), name()))
	default:
		from, to := dir(), dir()
		changes = append(changes, client.RemoveAll(to), client.Rename(from, to), client.Mkdir(from, none))
	}
	return u.try(changes...)
}

func TestLinksStayWholeWhileNodesRestart(t *testing.T) {
	skip.Slow(t)
	cluster, alice, bob := start(t, 3)
	carol := as(t, cluster, "carol")
	dirs := []string{"/a", "/b", "/c"}
	for _, dir := range dirs {
		alice.apply(client.Mkdir(dir, none))
	}
	var (
		workers sync.WaitGroup
		stop    atomic.Bool
		saves   atomic.Int64
		linked  atomic.Int64
	)
	defer workers.Wait()
	defer stop.Store(true)
	for i, u := range []user{alice, alice, bob, bob} {
		workers.Go(func() {
			for r := rand.New(rand.NewPCG(uint64(i), 0)); !stop.Load(); {
				switch err := u.changeLinks(r, dirs); {
				case err == nil:
					saves.Add(1)
				case errors.Is(err, client.ErrNotExist), errors.Is(err, client.ErrExist), errors.Is(err, client.ErrNotSaved):
				default:
					t.Error(err)
					return
				}
			}
		})
	}
	workers.Go(func() {
		for !stop.Load() {
			count, err := carol.linksAgree(dirs)
			if err != nil {
				t.Error(err)
				return
			}
			linked.Add(int64(count))
		}
	})
	progress := func() {
		moreSaves, moreLinked := saves.Load()+50, linked.Load()+5
		alice.until("the work goes on", func() bool { return t.Failed() || saves.Load() > moreSaves && linked.Load() > moreLinked })
	}
	for node := range 3 {
		progress()
		cluster.Stop(node)
		progress()
		cluster.Restart(node)
	}
	progress()
}
