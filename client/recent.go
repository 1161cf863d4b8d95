package client

import (
	"context"
	"errors"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
)

// A RecentChange is an event with its paths. A name that this device may not
// read, or cannot find, shows as "?".
type RecentChange struct {
	Event
	Path, To string // To is set for a rename and a link
}

// recentEpochs is as far back as Recent looks.
const recentEpochs = 8192

var errEnough = errors.New("enough")

// Recent returns up to limit of the newest changes anywhere, newest first, and
// the epoch that they go up to. To poll, pass that as the next since; 0 looks
// some thousands of epochs back.
func (c *Client) Recent(ctx context.Context, since uint64, limit int) (changes []RecentChange, epoch uint64, err error) {
	if c.keys.token != nil {
		return nil, 0, fail("read", "recent changes", device.ErrOutsideToken)
	}
	now, err := c.device.Read(ctx, device.ReadRequest{Queries: []format.Query{{Kind: format.Stat}}})
	if err != nil {
		return nil, 0, fail("read", "recent changes", err)
	}
	s := pathDecrypter{client: c, policy: now.Policy, names: map[format.Tag]string{}}
	err = c.device.Records(ctx, max(since, now.Size-min(now.Size-1, recentEpochs)), now.Size, func(e *proof.Record) (err error) {
		for _, n := range slices.Backward(e.Counted) {
			for _, h := range slices.Backward(n.Structure.Update.Changes) {
				// EnsureDir mostly finds its directory there, and changes nothing.
				if n.Result.Status != format.OK || h.Action == format.Check || h.Action == format.EnsureDir || h.Action == format.Reencrypt {
					continue
				}
				if len(changes) >= limit {
					return errEnough
				}
				r := RecentChange{Event: eventBy(s.policy, h.Action, &n.Structure, e.Header.Number+1)}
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
		return nil, 0, fail("read", "recent changes", err)
	}
	return changes, now.Size, nil
}

// pathDecrypter turns the tags in old changes back into names.
type pathDecrypter struct {
	client *Client
	policy *state.Policy
	names  map[format.Tag]string
	// earlier is the last older policy that was needed. Changes come in order, so one is enough.
	earlier *state.Policy
}

func (s *pathDecrypter) decrypt(ctx context.Context, h *format.Change, tags format.Path, epoch uint64) (string, error) {
	spelt := "/"
	for i, tag := range tags {
		if s.names[tag] == "" {
			name, err := s.name(ctx, h.Name, tags[:i+1], epoch)
			if err != nil && !isUnknowable(err) {
				return "", err
			}
			s.names[tag] = name
		}
		if s.names[tag] == "" {
			spelt = path.Join(spelt, "?")
		}
		spelt = path.Join(spelt, s.names[tag])
	}
	return spelt, nil
}

// isUnknowable reports whether an error means that an old entry is not to be had, however often one asks.
func isUnknowable(err error) bool {
	return isNoReader(err) || errors.Is(err, ErrExpired) || errors.Is(err, ErrUnprotected) || errors.Is(err, device.ErrOutsideToken)
}

// name tries the present policy, and then those on each side of the epoch,
// since the directory may have gained or lost readers of its own. It returns "" if none fits.
func (s *pathDecrypter) name(ctx context.Context, sealed []byte, tags format.Path, epoch uint64) (string, error) {
	token := s.client.keys.token
	if name := token.knownName(tags); name != "" || !token.reaches(tags) {
		return name, nil
	}
	name, err := s.nameUnder(ctx, s.policy, sealed, tags, epoch)
	for _, size := range []uint64{epoch - 1, epoch} {
		isUnnamed := name == "" && (err == nil || isUnknowable(err))
		replacement := slices.IndexFunc(s.policy.Versions, func(v state.Version) bool { return v.Epoch >= size })
		if !isUnnamed || replacement <= 0 {
			break
		}
		var then *state.Policy
		if then, err = s.earlierPolicy(ctx, replacement-1); err == nil {
			name, err = s.nameUnder(ctx, then, sealed, tags, epoch)
		}
	}
	return name, err
}

func (s *pathDecrypter) earlierPolicy(ctx context.Context, number int) (*state.Policy, error) {
	if s.earlier != nil && s.earlier.Number == uint64(number) {
		return s.earlier, nil
	}
	amendments, err := s.client.device.LocalAmendments(ctx, s.policy)
	if err != nil {
		return nil, err
	}
	s.earlier, err = s.policy.Earlier(s.policy.Versions[number].Hash, amendments)
	return s.earlier, err
}

// nameUnder tries the name that a change carries, and then the entry on each side of
// its epoch. It returns "" if none of them fits.
func (s *pathDecrypter) nameUnder(ctx context.Context, p *state.Policy, sealed []byte, tags format.Path, epoch uint64) (string, error) {
	last := len(tags) - 1
	zone, err := s.client.keys.zone(ctx, p, p.Zone(tags[:last]))
	for at := epoch; err == nil; at-- {
		if name, err := zone.DecryptName(sealed, tags[last]); err == nil || at < epoch-1 {
			return name, nil
		}
		var r *device.ReadResult
		if r, err = s.client.device.Read(ctx, device.ReadRequest{At: at, Queries: []format.Query{{Kind: format.Stat, Path: tags}}}); err == nil {
			sealed = r.Found[0].Entry.Name
		}
	}
	return "", err
}
