// Cpushare holds each of some processes to a percentage of one core, by pausing them, until they have ended.
// So a cluster has about the same small capacity whatever else the machine does.
//
//	cpushare PERCENT PID...
package main

import (
	"context"
	"log"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// saved is how much time a process may save up while it is idle.
const saved = 10 * time.Millisecond

func main() {
	var numbers []int
	for _, arg := range os.Args[1:] {
		n, err := strconv.Atoi(arg)
		if err != nil || n <= 0 {
			log.Fatalf("%q is not a positive number", arg)
		}
		numbers = append(numbers, n)
	}
	if len(numbers) < 2 {
		log.Fatal("usage: cpushare PERCENT PID...")
	}
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGINT, unix.SIGTERM)
	defer stop()
	var all sync.WaitGroup
	for _, pid := range numbers[1:] {
		all.Go(func() { limit(ctx, pid, numbers[0]) })
	}
	all.Wait()
}

func limit(ctx context.Context, pid, percent int) {
	process, err := os.FindProcess(pid)
	if err != nil {
		return
	}
	defer process.Signal(unix.SIGCONT)
	var credit time.Duration
	before, _ := cpuTime(pid)
	for last := time.Now(); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		used, err := cpuTime(pid)
		if err != nil {
			return
		}
		now := time.Now()
		credit = min(credit+now.Sub(last)*time.Duration(percent)/100-(used-before), saved)
		last = now
		before = used
		if credit < 0 {
			process.Signal(unix.SIGSTOP)
			time.Sleep(-credit * 100 / time.Duration(percent))
			process.Signal(unix.SIGCONT)
		}
	}
}

// cpuTime reads the clock that clock_getcpuclockid(3) names.
func cpuTime(pid int) (time.Duration, error) {
	const scheduled = 2
	var t unix.Timespec
	err := unix.ClockGettime(int32(^pid<<3|scheduled), &t)
	return time.Duration(t.Nano()), err
}
