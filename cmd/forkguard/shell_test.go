package main

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
)

// These tests use the program as a script would: real processes, run by a shell.

// A shell runs commands in a folder of its own. In them, alice, bob and carol
// stand for forkguard with that user's home in the cluster "c".
type shell struct {
	*testing.T
	dir, bin string
}

const prelude = `set -euo pipefail
alice() { forkguard --home c/users/alice "$@"; }
bob()   { forkguard --home c/users/bob "$@"; }
carol() { forkguard --home c/users/carol "$@"; }
`

func newShell(t *testing.T) shell {
	t.Parallel()
	s := shell{t, t.TempDir(), t.TempDir()}
	if err := os.Symlink(clustertest.Build(t), filepath.Join(s.bin, "forkguard")); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		specs, _ := filepath.Glob(filepath.Join(s.dir, "*", "cluster.json"))
		for _, spec := range specs {
			if c, err := cluster.Attach(filepath.Dir(spec)); err == nil {
				c.Down()
			}
		}
		exec.Command("chmod", "-R", "u+w", s.dir).Run()
	})
	return s
}

func (s shell) command(ctx context.Context, script string) *exec.Cmd {
	if areGuests() {
		script = guestPrelude + script
	}
	cmd := exec.CommandContext(ctx, "bash", "-c", prelude+script)
	cmd.Dir = s.dir
	cmd.Env = append(os.Environ(), "PATH="+s.bin+":"+os.Getenv("PATH"), "FORKGUARD_HOME=", "XDG_DATA_HOME="+s.dir, "HOST_LOGS="+s.bin)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

// exits runs a script that must end with the given code, and say all of words
// on standard error. It returns the standard output.
func (s shell) exits(code int, script string, words ...string) string {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), 2*time.Minute)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := s.command(ctx, script)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != code {
		s.Fatalf("%s\nended with %v, not code %d:\n%s%s", script, err, code, &stdout, &stderr)
	}
	for _, word := range words {
		if !strings.Contains(stderr.String(), word) {
			s.Fatalf("%s\ndid not say %q:\n%s", script, word, &stderr)
		}
	}
	return stdout.String()
}

func (s shell) ok(script string) string {
	s.Helper()
	return s.exits(0, script)
}

func (s shell) prints(script, want string) {
	s.Helper()
	if got := s.ok(script); got != want {
		s.Fatalf("%s\nprinted %q, not %q", script, got, want)
	}
}

// background starts a script that ends with the test at the latest.
func (s shell) background(script string) *exec.Cmd {
	s.Helper()
	cmd := s.command(s.Context(), script)
	if err := cmd.Start(); err != nil {
		s.Fatal(err)
	}
	s.Cleanup(func() { cmd.Wait() })
	return cmd
}
