//go:build linux

// Command mounts records what programs see on several mounts of one Forkguard cluster
// while nodes and mounts fail, and judges the record against docs/mount.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A workload is some programs, and the rules by which their record is judged.
type workload struct {
	name string
	// prepare makes the workload's files, in the working directory, before any fault.
	prepare func(s *stage) error
	// copies says how many workers a machine runs.
	copies func(m machine) int
	// round does a little work. Each worker is a process that repeats it.
	round func(w *worker)
	// judge may look at the final tree, which is the working directory.
	judge func(j *judge, record []event)
}

var workloads = []workload{
	registers, order, appends, follow, daemons, locks, claims, token, writeback, sqlite, git,
	synced, markers, moved, mapped, stopped, unlinked, fullHome, overtaken, large, beside, lapses,
}

const (
	// calm is how long the work goes on after the last fault has been healed.
	calm = 10 * time.Second
	// patience is how long anything may take once there are no faults.
	patience = 90 * time.Second
)

type options struct {
	program string
	seed    uint64
	length  time.Duration
	only    string
	faults  string
	keep    bool
}

func main() {
	if len(os.Args) == 3 && os.Args[1] == "worker" {
		runWorker(os.Args[2])
		return
	}
	var o options
	flag.StringVar(&o.program, "program", "", "the forkguard program")
	flag.Uint64Var(&o.seed, "seed", 1, "chooses the faults and the work")
	flag.DurationVar(&o.length, "time", time.Minute, "the least time for which faults go on")
	flag.StringVar(&o.only, "only", "", "run just these workloads, with commas between")
	flag.StringVar(&o.faults, "faults", "nodes,mounts", "what to break: nodes, mounts, both or none")
	flag.BoolVar(&o.keep, "keep", false, "keep the record and the logs even if all is well")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	switch broken, err := run(ctx, o); {
	case err != nil:
		fmt.Fprintln(os.Stderr, "mounts:", err)
		os.Exit(2)
	case broken:
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) (broken bool, err error) {
	chosen := slices.DeleteFunc(slices.Clone(workloads), func(w workload) bool {
		return o.only != "" && !slices.Contains(strings.Split(o.only, ","), w.name)
	})
	if len(chosen) == 0 {
		return false, errors.New("no such workload")
	}
	s, err := newStage(o.program)
	if err != nil {
		return false, err
	}
	defer func() { s.close(broken || err != nil || o.keep) }()
	if err := s.start(chosen); err != nil {
		return false, err
	}

	crew, err := startWorkers(s, chosen, o)
	if err != nil {
		return false, err
	}
	faults, healErr := injectFaults(ctx, crew, o)
	healed := now()
	sleep(ctx, calm)
	crew.awaitEnough(ctx)
	stuck := crew.stop()
	if ctx.Err() != nil {
		return false, errors.New("interrupted")
	}
	record, err := crew.record()
	if err != nil {
		return false, err
	}
	fmt.Printf("seed %d: %d calls by %d programs; faults: %s\n", o.seed, len(record), len(crew.members), faults)

	// The judge's own calls may hang. They then fail as the mounts are killed.
	judging, cancel := context.WithTimeout(ctx, 4*patience+o.length)
	defer cancel()
	context.AfterFunc(judging, s.end)
	j := newJudge(s, healed)
	j.rule("cluster: comes back after each fault").check(healErr == nil, "%v", healErr)
	j.judgeProgress(crew, stuck)
	j.judgeNeeds(crew.needs, record)
	j.judgeFailures(record)
	if healErr == nil {
		if err := j.judgeWorkloads(chosen, record); err != nil {
			return false, err
		}
		j.judgeDevices()
	}
	return j.report(filepath.Join(s.Dir, "violations.txt")), nil
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
