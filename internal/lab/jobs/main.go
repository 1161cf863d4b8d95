//go:build unix

// Jobs starts build jobs under FORKGUARD_TOKEN at a steady rate, each from an empty home, and times them. bench/jobs.sh runs it.
// A job reads DIR/input, saves a file, reads that back, and closes. Every tenth ends without a word while its save is in flight.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
)

var (
	dir    = flag.String("dir", "/out", "the token's directory, whose file \"input\" holds \"source\"")
	count  = flag.Int("n", 1000, "how many jobs to run")
	rate   = flag.Float64("rate", 100, "how many start each second, on average")
	atOnce = flag.Int("at-once", 2500, "how many may be alive; the wait for room counts towards the first read")
	stay   = flag.Duration("stay", 0, "how long each stays before it saves")
	every  = flag.Duration("every", 20*time.Second, "how often it reads meanwhile")
)

// A run is what the jobs have measured.
type run struct {
	mu                       sync.Mutex
	firstReads, saves, ends  []time.Duration
	failed, alive, mostAlive int
	replayed                 atomic.Uint64
}

func main() {
	flag.Parse()
	var r run
	// Each name has one job at a time, so the tree does not grow.
	names := make(chan string, *atOnce)
	for i := range *atOnce {
		names <- fmt.Sprintf("%s/%d-%d", *dir, os.Getpid(), i)
	}
	var jobs sync.WaitGroup
	began := time.Now()
	due := began
	for i := range *count {
		due = due.Add(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second)))
		time.Sleep(time.Until(due))
		name, due := <-names, due
		jobs.Go(func() {
			r.runJob(name, due, i%10 == 9)
			names <- name
		})
	}
	started := float64(*count) / time.Since(began).Seconds()
	jobs.Wait()
	var used syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &used)
	cpu := time.Duration(used.Utime.Nano()+used.Stime.Nano()) / time.Duration(*count)
	fmt.Printf("%d jobs, %.0f a second, %d at once, %d failed; p50/p99 in ms: first read %s, save %s, close %s; each replayed %d epochs, and took %d ms of CPU\n",
		*count, started, r.mostAlive, r.failed, spread(r.firstReads), spread(r.saves), spread(r.ends), r.replayed.Load()/uint64(*count), cpu.Milliseconds())
	if r.failed > 0 {
		os.Exit(1)
	}
}

func spread(times []time.Duration) string {
	if len(times) == 0 {
		return "none"
	}
	slices.Sort(times)
	return fmt.Sprintf("%d/%d", times[len(times)/2].Milliseconds(), times[len(times)*99/100].Milliseconds())
}

func (r *run) note(times *[]time.Duration, since time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*times = append(*times, time.Since(since))
}

func (r *run) runJob(output string, due time.Time, isKilled bool) {
	r.mu.Lock()
	r.alive++
	r.mostAlive = max(r.mostAlive, r.alive)
	r.mu.Unlock()
	err := r.inEmptyHome(output, due, isKilled)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.alive--
	if err != nil {
		r.failed++
		log.Print(err)
	}
}

func (r *run) inEmptyHome(output string, due time.Time, isKilled bool) error {
	empty, err := os.MkdirTemp("", "forkguard-job")
	if err != nil {
		return err
	}
	defer os.RemoveAll(empty)
	ctx, kill := context.WithTimeout(context.Background(), *stay+time.Minute)
	defer kill()
	home, err := client.NewJob(empty, os.Getenv("FORKGUARD_TOKEN"), "")
	if err != nil {
		return err
	}
	c, err := client.Open(ctx, client.Options{Home: home, NoLeases: true})
	if err != nil {
		return err
	}
	defer func() {
		r.replayed.Add(c.Status().Replayed)
		kill()
		c.Close(ctx)
	}()
	if err := r.readInput(ctx, c, due); err != nil {
		return err
	}
	if isKilled {
		_, err := c.Submit(ctx, client.Write(*dir+"/half-done", nil, client.Attr{}))
		return err
	}
	return r.finish(ctx, c, output, home)
}

func (r *run) readInput(ctx context.Context, c *client.Client, due time.Time) error {
	err := expect(ctx, c, *dir+"/input", "source")
	r.note(&r.firstReads, due)
	for end := due.Add(*stay); err == nil && time.Now().Before(end); {
		time.Sleep(min(*every, time.Until(end)))
		err = expect(ctx, c, *dir+"/input", "source")
	}
	return err
}

func (r *run) finish(ctx context.Context, c *client.Client, output, text string) error {
	began := time.Now()
	if _, err := c.WriteFile(ctx, output, []byte(text)); err != nil {
		return err
	}
	r.note(&r.saves, began)
	if err := expect(ctx, c, output, text); err != nil {
		return err
	}
	defer r.note(&r.ends, time.Now())
	return c.Close(ctx)
}

func expect(ctx context.Context, c *client.Client, path, want string) error {
	got, _, err := c.ReadFile(ctx, path)
	if err == nil && string(got) != want {
		return fmt.Errorf("%s holds %q, and not %q", path, got, want)
	}
	return err
}
