package client_test

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// linkModel maps each path to the number of its file, or to 0 for a directory.
type linkModel map[string]int

// step makes a random change that is allowed, or none. For a write, it also returns its line and its file.
func (m linkModel) step(random *rand.Rand, files *int) (changes []client.Change, line string, file int) {
	pick := func(paths ...string) string { return paths[random.IntN(len(paths))] }
	anyDir := func() string { return pick("/in", "/out") + pick("/d", "/e") }
	anyFile := func() string { return pick("/in", "/out", "/out", anyDir(), anyDir()) + pick("/a", "/b") }
	has := func(path string) bool { _, is := m[path]; return is }
	canHold := func(path string) bool { return has(path[:strings.LastIndex(path, "/")]) }
	take := func(from, to string) {
		for path, file := range maps.Clone(m) {
			if isAtOrBelow(path, from) {
				if delete(m, path); to != "" {
					m[to+path[len(from):]] = file
				}
			}
		}
	}
	a, b, dir, otherDir := anyFile(), anyFile(), anyDir(), anyDir()
	switch kind := random.IntN(20); {
	case kind < 6 && canHold(a):
		if !has(a) {
			*files++
			m[a] = *files
		}
		return []client.Change{client.Write(a, nil, none)}, "write " + a, m[a]
	case kind < 8 && has(a):
		return []client.Change{client.SetAttr(a, client.Attr{Mode: new(fs.FileMode(0o700))})}, "setattr " + a, m[a]
	case kind < 13 && has(a) && !has(b) && canHold(b):
		m[b] = m[a]
		changes = append(changes, client.Link(a, b))
	case kind == 13 && has(a) && canHold(b) && m[a] != m[b]:
		take(a, b)
		changes = append(changes, client.Rename(a, b))
	case (kind == 14 || kind == 15) && has(a):
		take(a, "")
		changes = append(changes, client.Remove(a))
	case kind == 16 && !has(dir):
		m[dir] = 0
		changes = append(changes, client.Mkdir(dir, none))
	case (kind == 17 || kind == 18) && has(dir) && !has(otherDir):
		take(dir, otherDir)
		changes = append(changes, client.Rename(dir, otherDir))
	case kind == 19 && has(dir):
		take(dir, "")
		changes = append(changes, client.RemoveAll(dir))
	}
	return changes, "", 0
}

func (m linkModel) hasNameInside(file int) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(m)), func(path string) bool { return m[path] == file && isAtOrBelow(path, "/in") })
}

// A write that shares its epoch with a removal may be shown though it came just before the file got its name in the tree.
func TestEachWriteThroughAnOutsideLinkIsReported(t *testing.T) {
	for seed := range seeded.Seeds(t, 3) {
		faketime.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			_, alice, bob := start(t, 1)
			alice.apply(client.Mkdir("/in", none), client.Mkdir("/out", none))
			random, m, files := rand.New(rand.NewPCG(seed, 0)), linkModel{"/in": 0, "/out": 0}, 0
			watcher := must(bob.Watch(bob.ctx, "/in"))
			for round := range 24 {
				since := alice.view().Epoch()
				perUpdate := 1 + round%2*random.IntN(12)
				var want []string
				for range 8 {
					var update []client.Change
					for len(update) < perUpdate {
						changes, line, file := m.step(random, &files)
						update = append(update, changes...)
						if strings.Contains(line, " /out") && m.hasNameInside(file) {
							want = append(want, line)
						}
					}
					alice.apply(update...)
				}
				end := fmt.Sprint("/in/end", round)
				alice.apply(client.Mkdir(end, none))

				logged, _ := bob.treeLog("/in", since)
				var watched []string
				for !slices.Contains(watched, "mkdir "+end) {
					for _, c := range must(watcher.Next(bob.ctx)) {
						watched = append(watched, c.Action+" "+c.Path)
					}
				}
				for _, got := range [][]string{logged, watched} {
					got = slices.DeleteFunc(got, func(line string) bool {
						return !strings.HasPrefix(line, "write /out") && !strings.HasPrefix(line, "setattr /out")
					})
					if !hasLinesInOrder(got, want) || perUpdate == 1 && len(got) > len(want) {
						all, _ := bob.treeLog("/", since)
						t.Fatalf("round %d, with %d changes in each update:\ngot  %q\nwant %q\nof   %q", round, perUpdate, got, want, all)
					}
				}
			}
		})
	}
}

// hasLinesInOrder lets "?" stand for a name that came and went within an epoch.
func hasLinesInOrder(got, want []string) bool {
	for _, line := range got {
		if len(want) > 0 && must(path.Match(line, want[0])) {
			want = want[1:]
		}
	}
	return len(want) == 0
}

func TestALogOfATreeFindsALinkAmongManyRemovals(t *testing.T) {
	faketime.Test(t, testALogOfATreeFindsALinkAmongManyRemovals)
}

func testALogOfATreeFindsALinkAmongManyRemovals(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.perform("mkdir .; mkdir in; write outside old; ln outside in/linked")
	const files = 300
	var writes, removals []client.Change
	for i := range files {
		name := fmt.Sprint("/docs/in/f", i)
		writes, removals = append(writes, client.Write(name, nil, none)), append(removals, client.Remove(name))
	}
	since := alice.apply(writes...).Epoch
	alice.perform("write outside new")
	alice.apply(removals...)
	alice.perform("rm in/linked")

	got, _ := bob.treeLog("/docs/in", since)
	if len(got) != files+2 || got[0] != "write /docs/outside" {
		t.Errorf("%d changes, of which the first is %q", len(got), got[0])
	}
}
