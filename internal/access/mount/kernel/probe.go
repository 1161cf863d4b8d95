//go:build linux

package kernel

import (
	"path"

	"golang.org/x/sys/unix"
)

// A walk that may use only the kernel's cache, and cross no mount, gives up at a name on which something is
// mounted in any namespace: see __follow_mount_rcu in fs/namei.c. That takes Linux 5.12, and no privilege.

// ownProber is not ownCaller, whose calls can wait for a lookup that needs a probe.
var ownProber = newCaller()

// IsProber reports whether a request comes from [Conn.Probe].
func (t Thread) IsProber() bool {
	c, err := ownProber()
	return err == nil && t == c.thread
}

const (
	probeTries = 16
	// probeRefusals in a row show a cover. Any mount on this machine can cause one.
	probeRefusals = 4
)

// Probe reports whether something is mounted on a path of this file system in another namespace. The file system must answer
// the prober's lookups with the nodes that the kernel has. From trust(true) to trust(false), it must let the kernel keep the
// last name and its directory's attributes. It must refuse the attributes of that name's node with ESTALE, on which the kernel
// looks the name up again. In between, every thread's walk takes that name with no lookup.
func (c *Conn) Probe(at string, trust func(bool)) (covered bool, err error) {
	err = c.callInRoot(ownProber, func(root int) error {
		trust(true)
		parent, name := path.Split(at)
		dir, err := openPath(root, "."+parent, unix.RESOLVE_NO_XDEV)
		if err != nil {
			trust(false)
			return err
		}
		defer unix.Close(dir)
		covered, err = stopsCachedWalks(dir, name)
		trust(false)
		_ = unix.Statx(dir, name, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, new(unix.Statx_t))
		return err
	})
	return covered, err
}

func stopsCachedWalks(dir int, name string) (bool, error) {
	refusals := 0
	for range probeTries {
		if err := walk(dir, name, unix.RESOLVE_NO_XDEV); err != nil {
			return false, err
		}
		if err := walk(dir, name, unix.RESOLVE_NO_XDEV|resolveCached); err != unix.EAGAIN {
			return false, err
		}
		if walk(dir, name, resolveCached) != nil {
			refusals = 0 // The kernel has ceased to trust the name.
		} else if refusals++; refusals == probeRefusals {
			return true, nil
		}
	}
	return false, unix.EAGAIN
}

// resolveCached is RESOLVE_CACHED, which package unix lacks.
const resolveCached = 0x20
