package load

import (
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/lab/load/report"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// Where there is no /proc, the figures that come from it are zero.

// A meter measures the CPU and memory that a replay takes. It samples the
// nodes, since faults end their processes and start new ones.
type meter struct {
	servers     Servers
	ownCPU      time.Duration
	idle, all   int64 // the machine's ticks
	first, last map[int]time.Duration
	maxRSS      int64
	quit, ended chan struct{}
}

func startMeter(servers Servers) *meter {
	m := &meter{servers: servers, ownCPU: ownCPU(), last: map[int]time.Duration{}, quit: make(chan struct{}), ended: make(chan struct{})}
	m.idle, m.all = machineTicks()
	m.sample()
	m.first, m.last = m.last, map[int]time.Duration{}
	go func() {
		defer close(m.ended)
		for tick := time.Tick(200 * time.Millisecond); ; m.sample() {
			select {
			case <-tick:
			case <-m.quit:
				return
			}
		}
	}()
	return m
}

func (m *meter) sample() {
	if m.servers == nil {
		return
	}
	for _, pid := range m.servers.Pids() {
		dir := "/proc/" + strconv.Itoa(pid)
		if stat := numbersAfter(dir+"/stat", ") "); len(stat) > 12 {
			m.last[pid] = time.Duration(stat[11]+stat[12]) * 10 * time.Millisecond
		}
		m.maxRSS = max(m.maxRSS, kilobytes(dir+"/status", "VmHWM:"))
	}
}

// machineBusy is the part of all CPUs' time that was not idle.
func (m *meter) machineBusy() float64 {
	idle, all := machineTicks()
	if all == m.all {
		return 0
	}
	return 1 - float64(idle-m.idle)/float64(all-m.all)
}

func (m *meter) stop(t *report.Tally) {
	close(m.quit)
	<-m.ended
	m.sample()
	t.ClientCPU, t.MaxNodeRSS = ownCPU()-m.ownCPU, m.maxRSS
	for pid, cpu := range m.last {
		t.ServerCPU += cpu - m.first[pid]
	}
}

func ownCPU() time.Duration {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func machineTicks() (idle, all int64) {
	ticks := numbersAfter("/proc/stat", "cpu ")
	if len(ticks) < 8 {
		return 0, 0
	}
	for _, n := range ticks[:8] {
		all += n
	}
	return ticks[3] + ticks[4], all
}

// numbersAfter returns the fields that follow label on its line of a file,
// with 0 for those that are not numbers.
func numbersAfter(file, label string) (numbers []int64) {
	text, _ := os.ReadFile(file)
	_, rest, _ := strings.Cut(string(text), label)
	line, _, _ := strings.Cut(rest, "\n")
	for field := range strings.FieldsSeq(line) {
		n, _ := strconv.ParseInt(field, 10, 64)
		numbers = append(numbers, n)
	}
	return numbers
}

// kilobytes reads a figure in kB, and returns it in bytes.
func kilobytes(file, label string) int64 {
	if numbers := numbersAfter(file, label); len(numbers) > 0 {
		return numbers[0] << 10
	}
	return 0
}

// roomyHeap collects now, and then as seldom as the machine's memory allows.
// Real users do not share a heap, but here each collection walks the state of
// thousands and delays them all. GOGC and GOMEMLIMIT overrule it.
// That saves memory, by an amount that was not measured, but the collections then count as latency. So set them
// only if the machine would run out. No journal entry is about them; see lab/load/README.md.
func roomyHeap(ops int) (restore func()) {
	runtime.GC()
	free := kilobytes("/proc/meminfo", "MemAvailable:")
	if free == 0 || os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return func() {}
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	room := min(free/3, 32<<30, int64(ops)*32<<10) // a short run needs little
	heap.Warm(int(room))
	// What is live grows too, and the heap must stay within what was warmed.
	stop := heap.Headroom(uint64(room)*5/6, 100)
	limit := debug.SetMemoryLimit(int64(stats.Sys-stats.HeapReleased) + free/2)
	return func() {
		stop()
		debug.SetMemoryLimit(limit)
	}
}
