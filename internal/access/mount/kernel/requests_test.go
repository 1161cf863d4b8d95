//go:build linux

package kernel

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// These tests show what Linux keeps from any FUSE file system. If one fails, a row
// of the differences in docs/mount.md may have ceased to be inherent.

// A recorder is a file system with a directory "d" and a file "f", which records its requests.
type recorder struct {
	fuse.RawFileSystem
	conn    *Conn
	trusted atomic.Bool // a probe wants the kernel to keep its name

	mu       sync.Mutex
	requests []string
}

func mountRecorder(t testing.TB) *recorder {
	r := new(recorder)
	r.mountAs(t, r)
	return r
}

// mountAs serves fs, which is r or embeds it.
func (r *recorder) mountAs(t testing.TB, fs fuse.RawFileSystem) {
	skip.Slow(t)
	if os.Geteuid() != 0 || unix.Access("/dev/fuse", unix.W_OK) != nil {
		t.Skip("needs root and /dev/fuse")
	}
	r.RawFileSystem = fuse.NewDefaultRawFileSystem()
	r.conn = NewConn(fs, fuse.MountOptions{Name: "recorder"})
	if err := r.conn.Mount(t.TempDir()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.conn.Unmount() })
}

// record leaves out only the request's number and its thread's.
func (r *recorder) record(h *fuse.InHeader, what string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.requests = append(r.requests, fmt.Sprintf("%s of node %d by %v in %d bytes", what, h.NodeId, h.Owner, h.Length))
}

var (
	recordedNodes = map[string]uint64{"d": 2, "f": 3}
	recordedModes = map[uint64]uint32{1: unix.S_IFDIR | 0o755, 2: unix.S_IFDIR | 0o755, 3: unix.S_IFREG | 0o644}
)

func (r *recorder) Lookup(_ <-chan struct{}, h *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	r.record(h, "lookup "+name)
	out.NodeId = recordedNodes[name]
	if r.trusted.Load() {
		out.SetEntryTimeout(time.Hour)
	}
	out.Attr = fuse.Attr{Mode: recordedModes[out.NodeId], Nlink: 1}
	return fuse.OK
}

func (r *recorder) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	r.record(&in.InHeader, "getattr")
	if IsCaller(proc.Thread(in.Pid)) && in.NodeId != fuse.FUSE_ROOT_ID {
		return fuse.Status(unix.ESTALE)
	}
	out.Attr = fuse.Attr{Mode: recordedModes[in.NodeId], Nlink: 1}
	return fuse.OK
}

func (r *recorder) Open(_ <-chan struct{}, in *fuse.OpenIn, _ *fuse.OpenOut) fuse.Status {
	r.record(&in.InHeader, fmt.Sprint("open ", in.Flags))
	return fuse.OK
}

func (r *recorder) OpenDir(interrupt <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return r.Open(interrupt, in, out)
}

func (r *recorder) Access(_ <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	r.record(&in.InHeader, "access")
	return fuse.OK
}

// requestsOf runs a script, in which $0 is the folder.
func (r *recorder) requestsOf(script string) (requests []string, output string) {
	var text []byte
	requests = r.requestsDuring(func() { text, _ = exec.Command("sh", "-c", script, r.conn.dir).CombinedOutput() })
	return requests, string(text)
}

// requestsDuring makes a call in a new goroutine, and so never on the prober's thread.
func (r *recorder) requestsDuring(call func()) []string {
	r.mu.Lock()
	r.requests = nil
	r.mu.Unlock()
	var calling sync.WaitGroup
	calling.Go(call)
	calling.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.requests
}

func TestALookupDoesNotSayWhatItIsFor(t *testing.T) {
	r := mountRecorder(t)
	for writer, reader := range map[string]string{`: >>"$0/d"`: `test -e "$0/d/f"`, `: >>"$0/f/f"`: `test -e "$0/f"`} {
		ofWriter, refusal := r.requestsOf(writer)
		ofReader, _ := r.requestsOf(reader)
		if refusal == "" || len(ofReader) == 0 || !slices.Equal(ofWriter, ofReader[:1]) {
			t.Errorf("%s ends with %q after %q, and %s makes %q", writer, refusal, ofWriter, reader, ofReader)
		}
	}
}

func TestNoRequestTellsOfACoverInAnotherNamespace(t *testing.T) {
	r := mountRecorder(t)
	requests, output := r.requestsOf(`unshare -m sh -ec 'mount -c --bind /dev/null "$0/f"; test -c "$0/f"; echo covered
		cat /proc/` + fmt.Sprint(os.Getpid()) + `/mountinfo' "$0"`)
	if !strings.HasPrefix(output, "covered") || strings.Contains(output, r.conn.dir+"/f") {
		t.Fatalf("while the cover stood, the script and this process's table said %s", output)
	}
	ofStat, _ := r.requestsOf(`test -e "$0/f"`)
	for _, request := range requests {
		if !slices.Contains(ofStat, request) {
			t.Errorf("mounting has made the request %q, which a stat does not", request)
		}
	}
}
