//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"syscall"
	"time"
)

// appends has every machine append lines to a log, and read it. They race to create a
// new log now and then.
var appends = workload{
	name:    "appends",
	prepare: func(*stage) error { return makeDirs("appends") },
	copies:  func(machine) int { return 1 },
	round: func(w *worker) {
		w.rest(150 * time.Millisecond)
		if log := currentLog("appends", 3*time.Second); w.oneIn(3) {
			readLog(w, log)
		} else {
			appendLine(w, log)
		}
	},
	judge: func(j *judge, record []event) { judgeLogs(j, record, "appends") },
}

// follow is the same, with programs that keep the log open as tail -f does.
var follow = workload{
	name:    "follow",
	prepare: func(*stage) error { return makeDirs("follow") },
	copies:  func(machine) int { return 2 },
	round: func(w *worker) {
		w.rest(400 * time.Millisecond)
		if log := currentLog("follow", followedFor); strings.HasSuffix(w.Name, "0") {
			appendLine(w, log)
		} else {
			followLog(w, log)
		}
	},
	judge: func(j *judge, record []event) { judgeLogs(j, record, "tail -f") },
}

// daemons is the same, with programs that keep the log open for appending. They open it one
// after another, between other machines' lines, and then one machine goes on alone, which
// earns it a lease under --writeback.
var daemons = workload{
	name:    "daemons",
	prepare: func(*stage) error { return makeDirs("daemons") },
	copies: func(m machine) int {
		if m.Writeback && m.Stale == 0 {
			return 4
		}
		return 1
	},
	round: keepAppending,
	judge: func(j *judge, record []event) { judgeLogs(j, record, "appends by daemons") },
}

func keepAppending(w *worker) {
	const life = 8 * time.Second
	w.rest(500 * time.Millisecond)
	log := currentLog("daemons", life)
	alone := []string{"deferring", "plain", "deferring", "build"}[period(life)%4] == w.Machine.Name
	withFile(log, syscall.O_WRONLY|syscall.O_CREAT|syscall.O_APPEND, func(fd int) error {
		for first := true; log == currentLog("daemons", life) && !w.stopping(); first = false {
			if first || alone {
				line := w.do(event{Op: "append", Path: log, Value: w.unique()}, func(e *event) error {
					return cmp.Or(write(fd, content(e.Value, 48)), failure("fsync", syscall.Fsync(fd)))
				})
				if line.Outcome != done {
					break
				}
			}
			awaitTick(40 * time.Millisecond)
		}
		return nil
	})
	w.mounted = false
}

// currentLog keeps logs short, since every version of one stays on the nodes.
func currentLog(dir string, life time.Duration) string { return fmt.Sprint(dir, "/", period(life)) }

func checksum(text string) string { return fmt.Sprint(crc32.ChecksumIEEE([]byte(text))) }

// lineSize is at times more than a page, at whose border the kernel might cut a write.
func lineSize(w *worker) int {
	if w.oneIn(40) {
		return 5000
	}
	return 48
}

func appendLine(w *worker, log string) {
	w.do(event{Op: "append", Path: log, Value: w.unique()}, func(e *event) error {
		return w.saveFile(log, syscall.O_CREAT|syscall.O_APPEND, content(e.Value, lineSize(w)))
	})
}

// readLog takes a log that is not there for an empty one.
func readLog(w *worker, log string) {
	w.do(event{Op: "read", Path: log}, func(e *event) error {
		text, err := readFile(log)
		e.Number, e.Value = int64(len(text)), checksum(text)
		if errors.Is(err, syscall.ENOENT) {
			return nil
		}
		return err
	})
}

const (
	followedFor = 10 * time.Second
	// followLag is what an open file may be behind: a quarter of a second, the same for the
	// kernel's attributes, and as much again to spare.
	followLag = time.Second
)

// followLog reads a log as it grows, until there is a new one. Only once the faults
// are over does it have to keep up, since a descriptor does not wait for servers.
func followLog(w *worker, log string) {
	var text string
	withFile(log, syscall.O_RDONLY, func(fd int) error {
		for w.mounted && log == currentLog("follow", followedFor) && !w.stopping() {
			w.do(event{Op: "follow", Path: log}, func(e *event) error {
				more, err := readRest(fd)
				text += more
				e.Number, e.Value = int64(len(text)), checksum(text)
				return err
			})
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
	w.mounted = false
}

func judgeLogs(j *judge, record []event, subject string) {
	var (
		whole  = j.rule(subject + ": every line is whole, and there once")
		arrive = j.rule(subject + ": those saved arrive in order, those refused do not")
	)
	for log, events := range groupBy(record, byPath) {
		final, _ := readFile(log)
		ends := map[string]int64{} // where each line ends
		var at int64
		for line := range strings.Lines(final) {
			value := valueOf(line)
			whole.check(!strings.HasPrefix(value, "(") && ends[value] == 0, "%s has %q at %d", log, value, at)
			at += int64(len(line))
			ends[value] = at
		}
		saved := where(succeeded(events, "append"), func(e event) bool { return ends[e.Value] > 0 })
		// furthest returns the append that lies furthest, of those saved by some moment.
		furthest := func(by moment) (last event) {
			for _, e := range saved {
				if e.End < by && ends[e.Value] > ends[last.Value] {
					last = e
				}
			}
			return last
		}
		for _, e := range events {
			switch {
			case e.Op == "append" && e.Outcome == refused:
				arrive.check(ends[e.Value] == 0, "%v has arrived", e)
			case e.Outcome != done:
			case e.Op == "append" && ends[e.Value] == 0:
				arrive.check(false, "%v is lost", e)
			case e.Op == "append":
				before := furthest(e.Start)
				arrive.check(ends[e.Value] > ends[before.Value], "%v lies before %v", e, before)
			default:
				isPrefix := e.Number <= at && e.Value == checksum(final[:e.Number])
				j.rule(subject+": what is read is a beginning of the final log").check(isPrefix, "%v of %d bytes", e, e.Number)
				asOf := e.freshAsOf()
				if e.Op == "follow" {
					if asOf -= moment(followLag); asOf < j.healed+moment(calm/2) {
						continue
					}
				}
				before := furthest(asOf)
				isFresh := e.Number >= ends[before.Value]
				j.rule(subject+": what is read has all that was saved before").check(isFresh, "%v lacks %v", e, before)
			}
		}
	}
}
