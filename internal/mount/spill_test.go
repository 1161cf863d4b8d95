//go:build linux

package mount

import (
	"errors"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/openbug"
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
	openbug.Expect(t)
	d := &draft{tempDir: t.TempDir()}
	defer d.discard()
	data := make([]byte, 2*draftMemory)
	if err := d.write(data, 0); err != nil {
		t.Fatal(err)
	}
	if _, err := d.spill.File.WriteAt([]byte{1}, 0); err != nil { // as the disk would, behind the draft's back
		t.Fatal(err)
	}
	if _, err := d.ReadAt(t.Context(), data, 0); err == nil && data[0] != 0 {
		openbug.Shown(t, "the draft gave a byte that nobody wrote, and no error")
	}
}
