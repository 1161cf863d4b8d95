//go:build linux

package kernel

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/sys/proc"
)

// This test shows a probe that no stat can slip past, and a part of its price. The mount does not use it.
// See journal/reading-the-mount-tables-of-containers.md.

// A swapper is a recorder that can have the kernel swap "f" with a stand-in, whose name is "hidden".
type swapper struct {
	recorder
	swapped  atomic.Bool
	swapping sync.RWMutex  // holds back the lookups of other threads
	held     chan struct{} // says that one has come
}

const standIn = 4

func (s *swapper) Lookup(interrupt <-chan struct{}, h *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if !IsCaller(proc.Thread(h.Pid)) && s.swapped.Load() {
		s.held <- struct{}{}
		s.swapping.RLock()
		defer s.swapping.RUnlock()
	}
	status := s.recorder.Lookup(interrupt, h, "f", out)
	if (name == "f") == s.swapped.Load() {
		out.NodeId = standIn
	}
	return status
}

func (s *swapper) Rename(<-chan struct{}, *fuse.RenameIn, string, string) fuse.Status {
	s.swapped.Store(!s.swapped.Load())
	return fuse.OK
}

func (s *swapper) whileSwapped(t *testing.T, call func()) {
	swap := func(root int) error { return unix.Renameat2(root, "f", root, "hidden", unix.RENAME_EXCHANGE) }
	s.swapping.Lock()
	defer s.swapping.Unlock()
	check(t, s.conn.callInRoot(swap))
	call()
	check(t, s.conn.callInRoot(swap))
}

func TestAProbeUnderAHiddenNameMisleadsWatchersButNoStat(t *testing.T) {
	s := &swapper{held: make(chan struct{}, 1)}
	s.mountAs(t, s)
	link := fmt.Sprint("/proc/self/fd/", s.openFile(t).Fd())
	watcher, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	check(t, err)
	defer unix.Close(watcher)
	_, err = unix.InotifyAddWatch(watcher, s.conn.dir, unix.IN_MOVE)
	check(t, err)
	for _, want := range []bool{false, true} {
		if want {
			s.coverElsewhere(t)
		}
		stat := make(chan error, 1)
		s.whileSwapped(t, func() {
			got, err := s.probe("hidden", func(trusted bool) {
				if !trusted {
					go func() { _, err := os.Stat(s.conn.dir + "/f"); stat <- err }()
					select {
					case <-s.held:
					case err := <-stat:
						t.Error("a stat has passed with no lookup")
						stat <- err
					}
				}
				s.trusted.Store(trusted)
			})
			check(t, err)
			if got != want {
				t.Errorf("the probe gives %v, want %v", got, want)
			}
			if path, err := os.Readlink(link); path != s.conn.dir+"/hidden" {
				t.Errorf("the descriptor's path is %q, %v", path, err)
			}
		})
		check(t, <-stat)
		if _, err := unix.Read(watcher, make([]byte, 4096)); err != nil {
			t.Errorf("the watcher is told of no rename: %v", err)
		}
	}
}
