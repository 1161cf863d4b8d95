package gateway

import (
	"context"
	"sync"
	"time"
)

// A patience ends a request's context once the servers have been silent for too long. The time in which the
// request's own sender is slow does not count. It is a transfer's Observer.
type patience struct {
	limit  time.Duration
	cancel context.CancelFunc

	mu    sync.Mutex
	timer *time.Timer
	held  int
}

func newPatience(ctx context.Context, limit time.Duration) (context.Context, *patience) {
	ctx, cancel := context.WithCancel(ctx)
	return ctx, &patience{limit: limit, cancel: cancel, timer: time.AfterFunc(limit, cancel)}
}

func (p *patience) Found(int64)    {}
func (p *patience) Skipped(error)  {}
func (p *patience) Advanced(int64) { p.Local(0) }

func (p *patience) Local(n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held += n; p.held > 0 {
		p.timer.Stop()
	} else {
		p.timer.Reset(p.limit)
	}
}

func (p *patience) end() {
	p.Local(1)
	p.cancel()
}
