//go:build linux

package mount_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/access/mount"
)

// The tests in this file have two machines work on one tree with the flags for builds.

var forBuilds = mount.Options{Stale: 10 * time.Second, Writeback: true}

func TestEveryPushThatSucceedsIsOnTheBranch(t *testing.T) {
	needTools(t, "git")
	cluster := startCluster(t)
	roots := map[string]string{"alice": mountAs(t, cluster, "alice", forBuilds)}
	clones := t.TempDir()
	run(t, clones, `git init -q --bare -b main `+roots["alice"]+`/shared.git
		git init -q -b main alice; git -C alice commit -q --allow-empty -m first
		git -C alice push -q `+roots["alice"]+`/shared.git main; sync `+roots["alice"]+`; git clone -q alice bob`)
	roots["bob"] = mountAs(t, cluster, "bob", forBuilds)
	run(t, clones, `git ls-remote `+roots["bob"]+`/shared.git`)

	var accepted []string
	for _, user := range []string{"alice", "bob"} {
		run(t, clones+"/"+user, `git commit -q --allow-empty -m `+user)
		push := shell(clones+"/"+user, `git push -q `+roots[user]+`/shared.git main; sync `+roots[user])
		if push.Run() == nil {
			accepted = append(accepted, user)
		}
	}
	branch := run(t, mountAs(t, cluster, "carol", mount.Options{}), `git -C shared.git log --reverse --format=%s main`)
	if got := strings.Fields(branch)[1:]; len(got) == 0 || fmt.Sprint(got) != fmt.Sprint(accepted) {
		t.Fatalf("the pushes of %v succeeded, and the branch has those of %v", accepted, got)
	}
}

func TestLosingARaceForADirectoryDropsNoOtherFile(t *testing.T) {
	cluster := startCluster(t)
	a := mountAs(t, cluster, "alice", forBuilds)
	b := mountAs(t, cluster, "bob", forBuilds)
	run(t, b, "mkdir own; sync .; test ! -e both")
	run(t, a, "mkdir both; sync .")
	wantErr(t, os.Mkdir(b+"/both", 0o755), os.ErrExist)
	run(t, b, "printf kept >own/f; sync .")
	data, _, err := cluster.Client("carol").ReadFile(t.Context(), "/own/f")
	if string(data) != "kept" {
		t.Fatalf("the file holds %q: %v", data, err)
	}
}
