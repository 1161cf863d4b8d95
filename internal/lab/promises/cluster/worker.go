//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
)

// A Role is what a worker's devices do.
type Role string

const (
	Mixed    Role = "mixed"    // every kind of call, through the client package
	Commands Role = "commands" // one command after another
	Holder   Role = "holder"   // reads under a lease, and is idle while others write
	Crowd    Role = "crowd"    // new files in one directory
	Flood    Role = "flood"    // the largest updates, as fast as they go
	Surge    Role = "surge"    // small saves that keep coming, however slow the answers
	Builder  Role = "builder"  // one job after another, under a token
	// These meet hostile servers.
	Witness        Role = "witness"
	CommandWitness Role = "command-witness"
	FolderWitness  Role = "folder-witness"
)

// A Job tells a worker, which is a process of its own, what to do.
type Job struct {
	Role    Role
	Devices []Device
	Token   string // of a builder, which has no devices
	Address string // the IP address that it calls from, if not the default

	Process uint64
	Seed    uint64
	Origin  Time
	Pace    float64 // multiplies the rate of calls
	Program string
	Dir     string // the run's folder
}

// A Device is one home. Two copies of a home have different names.
type Device struct {
	Name, User string
	Home       string
	NoVouches  bool
	Outsider   bool // it may neither write in /protected nor read /private
}

// A task is done again and again by a thread of its own.
type task struct {
	step func(*thread)
	rest time.Duration // between two steps, on average
}

// runWorker is the main function of a worker. SIGTERM ends it in good order.
func runWorker(encoded string) {
	var job Job
	check(json.Unmarshal([]byte(encoded), &job))
	stopping, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	record := newRecorder(recordDir(job.Dir), job.Process, job.Origin)
	var devices sync.WaitGroup
	for i, d := range job.Devices {
		s := &session{Device: d, job: &job, record: record, stopping: stopping}
		devices.Go(func() { s.run(uint64(i)) })
	}
	if job.Role == Builder {
		runBuilder(stopping, &job, record)
	}
	devices.Wait()
}

func (s *session) run(number uint64) {
	usesCommands := s.job.Role == Commands || s.job.Role == CommandWitness || s.job.Role == FolderWitness
	if !usesCommands && s.open() != OK {
		return
	}
	var threads sync.WaitGroup
	for i, task := range s.tasks() {
		t := &thread{session: s, rng: rand.New(rand.NewPCG(s.job.Seed, s.job.Process<<24|number<<8|uint64(i)))}
		threads.Go(func() {
			for t.rest(task.rest) {
				task.step(t)
			}
		})
	}
	threads.Wait()
	if !usesCommands {
		s.close()
	}
}

func (s *session) open() Outcome {
	options := client.Options{
		Home: s.Home, NoVouches: s.NoVouches, CacheBytes: 8 << 20, MemoryBytes: 4 << 20,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)).With("device", s.Name),
	}
	if s.job.Address != "" {
		options.Dial = dialFrom(s.job.Address)
	}
	return s.call(Op{Kind: Call, What: "open"}, func(ctx context.Context, _ *Op) (err error) {
		s.client, err = client.Open(ctx, options)
		return err
	}).Outcome
}

func (s *session) close() {
	if s.job.Role == Mixed || s.job.Role == Crowd || s.job.Role == Builder {
		// This save settles all earlier ones whose outcome is unknown.
		s.save(Op{What: "last save", Changes: []Change{{Action: Write, Path: s.newKeptPath(), Size: trailerSize}}})
	}
	s.count()
	s.call(Op{Kind: Call, What: "close"}, func(ctx context.Context, _ *Op) error { return s.client.Close(ctx) })
}

func (s *session) newKeptPath() string {
	dir := keptDir
	if s.job.Role == Crowd {
		dir = crowdDir
	}
	return fmt.Sprintf("%s/%s-%d", dir, s.Name, s.record.lastID.Add(idStep))
}

func (s *session) count() {
	status := s.client.Status()
	counts := &Counts{status.Reads, status.LeasedReads, status.BadAnswers}
	s.record.finish(s.record.begin(Op{Kind: Counters, Device: s.Name, Counts: counts}), OK, nil)
}

// A thread makes one call at a time.
type thread struct {
	*session
	rng *rand.Rand
}

// rest waits for about d at the job's pace, and reports whether to go on.
func (t *thread) rest(d time.Duration) bool {
	select {
	case <-t.stopping.Done():
		return false
	case <-time.After(time.Duration(2 * t.rng.Float64() * float64(d) / t.job.Pace)):
		return t.stopping.Err() == nil
	}
}
