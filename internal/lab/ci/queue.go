//go:build linux

package main

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"
)

const (
	// fullness is the share of the cores beyond which no job starts. The rest is kept for
	// what cannot wait, such as a lease's renewal. Fillers use it meanwhile.
	fullness = 0.875
	// loneCores is how many cores a job has that runs alone.
	loneCores = 8
	// rampTime is how long it takes measurements to show a new job's load.
	rampTime = 500 * time.Millisecond
)

// A queue starts jobs while the machine has room for them, both by their usual costs and by its measured load.
type queue struct {
	cores   float64
	most    int
	waiting []*job
	running map[*job]time.Time // since when
}

// needs is how many cores are set aside for a job.
func (j *job) needs() float64 {
	switch {
	case j.class == build || j.class == filler:
		return 0
	case j.usual.cpu == 0:
		return 0.5 // the average of short jobs
	default:
		return max(j.usual.cpu.Seconds()/j.usual.wall.Seconds(), 0.2)
	}
}

// needsAtFirst is the load that a job is taken to add, until that has been measured.
func (j *job) needsAtFirst() float64 {
	if j.class == timed && j.usual.cpu == 0 {
		return j.needs()
	}
	return 1
}

func (q *queue) run(ctx context.Context, s *scratch, r *report) {
	q.running = map[*job]time.Time{}
	q.add(nil)
	ended := make(chan result)
	tick, logTick := time.Tick(100*time.Millisecond), time.Tick(15*time.Second)
	m := meter{cores: q.cores}
	for len(q.waiting)+len(q.running) > 0 {
		for j := q.take(time.Now(), m.load); j != nil; j = q.take(time.Now(), m.load) {
			j.env = append(j.env, "TMPDIR="+s.folder(j.files))
			go func() { ended <- j.run(ctx, s.work) }()
		}
		select {
		case <-tick:
			m.sample()
		case <-logTick:
			r.progress(len(q.running), len(q.waiting), m.summary())
		case e := <-ended:
			delete(q.running, e.job)
			if ctx.Err() != nil {
				break
			}
			r.add(e)
			if e.verdict == passed && e.job.then != nil {
				q.add(e.job.then(e.output))
			}
		}
		if ctx.Err() != nil {
			q.waiting = nil
		}
	}
}

func (q *queue) add(jobs []*job) {
	q.waiting = append(q.waiting, jobs...)
	slices.SortStableFunc(q.waiting, func(a, b *job) int { return cmp.Compare(b.usual.wall, a.usual.wall) })
}

// take returns a job that may start now, if there is one, and counts it as running.
func (q *queue) take(now time.Time, l load) *job {
	i := q.choose(now, l)
	if i < 0 {
		return nil
	}
	j := q.waiting[i]
	q.waiting = slices.Delete(q.waiting, i, i+1)
	q.running[j] = now
	return j
}

func (q *queue) choose(now time.Time, l load) int {
	var reserved, besideLone, young float64
	count := map[class]int{}
	for j, began := range q.running {
		count[j.class]++
		reserved += j.needs()
		if j.class != lone {
			besideLone += j.needs()
		}
		if now.Sub(began) < rampTime {
			young += j.needsAtFirst()
		}
	}
	first := func(classes ...class) int {
		return slices.IndexFunc(q.waiting, func(j *job) bool { return slices.Contains(classes, j.class) })
	}
	if len(q.running) >= q.most {
		return -1
	}
	cores := q.cores - l.stolenCores
	if i := first(build, filler); i >= 0 && float64(count[build]+count[filler]) < q.cores/2 {
		return i
	}
	if i := first(timed, wide); i >= 0 {
		against := count[timed] + count[wide]
		fits := reserved+q.waiting[i].needs() <= fullness*cores && !l.shortOfMemory
		hasRoom := l.busyCores+young < fullness*cores
		if against == 0 || fits && hasRoom {
			return i
		}
		return -1
	}
	onlyLoneLeft := !slices.ContainsFunc(q.waiting, func(j *job) bool { return j.class != lone })
	if !onlyLoneLeft || besideLone > q.cores/8 || count[build] > 0 {
		return -1
	}
	taken := max(float64(count[lone]*loneCores), l.busyCores)
	if count[lone] > 0 && taken+loneCores > math.Round(cores) {
		return -1
	}
	return first(lone)
}
