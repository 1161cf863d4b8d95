//go:build linux

package mount_test

import (
	"errors"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

func TestAnUnsavedEditErasesNoAppendOfAnotherMachine(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for name, c := range map[string]struct {
		size           int64
		text, appended string
		want           string
		wantErr        error
	}{
		"in place":          {text: "O", want: "One;bob;"},
		"beside an append":  {text: "O", appended: "alice;", want: "One;bob;alice;"},
		"beyond the end":    {text: "longer", want: "one;bob;", wantErr: unix.EIO},
		"lengthened":        {size: 9, want: "one;bob;\x00"},
		"lengthened, wrote": {size: 8, text: "longer", want: "longer\x00\x00bob;"},
	} {
		t.Run(name, func(t *testing.T) {
			at := "/" + name
			write(t, a+at, "one;")
			alice := open(t, a+at, os.O_RDWR)
			if c.size > 0 {
				check(t, alice.Truncate(c.size))
			}
			writeAt(t, alice, c.text, 0)
			check(t, appendTo(b+at, "bob;"))
			if c.appended != "" {
				check(t, appendTo(a+at, c.appended))
			}
			wantErr(t, alice.Close(), c.wantErr)
			wantFile(t, b+at, c.want)
		})
	}
}

func TestANewFileErasesNothingThatWasPutIntoItsPlace(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for at, put := range map[string]func(from, to string) error{"/renamed": os.Rename, "/linked": os.Link} {
		for _, looks := range []bool{false, true} {
			alice := open(t, a+at, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
			writeAt(t, alice, "earlier", 0)
			write(t, b+at+".tmp", "later")
			check(t, put(b+at+".tmp", b+at))
			if looks {
				wantFile(t, a+at, "later")
			}
			wantErr(t, alice.Close(), unix.EIO)
			wantFile(t, b+at, "later")
			check(t, os.Remove(b+at))
		}
	}
}

func TestALookAtAnEmptiedFileShowsOthersSavesAndChangesNothing(t *testing.T) {
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	for name, c := range map[string]struct{ his, hers, want string }{
		"idle":        {want: "1;2;"},
		"she writes":  {hers: "Alice;", want: "Alice;1;2;"},
		"he rewrites": {his: "Bob", want: "Bob"},
	} {
		t.Run(name, func(t *testing.T) {
			at := "/" + name
			write(t, a+at, "old;")
			alice := open(t, a+at, os.O_WRONLY|os.O_TRUNC)
			check(t, appendTo(b+at, "1;"))
			wantFile(t, a+at, "1;")
			check(t, appendTo(b+at, "2;"))
			wantFile(t, a+at, "1;2;")
			if c.his != "" {
				write(t, b+at, c.his)
			}
			writeAt(t, alice, c.hers, 0)
			check(t, alice.Close())
			wantFile(t, a+at, c.want)
			wantFile(t, b+at, c.want)
		})
	}
}

// quotaMount returns a directory of a mount that has room for 1,000 bytes.
func quotaMount(t *testing.T) string {
	cluster := startCluster(t)
	dir := mountAs(t, cluster, "bob", mount.Options{}) + "/q"
	check(t, os.Mkdir(dir, 0o755))
	check(t, cluster.Client("alice").SetQuotas(t.Context(), client.Usage{Bytes: 1000}, "/q"))
	return dir
}

func TestAFileWhoseCloseFailedUnseenIsNotPutIntoPlace(t *testing.T) {
	dir := quotaMount(t)
	write(t, dir+"/good", "good")
	for _, script := range []string{
		"printf %2000s >a && ! mv a good",
		"printf %2000s >>b && ! mv b good",
		"printf %2000s >c && ! mv c new",
		"printf %2000s >d && ! ln d new",
		"printf %2000s >e; printf whole >e && mv e whole",
	} {
		run(t, dir, script)
		wantFile(t, dir+"/good", "good")
		wantNothing(t, dir+"/new")
	}
	wantFile(t, dir+"/whole", "whole")
}

func TestAMappingThatOutlivesItsDescriptorIsNotPutIntoPlaceUnsaved(t *testing.T) {
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/d")
	dir := mountAs(t, cluster, "bob", mount.Options{}) + "/d"
	write(t, dir+"/tmp", "...")
	file := open(t, dir+"/tmp", os.O_RDWR)
	pages, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(t, errors.Join(err, file.Close()))
	copy(pages, "new")
	setWriters("alice")
	check(t, unix.Munmap(pages))
	await(t, "a copy in the home", func() bool { return len(writeback.Unsaved(cluster.Home("bob"))) > 0 })
	setWriters("alice", "bob")
	wantErr(t, os.Rename(dir+"/tmp", dir+"/out"), unix.EIO)
}

func TestADirectoryWithARefusedFileIsNotPutIntoPlace(t *testing.T) {
	dir := quotaMount(t)
	check(t, os.Mkdir(dir+"/tmp", 0o755))
	file := open(t, dir+"/tmp/f", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	writeAt(t, file, strings.Repeat("x", 2000), 0)
	childs, err := unix.Dup(int(file.Fd()))
	check(t, err)
	wantErr(t, unix.Close(childs), unix.EDQUOT)
	wantErr(t, os.Rename(dir+"/tmp", dir+"/out"), unix.EDQUOT)
}

func TestALogAtItsQuotaCanBeCopiedAndEmptied(t *testing.T) {
	name := quotaMount(t) + "/log"
	full := strings.Repeat("x", 1000)
	write(t, name, full)
	daemon := open(t, name, os.O_WRONLY|os.O_APPEND)
	_, err := daemon.WriteString("too much;")
	check(t, err)
	wantFile(t, name, full)
	check(t, os.Truncate(name, 0))
	_, err = daemon.WriteString("next;")
	check(t, errors.Join(err, daemon.Close()))
	wantFile(t, name, "too much;next;")
}

func TestAnOpenWithNoLookupSucceedsBesideAnOlderVersion(t *testing.T) {
	openbug.Expect(t)
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	write(t, b+"/f", "old")
	pinned := pin(t, a+"/f")
	open(t, pinned, os.O_RDONLY)
	write(t, b+"/f", "new")
	if text, err := os.ReadFile(pinned); string(text) != "new" {
		openbug.Shown(t, "it gives %q, %v", text, err)
	}
}
