//go:build linux

package kernel

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// The kernel ends a connection when its descriptor is closed, which for a killed process is
// when its last thread has ended. A thread that uses its own process's mount, as a hosted
// command may, waits for its answer even then. So another process must abort the connection.

// watchdogScript aborts on SIGUSR1, and exits when its input ends. It outlasts the signals
// on which a mount stops in good order.
const watchdogScript = `trap '' HUP INT QUIT TERM; trap 'echo 1 >&3; exit' USR1; read -r _`

// abortIfKilled has the connection aborted if this process dies before the kernel has let
// go. It does nothing on a machine that has no shell, or does not let this user abort.
func (c *Conn) abortIfKilled() {
	abort, err := openAbort(c.device)
	if err != nil {
		return
	}
	defer abort.Close()
	runtime.LockOSThread() // The signal is sent when the thread that has started the shell ends.
	defer runtime.UnlockOSThread()
	// Whoever kills all that has this program's name on its command line must not kill it too.
	watchdog := exec.Command("/bin/sh", "-c", watchdogScript, "fuse-watchdog")
	watchdog.Dir = "/"
	watchdog.ExtraFiles = []*os.File{abort}
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGUSR1}
	input, err := watchdog.StdinPipe()
	if err != nil || watchdog.Start() != nil {
		return
	}
	<-c.done
	input.Close()
	_ = watchdog.Wait() // Its status says only that its input has ended.
}

// openAbort opens the file that aborts the connection with a device number. Where the
// control file system is not mounted, root can still reach it without mounting it anywhere.
func openAbort(device uint64) (*os.File, error) {
	name := fmt.Sprintf("%d/abort", unix.Minor(device))
	file, err := os.OpenFile("/sys/fs/fuse/connections/"+name, os.O_WRONLY, 0)
	if err == nil {
		return file, nil
	}
	control, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, err
	}
	defer unix.Close(control)
	if err := unix.FsconfigCreate(control); err != nil {
		return nil, err
	}
	root, err := unix.Fsmount(control, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(root)
	fd, err := unix.Openat(root, name, unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}
