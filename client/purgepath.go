package client

import (
	"context"
	"errors"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/task/purge"
)

// A purgedPath gives the search before a purge the history of one path.
type purgedPath struct {
	now answer
	log Log
}

func (t taskClient) Path(ctx context.Context, name string) (purge.Path, error) {
	now, err := t.c.fresh().query(ctx, name, format.Query{Kind: format.Stat}, device.ReadRequest{})
	return &purgedPath{now, Log{client: t.c, path: name, Exhaustive: true, showsUnprotected: true}}, err
}

func (t taskClient) Spell(ctx context.Context, p *state.Policy, tags format.Path, epoch uint64) (string, error) {
	name, err := t.c.spellAt(ctx, p, tags, epoch)
	if epoch > 0 && (isUnknowable(err) || errors.Is(err, ErrLostHistory)) {
		return t.c.spell(ctx, p, tags)
	}
	return name, err
}

func (p *purgedPath) Epoch() uint64         { return p.now.epoch }
func (p *purgedPath) Policy() *state.Policy { return p.now.policy }

func (p *purgedPath) Log(ctx context.Context, visit func(purge.Logged) bool) error {
	return p.log.Each(ctx, logged(visit))
}

func (p *purgedPath) LogOf(ctx context.Context, tags format.Path, epoch uint64, visit func(purge.Logged) bool) error {
	era := p.now
	era.tags, era.epoch = tags, epoch
	_, err := p.log.eachSince(ctx, &era, 0, logged(visit))
	return err
}

func logged(visit func(purge.Logged) bool) func(Version) bool {
	return func(v Version) bool {
		return visit(purge.Logged{Epoch: v.Epoch, Entry: plainOrNil(v.Info), Tags: v.tags, Cause: v.cause})
	}
}

func (p *purgedPath) EveryTags(ctx context.Context) ([]format.Path, error) {
	all := []format.Path{p.now.tags}
	for policy, tags := p.now.policy, p.now.tags; ; {
		_, before, err := p.log.client.lastChangeOfTags(ctx, policy, tags, len(p.now.tags))
		if err != nil || before == nil {
			return all, err
		}
		at, err := p.log.client.keys.locate(ctx, before, p.log.path)
		if err == nil {
			all = append(all, at.tags)
		} else if !lacksZone(err) {
			return nil, err
		}
		policy = before
		tags = at.tags
	}
}
