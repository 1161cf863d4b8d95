//go:build linux

package mount_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// protectedKeys makes some changes in the protected directory /keys, and returns an administrator and two mounts.
func protectedKeys(t *testing.T, changes ...client.Change) (admin *client.Client, a, b string) {
	cluster := startCluster(t)
	admin = cluster.Client("alice")
	_, err := admin.Apply(t.Context(), client.Mkdir("/keys", client.Attr{}))
	check(t, err)
	check(t, admin.SetRule(t.Context(), client.Rule{Path: "/keys", Writers: []string{"alice", "bob"}, Protected: true}))
	_, err = admin.Apply(t.Context(), changes...)
	check(t, err)
	return admin, mountAs(t, cluster, "bob", mount.Options{}), mountAs(t, cluster, "carol", mount.Options{})
}

func TestInodeNumbersOutlastAProtection(t *testing.T) {
	none := client.Attr{}
	admin, a, b := protectedKeys(t, client.Mkdir("/keys/d", none), client.Write("/keys/d/put", nil, none), client.Symlink("/keys/d/link", "put", none))
	write(t, a+"/keys/d/written", "key")
	check(t, unix.Setxattr(a+"/keys/d/put", "user.before", nil, 0))
	const numbers = `stat -c '%n %i' d d/*`
	before := run(t, a+"/keys", numbers)

	check(t, admin.RemoveRule(t.Context(), "/keys"))
	check(t, unix.Setxattr(a+"/keys/d/put", "user.after", nil, 0))
	run(t, a, `printf new >keys/d/written; mv keys/d d`)
	if after := run(t, b, numbers); after != before {
		t.Errorf("the numbers were\n%s\nand are now\n%s", before, after)
	}
}

// Attributes that leave no room for the chain stand in for an older release, which did not save it.
func TestAnEntryWithNoRecordOfItsChainKeepsItsInodeNumber(t *testing.T) {
	openbug.Expect(t)
	full := client.Attr{Xattrs: map[string][]byte{"a": make([]byte, client.MaxXattrs-5)}}
	admin, a, b := protectedKeys(t, client.Write("/keys/f", nil, full))
	before := lstat(t, a+"/keys/f").Ino
	check(t, admin.RemoveRule(t.Context(), "/keys"))
	if lstat(t, b+"/keys/f").Ino != before {
		openbug.Shown(t, "the number has changed")
	}
}
