package bucket

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/sys/dial"
)

const (
	connections = 64
	// A store that answers nothing at all for silenceLimit is down. One that is only slow,
	// is behind a slow link or asks for patience gets until requestLimit.
	silenceLimit = 5 * time.Second
	requestLimit = time.Minute
	// After each probeAfter of silence it is asked something small, which tells the two apart.
	probeAfter = time.Second

	firstBackoff, longestBackoff = 100 * time.Millisecond, 2 * time.Second
)

// The codes with which Amazon S3, Ceph and MinIO refuse a request, and do nothing of it.
var (
	fullCodes      = []string{"QuotaExceeded", "XMinioAdminBucketQuotaExceeded", "XMinioStorageFull"}
	throttledCodes = []string{
		"SlowDown", "SlowDownRead", "SlowDownWrite", "TooManyRequests",
		"Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled",
		"503 Slow Down", // the status line, which is all that Amazon S3 can tell a HEAD
	}
)

// ErrDenied means that the keys lack a right, or are not accepted.
var ErrDenied = errors.New("the store denies the request")

func responseOf(err error) minio.ErrorResponse {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response
}

func isAbsent(err error) bool {
	code := responseOf(err).Code
	return code == minio.NoSuchKey || code == minio.NoSuchVersion
}

func isFull(err error) bool {
	r := responseOf(err)
	return r.StatusCode == http.StatusInsufficientStorage || slices.Contains(fullCodes, r.Code)
}

func isThrottled(err error) bool {
	r := responseOf(err)
	return r.StatusCode == http.StatusTooManyRequests || slices.Contains(throttledCodes, r.Code)
}

// mayBeThrottled also holds for a bare 503. That is all that some stores tell a HEAD, but a gateway says it too if the store is down.
func mayBeThrottled(err error) bool {
	return isThrottled(err) || responseOf(err).StatusCode == http.StatusServiceUnavailable
}

// do makes a request that does no harm if it is carried out twice, or late. It backs off and repeats
// it while the store may be asking for that. An absent object is blockrpc.ErrMissing.
func (b *Bucket) do(ctx context.Context, request func(context.Context) error) error {
	limited, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	b.cancelIfSilent(limited, cancel, 0)
	var throttled error
	for backoff := firstBackoff; ; backoff = min(2*backoff, longestBackoff) {
		err := b.inSlot(limited, request)
		b.noteAnswer(err)
		if isThrottled(err) {
			throttled = err
		}
		if err != nil && limited.Err() != nil && throttled != nil {
			return fmt.Errorf("%w: its object store asks it to slow down (%v)", blockrpc.ErrBusy, throttled)
		}
		if !mayBeThrottled(err) || limited.Err() != nil {
			return classify(ctx, err)
		}
		select {
		case <-time.After(backoff/2 + rand.N(backoff/2)):
		case <-limited.Done():
		}
	}
}

func (b *Bucket) inSlot(ctx context.Context, request func(context.Context) error) error {
	select {
	case b.slots <- struct{}{}:
		defer func() { <-b.slots }()
		return request(ctx)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// noteAnswer counts the outcomes that only a working store gives.
func (b *Bucket) noteAnswer(err error) {
	if err == nil || isAbsent(err) || isThrottled(err) || isFull(err) {
		b.answers.Add(1)
	}
}

// cancelIfSilent counts ticks and reads no clock, so a pause of this process is no silence.
func (b *Bucket) cancelIfSilent(ctx context.Context, cancel func(), silence time.Duration) {
	before := b.answers.Load()
	timer := time.AfterFunc(probeAfter, func() {
		switch {
		case b.answers.Load() != before:
			b.cancelIfSilent(ctx, cancel, 0)
		case silence+probeAfter >= silenceLimit:
			cancel()
		default:
			b.cancelIfSilent(ctx, cancel, silence+probeAfter)
			b.probe()
		}
	})
	context.AfterFunc(ctx, func() { timer.Stop() })
}

// probe takes no slot, since large transfers may hold them all. It is no HEAD, whose refusal need not say why.
func (b *Bucket) probe() {
	if !b.probing.TryLock() {
		return
	}
	defer b.probing.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), silenceLimit)
	defer cancel()
	body, _, _, err := minio.Core{Client: b.once}.GetObject(ctx, b.name, b.key("clock", "probe"), minio.GetObjectOptions{})
	if err == nil {
		body.Close()
	}
	b.noteAnswer(err)
}

func classify(ctx context.Context, err error) error {
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case isAbsent(err):
		return blockrpc.ErrMissing
	case responseOf(err).Code == minio.NoSuchBucket:
		return fmt.Errorf("%w: %w", blockrpc.ErrBackend, ErrNoBucket)
	case isFull(err):
		return blockrpc.ErrFull
	case responseOf(err).StatusCode == http.StatusForbidden:
		return fmt.Errorf("%w: %w: %v", blockrpc.ErrBackend, ErrDenied, err)
	}
	if lookup, ok := errors.AsType[*dial.LookupError](err); ok {
		err = lookup
	}
	return fmt.Errorf("%w: %v", blockrpc.ErrBackend, err)
}
