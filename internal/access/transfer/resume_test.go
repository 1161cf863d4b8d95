//go:build unix

package transfer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// An interrupter ends a transfer after some bytes.
type interrupter struct {
	unobserved
	left   atomic.Int64
	cancel func()
}

func (i *interrupter) Advanced(bytes int64) {
	if i.left.Add(-bytes) < 0 {
		i.cancel()
	}
}

func TestAGetGoesOnFromTheRightBytesThatAnotherHasLeft(t *testing.T) {
	const size = 64 << 20
	alice := inproc.Start(t, 1, "alice").Client("alice")
	data := fixture.Must(io.ReadAll(io.LimitReader(rand.NewChaCha8([32]byte{}), size)))
	fixture.Must(alice.WriteFile(t.Context(), "/large", data))
	file := fixture.Must(alice.OpenFile(t.Context(), "/large"))
	for name, c := range map[string]struct {
		meddle      func(leftover string) error
		least, most int64 // fetched by the second get
		stays       bool
	}{
		"as it was": {func(string) error { return nil }, 0, size / 2, false},
		"damaged": {func(leftover string) error {
			f := fixture.Must(os.OpenFile(leftover, os.O_WRONLY, 0))
			fixture.Must(f.WriteAt([]byte("rot"), size/4))
			return f.Close()
		}, size * 3 / 4, size * 7 / 8, false},
		"open to others":     {func(leftover string) error { return os.Chmod(leftover, 0o666) }, size, 2 * size, true},
		"with a second name": {func(leftover string) error { return os.Link(leftover, filepath.Join(t.TempDir(), "link")) }, size, 2 * size, true},
	} {
		dir := t.TempDir()
		ctx, cancel := context.WithCancel(t.Context())
		stopper := &interrupter{cancel: cancel}
		stopper.left.Store(size * 9 / 16)
		err := GetFile(ctx, alice, file, "/large", dir, Options{Observer: stopper})
		left := fixture.Must(filepath.Glob(dir + "/" + partialPrefix + "*"))
		if err == nil || len(left) != 1 {
			t.Fatalf("%s: an interrupted get has left %q: %v", name, left, err)
		}
		fixture.Must(0, c.meddle(left[0]))
		_, before, _ := alice.Traffic()
		err = GetFile(t.Context(), alice, file, "/large", dir, Options{})
		_, after, _ := alice.Traffic()
		got, _ := os.ReadFile(dir + "/large")
		if err != nil || !bytes.Equal(got, data) {
			t.Fatalf("%s: %d other bytes, %v", name, len(got), err)
		}
		// What the first get had asked for may still have been arriving.
		const inFlight = 24 << 20
		if _, err := os.Stat(left[0]); after-before < c.least || after-before > c.most+inFlight || (err == nil) != c.stays {
			t.Errorf("%s: it fetched %d bytes; the leftover: %v", name, after-before, err)
		}
	}
}

func TestAPartialThatIsInUseIsNotAdopted(t *testing.T) {
	root := fixture.Must(os.OpenRoot(t.TempDir()))
	defer root.Close()
	info := &client.Info{Size: leastResumed, Mode: 0o644}
	open := func() *partial {
		return fixture.Must((&target{root: root, resumes: true}).openPartial(temporaryBeside("f"), "f", info))
	}
	first, second := open(), open()
	defer second.Close()
	first.Close()
	third := open()
	defer third.Close()
	if second.name == first.name || third.name != first.name {
		t.Errorf("the files are %s, %s and %s", first.name, second.name, third.name)
	}
}

func sparseImage(t *testing.T, name string, size int64) *os.File {
	f := fixture.Must(os.Create(name))
	t.Cleanup(func() { f.Close() })
	fixture.Must(f.WriteAt([]byte("start"), 0))
	fixture.Must(f.WriteAt([]byte("middle"), size/2))
	fixture.Must(0, f.Truncate(size))
	if start, _ := nextData(f, size/4, size); start == size/4 {
		t.Skip("this disk shows no holes")
	}
	fixture.Must(f.Seek(0, io.SeekStart))
	return f
}

// Reading this file's holes even once would take many minutes.
func TestHolesAreNeitherReadNorWritten(t *testing.T) {
	const size = 1 << 42
	ctx, alice := t.Context(), inproc.Start(t, 1, "alice").Client("alice")
	src, dst := t.TempDir(), t.TempDir()
	fixture.Must(0, sparseImage(t, src+"/image", size).Close())
	for round := range 2 {
		var changes atomic.Int32
		options := Options{Sync: Sync{Report: func(c Change) {
			if c.Path == "image" {
				changes.Add(1)
			}
		}}}
		fixture.Must(0, PutTree(ctx, alice, src, "/vm", options))
		fixture.Must(0, GetTree(ctx, alice, fixture.Must(alice.View(ctx)), "/vm", dst, options))
		if want := int32(2 - 2*round); changes.Load() != want {
			t.Errorf("round %d copied it %d times", round, changes.Load())
		}
	}
	tally := fixture.Must(Check(ctx, alice, fixture.Must(alice.View(ctx)), "/vm", unobserved{}, nil))
	fetched := fixture.Must(os.Open(dst + "/image"))
	defer fetched.Close()
	middle := make([]byte, 8)
	fixture.Must(fetched.ReadAt(middle, size/2-1))
	if got := fixture.Must(fetched.Stat()).Size(); got != size || tally.Bytes != size || string(middle) != "\x00middle\x00" {
		t.Errorf("%d bytes, of which %d were checked, with %q in the middle", got, tally.Bytes, middle)
	}
}

func TestAHoleThatIsFilledDuringAPutIsAChange(t *testing.T) {
	f := sparseImage(t, t.TempDir()+"/image", 8<<20)
	before := fixture.Must(f.Stat())
	r := Steady(f).(client.SparseReader)
	fixture.Must(io.CopyN(io.Discard, r, 1<<20))
	if r.SkipHole() == 0 {
		t.Fatal("no hole was skipped")
	}
	fixture.Must(f.WriteAt([]byte("late"), 2<<20))
	fixture.Must(0, os.Chtimes(f.Name(), before.ModTime(), before.ModTime()))
	if _, err := io.Copy(io.Discard, r); !errors.Is(err, ErrChanged) {
		t.Error(err)
	}
}
