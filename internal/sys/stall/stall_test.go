package stall

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func wantEnd(t *testing.T, ctx context.Context, after time.Duration, want error) {
	t.Helper()
	began := time.Now()
	<-ctx.Done()
	if took := time.Since(began); took != after || context.Cause(ctx) != want {
		t.Fatalf("it ended after %v with %v, want %v and %v", took, context.Cause(ctx), after, want)
	}
}

func TestProgressRenewsEveryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		steps := 0
		outer, cancel := Limit(OnProgress(t.Context(), func() { steps++ }), 3*time.Second)
		defer cancel()
		inner, cancel := Limit(outer, 2*time.Second)
		defer cancel()
		derived, cancel := context.WithCancel(inner)
		defer cancel()
		for range 100 {
			time.Sleep(time.Second)
			Progress(derived)
		}
		wantEnd(t, derived, 2*time.Second, context.DeadlineExceeded)
		wantEnd(t, outer, time.Second, context.DeadlineExceeded)
		if steps != 100 || inner.Err() != context.DeadlineExceeded || derived.Err() != context.DeadlineExceeded {
			t.Fatalf("%d steps, and the errors %v and %v", steps, inner.Err(), derived.Err())
		}
	})
}

func TestAWaitOfOurOwnDoesNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := Limit(t.Context(), time.Second)
		defer cancel()
		first, second := Hold(ctx), Hold(ctx)
		first()
		first()
		Progress(ctx)
		time.Sleep(time.Hour)
		second()
		wantEnd(t, ctx, time.Second, context.DeadlineExceeded)
	})
}

func TestOtherEndsAreNotTakenForAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		why := errors.New("the caller left")
		parent, leave := context.WithCancelCause(t.Context())
		ctx, cancel := Limit(parent, time.Second)
		defer cancel()
		other, cancel := Limit(t.Context(), time.Second)
		leave(why)
		cancel()
		wantEnd(t, ctx, 0, why)
		wantEnd(t, other, 0, context.Canceled)
	})
}
