//go:build linux

package kernel

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/sys/proc"
)

// The kernel ends a connection when its descriptor is closed, which for a killed process is
// when its last thread has ended. A thread that uses its own process's mount, as a hosted
// command may, waits for its answer even then. So another process must abort the connection.

// watchdogName is the whole command line of that process, which is a copy of this program.
// Whoever kills all that has the program's name there must not kill it too.
const watchdogName = "fuse-watchdog"

// The watchdog aborts on SIGUSR1, and exits when its input ends.
func init() {
	if len(os.Args) != 1 || os.Args[0] != watchdogName {
		return
	}
	signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM) // A mount stops in good order on those.
	died := make(chan os.Signal, 1)
	signal.Notify(died, syscall.SIGUSR1)
	os.Stdout.Close()
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	}()
	<-died
	_, _ = os.NewFile(3, "abort").WriteString("1") // Nobody is left to hear of a failure.
	os.Exit(0)
}

// AbortIfKilled has the connection aborted if this process dies before the kernel has let go. It must come
// before this process uses its own mount. It does nothing on a machine that does not let this user abort.
func (c *Conn) AbortIfKilled(home string) {
	c.watchdog.Do(func() {
		ready := make(chan struct{})
		go c.runWatchdog(home, sync.OnceFunc(func() { close(ready) }))
		<-ready
	})
}

func (c *Conn) runWatchdog(home string, ready func()) {
	defer ready()
	abort, err := openAbort(c.device)
	if err != nil {
		return
	}
	defer abort.Close()
	runtime.LockOSThread() // The signal is sent when the thread that has started the process ends.
	defer runtime.UnlockOSThread()
	record := connection{Boot: proc.OwnSight().Boot, Device: c.device, Inode: inodeOf(abort)}
	if withdraw, err := recordConnection(home, record); err == nil { // The watchdog does not need it.
		defer withdraw()
	}
	if stop, err := startWatchdog(abort); err == nil {
		defer stop()
	}
	ready()
	<-c.done
}

func startWatchdog(abort *os.File) (stop func(), err error) {
	watchdog := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{watchdogName}, Dir: "/", ExtraFiles: []*os.File{abort},
		SysProcAttr: &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGUSR1},
	}
	input, inputErr := watchdog.StdinPipe()
	output, outputErr := watchdog.StdoutPipe()
	if err := cmp.Or(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := watchdog.Start(); err != nil {
		return nil, err
	}
	_, _ = io.Copy(io.Discard, output) // It closes that once it is waiting for the signal.
	return func() {
		input.Close()
		_ = watchdog.Wait() // Its status says only that its input has ended.
	}, nil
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
