//go:build linux

package writeback

import (
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/source"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// A queueBench has deferred the creation of some files in /d. Nothing saves its queue.
type queueBench struct {
	*testing.T
	cluster *inproc.Cluster
	alice   *client.Client
	home    string
	view    *source.Snapshot
	queue   *Queue
	kill    func()
}

func newQueueBench(t *testing.T, names ...string) queueBench {
	b := queueBench{T: t, cluster: inproc.Start(t, 1, "alice", "bob"), home: t.TempDir()}
	b.alice = b.cluster.Client("alice")
	fixture.Must(b.alice.Apply(t.Context(), client.Mkdir("/d", client.Attr{})))
	b.view = source.NewSnapshot(b.alice, nil, source.MaxAge)
	b.queue = fixture.Must(Open(t.Context(), Config{
		Client: b.alice, Home: b.home, Logger: slog.New(slog.DiscardHandler), Losses: NewLosses(NewKeeper(b.alice, b.home)), View: b.view,
		KeepBusy: func() (func(), error) { return func() {}, nil }, CheckRoom: func(int64) error { return nil },
	}))
	b.kill = sync.OnceFunc(b.queue.Close)
	t.Cleanup(b.kill)
	for _, name := range names {
		b.own()
		at, info := "/d/"+name, client.Info{Name: name, Mode: 0o644, ChangeTime: time.Now()}
		meta.ChooseInode(&info)
		creation := NewTicket(ActionCreate, at, client.Write(at, nil, meta.AttrOf(info)).IfAbsent())
		if !b.queue.Offer(t.Context(), creation, func() []Effect { return []Effect{{Path: at, Info: &info}} }) {
			t.Fatalf("%s was not deferred", at)
		}
	}
	return b
}

func (b queueBench) check(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// own returns once alice has the exclusive lease of /d.
func (b queueBench) own() {
	for b.alice.Owned("/d/f") == nil {
		if _, err := b.alice.Own(b.Context(), "/d"); !errors.Is(err, client.ErrLocked) {
			b.check(err)
		}
	}
}

func (b queueBench) applyAsBob(changes ...client.Change) {
	fixture.Must(b.cluster.Client("bob").Apply(b.Context(), changes...))
}

// replay does what the next process does once the mount has been killed.
func (b queueBench) replay() {
	b.Helper()
	b.kill()
	b.check(SaveDeferred(b.Context(), b.alice, b.home, slog.New(slog.DiscardHandler)))
	if HasDeferred(b.home) {
		b.Error("the log is not empty")
	}
}

func (b queueBench) wantNames(want map[string]bool) {
	b.Helper()
	for name, exists := range want {
		if _, err := b.cluster.Client("bob").Stat(b.Context(), "/d/"+name); (err == nil) != exists {
			b.Errorf("%s gives %v", name, err)
		}
	}
}
