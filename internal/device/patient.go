package device

import (
	"context"
	"errors"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A signed update may apply whatever goes wrong afterwards. Most callers are then told
// ErrMayApply. A mount has no way to say that to a program, which takes any error to mean
// that nothing has changed. So a patient update ends only with its outcome, with its
// context, or with an alarm. Or with its token, since no node will tell that job any more.

// keepsWaiting reports whether p, which may be nil, goes on after a failure. The mutex is held.
func (pl *pipeline) keepsWaiting(p *PendingUpdate, failure error) bool {
	if p == nil || !p.patient || pl.fatal != nil || pl.endsToken(failure) {
		return false
	}
	if !p.warned {
		p.warned = true
		pl.config.Logger.Warn("an update may still apply, so its caller waits for the outcome", "error", failure)
	}
	return true
}

// endsToken reports whether a failure is the servers' last word to a job. An expiry is so only once the job's own clock agrees.
func (pl *pipeline) endsToken(failure error) bool {
	refusal, isRefusal := errors.AsType[tokenError](failure)
	if !isRefusal || !pl.isJob() {
		return false
	}
	restsOnClocks := refusal.reason == state.ErrTokenExpired || refusal.reason == wire.ErrClocksDisagree || refusal.reason == state.ErrTokenTooLong
	return !restsOnClocks || pl.config.Clock().Unix() >= int64(pl.config.Job.Token.Expires)
}

// insist calls step. If p is patient, it does so until that succeeds.
func (pl *pipeline) insist(ctx context.Context, p *PendingUpdate, step func() error) error {
	for {
		err := step()
		if err == nil || ctx.Err() != nil {
			return err
		}
		pl.mu.Lock()
		again := pl.keepsWaiting(p, err)
		pl.mu.Unlock()
		if !again {
			return err
		}
		select {
		case <-ctx.Done():
			return noAnswer(ctx, nil)
		case <-time.After(repairEvery):
		}
	}
}

// probeFor makes a read before a patient update is signed, unless a node is answering.
// A device that has been revoked fails there, where it would wait for ever afterwards.
func (pl *pipeline) probeFor(ctx context.Context, p *PendingUpdate) error {
	if !p.patient {
		return nil
	}
	pl.mu.Lock()
	answering := pl.session.isAnswering()
	pl.mu.Unlock()
	if answering {
		return nil
	}
	_, err := pl.reader.sendAndAwaitRead(ctx, ReadRequest{Queries: []format.Query{{Kind: format.Ping}}, forKeys: true})
	return err
}
