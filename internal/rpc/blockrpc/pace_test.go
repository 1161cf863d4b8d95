package blockrpc

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func says(idle *atomic.Bool) wire.Handler {
	return func(wire.Kind, []byte) (codec.Value, error) {
		if idle.Load() {
			return new(Idle), nil
		}
		return new(Strained), nil
	}
}

// took is how long the pacer holds up what would take so long at its rate.
func took(ctx context.Context, p *Pacer, length time.Duration) time.Duration {
	const size = 1 << 20
	began := time.Now()
	for range int(length.Seconds() * SharedRate / size) {
		p.Wait(ctx, size)
	}
	return time.Since(began)
}

func TestTransfersYieldUnlessTheClusterIsIdle(t *testing.T) {
	skip.Slow(t)
	var idle atomic.Bool
	for title, node := range map[string]wire.Handler{"busy": says(&idle), "refusing": refuses(ErrBusy), "silent": after(time.Hour, nil)} {
		c, _ := clientOf(t, node)
		if d := took(t.Context(), c.NewPacer(), 300*time.Millisecond); d < 250*time.Millisecond {
			t.Errorf("a %s node: only %v", title, d)
		}
	}

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	c, _ := clientOf(t, says(&idle))
	p := c.NewPacer()
	if idle.Store(true); took(ctx, p, time.Minute) > 15*time.Second {
		t.Fatal("it held back on an idle cluster")
	}
	for idle.Store(false); took(ctx, p, 300*time.Millisecond) < 250*time.Millisecond; {
		if ctx.Err() != nil {
			t.Fatal("it did not notice that work had begun")
		}
	}
}

func TestSmallBlocksNeverWait(t *testing.T) {
	c, _ := clientOf(t, refuses(ErrBusy))
	p := c.NewPacer()
	p.paidTo = time.Now().Add(time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if p.Wait(ctx, largeRequest); ctx.Err() != nil {
		t.Fatal("it waited")
	}
}

func TestTheRateFollowsHowSmallOperationsFare(t *testing.T) {
	now := time.Now()
	p := &Pacer{base: SharedRate, rate: SharedRate}
	after := func(pressure Pressure) float64 {
		for range 30 {
			p.heed(pressure, now)
		}
		return p.rate
	}
	if rate := after(Calm); rate != SharedRate {
		t.Errorf("a rate that was not used rose to %g", rate)
	}
	p.paidTo = now.Add(time.Second)
	if rate := after(Calm); rate < 10e9 {
		t.Errorf("on a calm cluster it stopped at %g", rate)
	}
	for _, step := range []struct {
		pressure Pressure
		want     float64
	}{{Strained, SharedRate}, {Overloaded, leastRate}, {Strained, SharedRate}} {
		if rate := after(step.pressure); rate != step.want {
			t.Errorf("under pressure %d it is %g, not %g", step.pressure, rate, step.want)
		}
	}
}
