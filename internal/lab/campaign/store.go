package campaign

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/harm"
	"forkguard.dev/forkguard/internal/lab/history"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks"
)

var storeFaults = []fault{
	{name: "store-down", weight: 4, store: true, strike: storeSuffers((*outage).refuse, 3*time.Second)},
	{name: "store-paused", weight: 4, store: true, strike: storeSuffers((*outage).hang, 7*time.Second)},
	{name: "store-errs", weight: 4, store: true, strike: storeSuffers((*outage).errHalfTheTime, 3*time.Second)},
	{name: "store-loses-answers", weight: 4, store: true, strike: storeSuffers((*outage).loseAnswers, 3*time.Second)},
	{name: "store-slow", weight: 2, store: true, strike: (*trial).slowStore},
	{name: "store-down-and-wiped-disk", weight: 4, store: true, strike: (*trial).wipeInOutage},
}

// A gate is a proxy between one cluster and its object store.
type gate struct {
	*httptest.Server
	store  http.Handler
	outage atomic.Pointer[outage] // the latest
}

// An outage is a time in which a mishap befalls each request.
type outage struct {
	mishap       mishap
	store        http.Handler
	over         chan struct{}
	turns        <-chan time.Time
	struck       atomic.Int64
	began, ended int64
	before       *outage
}

type mishap func(*outage, http.ResponseWriter, *http.Request)

// newGate also points the configuration at the gate.
func newGate(c *blocks.S3Config) (*gate, error) {
	target, err := url.Parse(c.Endpoint)
	if err != nil {
		return nil, err
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport, proxy.ErrorLog = &http.Transport{MaxIdleConnsPerHost: 256}, log.New(io.Discard, "", 0)
	g := &gate{store: proxy}
	g.Server = httptest.NewServer(g)
	c.Endpoint = g.URL
	return g, nil
}

func (g *gate) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if o := g.outage.Load(); o != nil && o.lasts() {
		o.struck.Add(1)
		o.mishap(o, w, r)
	} else {
		g.store.ServeHTTP(w, r)
	}
}

// during keeps up a mishap for as long as a function runs.
func (g *gate) during(m mishap, meanwhile func() error) error {
	o := &outage{
		mishap: m, store: g.store, over: make(chan struct{}), turns: time.Tick(25 * time.Millisecond),
		began: now(), ended: math.MaxInt64, before: g.outage.Load(),
	}
	g.outage.Store(o)
	err := meanwhile()
	close(o.over)
	if o.ended = now(); err == nil && o.struck.Load() == 0 {
		return errMissed
	}
	return err
}

// excuses reports whether a call failed in an outage, and said so clearly. A void
// update also fails those that its device signed before it heard of that.
func (g *gate) excuses(op *history.Op) bool {
	named := op.Outcome == history.NoAnswer && strings.Contains(op.Error, blockrpc.ErrBackend.Error())
	if g == nil || op.Outcome != history.NotSaved && !named {
		return false
	}
	const aftermath = int64(2 * time.Second)
	for o := g.outage.Load(); o != nil; o = o.before {
		if op.Return >= o.began && op.Call-aftermath <= o.ended {
			return true
		}
	}
	return false
}

func (o *outage) lasts() bool {
	select {
	case <-o.over:
		return false
	default:
		return true
	}
}

func (*outage) refuse(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

// hang carries the request out in the end, even if its node has given up by then.
func (o *outage) hang(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	<-o.over
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), patience)
	defer cancel()
	r = r.WithContext(ctx)
	r.Body = io.NopCloser(bytes.NewReader(body))
	o.store.ServeHTTP(w, r)
}

func (o *outage) errHalfTheTime(w http.ResponseWriter, r *http.Request) {
	if rand.IntN(2) == 0 {
		http.Error(w, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
	} else {
		o.store.ServeHTTP(w, r)
	}
}

// loseAnswers carries out every request, and answers half of them.
func (o *outage) loseAnswers(w http.ResponseWriter, r *http.Request) {
	if rand.IntN(2) == 0 {
		o.store.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	}
	o.store.ServeHTTP(w, r)
}

// crawl serves 40 requests a second, which is far less than the load needs.
func (o *outage) crawl(w http.ResponseWriter, r *http.Request) {
	select {
	case <-o.turns:
	case <-o.over:
	case <-r.Context().Done():
	}
	o.store.ServeHTTP(w, r)
}

// storeFails keeps up a mishap, while one more device makes only small saves.
// Those need no store, so none of them is excused, and they must go on meanwhile.
func (t *trial) storeFails(m mishap, meanwhile func() error) error {
	a, err := t.open(t.ctx, "extra0", client.Options{})
	if err != nil {
		return err
	}
	defer within(patience, a.Close)
	w := sharedWorker(a, unique(), t.prefix)
	w.folder = func(*worker, bool) string { return fmt.Sprint(workDir, "/small", now()/int64(folderLife)) }
	return t.gate.during(m, func() error {
		var saves errgroup.Group
		var over atomic.Bool
		saves.Go(func() error {
			for n := 0; (n < 3 || !over.Load()) && sleep(t.ctx, thinkTime); n++ {
				if op := within(patience, w.save); op.Outcome != history.OK {
					return fmt.Errorf("a small save failed: %v", op)
				}
			}
			return nil
		})
		err := meanwhile()
		over.Store(true)
		return errors.Join(err, saves.Wait())
	})
}

// storeSuffers ends by demanding that the blocks which waited are uploaded.
func storeSuffers(m mishap, length time.Duration) func(*trial) error {
	return func(t *trial) error {
		if err := t.storeFails(m, func() error { sleep(t.ctx, length); return nil }); err != nil {
			return err
		}
		return t.repair(-1)
	}
}

// slowStore demands that saves slow down to the store's pace. It adds a worker
// that makes only small ones, as the others soon wait for their large files.
func (t *trial) slowStore() error {
	n, d := t.target(), t.devices[1]
	w := sharedWorker(d.actor, t.rand.Uint64(), t.prefix)
	err := t.storeFails((*outage).crawl, func() error {
		ctx, stop := context.WithCancel(t.ctx)
		defer stop()
		t.running.Go(func() {
			for sleep(ctx, 5*time.Millisecond) {
				t.load.count(d, []*history.Op{within(patience, w.save)})
			}
		})
		return await(t.ctx, fmt.Sprint("blocks to stop piling up on node ", n), func() bool {
			before := t.metric(n, "blocks")
			sleep(t.ctx, 8*time.Second)
			after := t.metric(n, "blocks")
			t.Logger.Debug("waiting for the store", "blocks", after)
			return 0 <= after && after <= before
		})
	})
	if err != nil {
		return err
	}
	return t.repair(-1)
}

// wipeInOutage loses a disk while the nodes have the only copies of new blocks.
func (t *trial) wipeInOutage() error {
	n := t.target()
	err := t.storeFails((*outage).refuse, func() error {
		piling := func() bool { return t.metric(n, "blocks_unsettled") > 0 }
		if err := await(t.ctx, fmt.Sprint("node ", n, " to report its waiting blocks"), piling); err != nil {
			return err
		}
		return errors.Join(t.do("kill", n), harm.Empty(t.data(n)))
	})
	if err != nil {
		return err
	}
	return t.repair(n)
}
