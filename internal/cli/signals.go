package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"regexp"
	"strconv"
	"syscall"
	"time"
)

// stopSignals returns those that interrupt a command.
func stopSignals() []os.Signal {
	stops := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // as it is under nohup
		stops = append(stops, syscall.SIGHUP)
	}
	return stops
}

// signalGrace is how long a signal to a whole pipeline is given to reach this process too.
const signalGrace = 5 * time.Millisecond

// A pipedInput does not take the death of its producer for the end of the input. Ctrl-C kills
// a whole pipeline, and the pipe is often closed before this process has noticed the signal.
type pipedInput struct {
	io.Reader
	ctx     context.Context
	signals chan os.Signal
}

// watchPipe returns in as it is, if it is a regular file. The function that it returns ends the watch.
func watchPipe(ctx context.Context, in io.Reader) (io.Reader, func()) {
	file, ok := in.(*os.File)
	if !ok {
		return in, func() {}
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
		return in, func() {}
	}
	p := &pipedInput{Reader: in, ctx: ctx, signals: make(chan os.Signal, 1)}
	signal.Notify(p.signals, stopSignals()...)
	release := func() { signal.Stop(p.signals) }
	context.AfterFunc(ctx, release) // so that a second signal kills
	return p, release
}

func (p *pipedInput) Read(b []byte) (int, error) {
	n, err := p.Reader.Read(b)
	if err != io.EOF {
		return n, err
	}
	time.Sleep(signalGrace)
	for end := time.Now().Add(time.Second); signalIsPending() && time.Now().Before(end); {
		time.Sleep(signalGrace)
	}
	signal.Stop(p.signals) // This waits for those that the runtime is delivering.
	if len(p.signals) == 0 && p.ctx.Err() == nil {
		return n, io.EOF
	}
	<-p.ctx.Done()
	return n, context.Cause(p.ctx)
}

var pendingSignals = regexp.MustCompile(`(?m)^ShdPnd:\s*([0-9a-f]+)$`)

// signalIsPending reports whether Linux holds a signal to stop, for which no thread has had the CPU yet.
func signalIsPending() bool {
	status, _ := os.ReadFile("/proc/self/status")
	found := pendingSignals.FindSubmatch(status)
	if found == nil {
		return false
	}
	mask, _ := strconv.ParseUint(string(found[1]), 16, 64)
	return mask&(1<<(syscall.SIGHUP-1)|1<<(syscall.SIGINT-1)|1<<(syscall.SIGTERM-1)) != 0
}
