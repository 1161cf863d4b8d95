package wal

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// copiedLog writes the records 1 to 3, of which the last two share a sync, and returns the last segment's path and bytes.
func copiedLog(t *testing.T, size int) (path string, data []byte) {
	l, _ := open(t, t.TempDir())
	l.KeepCopy(true)
	l.spare = make(chan error, 1) // as if one were being made, which keeps to one segment
	for n := 1; n <= 3; n++ {
		must(t, l.Append(body(n, size), uint64(n), n != 2))
	}
	l.spare = nil
	must(t, l.Close())
	path = l.path(l.segments[len(l.segments)-1])
	data, err := os.ReadFile(path)
	must(t, err)
	return path, data
}

func TestACopyOutlastsAnyDamageToTheLastSync(t *testing.T) {
	const size = 3000
	const second, third, end = headerSize + size, 2 * (headerSize + size), 3 * (headerSize + size)
	flipTwo := func(at int) func([]byte) { return func(data []byte) { data[at] ^= 1; data[at+6] ^= 1 } }
	for name, c := range map[string]struct {
		spoil   func(data []byte)
		records int
		damaged bool
	}{
		"two bits":                        {flipTwo(third + 30), 3, false},
		"two bits of the header":          {flipTwo(third + 2), 3, false},
		"an earlier record of that sync":  {flipTwo(second + 30), 3, false},
		"the last page":                   {func(data []byte) { clear(data[2*pageSize : 3*pageSize]) }, 3, false},
		"all of that sync":                {func(data []byte) { clear(data[second:end]) }, 3, false},
		"the copy":                        {flipTwo(copyStart + 30), 3, false},
		"an earlier sync":                 {flipTwo(30), 0, true},
		"all records":                     {func(data []byte) { clear(data[:end]) }, 0, true},
		"a crash tears it, and its copy":  {func(data []byte) { clear(data[end-512 : end]); clear(data[copyStart+512:]) }, 2, false},
		"a crash tears the next, as well": {func(data []byte) { flipTwo(third + 30)(data); copy(data[end:], magic) }, 3, false},
	} {
		t.Run(name, func(t *testing.T) {
			path, data := copiedLog(t, size)
			c.spoil(data)
			expect(t, filepath.Base(path), data, c.records, c.damaged)
		})
	}
}

func TestALargeRecordHasACopyToo(t *testing.T) {
	for _, size := range []int{copyStart / 2, copyStart - headerSize, segmentSize + 1} {
		path, data := copiedLog(t, size)
		clear(data[:pageSize])
		must(t, os.WriteFile(path, data, 0o600))
		l, bodies := open(t, filepath.Dir(path))
		if got := firstBytes(bodies); !slices.Equal(got, []byte{1, 2, 3}) || l.Damaged() {
			t.Errorf("size %d: records %v, damaged %v", size, got, l.Damaged())
		}
	}
}

func TestACopyOutlastsARestartThatWritesNothing(t *testing.T) {
	path, _ := copiedLog(t, 5)
	l, _ := open(t, filepath.Dir(path))
	must(t, l.Close())
	data, err := os.ReadFile(path)
	must(t, err)
	clear(data[2*recordSize : 3*recordSize])
	expect(t, filepath.Base(path), data, 3, false)
}

func TestWhatACopyMendsIsNoGapToSkip(t *testing.T) {
	path, data := copiedLog(t, 5)
	clear(data[recordSize : 2*recordSize])
	must(t, os.WriteFile(path, data, 0o600))
	must(t, SkipDamage(filepath.Dir(path), func([][]byte) bool { return true }))
	_, bodies := open(t, filepath.Dir(path))
	if got := firstBytes(bodies); !slices.Equal(got, []byte{1, 2, 3}) {
		t.Errorf("records %v", got)
	}
}

func TestAnEditLeavesNothingInACopy(t *testing.T) {
	path, _ := copiedLog(t, 100)
	must(t, Edit(filepath.Dir(path), func(b []byte) { clear(b[1:]) }))
	data, err := os.ReadFile(path)
	must(t, err)
	if bytes.Contains(data, body(3, 50)) || bytes.Contains(data, body(^3, 50)) {
		t.Error("the file still has what was erased")
	}
	_, bodies := open(t, filepath.Dir(path))
	if got := firstBytes(bodies); !slices.Equal(got, []byte{1, 2, 3}) || bodies[2][1] != 0 {
		t.Errorf("records %v", bodies)
	}
}
