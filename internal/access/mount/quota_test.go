//go:build linux

package mount_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
)

func TestAQuotaGivesEDQUOTAndShowsInDf(t *testing.T) {
	cluster := startCluster(t)
	root := mountAs(t, cluster, "bob", mount.Options{})
	check(t, os.MkdirAll(root+"/q/sub", 0o755))
	check(t, cluster.Client("alice").SetQuotas(t.Context(), client.Usage{Bytes: 1 << 20, Files: 4}, "/q"))
	quarter := strings.Repeat("x", 1<<18)
	write(t, root+"/q/f", quarter)

	var inside, outside unix.Statfs_t
	check(t, unix.Statfs(root+"/q/sub", &inside))
	check(t, unix.Statfs(root, &outside))
	unit := uint64(inside.Frsize)
	if inside.Blocks*unit != 1<<20 || inside.Bavail*unit != 3<<18 || inside.Files != 4 || inside.Ffree != 2 {
		t.Errorf("inside the quota: %+v", inside)
	}
	if outside.Blocks == inside.Blocks || outside.Files != 0 {
		t.Errorf("outside the quota: %+v", outside)
	}

	f := open(t, root+"/q/f", os.O_WRONLY|os.O_APPEND)
	_, err := f.Write(make([]byte, 1<<20))
	wantErr(t, errors.Join(err, f.Close()), unix.EDQUOT)
	wantFile(t, root+"/q/f", quarter)
	wantErr(t, os.WriteFile(root+"/q/f", make([]byte, 2<<20), 0o644), unix.EDQUOT)
	wantFile(t, root+"/q/f", quarter)
	write(t, root+"/large", strings.Repeat(quarter, 4))
	wantErr(t, os.Rename(root+"/large", root+"/q/large"), unix.EDQUOT)
	check(t, os.MkdirAll(root+"/q/a/b", 0o755))
	wantErr(t, os.Mkdir(root+"/q/c", 0o755), unix.EDQUOT)
	check(t, os.Remove(root+"/q/f"))
	check(t, os.Rename(root+"/large", root+"/q/large"))
}

func TestWritebackReportsAQuotaAndThenDefersNothing(t *testing.T) {
	cluster := startCluster(t)
	check(t, cluster.Client("alice").SetQuotas(t.Context(), client.Usage{Bytes: 100}, "bob"))
	root := mountAs(t, cluster, "bob", mount.Options{Writeback: true})
	check(t, os.Mkdir(root+"/d", 0o755))
	for i := range 20 {
		write(t, fmt.Sprint(root, "/d/", i), "x")
	}
	err := os.WriteFile(root+"/d/large", make([]byte, 101), 0o644)
	wantErr(t, errors.Join(err, fsync(root+"/d")), unix.EDQUOT)
	wantErr(t, os.WriteFile(root+"/d/second", make([]byte, 101), 0o644), unix.EDQUOT)
	if data, _, err := cluster.Client("alice").ReadFile(t.Context(), "/d/19"); string(data) != "x" {
		t.Fatalf("a file that fits has %q, %v", data, err)
	}
}
