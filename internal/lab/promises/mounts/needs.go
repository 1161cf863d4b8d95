//go:build linux

package main

import (
	"context"
	"slices"
	"strings"
	"time"
)

// A rule that has judged nothing proves nothing, and a slow machine does little in a given time. So the work
// goes on until the record has enough for each rule to judge, or has come no closer to that for long.

// A need is a least number of events that succeed. path is how theirs begin.
type need struct {
	workload, op, path string
	count              int
}

func needsOf(chosen []workload, o options) []need {
	var needs []need
	add := func(workload, path string, count int, ops ...string) {
		for _, op := range ops {
			needs = append(needs, need{workload, op, path, count})
		}
	}
	for _, r := range allRegisters {
		add("registers", r.names[0], 1, "read", "write")
	}
	for _, g := range guards {
		add("locks", g.file, 1, "change")
	}
	for _, mode := range journalModes {
		add("sqlite", mode, 1, "commit")
	}
	for _, r := range races {
		add("overtaken", "", 1, r.name)
	}
	add("order", "", 5, "read", "write")
	add("beside", "", 5, "read", "write")
	add("appends", "", 10, "read", "append")
	add("synced", "", 10, "read", "append")
	add("follow", "", 10, "follow", "append")
	add("daemons", "", 10, "append")
	add("claims", "", 5, "claim")
	add("token", "", 5, "list", "pass")
	add("writeback", "", 2, "batch", "look")
	add("git", "", 1, "push")
	add("markers", "", 5, "mark")
	add("moved", "", 1, "append", "two descriptors", "new file")
	add("mapped", "", 2, "change")
	add("stopped", "", 1, "write", "append", "mmap")
	add("unlinked", "", 1, "stays removed", "saved under its other name", "one file under two names", "outlives its successor")
	add("full-home", "", 1, "append", "rename")
	add("large", "", 2, "turn", "own")
	if strings.Contains(o.faults, "mounts") {
		add("lapses", "", 1, lapseOps...)
	} else {
		add("lapses", "", 1, "no fault")
	}
	return slices.DeleteFunc(needs, func(n need) bool {
		return !slices.ContainsFunc(chosen, func(w workload) bool { return w.name == n.workload })
	})
}

// lacks returns how many more events are needed.
func (n need) lacks(record []event) int {
	met := where(record, func(e event) bool {
		return e.Workload == n.workload && e.Outcome == done && e.Op == n.op && strings.HasPrefix(e.Path, n.path)
	})
	return max(n.count-len(met), 0)
}

// awaitEnough returns once all needs are met, or none has come closer to that within patience.
func (c *crew) awaitEnough(ctx context.Context) {
	for last, closer := -1, time.Now(); ctx.Err() == nil && time.Since(closer) < patience; sleep(ctx, time.Second) {
		record, _ := c.record() // If a failure lasts, the run reports it.
		lacking := 0
		for _, n := range c.needs {
			lacking += n.lacks(record)
		}
		if lacking == 0 {
			return
		}
		if lacking != last {
			last, closer = lacking, time.Now()
		}
	}
}

func (j *judge) judgeNeeds(needs []need, record []event) {
	for _, n := range needs {
		j.rule("progress: enough succeeds for every rule to judge").check(n.lacks(record) == 0, "%+v lacks %d", n, n.lacks(record))
	}
}
