//go:build linux

package vfs

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/loopdisk"
	"forkguard.dev/forkguard/internal/sys/diskspace"
)

func TestADraftThatTheDiskFailedToWriteIsNeverRead(t *testing.T) {
	d := &draft{scratch: newScratch(t.TempDir())}
	defer d.discard()
	data := make([]byte, 2*draftMemory)
	if err := d.write(data, 0); err != nil {
		t.Fatal(err)
	}
	if _, err := d.ReadAt(t.Context(), data, 0); err != nil {
		t.Fatal(err)
	}
	if err := d.scratch.file.Truncate(0); err != nil { // as if the kernel had dropped pages that it failed to write
		t.Fatal(err)
	}
	s := &stream{file: d.spill}
	s.size.Store(d.size)
	if size, err := (streamReader{t.Context(), s}).Read(data); size > 0 || !errors.Is(err, errSpillChanged) {
		t.Errorf("the stream read %d bytes: %v", size, err)
	}
	if _, err := d.ReadAt(t.Context(), data, 0); !errors.Is(err, errSpillChanged) {
		t.Errorf("the next read gave %v", err)
	}
}

func TestADraftThatTheDiskHasSilentlyChangedIsNeverRead(t *testing.T) {
	d := &draft{scratch: newScratch(t.TempDir())}
	defer d.discard()
	data := make([]byte, 2*draftMemory)
	if err := d.write(data, 0); err != nil {
		t.Fatal(err)
	}
	stored := make([]byte, 1)
	if _, err := d.scratch.file.ReadAt(stored, 0); err != nil {
		t.Fatal(err)
	}
	if _, err := d.scratch.file.WriteAt([]byte{stored[0] ^ 1}, 0); err != nil { // as the disk would, behind the draft's back
		t.Fatal(err)
	}
	if _, err := d.ReadAt(t.Context(), data, 0); err == nil && data[0] != 0 {
		t.Error("the draft gave a byte that nobody wrote, and no error")
	}
	s := &stream{file: d.spill}
	s.size.Store(d.size)
	if size, err := (streamReader{t.Context(), s}).Read(data); size > 0 || err == nil {
		t.Errorf("the stream read %d bytes: %v", size, err)
	}
	_ = d.write([]byte{2}, 1) // Whether or not it fails, it must not make the block good.
	if _, err := d.ReadAt(t.Context(), data[:1], 0); err == nil {
		t.Error("a write beside the changed byte has hidden the change")
	}
}

func TestADraftOnTheHomesDiskIsEncrypted(t *testing.T) {
	d := &draft{scratch: newScratch(t.TempDir())}
	defer d.discard()
	secret := []byte("the release key;")
	data := bytes.Repeat(secret, 2*draftMemory/len(secret))
	if err := d.write(data, 0); err != nil {
		t.Fatal(err)
	}
	stored := make([]byte, len(data))
	if _, err := d.scratch.file.ReadAt(stored, 0); err != nil {
		t.Fatal(err)
	}
	if bytes.Contains(stored, secret) || bytes.Count(stored, stored[:len(secret)]) > 1 {
		t.Error("the disk shows what was written")
	}
}

func TestALargeDraftReadsAsItWasWritten(t *testing.T) {
	d := &draft{scratch: newScratch(t.TempDir())}
	defer d.discard()
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	const most = 3 * draftMemory
	want := make([]byte, 2*most)
	got := make([]byte, 2*most)
	for step := range 500 {
		at := random.Int64N(most)
		if random.IntN(2) == 0 {
			at = min(d.size, most)
		}
		if random.IntN(10) == 0 {
			d.truncate(cut{size: at})
			clear(want[at:])
		}
		part := want[at:][:1+random.IntN(1<<random.IntN(18))]
		source.Read(part)
		if err := d.write(part, at); err != nil {
			t.Fatal(err)
		}
		if _, err := d.ReadAt(t.Context(), got[:d.size], 0); err != nil || !bytes.Equal(got[:d.size], want[:d.size]) {
			t.Fatalf("after step %d the draft has other bytes: %v", step, err)
		}
	}
}

func newScratch(home string) *scratch {
	return &scratch{home: home, makeRoom: func(int64) bool { return false }}
}

func TestManyDraftsShareOneBudgetOfMemoryAndOneDescriptor(t *testing.T) {
	shared := newScratch(t.TempDir())
	descriptors := func() int { return len(fixture.Must(os.ReadDir("/proc/self/fd"))) }
	before := descriptors()
	textOf := func(i int) []byte { return bytes.Repeat([]byte{byte(i), byte(i >> 8)}, draftMemory/2) }
	var drafts []*draft
	for i := range 2 * draftsInMemory / draftMemory {
		drafts = append(drafts, &draft{scratch: shared})
		if err := drafts[i].write(textOf(i), 0); err != nil {
			t.Fatal(err)
		}
	}
	held := 0
	got := make([]byte, draftMemory)
	for i, d := range drafts {
		held += cap(d.memory)
		if _, err := d.ReadAt(t.Context(), got, 0); err != nil || !bytes.Equal(got, textOf(i)) {
			t.Fatalf("draft %d has other bytes: %v", i, err)
		}
	}
	if more := descriptors() - before; held > draftsInMemory || more > 1 {
		t.Errorf("the drafts hold %d bytes and %d descriptors", held, more)
	}
	for _, d := range drafts {
		d.discard()
	}
	if left := shared.inMemory.Load(); left != 0 {
		t.Errorf("%d bytes were not given back", left)
	}
}

func TestDraftsLeaveRoomInTheHomeAndGiveTheirsBack(t *testing.T) {
	home, _ := loopdisk.New(t)
	shared := newScratch(home)
	fill := func(d *draft) {
		var err error
		for err == nil {
			err = d.write(make([]byte, draftMemory), d.size)
		}
		if free, size := diskspace.Of(home); !errors.Is(err, syscall.ENOSPC) || free < size/5 {
			t.Fatalf("the last write gave %v, and has left %d of %d bytes", err, free, size)
		}
	}
	first, second := &draft{scratch: shared}, &draft{scratch: shared}
	fill(first)
	filled := first.size
	first.truncate(cut{size: 1})
	fill(second)
	if second.size < filled/2 {
		t.Errorf("one draft had room for %d bytes, and the next for %d", filled, second.size)
	}
}
