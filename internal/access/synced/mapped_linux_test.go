package synced

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/sys/fileid"
)

// It takes real time, since a file that has just been written is read again anyway.
func TestAWriteThroughAMappingDuringARunIsSent(t *testing.T) {
	alice, bob := twoInStep(t)
	var disk unix.Statfs_t
	if must(t, unix.Statfs(alice.dir, &disk)); disk.Type != unix.EXT4_SUPER_MAGIC && disk.Type != unix.XFS_SUPER_MAGIC {
		t.Skip("this disk may not date writes through a mapping")
	}
	alice.write("f", "0")
	f, err := os.OpenFile(alice.path("f"), os.O_RDWR, 0)
	must(t, err)
	defer f.Close()
	mapped, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	defer unix.Munmap(mapped)
	mapped[0] = '1'
	info, err := f.Stat()
	must(t, err)
	for isInTick(fileid.StatOf(info).ChangeTime, time.Now()) {
		time.Sleep(10 * time.Millisecond)
	}
	alice.at("read", func() { mapped[0] = '2' })
	alice.sync()
	alice.sync()
	bob.sync()
	bob.holds("f=2")
}
