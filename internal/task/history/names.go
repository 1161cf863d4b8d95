package history

import (
	"cmp"
	"context"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
)

// Spell turns tags back into names, by reading each entry on the way, in an epoch or, if that is 0, in the present. One that it cannot read is "?".
func Spell(ctx context.Context, c Client, p *state.Policy, tags format.Path, epoch uint64) (string, error) {
	spelt := "/"
	for i, tag := range tags {
		known, isReached := c.TokenName(tags[:i+1])
		name := cmp.Or(known, "?")
		if !isReached {
			spelt = path.Join(spelt, name)
			continue
		}
		decrypt, err := c.Names(ctx, p, tags[:i])
		if err == nil {
			found, err := statAt(ctx, c, epoch, tags[:i+1])
			if err != nil {
				return "", err
			}
			if opened, err := decrypt(found.Entry.Name, tag); err == nil {
				name = opened
			}
		} else if !fault.IsNoReader(err) {
			return "", err
		}
		spelt = path.Join(spelt, name)
	}
	return spelt, nil
}

// pathDecrypter turns the tags in old changes back into names.
type pathDecrypter struct {
	client Client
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
			if err != nil && !fault.IsUnknowable(err) {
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

// name tries the present policy, and then those on each side of the epoch,
// since the directory may have gained or lost readers of its own. It returns "" if none fits.
func (s *pathDecrypter) name(ctx context.Context, sealed []byte, tags format.Path, epoch uint64) (string, error) {
	if name, isReached := s.client.TokenName(tags); name != "" || !isReached {
		return name, nil
	}
	name, err := s.nameUnder(ctx, s.policy, sealed, tags, epoch)
	for _, size := range []uint64{epoch - 1, epoch} {
		isUnnamed := name == "" && (err == nil || fault.IsUnknowable(err))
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
	amendments, err := s.client.Device().LocalAmendments(ctx, s.policy)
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
	decrypt, err := s.client.Names(ctx, p, tags[:last])
	for at := epoch; err == nil; at-- {
		if name, err := decrypt(sealed, tags[last]); err == nil || at < epoch-1 {
			return name, nil
		}
		var found *state.Answer
		if found, err = statAt(ctx, s.client, at, tags); err == nil {
			sealed = found.Entry.Name
		}
	}
	return "", err
}
