//go:build linux

package client_test

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// Shells and many programs do not check close, and nobody can check a save that is deferred.
func TestAMountRefusesAtOpenToWriteUnderAKeyThatWasKeptBack(t *testing.T) {
	s := stealKey(t)
	planted := secret.New()
	id := format.KeyID(len(s.policy.Keys))
	s.amend(format.Edits{Keys: []format.ZoneKey{planted.PolicyRecord(id, privateZone, s.stolen)}}, must(planted.Grant(id, &s.policy.Devices[2])))
	carol := as(t, s.Cluster, "carol")
	must(carol.FreshPolicy(carol.ctx))
	if carol.Permits(carol.ctx, "/keys/new") {
		t.Error("a save there may be deferred")
	}

	root := t.TempDir()
	log := must(os.Create(filepath.Join(t.TempDir(), "log")))
	defer log.Close()
	m, err := mount.Start(carol.Client, root, mount.Options{TempDir: t.TempDir(), Logger: slog.New(slog.NewTextHandler(log, nil))})
	if err != nil {
		skip.Loudly(t, "the mount", err)
	}
	defer m.Close(context.Background())
	for _, name := range []string{"/keys/new", "/keys/old"} {
		fd, err := syscall.Open(root+name, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_CLOEXEC, 0o600)
		if err == nil {
			syscall.Close(fd)
		}
		if !errors.Is(err, syscall.EACCES) {
			t.Errorf("opening %s gives %v", name, err)
		}
	}
	if said := string(must(os.ReadFile(log.Name()))); !strings.Contains(said, "has kept key") {
		t.Errorf("the log says %q", said)
	}
}
