package cli

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
)

const redrawEvery = 250 * time.Millisecond

// A progress follows a transfer. It feeds the watchdog and, on a terminal,
// shows a bar once the transfer has lasted long enough to need one.
type progress struct {
	app         *app
	total, done atomic.Int64
	speaking    sync.Mutex
	bars        *mpb.Progress
	stop        func()
}

// newProgress must be called inside withClient, and followed by stop.
func (a *app) newProgress(label string) *progress {
	p := &progress{app: a, stop: func() {}}
	if a.columns > 0 {
		var drawing sync.WaitGroup
		ended := make(chan struct{})
		drawing.Go(func() { p.draw(label, ended) })
		p.stop = func() { close(ended); drawing.Wait() }
	}
	return p
}

func (p *progress) Found(bytes int64) { p.total.Add(bytes) }

func (p *progress) Advanced(bytes int64) {
	p.done.Add(bytes)
	p.app.dog.feed()
}

func (p *progress) Local(n int) { p.app.dog.hold(n) }

func (p *progress) Skipped(reason error) {
	p.Local(1) // the reader of messages may be slow
	defer p.Local(-1)
	p.speaking.Lock()
	defer p.speaking.Unlock()
	out := p.app.stderr
	if p.bars != nil {
		out = p.bars
	}
	fmt.Fprintf(out, "forkguard: skipped: %s\n", escapeControls(oneLine(reason)))
}

func (p *progress) draw(label string, ended <-chan struct{}) {
	start := time.Now()
	select {
	case <-ended:
		return
	case <-time.After(2 * redrawEvery):
	}
	p.speaking.Lock()
	p.bars = mpb.New(mpb.WithOutput(p.app.stderr), mpb.WithWidth(p.app.columns-1), mpb.WithAutoRefresh())
	p.speaking.Unlock()
	bar := p.bars.AddBar(0,
		mpb.PrependDecorators(decor.Name(label+" "), decor.CountersKiloByte("% .1f / % .1f")),
		mpb.AppendDecorators(decor.NewAverageSpeed(decor.SizeB1000(0), "% .1f", start)))
	defer p.bars.Wait()
	defer bar.Abort(true)
	for {
		done := p.done.Load()
		bar.SetTotal(max(p.total.Load(), done), false)
		bar.SetCurrent(done)
		select {
		case <-ended:
			return
		case <-time.After(redrawEvery):
		}
	}
}

// count returns "1 node" or "3 nodes".
func count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}
