package trace

import (
	"iter"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func collect[T any](values iter.Seq2[T, error]) (all []T, err error) {
	for v, err := range values {
		if err != nil {
			return nil, err
		}
		all = append(all, v)
	}
	return all, nil
}

func TestMalformedLinesAreNamed(t *testing.T) {
	for _, c := range []struct{ file, text, want string }{
		{TreeFile, "# note\n/a", "tree.tsv:2: want a path, a tab and a size"},
		{TreeFile, "/a -1", `tree.tsv:1: "-1" is not a valid size`},
		{TreeFile, "a 1", "tree.tsv:1: path \"a\" is not absolute"},
		{TreeFile, "/a/../b 1", `tree.tsv:1: path "/a/../b" has`},
		{TreeFile, "/\xff 1", "not UTF-8"},
		{TreeFile, "/a/ 1", "a directory takes no size"},
		{TreeFile + ".gz", "/a 1 and so on", "tree.tsv.gz:1: gzip: invalid header"},
		{OpsFile, "5 0 read /a\n4 0 read /a", "ops.tsv:2: time goes back from 5 to 4"},
		{OpsFile, "0 0 chmod /a", `unknown operation "chmod"`},
		{OpsFile, "0 0 write /a", "write takes 5 fields, not 4"},
		{OpsFile, "0 0 read", "found 3 fields"},
		{OpsFile, "0 - read /a", `"-" is not a valid user`},
		{OpsFile, "0 0 kill any", "kill is a fault"},
		{OpsFile, "0 - kill somebody", "want a node's number"},
		{OpsFile, "+ - kill any", "a fault needs a time"},
	} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, c.file), []byte(strings.ReplaceAll(c.text, " ", "\t")), 0o666); err != nil {
			t.Fatal(err)
		}
		_, err := collect(Folder(dir).Tree())
		if c.file == OpsFile {
			_, err = collect(Folder(dir).Ops())
		}
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want %s", c.text, err, c.want)
		}
	}
}

func generate(t *testing.T, r Recipe) ([]File, []Line, Source) {
	src, err := Generate(r)
	if err != nil {
		t.Fatal(err)
	}
	files, _ := collect(src.Tree())
	lines, _ := collect(src.Ops())
	return files, lines, src
}

func TestSavedTraceReadsBack(t *testing.T) {
	folder := Folder(t.TempDir())
	for i, profile := range Profiles {
		files, lines, src := generate(t, Recipe{profile, uint64(i), 0, 100, 5000, []float64{0.01, 0.02}, time.Second, 1 << 30})
		if err := folder.Save(src, i%2 == 1); err != nil {
			t.Fatal(err)
		}
		gotFiles, err := collect(folder.Tree())
		gotLines, opsErr := collect(folder.Ops())
		if err != nil || opsErr != nil || !slices.Equal(files, gotFiles) || !slices.Equal(lines, gotLines) {
			t.Errorf("%s differs: %v, %v", profile, err, opsErr)
		}
	}
}

func TestOnlyOthersReadsAreThinned(t *testing.T) {
	_, lines, src := generate(t, Recipe{"peak", 1, 0, 100, 5000, []float64{0.2}, time.Second, 1 << 30})
	thin, _ := collect(OpsOf(src, func(user int) bool { return user%2 == 0 }))
	same := func(a, b Line) bool {
		if a.User%2 == 1 && !a.Op.IsUpdate() {
			b.Path = a.Path
		}
		return a == b
	}
	if !slices.EqualFunc(lines, thin, same) || slices.Equal(lines, thin) {
		t.Fatal("the trace changed otherwise, or not at all")
	}
}

func TestPeakHasItsShape(t *testing.T) {
	const seconds, scale, maxBytes = 20, 0.2, 50 << 20
	for _, profile := range []string{"peak", "crowd"} {
		files, lines, _ := generate(t, Recipe{profile, 7, 0, 1000, 30000, []float64{scale}, seconds * time.Second, maxBytes})
		var bytes int64
		var updates, busy, crowded float64
		for _, f := range files {
			bytes += f.Size
		}
		for _, l := range lines {
			bytes += l.Size
			if l.Op.IsUpdate() {
				updates++
			} else if l.User < 10 {
				busy++
			}
			if strings.HasPrefix(l.Path, crowdDir) && l.Op == Write {
				crowded++
			}
		}
		near := func(what string, got, want float64) {
			if math.Abs(got-want) > want/20 {
				t.Errorf("%s: %s is %v, not about %v", profile, what, got, want)
			}
		}
		reads := float64(len(lines)) - updates
		near("updates", updates, PeakUpdates*scale*seconds)
		near("reads", reads, PeakReads*scale*seconds)
		near("the busiest 1%'s part", busy/reads, 0.5)
		if profile == "crowd" {
			near("the crowded directory's part", crowded/updates, 0.9)
		}
		if bytes > maxBytes || bytes < maxBytes/2 {
			t.Errorf("%s: %d bytes with a cap of %d", profile, bytes, maxBytes)
		}
	}
}

func TestChurnKeepsTheTreesSize(t *testing.T) {
	files, lines, _ := generate(t, Recipe{"churn", 7, 0, 1000, 1000, []float64{1}, 60 * time.Second, 50 << 20})
	present := map[string]bool{}
	for _, f := range files {
		present[f.Path] = true
	}
	for _, l := range lines {
		switch l.Op {
		case Write, Mkdir:
			present[l.Path] = true
		case Rename:
			present[l.To] = true
			fallthrough
		case Remove:
			delete(present, l.Path)
		}
	}
	if added := len(present) - len(files); added < churnFiles || added > churnFiles+churnDirs+100 {
		t.Errorf("it grew by %d", added)
	}
}
