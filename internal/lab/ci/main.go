//go:build linux

// Ci runs the stages of CI from one queue, the longest job first, and prints each failure at once.
// .ci/run calls it from the root of the repository, having installed the tools.
//
//	go run ./internal/lab/ci                                  # every stage
//	go run ./internal/lab/ci -packages client -run Lease race # some tests of one stage
//
// plan.go says what the jobs are, queue.go when each may start, and job.go how it is kept apart from the others.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"syscall"
)

func main() {
	var only, inPackage regexp.Regexp
	flag.TextVar(&only, "run", regexp.MustCompile(""), "only the tests and scenarios whose names match this `pattern`")
	flag.TextVar(&inPackage, "packages", regexp.MustCompile(""), "in the stages tests and race, only the packages that match this `pattern`")
	most := flag.Int("j", 2*runtime.NumCPU(), "the most jobs at a time")
	flag.Parse()
	if err := run(flag.Args(), &only, &inPackage, max(*most, 1)); err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
}

func run(stages []string, only, inPackage *regexp.Regexp, most int) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	p, err := newPlan(only, inPackage)
	if err != nil {
		return err
	}
	defer p.scratch.close()
	jobs, err := p.jobs(stages)
	if err != nil {
		return err
	}
	r := newReport(os.Stdout)
	q := queue{cores: float64(runtime.NumCPU()), most: most, waiting: jobs}
	q.run(ctx, p.scratch, r)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return r.finish()
}
