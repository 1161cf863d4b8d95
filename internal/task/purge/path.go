package purge

import (
	"context"
	"errors"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/task/history"
)

// A pastPath is one that has been looked up in the present.
type pastPath struct {
	log history.Log
	now history.Era
}

func lookUp(ctx context.Context, c Client, name string) (p *pastPath, err error) {
	p = &pastPath{log: history.Log{Client: c, Path: name, Exhaustive: true, ShowsUnprotected: true, Progress: c.NoteVerified}}
	p.now, err = p.log.PresentEra(ctx)
	return p, err
}

// spell turns tags into the names that they had in an epoch. If that is 0, or cannot be read, it gives their present names.
func spell(ctx context.Context, c Client, p *state.Policy, tags format.Path, epoch uint64) (string, error) {
	name, err := history.Spell(ctx, c, p, tags, epoch)
	if epoch > 0 && (fault.IsUnknowable(err) || errors.Is(err, fault.ErrLostHistory)) {
		return history.Spell(ctx, c, p, tags, 0)
	}
	return name, err
}

// logOf visits what other tags in the same zone have held, from an epoch back.
func (p *pastPath) logOf(ctx context.Context, tags format.Path, epoch uint64, visit func(history.Version) bool) error {
	era := p.now
	era.Tags, era.Until = tags, epoch
	_, err := p.log.EachSince(ctx, &era, 0, visit)
	return err
}

// everyTags returns the tags that the path has had, as far as this device has the keys.
func (p *pastPath) everyTags(ctx context.Context) ([]format.Path, error) {
	c, all := p.log.Client, []format.Path{p.now.Tags}
	for policy, tags := p.now.Under, p.now.Tags; ; {
		_, before, err := c.LastChangeOfTags(ctx, policy, tags, len(p.now.Tags))
		if err != nil || before == nil {
			return all, err
		}
		at, err := c.LocateUnder(ctx, before, p.log.Path)
		if err == nil {
			all = append(all, at.Tags)
		} else if !c.LacksZone(err) {
			return nil, err
		}
		policy = before
		tags = at.Tags
	}
}
