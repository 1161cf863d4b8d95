//go:build unix

package cli

import (
	"io/fs"
	"syscall"
)

// dataVariable names the folder that holds the usual home.
const dataVariable = "XDG_DATA_HOME"

func readUmask() fs.FileMode {
	umask := syscall.Umask(0o077) // it cannot be read without being set
	syscall.Umask(umask)
	return fs.FileMode(umask)
}

// The user's terminal.
const (
	keyboardFile = "/dev/tty"
	screenFile   = "/dev/tty"
)
