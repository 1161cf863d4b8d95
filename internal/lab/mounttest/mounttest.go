//go:build linux

// Package mounttest has what tests need to run other programs on a mount.
//
// Its own test runs compilers, git and benchmarks there. That takes as much CPU as all
// tests of package mount together, so here it has a time limit of go test to itself.
package mounttest

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// Full is the flag for long runs.
// It adds large trees, and the test of the mount's memory; no gain was measured. It is off because those take too
// long for CI. Give it after a change to the mount's caches or queues. No journal entry is about it; see
// docs/mount.md.
var Full = flag.Bool("full", false, "give the tests thousands of files and more time")

// ModeFlags are the flags of a mount in each mode that real tools are run in.
var ModeFlags = map[string][]string{"default": nil, "build": {"--stale=2s", "--writeback"}}

// whyNoFUSE returns nil if this user can mount.
var whyNoFUSE = sync.OnceValue(func() error {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer device.Close()
	if os.Geteuid() != 0 {
		_, err = exec.LookPath("fusermount3")
		return err
	}
	dir, err := os.MkdirTemp("", "fuse")
	if err != nil {
		return err
	}
	defer os.Remove(dir)
	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", device.Fd())
	if err := syscall.Mount("probe", dir, "fuse", 0, options); err != nil {
		return fmt.Errorf("mount: %w", err)
	}
	return syscall.Unmount(dir, syscall.MNT_DETACH)
})

// CannotRun skips a test. With FORKGUARD_NO_SKIP set, as in CI, it fails instead.
// That keeps the mount from going untested unnoticed; no gain was measured. It is off so that "go test" passes
// without FUSE or the tools. Set it wherever those should be present. No journal entry is about it; see "Testing
// the mount" in lab/README.md.
func CannotRun(t *testing.T, why any) {
	t.Helper()
	if os.Getenv("FORKGUARD_NO_SKIP") != "" {
		t.Fatal(why)
	}
	skip.Loudly(t, "the mount", why)
}

// NeedFUSE puts a test in the slow tier. There it ends it, as CannotRun does, unless this user can mount.
func NeedFUSE(t *testing.T) {
	t.Helper()
	skip.Slow(t)
	if err := whyNoFUSE(); err != nil {
		CannotRun(t, fmt.Sprint("FUSE is not usable: ", err))
	}
}

// Shell returns a command that runs a script in dir.
func Shell(dir, script string) *exec.Cmd {
	cmd := exec.Command("bash", "-euo", "pipefail", "-c", `cd "$0"; `+script, dir)
	cmd.Env = append(os.Environ(), "GIT_CONFIG_GLOBAL=/dev/null", "GIT_AUTHOR_NAME=a", "GIT_COMMITTER_NAME=a",
		"GIT_CONFIG_COUNT=2", "GIT_CONFIG_KEY_0=gc.auto", "GIT_CONFIG_VALUE_0=0", "GIT_CONFIG_KEY_1=maintenance.auto", "GIT_CONFIG_VALUE_1=false",
		"EMAIL=a@example.com", "GOFLAGS=-buildvcs=false")
	return cmd
}

// Run runs a script in dir, which must succeed, and returns its output.
func Run(t *testing.T, dir, script string) string {
	t.Helper()
	out, err := Shell(dir, script).CombinedOutput()
	if err != nil {
		t.Fatalf("%s\n%v:\n%s", script, err, out[max(0, len(out)-4000):])
	}
	return strings.TrimSpace(string(out))
}

// NeedTools ends a test, as CannotRun does, unless some programs are installed.
func NeedTools(t *testing.T, names ...string) {
	for _, name := range names {
		if _, err := exec.LookPath(name); err != nil {
			CannotRun(t, err)
		}
	}
}

// GoRepository returns a git repository of part of Go's sources, or all with -full.
func GoRepository(t *testing.T) string {
	NeedTools(t, "git")
	dir := t.TempDir()
	Run(t, dir, `cp -r --no-preserve=mode "$(go env GOROOT)/src`+PickSize("/text", "")+`/." .; rm -rf cmd; git init -q -b main; git add .; git commit -qm sources; git gc -q`)
	return dir
}

// GitWork returns a script that clones a repository and works in the clone.
func GitWork(repository string) string {
	return `git clone -q ` + repository + ` repo; cd repo
		git checkout -qb topic
		for f in $(git ls-files | sed -n '1~4p' | sed -n 1,3p); do echo topic >>$f; git commit -qam "change $f"; done
		git checkout -q main; echo main >new; git add new; git commit -qm new
		git checkout -q topic; git rebase -q main; git gc -q; git fsck --full --strict; sync .`
}

// GitCheck is a script that checks what GitWork has left.
const GitCheck = `cd repo; git fsck --full --strict; test -z "$(git status --porcelain)"; test $(git rev-list --count topic) = 5; sync .`

// PickSize returns large with -full, and otherwise small.
func PickSize[T any](small, large T) T {
	if *Full {
		return large
	}
	return small
}
