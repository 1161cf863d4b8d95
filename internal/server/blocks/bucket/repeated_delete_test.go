package bucket_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

func passAll(http.ResponseWriter, *http.Request) bool { return false }

// A repeater is a store that can carry out each delete again.
type repeater struct {
	*memorys3.Store
	deleted sync.Map // a set of keys
}

func behindRepeater(t *testing.T, gateway func(http.ResponseWriter, *http.Request) bool) (store *repeater, b *bucket.Bucket) {
	store = new(repeater)
	store.Store, b = behind(t, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodDelete {
			store.deleted.Store(strings.TrimPrefix(r.URL.Path, "/bucket/"), true)
		}
		return gateway(w, r)
	})
	return store, b
}

func (r *repeater) repeatDeletes() {
	for key := range r.deleted.Range {
		r.Delete(key.(string))
	}
}

// plant writes an object behind the nodes' backs.
func (r *repeater) plant(key string, data []byte) {
	r.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/bucket/"+key, bytes.NewReader(data)))
}

func sweepNone(b *bucket.Bucket) bucket.Sweep {
	sweep := sweepAll(b, localTrash{})
	sweep.Live = func(format.Hash) bool { return true }
	return sweep
}

func wantOneObject(t *testing.T, store *repeater, b *bucket.Bucket, h format.Hash) {
	t.Helper()
	if _, err := b.Get(t.Context(), h); err != nil || len(store.Keys("blocks/")) != 1 || len(store.Keys("trash/")) > 0 {
		t.Fatalf("the bucket has %q, and a read gives %v", store.Keys(""), err)
	}
}

func TestADeleteThatAGatewayRepeatsRemovesNoLiveBlock(t *testing.T) {
	store, b := behindRepeater(t, passAll)
	ctx, trash := t.Context(), localTrash{}
	h, block := someBlock(10)
	must(t, b.Put(ctx, h, block, 0))
	must(t, sweepAll(b, trash).Run(ctx, h[0]))
	must(t, sweepAll(b, trash).Run(ctx, h[0]))
	must(t, b.Put(ctx, h, block, 0))
	store.repeatDeletes()
	if _, err := b.Get(ctx, h); err != nil {
		t.Fatal("a block that was stored again is lost:", err)
	}
	must(t, sweepNone(b).Run(ctx, h[0]))
	wantOneObject(t, store, b, h)
}

func TestARepeatedDeleteRemovesNoBlockThatWasClaimedDuringTheSweep(t *testing.T) {
	store, b := behindRepeater(t, passAll)
	ctx := t.Context()
	h, block := someBlock(10)
	must(t, b.Put(ctx, h, block, 0))
	sweep := sweepAll(b, localTrash{})
	sweep.Live = func(format.Hash) bool {
		if held, err := b.Claim(ctx, h); !held {
			t.Fatal("the block is gone too early:", err)
		}
		return false
	}
	must(t, sweep.Run(ctx, h[0]))
	store.repeatDeletes()
	if _, err := b.Get(ctx, h); err != nil {
		t.Fatal("a block that the sweep put back is lost:", err)
	}
}

// Nothing in the bucket tells of the delete when the block is stored again.
func TestADeleteThatHasNoTombstoneRemovesNoLiveBlock(t *testing.T) {
	for _, quota := range []int{0, 1} {
		store, b := behindRepeater(t, passAll)
		ctx := t.Context()
		h, block := someBlock(10)
		must(t, b.Put(ctx, h, block, 0))
		store.SetQuota(quota)
		must(t, sweepAll(b, localTrash{}).Run(ctx, h[0]))
		store.SetQuota(0)
		for _, key := range store.Keys("") {
			store.Delete(key)
		}
		must(t, b.Put(ctx, h, block, 0))
		store.repeatDeletes()
		wantOneObject(t, store, b, h)
	}
}

func TestTheObjectsOfAnEarlierReleaseAreReadMendedAndFreed(t *testing.T) {
	store, b := behindRepeater(t, passAll)
	ctx := t.Context()
	h, block := someBlock(10)
	for _, key := range []string{"blocks/" + h.String(), "trash/" + h.String() + "/3", "trash/" + h.String() + "/3-RANDOM"} {
		for _, remove := range []func() error{
			func() error { return sweepAll(b, nil).Run(ctx, h[0]) },
			func() error { return b.Erase(ctx, h) },
		} {
			store.plant(key, block)
			if size, err := b.Size(ctx, h); size != 10 {
				t.Fatalf("%s has size %d: %v", key, size, err)
			}
			must(t, sweepNone(b).Run(ctx, h[0]))
			wantOneObject(t, store, b, h)
			if held, err := b.Claim(ctx, h); !held {
				t.Fatalf("%s cannot be claimed: %v", key, err)
			}
			must(t, remove())
			if has, err := b.Has(ctx, h); has || err != nil {
				t.Fatalf("%s stays: %v", key, err)
			}
		}
	}
	store.plant("blocks/"+h.String(), []byte("damaged"))
	must(t, b.Put(ctx, h, block, 0))
	store.SetQuota(1)
	must(t, sweepNone(b).Run(ctx, h[0]))
	wantOneObject(t, store, b, h)
}

func TestADamagedObjectReplacesNoSoundOne(t *testing.T) {
	store, b := behindRepeater(t, passAll)
	h, block := someBlock(10)
	store.plant(fromAFastClock(h), []byte("damaged"))
	must(t, b.Put(t.Context(), h, block, 0))
	must(t, sweepNone(b).Run(t.Context(), h[0]))
	_, err := b.Get(t.Context(), h)
	must(t, err)
}

func fromAFastClock(h format.Hash) string {
	return "blocks/" + h.String() + ".d/09000000000000000000-A"
}

func TestPutsOfOneBlockAtOnceLeaveOneObject(t *testing.T) {
	store, b := behindRepeater(t, passAll)
	h, block := someBlock(10)
	var puts errgroup.Group
	for range 16 {
		puts.Go(func() error { return b.Put(t.Context(), h, block, 0) })
	}
	must(t, puts.Wait())
	wantOneObject(t, store, b, h)
}

// Any request may be overtaken by whole other calls, be refused, or, if it is a delete, be carried out later and again.
func TestABlockOutlastsAnyOrderOfSweepsAndLateDeletes(t *testing.T) {
	t.Parallel()
	var disturb atomic.Pointer[func() (refuses bool)]
	store, b := behindRepeater(t, func(w http.ResponseWriter, r *http.Request) bool {
		refuses := disturb.Load()
		isProbe := strings.Contains(r.URL.Path, "/clock/")
		return !isProbe && refuses != nil && (*refuses)() && refuse(w, http.StatusForbidden, "AccessDenied")
	})
	for seed := range uint64(300) {
		h, block := someBlock(10)
		store.plant([]string{"blocks/" + h.String(), fromAFastClock(h)}[seed%2], block)
		m := &mixer{Bucket: b, store: store, sweep: sweepAll(b, nil), block: block, random: rand.New(rand.NewPCG(seed, 0))}
		disturb.Store(new(func() bool {
			if m.choose(5) == 0 {
				m.step(t.Context())
			}
			return m.choose(12) == 0
		}))
		for range 5 {
			m.step(t.Context())
		}
		disturb.Store(nil)
		store.repeatDeletes()
		if _, err := b.Get(t.Context(), h); m.isPromised.Load() && err != nil {
			t.Fatalf("seed %d: a block that was used after the sweeps' time is lost: %v", seed, err)
		}
		store.deleted.Clear()
		for _, key := range store.Keys("") {
			store.Delete(key)
		}
	}
}

// A mixer makes random calls about one block.
type mixer struct {
	*bucket.Bucket
	store      *repeater
	sweep      bucket.Sweep
	block      []byte
	steps      atomic.Int64
	isPromised atomic.Bool

	mu     sync.Mutex
	random *rand.Rand
}

func (m *mixer) choose(n int) int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.random.IntN(n)
}

func (m *mixer) step(ctx context.Context) {
	if m.steps.Add(1) > 10 {
		return
	}
	h, isUsed := format.BlockHash(m.block), false
	switch m.choose(6) {
	case 0:
		isUsed = m.Put(ctx, h, m.block, 0) == nil
	case 1:
		isUsed, _ = m.Claim(ctx, h)
	case 2:
		m.store.repeatDeletes()
	default:
		m.sweep.Run(ctx, h[0])
	}
	m.isPromised.CompareAndSwap(false, isUsed)
}
