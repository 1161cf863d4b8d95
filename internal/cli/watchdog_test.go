package cli

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyVerifiedProgressPutsOffATimeoutWithoutEnd(t *testing.T) {
	const work = time.Hour
	for _, test := range []struct {
		name               string
		verified, apparent bool
		want               time.Duration
	}{
		{"none", false, false, time.Second},
		{"apparent", false, true, apparentLimits * time.Second},
		{"verified", true, false, work + time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			last := func(advancing bool) time.Time {
				if !advancing {
					return time.Time{}
				}
				return began.Add(min(time.Since(began), work))
			}
			ctx, dog := newWatchdog(t.Context(), time.Second)
			dog.follow(func() (time.Time, time.Time) { return last(test.verified), last(test.apparent) }, nil)
			<-ctx.Done()
			if took := time.Since(began); took != test.want {
				t.Errorf("progress %s: the command ended after %v", test.name, took)
			}
		})
	}
}

func TestOnlyTheServersSilenceCounts(t *testing.T) {
	const limit, wait = 8 * time.Second, time.Hour
	for name, delay := range map[string]func(*watchdog){
		"a transfer's disk": func(dog *watchdog) {
			dog.hold(1)
			time.Sleep(wait)
			dog.hold(-1)
		},
		"the home's disk, or a stop": func(dog *watchdog) {
			end := time.Now().Add(wait)
			dog.follow(nil, func() { time.Sleep(time.Until(end)) })
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, dog := newWatchdog(t.Context(), limit)
			delay(dog)
			<-ctx.Done()
			if after := time.Since(began) - wait; after < limit/2 || after > limit || context.Cause(ctx) != errSilence {
				t.Errorf("%s: the command ended %v after the wait, with %v", name, after, context.Cause(ctx))
			}
		})
	}
}

func TestServersThatWereReachedGetTheLongerLimit(t *testing.T) {
	for isReached, want := range map[bool]time.Duration{false: time.Second, true: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, dog := newWatchdog(t.Context(), time.Second)
			dog.relentOnce(func() bool { return isReached && time.Since(began) < time.Second }, time.Minute)
			<-ctx.Done()
			if took := time.Since(began); took != want {
				t.Errorf("reached %v: the command ended after %v", isReached, took)
			}
		})
	}
}
