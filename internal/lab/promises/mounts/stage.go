//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A machine is one user's device, with a mount.
type machine struct {
	Name       string
	Stale      time.Duration
	Writeback  bool
	AllowOther bool
}

var (
	machines = []machine{
		{Name: "plain"},
		{Name: "shared", AllowOther: true},
		{Name: "stale", Stale: 2 * time.Second},
		{Name: "deferring", Writeback: true},
		{Name: "build", Stale: 2 * time.Second, Writeback: true},
	}
	// admin suffers no fault. It prepares the tree, and looks at what is left of it.
	admin = machine{Name: "admin"}
	// watcher has no mount. It runs the command watch.
	watcher = machine{Name: "watcher"}
)

func machineNamed(name string) machine {
	for _, m := range machines {
		if m.Name == name {
			return m
		}
	}
	return machine{Name: name}
}

func (m machine) flags() (flags []string) {
	if m.Stale > 0 {
		flags = append(flags, "--stale", m.Stale.String())
	}
	if m.Writeback {
		flags = append(flags, "--writeback")
	}
	if m.AllowOther {
		flags = append(flags, "--allow-other")
	}
	return flags
}

// A site says where a run keeps everything. Workers are told it too.
type site struct{ Program, Dir string }

func (s site) cluster() string         { return filepath.Join(s.Dir, "cluster") }
func (s site) home(m machine) string   { return filepath.Join(s.cluster(), "users", m.Name) }
func (s site) folder(m machine) string { return filepath.Join(s.Dir, "mnt", m.Name) }
func (s site) log(name string) string  { return filepath.Join(s.Dir, "logs", name) }
func (s site) calmFile() string        { return filepath.Join(s.Dir, "calm") }
func (s site) stopFile() string        { return filepath.Join(s.Dir, "stop") }

// forkguard runs a command on a machine's home.
func (s site) forkguard(m machine, input string, args ...string) (string, error) {
	return command(s.Dir, input, s.Program, append([]string{"--home", s.home(m)}, args...)...)
}

func (s site) dev(args ...string) (string, error) {
	return command(s.Dir, "", s.Program, append([]string{"dev"}, args...)...)
}

// command runs a program in dir, or in the working directory if that is empty.
func command(dir, input, program string, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Stdin, cmd.Stdout, cmd.Stderr = dir, strings.NewReader(input), &stdout, &stderr
	if err := cmd.Run(); err != nil {
		return stdout.String(), fmt.Errorf("%s: %w: %s", filepath.Base(program), err, strings.Join(strings.Fields(stderr.String()), " "))
	}
	return stdout.String(), nil
}

// enter makes a machine's mount the working directory, and reports whether there is one.
// Relative paths then fail if the mount dies, and never reach the folder beneath it.
func (s site) enter(m machine) bool {
	var here, outside syscall.Stat_t
	return syscall.Chdir(s.folder(m)) == nil && syscall.Stat(".", &here) == nil &&
		syscall.Stat(s.Dir, &outside) == nil && here.Dev != outside.Dev
}

// signalMount sends a signal to the process of a machine's mount.
func (s site) signalMount(m machine, signal syscall.Signal) {
	text, _ := os.ReadFile(s.log(m.Name + ".pid"))
	pid, _ := strconv.Atoi(string(text))
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	if bytes.Contains(line, []byte(s.folder(m))) { // The number may be another process's by now.
		syscall.Kill(pid, signal)
	}
}

// A stage is a cluster, with the processes that run beside it.
type stage struct {
	site
	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	starts  int
	crashes []string
}

func newStage(program string) (*stage, error) {
	program, err := filepath.Abs(program)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "mounts.")
	if err != nil {
		return nil, err
	}
	s := &stage{site: site{Program: program, Dir: dir}}
	s.life, s.end = context.WithCancel(context.Background())
	return s, os.Mkdir(s.log(""), 0o755)
}

func (s *stage) start(chosen []workload) error {
	users := []string{admin.Name, watcher.Name, leaver.Name, cramped.Name, lapsing.Name, rival.Name}
	for _, m := range machines {
		users = append(users, m.Name)
	}
	if _, err := s.dev("up", s.cluster(), "--users", strings.Join(users, ",")); err != nil {
		return err
	}
	if err := s.mount(admin); err != nil {
		return err
	}
	for _, w := range chosen {
		if err := w.prepare(s); err != nil {
			return fmt.Errorf("preparing %s: %w", w.name, err)
		}
	}
	for _, m := range machines {
		if err := s.mount(m); err != nil {
			return err
		}
	}
	return os.Chdir(s.Dir)
}

// mount keeps a machine mounted until the stage closes, and enters the mount. Each start
// has a new folder, so that no program goes from a dead mount to the next without noticing.
func (s *stage) mount(m machine) error {
	plugged := make(chan error, 1)
	s.running.Go(func() {
		if m.Writeback {
			plugged <- s.plugIn(m)
		}
		close(plugged)
		for i := 0; s.life.Err() == nil; i++ {
			folder := fmt.Sprint(s.folder(m), ".", i)
			os.MkdirAll(folder, 0o755)
			os.Remove(s.folder(m))
			os.Symlink(folder, s.folder(m))
			s.serve(m, append([]string{"mount", folder}, m.flags()...)...)
			sleep(s.life, 200*time.Millisecond)
		}
	})
	if err := <-plugged; err != nil {
		return err
	}
	if !await(func() bool { return s.enter(m) }) {
		return fmt.Errorf("%s did not mount", m.Name)
	}
	return nil
}

// serve runs a command that should end only when it is killed.
func (s *stage) serve(m machine, args ...string) {
	log, err := os.OpenFile(s.log(m.Name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		panic(err)
	}
	defer log.Close()
	cmd := exec.CommandContext(s.life, s.Program, append([]string{"--home", s.home(m), "--timeout", patience.String()}, args...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.Dir, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	s.mu.Lock()
	s.starts++
	s.mu.Unlock()
	if err = cmd.Start(); err == nil {
		os.WriteFile(s.log(m.Name+".pid"), []byte(strconv.Itoa(cmd.Process.Pid)), 0o644)
		err = cmd.Wait()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.life.Err() == nil && (err == nil || err.Error() != "signal: killed") {
		s.crashes = append(s.crashes, fmt.Sprintf("%s on %s ended by itself at %v: %v", args[0], m.Name, now(), err))
	}
}

// close stops everything. What it keeps is all but the nodes' data and the caches.
func (s *stage) close(keep bool) {
	os.Chdir("/")
	s.end()
	s.running.Wait()
	mnt := filepath.Dir(s.folder(admin))
	folders, _ := os.ReadDir(mnt)
	for _, entry := range folders {
		if folder := filepath.Join(mnt, entry.Name()); entry.IsDir() && syscall.Unmount(folder, syscall.MNT_DETACH) != nil {
			exec.Command("fusermount3", "-u", "-z", folder).Run()
		}
	}
	s.dev("down", s.cluster())
	syscall.Unmount(s.home(cramped), syscall.MNT_DETACH)
	if keep {
		data, _ := filepath.Glob(filepath.Join(s.cluster(), "nodes", "*", "data"))
		caches, _ := filepath.Glob(filepath.Join(s.cluster(), "users", "*", "cache"))
		for _, large := range append(data, caches...) {
			os.RemoveAll(large)
		}
		fmt.Println("the record and the logs are in", s.Dir)
	} else {
		os.RemoveAll(s.Dir)
	}
}

// await reports whether something comes true within patience.
func await(done func() bool) bool {
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}
