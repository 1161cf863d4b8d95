//go:build linux

package mount

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"
)

func TestADraftThatTheDiskFailedToWriteIsNeverRead(t *testing.T) {
	d := &draft{tempDir: t.TempDir()}
	defer d.discard()
	data := make([]byte, 2*draftMemory)
	if err := d.write(data, 0); err != nil {
		t.Fatal(err)
	}
	if _, err := d.ReadAt(t.Context(), data, 0); err != nil {
		t.Fatal(err)
	}
	var unreported error = syscall.EIO
	d.spill.await = func(int, int64, int64) (err error) { // Linux reports a failure once.
		err, unreported = unreported, nil
		return err
	}
	s := &stream{file: d.spill}
	s.size.Store(d.size)
	if size, err := (streamReader{t.Context(), s}).Read(data); size > 0 || !errors.Is(err, syscall.EIO) {
		t.Errorf("the stream read %d bytes: %v", size, err)
	}
	if _, err := d.ReadAt(t.Context(), data, 0); !errors.Is(err, syscall.EIO) {
		t.Errorf("the next read gave %v", err)
	}
}

func TestADraftThatTheDiskHasSilentlyChangedIsNeverRead(t *testing.T) {
	d := &draft{tempDir: t.TempDir()}
	defer d.discard()
	data := make([]byte, 2*draftMemory)
	if err := d.write(data, 0); err != nil {
		t.Fatal(err)
	}
	if _, err := d.spill.file.WriteAt([]byte{1}, 0); err != nil { // as the disk would, behind the draft's back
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

func TestALargeDraftReadsAsItWasWritten(t *testing.T) {
	d := &draft{tempDir: t.TempDir()}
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
