//go:build linux

package kernel

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// The watchdog may be killed with its mount. Whoever waits for the home then does its work.
// See journal/a-killed-mount-hangs-on-its-own-guest.md.

const connectionName = "connection"

// A connection is stored in the home, as JSON.
type connection struct {
	Mount  Process
	Sight  Sight
	Device uint64
	Inode  uint64 // of the file that aborts it. The next mount of any kind may get the same Device.
}

func inodeOf(file *os.File) uint64 {
	var stat unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &stat) // It is open, and in memory.
	return stat.Ino
}

func recordConnection(home string, device uint64, abort *os.File) {
	if home == "" {
		return
	}
	data, _ := json.Marshal(connection{Self(), OwnSight(), device, inodeOf(abort)}) // It has only numbers and strings.
	_ = os.WriteFile(filepath.Join(home, connectionName), data, 0o600)              // The watchdog does not need it.
}

// AbortKilled aborts the connection of a home's mount, if that has been killed and has yet to end.
func AbortKilled(home string) {
	var c connection
	data, _ := os.ReadFile(filepath.Join(home, connectionName)) // Mostly there is none.
	if json.Unmarshal(data, &c) != nil || c.Sight != OwnSight() {
		return
	}
	pending, _ := strconv.ParseUint(Thread(c.Mount.ID).Status()["ShdPnd"], 16, 64)
	if pending&(1<<(unix.SIGKILL-1)) == 0 {
		return
	}
	abort, err := openAbort(c.Device)
	if err != nil {
		return
	}
	defer abort.Close()
	if inodeOf(abort) == c.Inode {
		_, _ = abort.WriteString("1") // If it fails, the wait goes on.
	}
}
