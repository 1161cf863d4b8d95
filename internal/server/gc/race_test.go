package gc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/cluster/clustertest"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A racer saves files in the ways that race with a sweep. An update may be
// void, but whatever is acknowledged must be there to read.
type racer struct {
	*client.Client
	blocks       *blockrpc.Client
	ctx          context.Context
	saved, voids *atomic.Int64

	mu    sync.Mutex // one update at a time, as a void one fails those after it
	files map[string]uint64
}

// blocksOf returns a device's direct way to the servers' blocks.
func blocksOf(t *testing.T, dir string) *blockrpc.Client {
	_, nodes := fixture.Must(home.Dir(dir).Settings()).Pinned()
	endpoint := wire.NewEndpoint(fixture.Must(home.Dir(dir).Key(nil)), nil)
	blocks := blockrpc.NewClient(endpoint, func() []format.Node { return nodes })
	t.Cleanup(func() { blocks.Close() })
	return blocks
}

func contentOf(seed uint64) []byte { return noise(seed, []int{20 << 10, 400 << 10, 5 << 20}[seed%3]) }

func (r *racer) apply(path string, seed uint64, content *client.Content) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, err := r.Apply(r.ctx, client.Write(path, content, client.Attr{}))
	switch {
	case err == nil:
		r.files[path] = seed
		r.saved.Add(1)
	case errors.Is(err, client.ErrNotSaved):
		r.voids.Add(1)
		return nil
	}
	return err
}

// uploadSlowly leaves the blocks that a client does whose line is dead for a while
// before the last: the leaves are old, and the root is new.
func (r *racer) uploadSlowly(path string, data []byte, pause time.Duration) (*client.Content, error) {
	if len(data) < 1<<20 { // it is all one block
		time.Sleep(pause)
		return r.Upload(r.ctx, path, bytes.NewReader(data))
	}
	// An upload that stayed open would keep its leaves in use.
	content, err := r.Upload(r.ctx, path, bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	root, err := r.blocks.Get(r.ctx, client.Info{}.WithContent(content).Tree)
	if errors.Is(err, blockrpc.ErrMissing) { // it was slow enough as it is
		return content, nil
	}
	if err != nil {
		return nil, err
	}
	time.Sleep(pause)
	return content, r.blocks.Put(r.ctx, [][]byte{root})
}

// run lets a content become garbage, and saves it again about when it is swept.
func (r *racer) run(name string, seed uint64, pause time.Duration) error {
	path, data := "/"+name, contentOf(seed)
	way := seed / 3 % 4
	if way == 0 {
		content, err := r.uploadSlowly(path, data, pause)
		if err != nil {
			return err
		}
		return r.apply(path, seed, content)
	}
	content, err := r.Upload(r.ctx, path, struct{ io.Reader }{bytes.NewReader(data)})
	if err == nil && way >= 2 {
		err = errors.Join(r.apply(path, seed, content), r.apply(path, 0, nil))
	}
	time.Sleep(pause)           // an update that comes late, or a copy of an expiring version
	if err == nil && way == 3 { // an upload that finds its blocks there
		content, err = r.Upload(r.ctx, path, bytes.NewReader(data))
	}
	if err != nil {
		return err
	}
	return r.apply(path, seed, content)
}

func (r *racer) check(t *testing.T, v *client.View, files map[string]uint64) {
	for path, seed := range files {
		if got, _, err := v.ReadFile(r.ctx, path); err != nil || seed > 0 && !bytes.Equal(got, contentOf(seed)) {
			t.Errorf("%s at epoch %d (way %d): %d bytes, %v", path, v.Epoch(), seed/3%4, len(got), err)
		}
	}
}

func TestSweepsFreeNothingThatIsNeededUnderFaults(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	c, ctx := clustertest.Up(t, cluster.Options{Nodes: 3, Users: []string{"alice", "bob"}}), patient(t)
	var (
		racers       []*racer
		saved, voids atomic.Int64
		seeds        atomic.Uint64
		running      sync.WaitGroup
		over         atomic.Bool
	)
	for _, user := range c.Users() {
		open := fixture.Must(client.Open(ctx, client.Options{Home: c.Home(user), CacheBytes: -1, MemoryBytes: -1}))
		defer open.Close(ctx)
		racers = append(racers, &racer{Client: open, blocks: blocksOf(t, c.Home(user)), ctx: ctx, saved: &saved, voids: &voids, files: map[string]uint64{}})
	}
	alice := racers[0]
	ok(t, alice.SetRetention(ctx, time.Second))
	for seed := uint64(1000); seed < 1003; seed++ {
		fixture.Must(alice.WriteFile(ctx, fmt.Sprint("/kept", seed), contentOf(seed)))
	}
	ok(t, alice.AddSnapshot(ctx, "kept", fixture.Must(alice.View(ctx))))
	fixture.Must(alice.Apply(ctx, client.Remove("/kept1000"), client.Remove("/kept1001"), client.Remove("/kept1002")))

	for i := range 24 {
		running.Go(func() {
			for random := rand.New(rand.NewPCG(uint64(i), 0)); !over.Load(); {
				seed := seeds.Add(1)
				if err := racers[i%2].run(fmt.Sprint("f", seed), seed, time.Duration(random.IntN(9000))*time.Millisecond); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for _, fault := range []string{"pause", "kill", "cut"} {
		time.Sleep(4 * time.Second)
		fixture.Must(c.Fault(ctx, fault, "leader"))
		time.Sleep(3 * time.Second)
		ok(t, errors.Join(c.Heal(ctx), c.Wait(ctx)))
	}
	over.Store(true)
	running.Wait()

	alice.check(t, fixture.Must(alice.ViewSnapshot(ctx, "kept")), map[string]uint64{"/kept1000": 1000, "/kept1001": 1001, "/kept1002": 1002})
	ok(t, alice.AddSnapshot(ctx, "end", fixture.Must(alice.View(ctx))))
	for _, r := range racers {
		r.check(t, fixture.Must(r.ViewSnapshot(ctx, "end")), r.files)
	}
	freed := 0
	for n := range c.Nodes() {
		log := fixture.Must(os.ReadFile(c.NodePath(n, "log")))
		for _, match := range regexp.MustCompile(`collected garbage.*blocks\W+(\d+)`).FindAllSubmatch(log, -1) {
			freed += fixture.Must(strconv.Atoi(string(match[1])))
		}
	}
	if t.Logf("%d updates saved, %d void, %d copies of blocks freed", saved.Load(), voids.Load(), freed); freed == 0 {
		t.Error("nothing was swept, so nothing was tested")
	}
}
