package synced

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// syncUntilKilled leaves the folder as it was when the run reached its n-th point.
func (m *machine) syncUntilKilled(n int32) {
	ctx, kill := context.WithCancel(m.t.Context())
	defer kill()
	left := m.dir + ".killed"
	memos := m.Home + "/synced"
	var points atomic.Int32
	m.reached = func(point string) {
		if point != "sweep" && point != "read" && points.Add(1) == n { // Those run side by side, so no copy is of one moment.
			kill()
			exec.Command("cp", "-a", m.dir, left).Run() // It misses what was still being fetched.
			exec.Command("cp", "-a", memos, memos+".killed").Run()
		}
	}
	_, err := m.try(ctx)
	if m.reached = nil; points.Load() < n {
		must(m.t, err)
		return
	}
	must(m.t, os.Rename(m.path(lockFile), left+"/"+lockFile)) // or it would be known for a copy
	for _, dir := range []string{m.dir, memos} {
		must(m.t, errors.Join(os.RemoveAll(dir), os.Rename(dir+".killed", dir)))
	}
}

// A history knows the texts that no user has overwritten or removed.
type history struct {
	random *rand.Rand
	texts  []string
	wanted map[string]bool
	repeat bool // whether a user may write an earlier text again
}

func (h *history) edit(m *machine) {
	name := path.Join([]string{"", "", "a", "b", "a/a"}[h.random.IntN(5)], []string{"a", "b", "c"}[h.random.IntN(3)])
	files := m.files()
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		if text, isThere := files[dir]; isThere && text != "/" {
			name = dir
		}
	}
	for other, text := range files {
		if other == name || strings.HasPrefix(other, name+"/") {
			delete(h.wanted, text)
		}
	}
	m.remove(name)
	text := fmt.Sprintf("%04d", len(h.texts))
	if h.repeat && len(h.texts) > 2 {
		text = h.texts[h.random.IntN(3)]
	}
	switch act := h.random.IntN(8); {
	case act < 2:
		return
	case act == 2:
		must(m.t, os.MkdirAll(m.path(name), 0o755))
		return
	case act == 3:
		must(m.t, os.MkdirAll(m.path(path.Dir(name)), 0o755))
		must(m.t, os.Symlink(text, m.path(name)))
	default:
		m.write(name, text)
	}
	h.texts, h.wanted[text] = append(h.texts, text), true
}

// play has the first writers of three machines edit, while all sync and are killed.
func play(t *testing.T, seed uint64, writers int) (*history, map[string]string) {
	h := &history{random: rand.New(rand.NewPCG(seed, 0)), wanted: map[string]bool{}, repeat: writers == 1}
	machines := newMachines(t, "alice", "bob", "carol")
	machines[2].maxParcel = 1
	for range 40 {
		for range h.random.IntN(4) {
			h.edit(machines[h.random.IntN(writers)])
		}
		before := machines[0].files()
		machines[h.random.IntN(3)].syncUntilKilled(1 + h.random.Int32N(8))
		if now := machines[0].files(); writers == 1 && !maps.Equal(before, now) {
			t.Fatalf("a sync has made %q of the lone writer's %q", now, before)
		}
	}
	for _, m := range slices.Repeat(machines, 3) {
		m.sync()
	}
	files := machines[0].files()
	for _, m := range machines {
		if m.syncs(); !maps.Equal(m.files(), files) {
			t.Fatalf("one machine has %q, and another %q", files, m.files())
		}
	}
	return h, files
}

func TestKillsLoseNoEdit(t *testing.T) {
	for seed := range seeded.Seeds(t, 2) {
		faketime.Run(t, fmt.Sprint("seed=", seed), func(t *testing.T) {
			h, files := play(t, seed, 3)
			for _, text := range files {
				delete(h.wanted, text)
			}
			if len(h.wanted) > 0 {
				t.Errorf("%v are lost; there are %q", h.wanted, files)
			}
		})
	}
}

func TestKillsMakeNoConflictAndUndoNoEdit(t *testing.T) {
	for seed := range seeded.Seeds(t, 2) {
		faketime.Run(t, fmt.Sprint("seed=", seed), func(t *testing.T) {
			_, files := play(t, seed, 1)
			for name := range files {
				if strings.Contains(name, "conflict") {
					t.Errorf("there is %s", name)
				}
			}
		})
	}
}
