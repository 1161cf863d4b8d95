package wal

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// A limit on the size of files cuts a write short, as a full disk does.
func TestWriteIsTriedAgainOnceThereIsRoom(t *testing.T) {
	dir := t.TempDir()
	l, _ := open(t, dir)
	must(t, l.Append(body(1, 600<<10), 1, false))

	var old syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &old))
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 1 << 20, Max: old.Max}))
	err := l.Append(body(2, 600<<10), 2, true)
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &old))
	if err == nil {
		t.Fatal("a short write passed")
	}

	must(t, l.Append(body(2, 600<<10), 2, true))
	must(t, l.Append(body(3, 10), 3, true))
	must(t, l.Close())
	l, bodies := open(t, dir)
	if got := firstBytes(bodies); !slices.Equal(got, []byte{1, 2, 3}) || l.Damaged() {
		t.Errorf("records %v, damaged %v", got, l.Damaged())
	}
}

// The ledger's checkpoints need that room, and so do the administrators who are to free more.
func TestASpareDoesNotTakeTheLastOfADisk(t *testing.T) {
	dir := t.TempDir()
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=6m"); err != nil {
		skip.Loudly(t, "tmpfs", "it takes root to mount one: "+err.Error())
	}
	defer syscall.Unmount(dir, syscall.MNT_DETACH)
	l, _ := open(t, dir)
	must(t, l.Append(body(1, 10), 1, true))
	l.spare <- <-l.spare // waits for it

	var disk syscall.Statfs_t
	must(t, syscall.Statfs(dir, &disk))
	if free := int64(disk.Bavail) * int64(disk.Bsize); free < 5<<20 {
		t.Errorf("one small record has left %d KB of 6 MB", free>>10)
	}
	must(t, l.Append(body(2, 10), 2, true))
	must(t, l.Close())
	l, bodies := open(t, dir)
	if got := firstBytes(bodies); !slices.Equal(got, []byte{1, 2}) || l.Damaged() {
		t.Errorf("records %v, damaged %v", got, l.Damaged())
	}
}

func TestSkippingDamageNeedsNoRoom(t *testing.T) {
	name, data := threeRecords(t, true)
	dir := t.TempDir()
	data[recordSize-1] ^= 1
	data = append(data, make([]byte, 2<<20)...) // as in a segment that was a spare
	must(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))

	var old syscall.Rlimit
	must(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &old))
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 1 << 20, Max: old.Max}))
	err := SkipDamage(dir, func([][]byte) bool { return true })
	must(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &old))
	must(t, err)

	l, _ := open(t, dir)
	must(t, l.Append(body(4, 5), 4, true))
	must(t, l.Close())
	must(t, SkipDamage(dir, func([][]byte) bool {
		t.Error("damage that was skipped is found again")
		return false
	}))
	l, bodies := open(t, dir)
	if got := firstBytes(bodies); !slices.Equal(got, []byte{2, 3, 4}) || l.Damaged() {
		t.Errorf("records %v, damaged %v", got, l.Damaged())
	}
}
