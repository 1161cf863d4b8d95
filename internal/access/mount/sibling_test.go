//go:build linux

package mount_test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
)

// The tests in this file check that two descriptors on one mount never undo each other's writes.

// openTwoVersions returns two descriptors of /file on Alice's mount. The first has
// opened "........", and the second Bob's "--------".
func openTwoVersions(t *testing.T, o mount.Options, flags int) (first, second *os.File, stored func(want string)) {
	cluster := startCluster(t)
	name := mountAs(t, cluster, "alice", o) + "/file"
	write(t, name, "........")
	first = open(t, name, flags)
	check(t, first.Sync())
	_, err := cluster.Client("bob").WriteFile(t.Context(), "/file", []byte("--------"))
	check(t, err)
	second = open(t, name, os.O_RDWR)
	return first, second, func(want string) {
		t.Helper()
		wantStored(t, cluster, "/file", want)
	}
}

func TestDescriptorsOfTwoVersionsKeepEachOthersWrites(t *testing.T) {
	for mode, options := range modes {
		t.Run(mode, func(t *testing.T) {
			first, second, stored := openTwoVersions(t, options, os.O_RDWR)
			wantContent(t, first, "........")
			writeAt(t, second, "BBBB", 2)
			writeAt(t, first, "AAAA", 0)
			check(t, first.Sync())
			check(t, second.Sync())
			stored("AAAABB--")
			wantContent(t, first, "AAAABB--")
			wantContent(t, second, "AAAABB--")
		})
	}
}

func TestAnAppendThroughAnOlderVersionOutlivesAnEarlierTruncation(t *testing.T) {
	log, rotator, stored := openTwoVersions(t, mount.Options{}, os.O_WRONLY|os.O_APPEND)
	check(t, rotator.Truncate(0))
	_, err := log.WriteString("line")
	check(t, err)
	check(t, log.Sync())
	check(t, rotator.Close())
	stored("line")
}

func TestAMappingOfAnOlderVersionUndoesNoOtherDescriptorsWrite(t *testing.T) {
	first, second, stored := openTwoVersions(t, mount.Options{}, os.O_RDWR)
	memory, err := syscall.Mmap(int(first.Fd()), 0, 8, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	check(t, err)
	defer syscall.Munmap(memory)
	copy(memory, "AA")
	writeAt(t, second, "BB", 4)
	check(t, second.Sync())
	check(t, first.Sync())
	stored("AA--BB--")
}

func TestAWriteThatCouldNotBeSavedUndoesNoLaterOneOfAnotherVersion(t *testing.T) {
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/dir")
	name := mountAs(t, cluster, "bob", mount.Options{}) + "/dir/file"
	write(t, name, "....")
	first := open(t, name, os.O_RDWR)
	_, err := cluster.Client("alice").WriteFile(t.Context(), "/dir/file", []byte("----"))
	check(t, err)
	second := open(t, name, os.O_RDWR)
	writeAt(t, first, "1111", 0)

	setWriters("alice")
	_, err = second.WriteAt([]byte("22"), 0)
	setWriters("alice", "bob")
	if err != nil {
		writeAt(t, second, "22", 0)
	}
	check(t, second.Close())
	check(t, first.Close())
	wantStored(t, cluster, "/dir/file", "2211")
}

func TestAFileIsSharedThroughAFailedSync(t *testing.T) {
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/dir")
	name := mountAs(t, cluster, "bob", mount.Options{}) + "/dir/file"
	write(t, name, "......")
	first := open(t, name, os.O_RDWR)

	setWriters("alice")
	writeAt(t, first, "11", 0)
	wantErr(t, first.Sync(), syscall.EACCES)
	setWriters("alice", "bob")
	writeAt(t, first, "22", 2)
	second := open(t, name, os.O_RDWR)
	wantContent(t, second, "1122..")
	writeAt(t, second, "33", 4)
	check(t, second.Close())
	check(t, first.Close())
	wantStored(t, cluster, "/dir/file", "112233")
}

func TestAnInodeNumberThatWasCopiedMakesNoFileAnother(t *testing.T) {
	cluster := startCluster(t)
	root := mountAs(t, cluster, "alice", mount.Options{})
	write(t, root+"/original", "saved")
	writeAt(t, open(t, root+"/original", os.O_RDWR), "draft", 0)
	bob := cluster.Client("bob")
	info, err := bob.Stat(t.Context(), "/original")
	check(t, err)
	_, err = bob.Apply(t.Context(), client.Write("/impostor", nil, client.Attr{Xattrs: info.Xattrs}))
	check(t, err)
	wantFile(t, root+"/impostor", "")
}

func TestANewFileFollowsOnlyTheDirectoryInWhichItWasMade(t *testing.T) {
	for mode, options := range modes {
		t.Run(mode, func(t *testing.T) {
			cluster := startCluster(t)
			root := mountAs(t, cluster, "alice", options)
			check(t, os.Mkdir(root+"/dir", 0o755))
			early := open(t, root+"/dir/file", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
			writeAt(t, early, "early", 0)
			check(t, fsync(root))
			_, err := cluster.Client("bob").Apply(t.Context(), client.Rename("/dir", "/old"), client.Mkdir("/dir", client.Attr{}))
			check(t, err)

			late := open(t, root+"/dir/other", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
			writeAt(t, late, "late", 0)
			check(t, errors.Join(early.Sync(), late.Sync()))
			wantStored(t, cluster, "/old/file", "early")
			wantStored(t, cluster, "/dir/other", "late")
		})
	}
}

func TestAnOpenFileStaysOneWhenItsInodeNumberChanges(t *testing.T) {
	cluster := startCluster(t)
	name := mountAs(t, cluster, "alice", mount.Options{}) + "/file"
	write(t, name, "....")
	first := open(t, name, os.O_RDWR)
	_, err := cluster.Client("bob").Apply(t.Context(), client.SetAttr("/file", client.Attr{Xattrs: map[string][]byte{}}))
	check(t, err)
	second := open(t, name, os.O_RDWR)
	writeAt(t, first, "11", 0)
	writeAt(t, second, "22", 2)
	check(t, errors.Join(second.Close(), first.Close()))
	wantStored(t, cluster, "/file", "1122")
}
