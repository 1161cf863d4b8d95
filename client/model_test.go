package client_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A model maps each path to a file's text, or to isDir.
type model map[string]string

const isDir = "<dir>"

func (m model) parents(p string) error {
	for i := 1; i < len(p); i++ {
		if text, ok := m[p[:i]]; p[i] == '/' && !ok {
			return client.ErrNotExist
		} else if p[i] == '/' && text != isDir {
			return client.ErrNotDir
		}
	}
	return nil
}

func (m model) find(p string) error {
	if err := m.parents(p); err != nil || m[p] != "" {
		return err
	}
	return client.ErrNotExist
}

func (m model) children(dir string) (names []string) {
	for _, p := range slices.Sorted(maps.Keys(m)) {
		if path.Dir(p) == dir {
			names = append(names, path.Base(p))
		}
	}
	return names
}

func (m model) put(p, text string) error {
	switch err := m.parents(p); {
	case err != nil:
		return err
	case text == isDir && m[p] != "":
		return client.ErrExist
	case m[p] == isDir:
		return client.ErrIsDir
	}
	m[p] = text
	return nil
}

func (m model) remove(p string, all bool) error {
	if !all && len(m.children(p)) > 0 {
		return client.ErrNotEmpty
	}
	err := m.find(p)
	maps.DeleteFunc(m, func(q, _ string) bool { return strings.HasPrefix(q+"/", p+"/") })
	return err
}

func (m model) rename(from, to string) error {
	for _, err := range []error{m.find(from), m.parents(to)} {
		if err != nil {
			return err
		}
	}
	switch {
	case from == to:
		return nil
	case strings.HasPrefix(to, from+"/"):
		return client.ErrInvalid
	case m[to] != "" && m[from] == isDir && m[to] != isDir:
		return client.ErrNotDir
	case m[from] != isDir && m[to] == isDir:
		return client.ErrIsDir
	case len(m.children(to)) > 0:
		return client.ErrNotEmpty
	}
	for p, text := range maps.Clone(m) {
		if strings.HasPrefix(p+"/", from+"/") {
			delete(m, p)
			m[to+p[len(from):]] = text
		}
	}
	return nil
}

func randomPath(r *rand.Rand) (p string) {
	for range 1 + r.IntN(2) + r.IntN(2)*r.IntN(2) {
		p += "/" + string(rune('a'+r.IntN(3)))
	}
	return p
}

// randomChange makes a change in m, and returns the same for the client.
func randomChange(r *rand.Rand, u user, m model) (client.Change, error) {
	return randomChangeIn("", r, u, m)
}

func randomChangeIn(dir string, r *rand.Rand, u user, m model) (client.Change, error) {
	switch p := dir + randomPath(r); r.IntN(10) {
	case 0, 1, 2:
		text := strings.Repeat(fmt.Sprint(r.Int()), 1+r.IntN(2)*r.IntN(5000))
		return u.file(p, text), m.put(p, text)
	case 3, 4, 5:
		return client.Mkdir(p, none), m.put(p, isDir)
	case 6, 7:
		to := dir + randomPath(r)
		return client.Rename(p, to), m.rename(p, to)
	case 8:
		return client.Remove(p), m.remove(p, false)
	default:
		return client.RemoveAll(p), m.remove(p, true)
	}
}

func (m model) check(u user, dir string) {
	u.t.Helper()
	u.lists(dir, m.children(dir)...)
	for _, name := range m.children(dir) {
		if p := path.Join(dir, name); m[p] == isDir {
			m.check(u, p)
		} else {
			u.reads(p, m[p])
		}
	}
}

// Users take turns at random, while clients restart and keys rotate. All revocations
// share the deadline that begins with the test, so no other test takes its CPU.
func TestAgainstAModel(t *testing.T) {
	skip.Slow(t)
	cluster, alice, _ := startAlone(t, 3)
	r, m, names := seeded.Rand(t), model{}, []string{"alice", "bob", "carol"}
	anyone := func() user { return as(t, cluster, names[r.IntN(3)]) }
	steps := 1000
	if testing.Short() {
		steps = 250
	}
	for step := range steps {
		u, next := anyone(), maps.Clone(m)
		var changes []client.Change
		var want error
		for more := true; more && want == nil; more = r.IntN(3) == 0 {
			change, err := randomChange(r, u, next)
			changes, want = append(changes, change), err
		}
		if step%97 == 50 { // between the upload and the save
			cluster.Enrol(fmt.Sprint("temp", step))
			alice.ok(alice.Revoke(alice.ctx, fmt.Sprint("temp", step)))
		}
		if err := u.try(changes...); !errors.Is(err, want) {
			t.Fatalf("step %d: got %v, want %v", step, err, want)
		} else if err == nil {
			m = next
		}
		u, p := anyone(), randomPath(r)
		_, err := u.Stat(u.ctx, p)
		u.is(err, m.find(p))
		if step%20 == 0 {
			m.check(anyone(), "/")
			cluster.CloseClient(names[1+r.IntN(2)])
		}
	}
}
