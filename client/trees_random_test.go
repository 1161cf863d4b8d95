package client_test

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A described entry is what diff compares, and what restore, put and get keep.
type described struct {
	Text    string
	Mode    fs.FileMode
	ModTime int64 // 0 for a directory
}

func describeEntry(text string, mode fs.FileMode, modTime time.Time) described {
	if mode.IsDir() {
		return described{Mode: mode}
	}
	if mode.Type() == fs.ModeSymlink { // a fetched one is told from its original by the nanoseconds
		modTime = modTime.Truncate(time.Microsecond)
	}
	return described{text, mode, modTime.UnixNano()}
}

// A describedTree has the entries below /docs, or below a local folder that stands for it.
type describedTree map[string]described

func (u user) describeTree() describedTree {
	found := describedTree{}
	for name, text := range u.texts("/docs") {
		info := u.stat(name)
		found[name] = describeEntry(text, info.Mode, info.ModTime)
	}
	return found
}

func describeFolder(folder string) describedTree {
	found := describedTree{}
	must(0, filepath.Walk(folder, func(local string, info fs.FileInfo, err error) error {
		if err != nil || local == folder {
			return err
		}
		text, _ := os.Readlink(local)
		if info.Mode().IsRegular() {
			text = string(must(os.ReadFile(local)))
		}
		found["/docs"+strings.TrimPrefix(local, folder)] = describeEntry(text, info.Mode(), info.ModTime())
		return nil
	}))
	return found
}

func isAtOrBelow(name, dir string) bool { return strings.HasPrefix(name+"/", dir+"/") }

// differences returns the paths at or below top that a diff must name.
func (from describedTree) differences(to describedTree, top string) (names []string) {
	both := maps.Clone(from)
	maps.Copy(both, to)
	for name := range both {
		dir := path.Dir(name)
		isEntered := name == top || dir == "/docs" || from[dir].Mode.IsDir() && to[dir].Mode.IsDir()
		if isAtOrBelow(name, top) && isEntered && from[name] != to[name] {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (u user) wantTree(what string, got, want describedTree) {
	u.t.Helper()
	for _, name := range got.differences(want, "/docs") {
		u.t.Fatalf("after %s, %s is %v and not %v", what, name, got[name], want[name])
	}
}

// startWithRandomRule returns Alice, once /docs has some files, and /docs/b perhaps a rule.
func startWithRandomRule(t *testing.T, r *rand.Rand) user {
	alice := as(t, inproc.Start(t, 1, "alice", "carol", "dave"), "alice")
	alice.apply(client.Mkdir("/docs", none))
	alice.perform("mkdir a; mkdir b; mkdir a/s; " + oneOf(r, "", "zone b", "protect b") +
		"; write a/x 0; write a/y 1; write b/x 2; symlink a/s/x 3; ln a/x a/s/y; ln b/x b/y")
	return alice
}

func TestDiffAndRestoreAgreeWithRandomHistories(t *testing.T) {
	skip.Slow(t)
	forEachHistory(t, func(t *testing.T, r *rand.Rand) {
		alice := startWithRandomRule(t, r)
		var views []*client.View
		var trees []describedTree
		for round := range 5 {
			t.Log(alice.takeSome(randomSteps(r, 2+r.IntN(10), fmt.Sprint(round, "-"))))
			view, now := must(alice.View(alice.ctx)), alice.describeTree()
			views = append(views, view)
			trees = append(trees, now)
			past := r.IntN(max(round, 1))
			then := trees[past]
			top := oneOf(r, "/docs", oneOf(r, slices.Sorted(maps.Keys(then))...))

			var named []string
			alice.ok(views[past].Diff(alice.ctx, view, top, func(d client.Difference) error {
				named = append(named, d.Path)
				return nil
			}))
			slices.Sort(named)
			if want := then.differences(now, top); !slices.Equal(named, want) {
				t.Fatalf("the diff of %s since round %d names %q, and not %q", top, past, named, want)
			}

			alice.ok(views[past].Restore(alice.ctx, top, nil))
			got, want := alice.describeTree(), maps.Clone(now)
			maps.DeleteFunc(want, func(name string, _ described) bool { return isAtOrBelow(name, top) })
			for name, entry := range then {
				_, exists := want[name]
				if isAtOrBelow(name, top) || isAtOrBelow(top, name) && !exists {
					want[name] = entry
				}
			}
			alice.wantTree(fmt.Sprint("restoring ", top, " of round ", past), got, want)
		}
	})
}

// takeLocally is take in a local folder. All files have one time and nearly one size, and symlinks lead to other folders.
func takeLocally(folder, step string) {
	words := append(strings.Fields(step), "")
	name, other := filepath.Join(folder, words[1]), filepath.Join(folder, words[2])
	switch words[0] {
	case "write", "create":
		os.WriteFile(name, []byte(words[2]), 0o644)
		os.Chtimes(name, time.Time{}, time.Unix(1, 0))
	case "symlink":
		os.Symlink("../b", name)
	case "cp": // puts a symlink where the other side may have a directory
		os.Symlink("b", filepath.Join(folder, "c"))
	case "mkdir":
		os.Mkdir(name, 0o755)
	case "chmod":
		os.Chmod(name, 0o700)
	case "mv", "mv-n":
		os.Rename(name, other)
	case "ln":
		os.Link(name, other)
	case "rm", "rm-r":
		os.RemoveAll(name)
	}
}

// checkCopy holds a copy's outcome against its source laid over its target. It must fail if that would
// replace a directory, and each entry is then as it was or as it should be.
func (u user) checkCopy(what string, source, target, got describedTree, err error) {
	u.t.Helper()
	want, isBlocked := maps.Clone(target), false
	for name, entry := range source {
		if entry.Mode.Type() == fs.ModeSymlink { // a local one has no permissions of its own
			entry.Mode |= fs.ModePerm
		}
		if target[name].Mode.IsDir() && what == "get" {
			entry.Mode &= target[name].Mode
		}
		if target[name].Mode.IsDir() && !source[name].Mode.IsDir() {
			isBlocked = true
			continue
		}
		want[name] = entry
	}
	if isBlocked != (err != nil) {
		u.t.Fatalf("%s gave %v, from %v to %v", what, err, source, target)
	}
	for name := range want {
		if isBlocked && got[name] == target[name] {
			want[name] = got[name]
		}
	}
	u.wantTree(what, got, want)
}

func TestPutAndGetAgreeWithRandomHistories(t *testing.T) {
	skip.Slow(t)
	forEachHistory(t, func(t *testing.T, r *rand.Rand) {
		alice, folder := startWithRandomRule(t, r), t.TempDir()
		for round := range 6 {
			t.Log(alice.takeSome(randomSteps(r, r.IntN(8), fmt.Sprint("r", round))))
			for _, step := range randomSteps(r, r.IntN(10), fmt.Sprint("l", round)) {
				takeLocally(folder, step)
			}
			local, remote := describeFolder(folder), alice.describeTree()
			if round > 0 && r.IntN(2) == 0 {
				err := transfer.PutTree(alice.ctx, alice.Client, folder, "/docs", transfer.Options{})
				alice.checkCopy("put", local, remote, alice.describeTree(), err)
			} else {
				err := transfer.GetTree(alice.ctx, alice.Client, must(alice.View(alice.ctx)), "/docs", folder, transfer.Options{})
				alice.checkCopy("get", remote, local, describeFolder(folder), err)
			}
		}
	})
}
