//go:build linux

package main

import (
	"fmt"
	"os"
	"runtime"
	"strings"
)

type load struct {
	busyCores     float64 // over about the last half second, without niced processes
	shortOfMemory bool
}

// ticks are the first line of /proc/stat: how long all cores together have spent on each kind of work.
type ticks struct{ user, nice, system, idle, disk, irq, softIRQ, stolen float64 }

func (t ticks) kernel() float64 { return t.system + t.irq + t.softIRQ }
func (t ticks) all() float64    { return t.user + t.nice + t.kernel() + t.idle + t.disk + t.stolen }

// A meter follows the machine's load.
type meter struct {
	load             load
	last, summarized ticks
}

func (m *meter) sample() {
	var t ticks
	stat, _ := os.ReadFile("/proc/stat")
	fmt.Sscanf(string(stat), "cpu %f %f %f %f %f %f %f %f", &t.user, &t.nice, &t.system, &t.idle, &t.disk, &t.irq, &t.softIRQ, &t.stolen)
	if m.last == (ticks{}) {
		m.summarized = t
	} else if passed := t.all() - m.last.all(); passed > 0 {
		busy := (t.user + t.kernel() + t.stolen - m.last.user - m.last.kernel() - m.last.stolen) / passed
		m.load.busyCores += (busy*float64(runtime.NumCPU()) - m.load.busyCores) / 4
	}
	m.last = t

	var total, free, available int64
	memory, _ := os.ReadFile("/proc/meminfo")
	fmt.Sscanf(strings.Join(strings.Fields(string(memory)), " "), "MemTotal: %d kB MemFree: %d kB MemAvailable: %d", &total, &free, &available)
	m.load.shortOfMemory = available < total/8
}

// summary describes the load since the last summary.
func (m *meter) summary() string {
	a, b := m.summarized, m.last
	m.summarized = b
	percent := 100 / (b.all() - a.all())
	text := fmt.Sprintf("%.0f%% programs, %.0f%% kernel, %.0f%% niced, %.0f%% stolen, %.0f%% waiting for the disk, %.0f%% idle", percent*(b.user-a.user),
		percent*(b.kernel()-a.kernel()), percent*(b.nice-a.nice), percent*(b.stolen-a.stolen), percent*(b.disk-a.disk), percent*(b.idle-a.idle))
	if m.load.shortOfMemory {
		text += "; memory is short"
	}
	return text
}
