package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"forkguard.dev/forkguard/internal/sys/durable"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// neverRanName is a file beside the key, from when that is made until the node first has voters.
// Nothing else shows that a node with no data has lost none.
//
// A folder can be copied, so for a founder the file stands for the operator's act that wrote it, and no more:
// it counts only as that very file, in that boot of the machine, for beginWithin, and once. See journal/founding-is-an-act.md.
const neverRanName = "never-ran"

const beginWithin = 7 * 24 * time.Hour

func neverRanText(path string) string { return fmt.Sprintln(fileid.Boot(), fileid.Of(path)) }

// writeNeverRan writes in place, since the text is about the file. One that is cut short counts for nothing.
func writeNeverRan(dir string) error {
	path := filepath.Join(dir, neverRanName)
	if err := removeNeverRan(dir); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644) // root may write it for the node's account
	if err != nil {
		return err
	}
	_, err = f.WriteString(neverRanText(path))
	return errors.Join(err, f.Sync(), f.Close(), durable.SyncDir(dir))
}

func removeNeverRan(dir string) error {
	path := filepath.Join(dir, neverRanName)
	if wasToldToBegin(dir) {
		noteSpent(neverRanText(path))
	}
	_ = os.Truncate(path, 0) // for a backup that is made of hard links. The file may be gone, or another account's
	return os.RemoveAll(path)
}

// wasToldToBegin reports whether the file in dir is the operator's own, recent word.
func wasToldToBegin(dir string) bool {
	path := filepath.Join(dir, neverRanName)
	info, err := os.Stat(path)
	if err != nil || time.Since(info.ModTime()).Abs() > beginWithin {
		return false
	}
	text, err := os.ReadFile(path)
	return err == nil && string(text) == neverRanText(path) && !isSpent(string(text))
}

// Begin gives the operator's word that the node whose key is in dir has had no part in any history,
// so that it may found one. A node that is running notices by itself.
func Begin(dir string) error {
	if _, err := ReadKey(filepath.Join(dir, "key")); err != nil {
		return err
	}
	var saved membershipRecord
	data, err := os.ReadFile(filepath.Join(dir, membershipName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case unseal(data, &saved) != nil || len(saved.voters) > 0:
		return fmt.Errorf("the node in %s has worked before, so it begins no history; give it its data, the other nodes or a backup (see ForkguardNoLeader in docs/operating.md)", dir)
	}
	return writeNeverRan(dir)
}

// distrustCopy is for a founder, which may begin a history only on its operator's word.
func (m *membership) distrustCopy() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.neverRan = m.neverRan && wasToldToBegin(filepath.Dir(m.path))
}

// hasJustBeenToldToBegin reports whether Begin was called since the node started.
func (m *membership) hasJustBeenToldToBegin() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.neverRan && len(m.saved.voters) == 0 && wasToldToBegin(filepath.Dir(m.path))
}
