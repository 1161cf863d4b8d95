package transfer

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

var rsyncCases = flag.Int("rsync-cases", 32, "random pairs of trees to compare with rsync")

// rsync ignores the exit code, since entries that cannot be replaced are among the cases.
func rsync(t *testing.T, from, to string, flags ...string) string {
	if _, err := exec.LookPath("rsync"); err != nil {
		t.Skip("needs rsync")
	}
	cmd := exec.Command("rsync", append(flags, "-rlpt", "--checksum", from+"/", to)...)
	cmd.Env = append(os.Environ(), "LC_ALL=C")
	out, _ := cmd.CombinedOutput()
	return string(out)
}

// describeTree returns a line for each entry. It leaves out the times of directories and symlinks.
func describeTree(t *testing.T, top string) map[string]string {
	lines := map[string]string{}
	must(t, filepath.Walk(top, func(local string, info fs.FileInfo, err error) error {
		if err != nil || local == top {
			return err
		}
		line, _ := os.Readlink(local)
		if info.Mode().IsRegular() {
			var data []byte
			data, err = os.ReadFile(local)
			line = fmt.Sprintf("%q at %d", data, info.ModTime().UnixNano())
		}
		lines[local[len(top)+1:]] = fmt.Sprint(info.Mode(), " ", line)
		return err
	}))
	return lines
}

func expectTree(t *testing.T, what, top string, want map[string]string) {
	t.Helper()
	got := describeTree(t, top)
	both := maps.Clone(got)
	maps.Copy(both, want)
	for _, name := range slices.Sorted(maps.Keys(both)) {
		if got[name] != want[name] {
			t.Errorf("%s: %q is %q, and should be %q", what, name, got[name], want[name])
		}
	}
}

func TestPatternsExcludeWhatRsyncDoes(t *testing.T) {
	t.Parallel()
	src := t.TempDir()
	for _, dir := range []string{".", "a", "a/b", "a/b/a", "b", "x.o", "ab/b"} {
		for _, name := range []string{"c", "f.o", ".h", "*", `\`, "[", "]", "-", "é", "\xff", "A1", "s p", "n\nl"} {
			writeFiles(t, src, path.Join(dir, name), "")
		}
	}
	writeFiles(t, src, "b/a", "", "b/b", "")
	all := describeTree(t, src)
	cases := strings.Fields(`a a/ /a /a/ b/ a/b /a/b b/a/ *.o *.o/ /*.o * */ /*/ .* ? ?? a* a/* */c /*/c a/*/c ** **/c /**/c a/** a/**/c a**c **b/ b/** b/***
		/a/*** a*** *** [a-b] [!a] [^a-c]* []] [!]] [a-] [\]] [[:upper:]][[:digit:]] [[:punct:]] a[/]b a[!x]b a?b [*] [\\] [\\]* \[ é ` +
		"\xff n?l")
	lists := [][]string{{"s p"}, {"- c"}, {"+ a/c", "c"}, {"+ */", "+ *.o", "*"}}
	for _, pattern := range cases {
		lists = append(lists, []string{pattern})
	}
	for _, texts := range lists {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			patterns, err := ParsePatterns(texts)
			must(t, err)
			kept := maps.Clone(all)
			maps.DeleteFunc(kept, func(name, _ string) bool {
				for name != "." && !patterns.Match(name, all[name][0] == 'd') {
					name = path.Dir(name)
				}
				return name != "."
			})
			out := t.TempDir()
			rsync(t, src, out, excludeFlags(texts)...)
			expectTree(t, fmt.Sprintf("rsync with %q", texts), out, kept)
		})
	}
	for _, bad := range []string{"[", "a[bc", "[]", "[!]", `*\`, "[[:none:]]"} {
		if _, err := ParsePatterns([]string{bad}); err == nil {
			t.Errorf("%q was taken", bad)
		}
	}
}

func excludeFlags(texts []string) (flags []string) {
	for _, text := range texts {
		flags = append(flags, "--exclude="+text)
	}
	return flags
}

// randomTree has so few names, contents and times that any two trees meet in every way.
func randomTree(t *testing.T, seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	var fill func(dir string, depth int)
	fill = func(dir string, depth int) {
		for _, name := range []string{"a", "b", "c.o", "d"} {
			local := filepath.Join(dir, name)
			switch kind := random.IntN(10); {
			case kind < 2:
			case kind < 3:
				must(t, os.Symlink([]string{"a", "../b"}[random.IntN(2)], local))
			case kind < 6 && depth < 3:
				must(t, os.Mkdir(local, 0o755))
				fill(local, depth+1)
			default:
				must(t, os.WriteFile(local, []byte([]string{"", "one", "two"}[random.IntN(3)]), 0o600|fs.FileMode(random.IntN(2))<<6))
				must(t, os.Chtimes(local, time.Time{}, time.Unix(1e9+random.Int64N(3)*10, 0)))
			}
		}
	}
	top := t.TempDir()
	fill(top, 0)
	return top
}

func fillDirs(t *testing.T, top string) {
	for name, line := range describeTree(t, top) {
		if line[0] == 'd' {
			writeFiles(t, top, name+"/filler", "")
		}
	}
}

var inTheWay = regexp.MustCompile(`could not make way for new [a-z ]+: (.*)`)

// expectNoDeletion demands that a sync of src, which the tree holds, onto a folder fails in each direction, and leaves all of its names.
func (tree savedTree) expectNoDeletion(src, folder string, s Sync) {
	t, before := tree.t, describeTree(tree.t, folder)
	target := savedTree{t, tree.client, tree.name + "-blocked"}
	must(t, target.put(folder, Sync{}).err)
	if target.put(src, s).err == nil || tree.get(folder, s).err == nil {
		t.Error("a sync succeeds with a directory in a file's way")
	}
	put, got := describeTree(t, target.fetch()), describeTree(t, folder)
	for name := range before {
		if put[name] == "" || got[name] == "" {
			t.Errorf("%q is %q after a put that failed, and %q after a get", name, put[name], got[name])
		}
	}
}

func TestBothDirectionsEndAsRsyncDoes(t *testing.T) {
	t.Parallel()
	c := inproc.Start(t, 1, "alice").Client("alice")
	exclusions := [][]string{nil, {"*.o"}, {"/a", "b/d"}, {"a/**/b"}}
	for seed := range seeded.Seeds(t, uint64(*rsyncCases)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			texts := exclusions[seed/4%4]
			s := Sync{Delete: seed%4 > 0, Update: seed%4 == 3}
			s.Exclude, _ = ParsePatterns(texts)
			flags := excludeFlags(texts)
			if s.Delete {
				flags = append(flags, "--delete")
			}
			if s.Update {
				flags = append(flags, "--update")
			}
			src, theirs, ours := randomTree(t, 2*seed), randomTree(t, 2*seed+1), randomTree(t, 2*seed+1)
			if !s.Delete { // Even then rsync lets an empty directory give way to a file, and we do not.
				fillDirs(t, theirs)
				fillDirs(t, ours)
			}
			source, target := savedTree{t, c, fmt.Sprint("/source", seed)}, savedTree{t, c, fmt.Sprint("/target", seed)}
			must(t, source.put(src, Sync{}).err)
			// Where a directory cannot give way, rsync deletes all else, and we delete nothing until it has gone.
			if blocked := inTheWay.FindAllStringSubmatch(rsync(t, src, randomTree(t, 2*seed+1), flags...), -1); s.Delete && blocked != nil {
				source.expectNoDeletion(src, randomTree(t, 2*seed+1), s)
				for _, match := range blocked {
					must(t, errors.Join(os.RemoveAll(filepath.Join(theirs, match[1])), os.RemoveAll(filepath.Join(ours, match[1]))))
				}
			}
			before := describeTree(t, ours)
			t.Log(flags, rsync(t, src, theirs, flags...))
			want := describeTree(t, theirs)
			dry := s
			dry.DryRun = true

			must(t, target.put(ours, Sync{}).err)
			planned := target.put(src, dry)
			expectTree(t, "a dry put", target.fetch(), before)
			target.put(src, s).expectAsPlanned(planned)
			expectTree(t, "put", target.fetch(), want)
			target.put(src, s).expectChanges()

			planned = source.get(ours, dry)
			expectTree(t, "a dry get", ours, before)
			source.get(ours, s).expectAsPlanned(planned)
			expectTree(t, "get", ours, want)
			source.get(ours, s).expectChanges()
		})
	}
}
