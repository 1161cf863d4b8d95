//go:build linux

package mounttest

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
)

// startMount runs "forkguard mount" until the test ends, and returns its folder. It must end well.
func startMount(t *testing.T, home string, flags ...string) string {
	t.Helper()
	dir := t.TempDir()
	cmd := exec.Command(clustertest.Build(t), slices.Concat([]string{"mount", "--home", home}, flags, []string{dir})...)
	pipe, stderr, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	cmd.Stderr = stderr
	if err := errors.Join(cmd.Start(), stderr.Close()); err != nil {
		t.Fatal(err)
	}
	reader := bufio.NewReader(pipe)
	first, _ := reader.ReadString('\n')
	rest := make(chan []byte, 1)
	go func() {
		defer pipe.Close()
		log, _ := io.ReadAll(reader)
		rest <- log
	}()
	t.Cleanup(func() {
		err := errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait())
		log := <-rest
		if err != nil || t.Failed() {
			t.Errorf("the mount ended with %v:\n%s", err, log)
		}
	})
	if !strings.Contains(first, "mounted on") {
		t.Fatal(first)
	}
	return dir
}

func TestTools(t *testing.T) {
	NeedFUSE(t)
	if testing.Short() {
		t.Skip("runs other programs")
	}
	NeedTools(t, "git")
	c := clustertest.Up(t, cluster.Options{Nodes: 3, Users: []string{"alice", "bob", "carol"}})
	zstd := Run(t, ".", `go list -m -f '{{.Dir}}' github.com/DataDog/zstd`)
	self, sources := Run(t, "../../..", "pwd"), `"$(go env GOROOT)/src`+PickSize("/text", "")+`/"`
	seconds := PickSize("1", "15")
	// Each fsync stores every touched block anew, so keep them few.
	fio := `fio --rw=randwrite --bsrange=4k-64k --verify=crc32c --verify_state_save=0 ` + PickSize("--size=8m --fsync=64", "--size=128m --fsync=2048")
	tools := map[string]struct{ work, check string }{
		"git": {GitWork(GoRepository(t)), GitCheck},
		"go": {
			`tar -C ` + self + ` -c go.mod go.sum client cmd internal | tar -x; ` + PickSize("", "GOCACHE=$PWD/cache ") + `go build ./cmd/forkguard`,
			`./forkguard --help`,
		},
		"make": {
			`tar -C ` + zstd + ` -c . | tar -x --no-same-permissions; chmod -R u+w .
			make -j4 $(ls ` + PickSize("[de]*.c", "*.[cS]") + ` | sed 's/.$/o/'); ar rcs libzstd.a *.o`,
			`nm libzstd.a | grep ERR_getErrorString`,
		},
		"rsync":  {`rsync -a ` + sources + ` copy`, `test -z "$(rsync -a --checksum --dry-run --itemize-changes ` + sources + ` copy)"`},
		"fio":    {fio + ` --name=plain; ` + fio + ` --name=mapped --ioengine=mmap`, fio + ` --name=plain --verify_only`},
		"dbench": {`dbench -D . -t ` + seconds + ` 4 | tee /dev/stderr | grep Throughput`, `true`},
		"stress-ng": {
			`stress-ng --temp-path . --timeout ` + seconds + ` --verify --hdd-bytes 16m --fallocate-bytes 16m --iomix-bytes 16m --readahead-bytes 16m ` +
				`--dentries 64 --dir-dirs 64 $(printf -- '--%s 1 ' ` + PickSize("", "chdir chown copy-file dirdeep dirmany fallocate fcntl filename fpunch getdent iomix locka lockofd readahead seek symlink ") +
				`access chmod dentry dir flock hdd lockf mknod open rename touch utime xattr)`,
			`true`,
		},
	}
	other := startMount(t, c.Home("carol"))
	for mode, user := range map[string]string{"default": "alice", "build": "bob"} {
		root := startMount(t, c.Home(user), ModeFlags[mode]...)
		for name, tool := range tools {
			t.Run(mode+"/"+name, func(t *testing.T) {
				t.Parallel()
				NeedTools(t, name)
				if name == "make" {
					NeedTools(t, "cc")
				}
				dir := "/" + mode + "-" + name
				if err := os.Mkdir(root+dir, 0o755); err != nil {
					t.Fatal(err)
				}
				Run(t, root+dir, tool.work+"; sync .")
				Run(t, other+dir, tool.check)
			})
		}
	}
}
