//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A class says how a job shares the machine.
type class int

const (
	timed  class = iota // It runs against the clock, beside others.
	build               // Other jobs wait for it. It starts however busy the machine is.
	filler              // Nothing waits for it, and it gets only the time that is left over.
	wide                // It is timed too, but runs many packages or an S3 store, and so gets the share of several jobs.
	lone                // It measures what a load does to nodes, so it starts once the machine is quiet.
)

// niceness is how far each class yields to the others.
var niceness = map[class]int{filler: 19, wide: -10}

// A job is a command of one stage.
type job struct {
	stage, name string
	class       class
	usual       cost // from .ci/times
	dir         string
	env, args   []string
	files       place
	ownMounts   bool
	// judge gives the verdict. If it is nil, the exit code does, and the job does not count as a test.
	judge func(code int, output string) verdict
	// then returns the jobs that can start once this one has passed.
	then func(output string) []*job
}

func (j *job) String() string { return strings.TrimSpace(j.stage + " " + j.name) }

type cost struct{ wall, cpu time.Duration }

type result struct {
	job     *job
	verdict verdict
	output  string
	cost    cost
	load    string // of the whole machine, while the job ran
}

func (j *job) run(ctx context.Context, work string) result {
	before := readTicks()
	code, output, spent := j.execute(ctx, work)
	r := result{job: j, verdict: passed, output: output, cost: spent, load: describe(before, readTicks())}
	if j.judge != nil {
		r.verdict = j.judge(code, output)
	} else if code != 0 {
		r.verdict = failed
	}
	return r
}

// execute returns -1 for a command that did not start, or that a signal ended.
func (j *job) execute(ctx context.Context, work string) (code int, output string, spent cost) {
	// A pipe would stay open for as long as anything that the job has left behind.
	log, err := os.CreateTemp(work, "log")
	if err != nil {
		return -1, err.Error(), spent
	}
	defer os.Remove(log.Name())
	defer log.Close()

	args := j.args
	if j.class == filler {
		args = append([]string{"nice", "-n", "19"}, args...) // which also keeps its time out of busyCores
	}
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = j.dir, log, log
	cmd.Env = append(cmd.Environ(), j.env...)
	// Linux shares the cores out among sessions first, and then among threads. So a job with
	// hundreds of busy threads cannot starve one that has a lease to renew.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if j.ownMounts {
		// In a shared namespace, another job's unshare would copy this one's mounts, and keep them alive after umount.
		cmd.SysProcAttr.Unshareflags = syscall.CLONE_NEWNS
	}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGTERM) }
	cmd.WaitDelay = 30 * time.Second

	began := time.Now()
	if err := cmd.Start(); err != nil {
		return -1, err.Error(), spent
	}
	weighSession(cmd.Process.Pid, niceness[j.class])
	if err := cmd.Wait(); err != nil {
		fmt.Fprintln(log, err)
	}
	spent = cost{time.Since(began), cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()}
	text, err := os.ReadFile(log.Name())
	if err != nil {
		return -1, err.Error(), spent
	}
	return cmd.ProcessState.ExitCode(), string(text), spent
}

// weighSession makes a session nicer than this process is. Where the kernel refuses, all jobs have equal shares.
func weighSession(leader, nicer int) {
	priority, _ := syscall.Getpriority(syscall.PRIO_PROCESS, 0) // which is 20 less the niceness
	if nice := min(20-priority+nicer, 19); nice != 0 {
		os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", leader), []byte(strconv.Itoa(nice)), 0)
	}
}
