package blockrpc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestACallLastsForAsLongAsItsConnectionCarriesSlowFrames(t *testing.T) {
	for moving, want := range map[time.Duration]time.Duration{
		0:               callLimit,
		5 * time.Minute: 5*time.Minute + callLimit,
		2 * time.Hour:   slowCallLimit,
	} {
		synctest.Test(t, func(t *testing.T) {
			l := new(link)
			l.moved.Store(now() - int64(time.Hour))
			began := time.Now()
			ctx, cancel := l.limitCall(t.Context())
			defer cancel()
			for pace := time.Tick(time.Second); time.Since(began) < moving && ctx.Err() == nil; l.moved.mark() {
				<-pace
			}
			<-ctx.Done()
			took := time.Since(began)
			if context.Cause(ctx) != context.DeadlineExceeded || took < want || took > want+callLimit {
				t.Errorf("with frames for %v, the call ended after %v: %v", moving, took, context.Cause(ctx))
			}
		})
	}
}
