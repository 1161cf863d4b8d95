package history

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/device"
)

// recentEpochs is as far back as Recent looks.
const recentEpochs = 8192

var errEnough = errors.New("enough")

// Recent returns the newest changes anywhere, and the epoch that they go up to.
func Recent(ctx context.Context, c Client, since uint64, limit int) (changes []Change, epoch uint64, err error) {
	if _, isJob := c.JobSince(); isJob {
		return nil, 0, device.ErrOutsideToken
	}
	now, err := c.Device().Read(ctx, device.ReadRequest{Queries: []format.Query{{Kind: format.Stat}}})
	if err != nil {
		return nil, 0, err
	}
	s := pathDecrypter{client: c, policy: now.Policy, names: map[format.Tag]string{}}
	err = c.Device().Records(ctx, max(since, now.Size-min(now.Size-1, recentEpochs)), now.Size, func(e *proof.Record) (err error) {
		for _, n := range slices.Backward(e.Counted) {
			for _, h := range slices.Backward(n.Structure.Update.Changes) {
				// EnsureDir mostly finds its directory there, and changes nothing.
				if n.Result.Status != format.OK || h.Action == format.Check || h.Action == format.EnsureDir || h.Action == format.Reencrypt {
					continue
				}
				if len(changes) >= limit {
					return errEnough
				}
				r := Change{Event: eventBy(s.policy, h.Action, &n.Structure, e.Header.Number+1)}
				if r.Path, err = s.decrypt(ctx, &h, h.Path, r.Epoch); err == nil && h.Action.HasTo() {
					r.To, err = s.decrypt(ctx, &h, h.To, r.Epoch)
				}
				if changes = append(changes, r); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil && err != errEnough {
		return nil, 0, err
	}
	return changes, now.Size, nil
}
