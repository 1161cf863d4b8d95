//go:build linux

package main

import (
	"fmt"
	"os"
	"strings"
)

type load struct {
	busyCores     float64 // over about the last half second, without niced processes
	stolenCores   float64 // by the host. That comes in bursts, so this rises at once and falls over half a minute.
	shortOfMemory bool
}

// ticks are the first line of /proc/stat: how long all cores together have spent on each kind of work.
type ticks struct{ user, nice, system, idle, disk, irq, softIRQ, stolen float64 }

func (t ticks) kernel() float64 { return t.system + t.irq + t.softIRQ }
func (t ticks) all() float64    { return t.user + t.nice + t.kernel() + t.idle + t.disk + t.stolen }

// A meter follows the machine's load.
type meter struct {
	cores            float64
	load             load
	stolenNow        float64
	last, summarized ticks
}

func readTicks() (t ticks) {
	stat, _ := os.ReadFile("/proc/stat")
	fmt.Sscanf(string(stat), "cpu %f %f %f %f %f %f %f %f", &t.user, &t.nice, &t.system, &t.idle, &t.disk, &t.irq, &t.softIRQ, &t.stolen)
	return t
}

// add takes ten samples a second.
func (m *meter) add(t ticks) {
	if m.last == (ticks{}) {
		m.summarized = t
	} else if passed := t.all() - m.last.all(); passed > 0 {
		busy := (t.user + t.kernel() - m.last.user - m.last.kernel()) / passed * m.cores
		stolen := (t.stolen - m.last.stolen) / passed * m.cores
		m.load.busyCores += (busy - m.load.busyCores) / 4
		m.stolenNow += (stolen - m.stolenNow) / 4
		m.load.stolenCores = max(m.stolenNow, m.load.stolenCores*(1-1.0/300))
	}
	m.last = t
}

func (m *meter) sample() {
	m.add(readTicks())
	var total, free, available int64
	memory, _ := os.ReadFile("/proc/meminfo")
	fmt.Sscanf(strings.Join(strings.Fields(string(memory)), " "), "MemTotal: %d kB MemFree: %d kB MemAvailable: %d", &total, &free, &available)
	m.load.shortOfMemory = available < total/8
}

// summary describes the load since the last summary.
func (m *meter) summary() string {
	text := describe(m.summarized, m.last)
	m.summarized = m.last
	if m.load.shortOfMemory {
		text += "; memory is short"
	}
	return text
}

// describe says how the cores spent the time from a to b.
func describe(a, b ticks) string {
	percent := 100 / max(b.all()-a.all(), 1)
	return fmt.Sprintf("%.0f%% programs, %.0f%% kernel, %.0f%% niced, %.0f%% stolen, %.0f%% waiting for the disk, %.0f%% idle", percent*(b.user-a.user),
		percent*(b.kernel()-a.kernel()), percent*(b.nice-a.nice), percent*(b.stolen-a.stolen), percent*(b.disk-a.disk), percent*(b.idle-a.idle))
}
