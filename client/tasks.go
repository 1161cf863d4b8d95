package client

import (
	"context"
	"iter"
	"log/slog"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/device/stock"
	"forkguard.dev/forkguard/internal/device/tagwalk"
	"forkguard.dev/forkguard/internal/task"
	"forkguard.dev/forkguard/internal/task/history"
)

// A taskClient is a Client as the packages of internal/task see it.
type taskClient struct{ c *Client }

func (t taskClient) Device() task.Device           { return t.c.device }
func (t taskClient) Logger() *slog.Logger          { return t.c.log }
func (t taskClient) NoteVerified()                 { t.c.activity.NoteVerified() }
func (t taskClient) Fresh() task.View              { return taskView{t.c.fresh()} }
func (t taskClient) ViewAt(epoch uint64) task.View { return taskView{&View{client: t.c, epoch: epoch}} }

func (t taskClient) ViewOf(ctx context.Context, name string) (task.View, error) {
	v, err := t.c.ViewOf(ctx, name)
	return taskView{v}, err
}

func (t taskClient) FreshPolicy(ctx context.Context) (*state.Policy, error) {
	return t.c.freshPolicy(ctx)
}

func (t taskClient) Locate(ctx context.Context, name string) (task.Place, error) {
	return taskPlace(t.c.locate(ctx, name))
}

func (t taskClient) LocateUnder(ctx context.Context, p *state.Policy, name string) (task.Place, error) {
	return taskPlace(t.c.keys.locate(ctx, p, name))
}

func (t taskClient) AskAt(ctx context.Context, name string, ask func(task.Place) error) error {
	return t.c.fresh().askAt(ctx, name, func(_ *state.Policy, at place) (*state.Policy, error) {
		err := ask(at.forTask())
		return t.c.device.KnownPolicy(), err
	})
}

func (at place) forTask() task.Place {
	return task.Place{Tags: at.tags, ZoneDepth: at.depth, Private: at.private}
}

func taskPlace(at place, err error) (task.Place, error) { return at.forTask(), err }

func (t taskClient) Names(ctx context.Context, p *state.Policy, dir format.Path) (task.Names, error) {
	zone, err := t.c.keys.zone(ctx, p, p.Zone(dir))
	return func(sealed []byte, tag format.Tag) (string, error) { return zone.DecryptName(sealed, tag) }, err
}

func (t taskClient) EachBlock(ctx context.Context, root format.Hash, levels uint8, visit func(format.Hash)) error {
	return stock.EachBlock(ctx, stockClient(t), root, levels, visit)
}

func (t taskClient) Apply(ctx context.Context, changes ...plain.Change) (format.Stamp, error) {
	saved, err := t.c.Apply(ctx, mapped(changes, func(h *plain.Change) Change { return changeOf(*h) })...)
	return saved.first, err
}

func mapped[From, To any](list []From, convert func(*From) To) []To {
	converted := make([]To, len(list))
	for i := range list {
		converted[i] = convert(&list[i])
	}
	return converted
}

// A taskView is a View as those packages see it.
type taskView struct{ v *View }

func (t taskView) Epoch() uint64                               { return t.v.epoch }
func (t taskView) NewWalk(showsUnprotected bool) *tagwalk.Walk { return t.v.newWalk(showsUnprotected) }

func (t taskView) WithStandIns() task.View {
	v := *t.v
	v.standIns = true
	return taskView{&v}
}

func (t taskView) Stat(ctx context.Context, name string) (plain.Entry, error) {
	info, err := t.v.Stat(ctx, name)
	return info.plain(), err
}

func (t taskView) ReadDir(ctx context.Context, name string) ([]plain.Entry, error) {
	_, entries, err := t.v.ReadDir(ctx, name)
	return mapped(entries, (*Info).plain), err
}

func (t taskView) List(ctx context.Context, name string) iter.Seq2[plain.Entry, error] {
	return func(yield func(plain.Entry, error) bool) {
		t.v.List(ctx, name)(func(info Info, err error) bool { return yield(info.plain(), err) })
	}
}

func (t taskView) Diff(ctx context.Context, to task.View, name string, all bool, visit func(task.Difference) error) error {
	return t.v.diff(ctx, to.(taskView).v, name, history.DiffOptions{All: all}, func(d Difference) error {
		return visit(task.Difference{Path: d.Path, Tag: d.tag, Before: plainOrNil(d.Before), After: plainOrNil(d.After), Unreadable: d.why})
	})
}

func plainOrNil(i *Info) *plain.Entry {
	if i == nil {
		return nil
	}
	return new(i.plain())
}

func (t taskView) Find(ctx context.Context, name string, showsUnprotected bool) (task.Found, error) {
	return t.v.find(ctx, name, device.ReadRequest{ShowsUnprotected: showsUnprotected})
}

func (v *View) find(ctx context.Context, name string, r device.ReadRequest) (task.Found, error) {
	a, err := v.query(ctx, name, format.Query{Kind: format.Stat}, r)
	return task.Found{Answer: a.Answer, Tags: a.tags, Policy: a.policy, Epoch: a.epoch}, err
}
