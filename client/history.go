package client

import (
	"context"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/task"
	"forkguard.dev/forkguard/internal/task/history"
)

// These methods decrypt for package history, which has no keys. They are described at history.Client.

func historyEntry(i Info) *history.Entry { return &history.Entry{Entry: i.plain(), Info: &i} }

func infoOf(e *history.Entry) *Info {
	if e == nil {
		return nil
	}
	return e.Info.(*Info)
}

func (t taskClient) JobSince() (epoch uint64, isJob bool) {
	if token := t.c.keys.token; token != nil {
		return token.grant.Since, true
	}
	return 0, false
}

func (t taskClient) TokenName(tags format.Path) (name string, isReached bool) {
	return t.c.keys.token.knownName(tags), t.c.keys.token.reaches(tags)
}

func (t taskClient) LacksZone(err error) bool { return lacksZone(err) }

func (t taskClient) FindLate(ctx context.Context, name string) (task.Found, error) {
	return t.c.fresh().find(ctx, name, device.ReadRequest{Late: true})
}

func (t taskClient) LastChangeOfTags(ctx context.Context, p *state.Policy, tags format.Path, depth int) (uint64, *state.Policy, error) {
	return t.c.lastChangeOfTags(ctx, p, tags, depth)
}

func (t taskClient) CheckNames(ctx context.Context, epoch uint64, tags format.Path) error {
	return t.c.checkNames(ctx, epoch, tags)
}

func (t taskClient) ListAll(ctx context.Context, epoch uint64, name string) (entries []*history.Entry, err error) {
	_, err = (&View{client: t.c, epoch: epoch, standIns: true}).list(ctx, name, func(info Info) bool {
		entries = append(entries, historyEntry(info))
		return true
	})
	return entries, err
}

func (t taskClient) OpenDir(ctx context.Context, p *state.Policy, dir format.Path, epoch uint64) (func(*state.Child) *history.Entry, error) {
	zone, err := t.c.keys.zone(ctx, p, p.Zone(dir))
	return func(child *state.Child) *history.Entry {
		name, err := zone.DecryptName(child.Entry.Name, child.Tag)
		if err != nil {
			name = secret.StandIn(child.Tag)
		}
		return historyEntry(decoder{client: t.c, policy: p, zone: zone, epoch: epoch}.info(name, &child.Entry, child.Tree))
	}, err
}

func (t taskClient) OpenOld(ctx context.Context, name string, era *history.Era, epoch uint64, child *state.Child) (*history.Entry, error) {
	at, err := t.c.keys.locate(ctx, era.Under, name)
	if err != nil {
		return nil, err
	}
	e, d := child.Entry, decoder{client: t.c, policy: era.Now.Policy, zone: at.zone, epoch: epoch}
	keys, err := t.c.keys.keysForOld(ctx, d.policy, d.zone, era.Tags, &e)
	switch present := &era.Now.Entry; {
	case err == nil:
		d.zone = keys
	case isNoReader(err) && era.Now.Status == format.OK && present.Version == e.Version: // it has been encrypted again since
		e.Xattrs, e.Content.Secret = present.Xattrs, present.Content.Secret
	default:
		return nil, err
	}
	info := d.info(at.name, &e, child.Tree)
	info.origin = originAt(era.Tags)
	return historyEntry(info), nil
}
