package load

import (
	"os/exec"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/load/loadtest"
	"forkguard.dev/forkguard/internal/lab/load/target"
	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func freeAddr(t *testing.T) string {
	l, err := loopback.Listen() // others' connections could take a port that the system chose
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	return l.Addr().String()
}

func TestEtcd(t *testing.T) {
	if _, err := exec.LookPath("etcd"); err != nil || testing.Short() {
		skip.Loudly(t, "the load on etcd", "that takes etcd, and no -short")
	}
	addr := freeAddr(t)
	etcd := exec.Command("etcd", "--data-dir", t.TempDir()+"/etcd", "--listen-peer-urls", "http://"+freeAddr(t),
		"--listen-client-urls", "http://"+addr, "--advertise-client-urls", "http://"+addr)
	etcd.Stderr = t.Output()
	if err := etcd.Start(); err != nil {
		t.Fatal(err)
	}
	defer etcd.Wait()
	defer etcd.Process.Kill()
	system := target.Etcd{Addrs: []string{addr}}
	probe, _ := system.Connect(t.Context(), []target.Place{target.Near})
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if _, err := probe[0].Stat(t.Context(), "/"); err == nil {
			break
		}
	}
	r := runOn(t, loadtest.Races{Lines: 3000, Gap: 300 * time.Microsecond}, options(system))
	if wantClean(t, r, 3000); r.Unsupported == 0 {
		t.Fatal("renames of directories were not set apart")
	}
}
