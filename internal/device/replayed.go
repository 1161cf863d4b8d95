package device

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// replayedFile has what the home's last audit has replayed. Losing it only costs time.
const replayedFile = "audited"

const (
	replayedVersion = 1
	// A head is kept unless the next is within this share of its distance from the last. So a history
	// that parts from the audited one is replayed from at most about an eighth further back than that.
	replayedSpacing = 8
	maxReplayed     = 1024
	// noteReplayedEvery spares the disk of an audit that follows the history.
	noteReplayedEvery = time.Minute
)

// replayed says that every epoch from one size up to each of some heads has been found true.
type replayed struct {
	from  uint64
	heads []format.Head // in order
}

func (r *replayed) Code(c *codec.Coder) {
	version := uint8(replayedVersion)
	if codec.Uint(c, &version); version != replayedVersion {
		c.Fail("another version")
	}
	codec.Uint(c, &r.from)
	codec.List(c, &r.heads, maxReplayed)
}

func (r *replayed) add(head format.Head) {
	r.heads = append(r.heads, head)
	if len(r.heads) < maxReplayed {
		return
	}
	kept := []format.Head{head}
	for _, h := range slices.Backward(r.heads) {
		if next := kept[len(kept)-1]; h.Size < next.Size && next.Size-h.Size >= (head.Size-h.Size)/replayedSpacing {
			kept = append(kept, h)
		}
	}
	slices.Reverse(kept)
	r.heads = kept
}

// readReplayed returns nothing if the file is absent or damaged.
func readReplayed(dir string) (r replayed) {
	file, _ := os.ReadFile(filepath.Join(dir, replayedFile))
	sum, body := file[:min(len(file), sha256.Size)], file[min(len(file), sha256.Size):]
	if want := sha256.Sum256(body); !slices.Equal(sum, want[:]) || codec.Decode(body, &r) != nil {
		return replayed{}
	}
	return r
}

// noteReplayed is called when the audit has reached its goal.
func (a *Audit) noteReplayed() {
	if len(a.Gaps) > 0 || time.Since(a.noted) < noteReplayedEvery {
		return
	}
	a.noted = time.Now()
	body := codec.Encode(&a.replayed)
	sum := sha256.Sum256(body)
	durable.WriteFile(filepath.Join(a.home, replayedFile), append(sum[:], body...))
}

// AuditRest returns an audit that does not replay again what the last one in a device's home has found true.
// That device may be on another history than d.
func (d *Device) AuditRest(of *Device) *Audit {
	return &Audit{device: d, home: of.config.Dir, earlier: readReplayed(of.config.Dir)}
}

// skipReplayed takes an audit that has just started to the last head of the earlier one that lies on the goal's history.
func (a *Audit) skipReplayed(ctx context.Context, asker *Device, goal format.Head) error {
	earlier := a.earlier
	a.earlier = replayed{}
	if earlier.from > a.Head.Size {
		return nil
	}
	for i, head := range slices.Backward(earlier.heads) {
		if head.Size <= a.Head.Size || head.Size > goal.Size {
			continue
		}
		then, err := asker.history.consistencyProof(ctx, head.Size, goal)
		if err != nil {
			return err
		}
		if then.Head() != head {
			continue
		}
		if err := a.skipTo(ctx, asker, head, goal); err != nil || a.Head != head {
			return err
		}
		a.replayed = replayed{earlier.from, earlier.heads[:i+1]}
		break
	}
	return nil
}

// skipTo does nothing unless one of the first few nodes shows the state at a head.
func (a *Audit) skipTo(ctx context.Context, asker *Device, head, goal format.Head) error {
	errGivenUp := errors.New("no node shows that state")
	ask := func(attempt int) (codec.Value, error) {
		if attempt == 3 {
			return nil, errGivenUp
		}
		return &wire.Range{From: head.Size, To: goal.Size}, nil
	}
	r, err := asker.history.replayerAt(ctx, ask, func() format.Head { return goal })
	if err == errGivenUp || errors.Is(err, ErrLostHistory) {
		return nil
	}
	if err == nil && r.Header.Number+1 == head.Size {
		a.goOnFrom(r)
	}
	return err
}
