package wal

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func open(t testing.TB, dir string) (l *Log, bodies [][]byte) {
	t.Helper()
	l, err := Open(dir, func(body []byte) (uint64, error) {
		bodies = append(bodies, body)
		return uint64(body[0]), nil
	})
	must(t, err)
	return l, bodies
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func body(n, size int) []byte { return bytes.Repeat([]byte{byte(n)}, size) }

func firstBytes(bodies [][]byte) (firsts []byte) {
	for _, b := range bodies {
		firsts = append(firsts, b[0])
	}
	return firsts
}

// threeRecords returns a segment's name and bytes. Only the last is synced, or all.
func threeRecords(t *testing.T, syncAll bool) (string, []byte) {
	l, _ := open(t, t.TempDir())
	l.spare = make(chan error, 1) // as if one were being made, which keeps to one segment
	for n := 1; n <= 3; n++ {
		must(t, l.Append(body(n, 5), uint64(n), syncAll || n == 3))
	}
	l.spare = nil
	must(t, l.Close())
	data, err := os.ReadFile(l.path(l.segments[0]))
	must(t, err)
	return filepath.Base(l.path(l.segments[0])), data
}

// expect opens a log of one segment, and checks that it can be added to.
func expect(t *testing.T, name string, data []byte, records int, damaged bool) {
	t.Helper()
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	l, _ := open(t, dir)
	must(t, l.Append(body(9, 5), 9, false))
	must(t, l.Close())
	l, bodies := open(t, dir)
	want := append([]byte{1, 2, 3}[:records], 9)
	if got := firstBytes(bodies); !slices.Equal(got, want) || l.Damaged() != damaged {
		t.Errorf("got records %v and damaged %v, want %v and %v", got, l.Damaged(), want, damaged)
	}
}

const recordSize = headerSize + 5

func TestTornTailIsNotDamage(t *testing.T) {
	name, data := threeRecords(t, true)
	for size := range data {
		expect(t, name, data[:size], size/recordSize, false)
	}
}

func TestFlippedBit(t *testing.T) {
	for _, synced := range []bool{true, false} {
		name, data := threeRecords(t, synced)
		for at := range data {
			flipped := bytes.Clone(data)
			flipped[at] ^= 1 << (at % 8)
			if synced && at < 2*recordSize { // a later record proves the damage
				expect(t, name, flipped, at/recordSize, true)
			} else {
				expect(t, name, flipped, 3, false)
			}
		}
	}
}

func TestOnlyAFlippedBitIsMendedInTheLastRecord(t *testing.T) {
	flip := func(data []byte) { data[1000] ^= 4 }
	for name, c := range map[string]struct {
		body    []byte
		spoil   func(data []byte)
		records int
		damaged bool
	}{
		"a bit":                     {body(1, maxMended), flip, 1, false},
		"a bit of a large record":   {body(1, maxMended+1), flip, 0, true},
		"its first sector is lost":  {body(1, 2000), func(data []byte) { clear(data[:512]) }, 0, false},
		"a middle sector is lost":   {body(1, 2000), func(data []byte) { clear(data[512:1024]) }, 0, false},
		"its last sector is lost":   {body(1, 2000), func(data []byte) { clear(data[1536:]) }, 0, false},
		"a sector has old contents": {body(1, 2000), func(data []byte) { copy(data[512:], body(7, 512)) }, 0, false},
		"torn, and one bit off":     {append(body(1, 1515), body(0, 100)...), flip, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			l, _ := open(t, t.TempDir())
			must(t, l.Append(c.body, 1, false))
			must(t, l.Close())
			path := l.path(l.segments[0])
			data, err := os.ReadFile(path)
			must(t, err)
			c.spoil(data)
			expect(t, filepath.Base(path), data, c.records, c.damaged)
		})
	}
}

func TestDropAndLostSegment(t *testing.T) {
	dir := t.TempDir()
	l, _ := open(t, dir)
	for n := 1; n <= 5; n++ {
		must(t, l.Append(body(n, segmentSize), uint64(n), false))
	}
	must(t, l.Drop(2)())
	must(t, l.Close())
	l, bodies := open(t, dir)
	if got := firstBytes(bodies); !slices.Equal(got, []byte{3, 4, 5}) || l.Damaged() {
		t.Fatalf("after Drop: records %v, damaged %v", got, l.Damaged())
	}

	must(t, os.Remove(l.path(l.segments[1])))
	l, bodies = open(t, dir)
	if got := firstBytes(bodies); !slices.Equal(got, []byte{3}) || !l.Damaged() {
		t.Fatalf("with a segment lost: records %v, damaged %v", got, l.Damaged())
	}
	if must(t, l.SetDamaged(false)); l.Damaged() {
		t.Error("still damaged")
	}
}

// oneSegmentEach writes the records 1 to count, and returns the open log.
func oneSegmentEach(t *testing.T, dir string, count int) *Log {
	for n := 1; n <= count; n++ {
		l, _ := open(t, dir)
		must(t, l.Append(body(n, 5), uint64(n), false))
		must(t, l.Close())
	}
	l, _ := open(t, dir)
	return l
}

func TestAFailedDeletionLeavesNoHole(t *testing.T) {
	dir := t.TempDir()
	l := oneSegmentEach(t, dir, 4)
	first := l.path(l.segments[0])
	aside := filepath.Join(t.TempDir(), "aside")
	must(t, os.Rename(first, aside))
	must(t, os.MkdirAll(filepath.Join(first, "busy"), 0o700))
	if l.Drop(1)() == nil {
		t.Fatal("the deletion did not fail")
	}
	must(t, os.RemoveAll(first))
	must(t, os.Rename(aside, first))
	must(t, l.Drop(2)())
	must(t, l.Close())
	l, bodies := open(t, dir)
	if got := firstBytes(bodies); !slices.Equal(got, []byte{3, 4}) || l.Damaged() {
		t.Fatalf("records %v, damaged %v", got, l.Damaged())
	}
}

// When a sync fails, Linux may drop all that was written since the last one.
func TestARetriedSyncLeavesNoHole(t *testing.T) {
	dir := t.TempDir()
	l, _ := open(t, dir)
	must(t, l.Append(body(1, 5), 1, false))
	l.sync = func(f *os.File) error { return errors.Join(syscall.EIO, f.Truncate(0)) }
	if l.Append(body(2, 5), 2, true) == nil {
		t.Fatal("the sync did not fail")
	}
	l.sync = syncData
	must(t, l.Append(body(2, 5), 2, true))
	must(t, l.Close())
	_, bodies := open(t, dir)
	if got := firstBytes(bodies); !slices.Equal(got, []byte{1, 2}) {
		t.Fatalf("records %v", got)
	}
}

func TestOldDamageCanBeSkipped(t *testing.T) {
	name, data := threeRecords(t, true)
	for at := range 2 * recordSize {
		for _, suffice := range []bool{true, false} {
			dir := t.TempDir()
			flipped := bytes.Clone(data)
			flipped[at] ^= 1
			must(t, os.WriteFile(filepath.Join(dir, name), flipped, 0o600))
			must(t, SkipDamage(dir, func([][]byte) bool { return suffice }))
			want := []byte{1, 2, 3}[at/recordSize+1:]
			if !suffice {
				want = []byte{1, 2, 3}[:at/recordSize]
			}
			l, bodies := open(t, dir)
			if got := firstBytes(bodies); !slices.Equal(got, want) || l.Damaged() == suffice {
				t.Errorf("byte %d, suffice %v: records %v, damaged %v", at, suffice, got, l.Damaged())
			}
		}
	}
}

func TestDamageInAnOlderSegmentCanBeSkipped(t *testing.T) {
	for damaged := range 3 {
		dir := t.TempDir()
		l := oneSegmentEach(t, dir, 4)
		path := l.path(l.segments[damaged])
		must(t, l.Close())
		data, err := os.ReadFile(path)
		must(t, err)
		data[recordSize-1] ^= 1
		must(t, os.WriteFile(path, data, 0o600))
		must(t, SkipDamage(dir, func([][]byte) bool { return true }))
		l, bodies := open(t, dir)
		if got := firstBytes(bodies); !slices.Equal(got, []byte{1, 2, 3, 4}[damaged+1:]) || l.Damaged() {
			t.Errorf("segment %d: records %v, damaged %v", damaged, got, l.Damaged())
		}
		must(t, l.Close())
	}
}
