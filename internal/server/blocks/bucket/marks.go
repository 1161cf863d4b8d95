package bucket

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path"
	"strconv"
	"time"

	"github.com/minio/minio-go/v7"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// clearMarks removes the old marks in a part, and returns the names that have recent ones, each with the last use that those state.
func (s Sweep) clearMarks(ctx context.Context, part string) (used map[string]int64, err error) {
	used = map[string]int64{}
	var old []minio.ObjectInfo
	var newest time.Time
	err = s.listVersions(ctx, s.key("used", part), func(o object) error {
		if o.isHidden() {
			return s.removeVersions(ctx, o...)
		}
		if s.recent(o.current()) {
			name := path.Base(path.Dir(o.current().Key))
			stated, err := strconv.ParseInt(path.Base(o.current().Key), 10, 64)
			if err != nil {
				stated = math.MaxInt64
			}
			used[name] = max(used[name], stated)
			return nil
		}
		old = append(old, o...)
		if at, _ := s.timeOf(o.current()); at.After(newest) {
			newest = at
		}
		return nil
	})
	if err != nil || len(old) == 0 {
		return used, err
	}
	// This comes first. It tells a sweep that has been paused that marks which it would heed may be gone.
	notice := s.key("cleared", fmt.Sprintf("%s/%020d", part, newest.UnixNano()))
	err = s.write(ctx, notice, nil, nil)
	if errors.Is(err, blockrpc.ErrFull) { // the old marks stay for a later sweep
		return used, nil
	}
	if err != nil {
		return nil, err
	}
	err = s.listVersions(ctx, s.key("cleared", part), func(o object) error {
		if o.current().Key < notice {
			old = append(old, o...)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return used, s.removeVersions(ctx, old...)
}

// isWanted reports whether a block may have been used since UnusedSince.
func (s Sweep) isWanted(ctx context.Context, h format.Hash) (wanted bool, err error) {
	err = s.list(ctx, s.key("used", h.String()), func(o minio.ObjectInfo) error {
		wanted = wanted || s.recent(o)
		return nil
	})
	if err != nil || wanted {
		return wanted, err
	}
	return s.overtaken(ctx, h) // second, as the notice is written before the marks go
}

// overtaken reports whether another sweep has cleared marks in h's part that this one would find recent.
func (s Sweep) overtaken(ctx context.Context, h format.Hash) (overtaken bool, err error) {
	err = s.list(ctx, s.key("cleared", fmt.Sprintf("%02x", h[0])), func(o minio.ObjectInfo) error {
		nanos, err := strconv.ParseInt(path.Base(o.Key), 10, 64)
		overtaken = overtaken || err != nil || !time.Unix(0, nanos).Before(s.UnusedSince)
		return nil
	})
	return overtaken, err
}

// storeClockGrain covers the whole seconds that some stores date objects in, and
// the time that a request takes. A slower one only makes its mark look newer.
const storeClockGrain = 5 * time.Second

// MarkError is how much older than it is a mark can look, if clocks differ. The caller takes that off UnusedSince.
const MarkError = storeClockGrain + time.Second

// recent reports whether a mark is of a use since UnusedSince.
func (s Sweep) recent(mark minio.ObjectInfo) bool {
	used, known := s.timeOf(mark)
	return !known || !used.Before(s.UnusedSince)
}

// timeOf returns when a mark was made. Its name has the
// date by the clock of the node that made it. If that node's clock is behind this
// one's, the store's own date for the object shows it, and counts instead.
func (s Sweep) timeOf(mark minio.ObjectInfo) (used time.Time, known bool) {
	nanos, err := strconv.ParseInt(path.Base(mark.Key), 10, 64)
	if err != nil {
		return time.Time{}, false
	}
	used = time.Unix(0, nanos)
	byStore := mark.LastModified.Add(-s.Skew)
	if byStore.Sub(used) > storeClockGrain {
		used = byStore.Add(storeClockGrain)
	}
	return used, true
}
