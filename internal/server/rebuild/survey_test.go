package rebuild

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/raftlog"
)

// A fakeNode has a letter for each epoch.
type fakeNode struct {
	report  Report
	epochs  string
	tail    raftlog.Tail
	refuses bool

	mu       sync.Mutex
	order    *Order
	accepted [][]byte
}

func headOf(epochs string) format.Head {
	return format.Head{Size: uint64(len(epochs)), Root: format.BlockHash([]byte(epochs))}
}

func (f *fakeNode) Freeze() error                 { return nil }
func (f *fakeNode) Report() (Report, error)       { return f.report, nil }
func (f *fakeNode) Tail(_, _ uint64) raftlog.Tail { return f.tail }

func (f *fakeNode) Holds(h format.Head) (bool, error) {
	return h.Size <= uint64(len(f.epochs)) && headOf(f.epochs[:h.Size]) == h, nil
}

func (f *fakeNode) Accept(order Order, tail [][]byte) error {
	if f.refuses {
		return errors.New("no space left")
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.order = &order
	f.accepted = tail
	return nil
}

func (f *fakeNode) given() (*Order, [][]byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.order, f.accepted
}

func surveyOf(t *testing.T, fakes []*fakeNode) *Survey {
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	t.Cleanup(stop)
	var start []func()
	nodes := make([]format.Node, len(fakes))
	for i, f := range fakes {
		key := format.NewPrivateKey([32]byte{byte(i)})
		listener := fx.Must(loopback.Listen())
		context.AfterFunc(ctx, func() { listener.Close() })
		nodes[i] = format.Node{ID: format.NodeID(i), Key: key.Public(), Addr: listener.Addr().String()}
		f.report.Head = headOf(f.epochs)
		f.report.Listed = nodes
		start = append(start, func() {
			wire.NewEndpoint(key, nil).ServeUntrusted(ctx, listener, []wire.Service{Service}, func(conn *wire.Conn) {
				conn.Trust()
				Serve(conn, f)
			})
		})
	}
	for _, serve := range start {
		serving.Go(serve)
	}
	return fx.Must(Visit(ctx, wire.NewEndpoint(format.NewPrivateKey([32]byte{}), nil), nodes, nodes))
}

func logEndingAt(term, index uint64, entry string) raftlog.Tail {
	return raftlog.Tail{Fits: true, LastTerm: term, LastIndex: index, Entries: [][]byte{[]byte(entry)}}
}

func TestWhatARebuildKeeps(t *testing.T) {
	later := Report{Cluster: NewCluster()}
	worked := Report{Cluster: later.Cluster, LastWorking: later.Cluster}
	for name, c := range map[string]struct {
		nodes   []*fakeNode
		from    *format.NodeID
		fates   []Fate
		tail    string
		refusal string
	}{
		"the furthest ledger": {
			nodes: []*fakeNode{{epochs: "ab"}, {epochs: "abc"}, {epochs: "abc"}}, fates: []Fate{Behind, Kept, Kept}},
		"the log with the latest term": {
			nodes: []*fakeNode{{epochs: "abc", tail: logEndingAt(2, 90, "long")}, {epochs: "a", tail: logEndingAt(3, 10, "late")}},
			fates: []Fate{Kept, Behind}, tail: "late"},
		"a rebuild that was cut short": {
			nodes: []*fakeNode{{epochs: "ab", tail: logEndingAt(9, 90, "old")}, {epochs: "ab", report: later, tail: logEndingAt(1, 2, "planned")}},
			fates: []Fate{Behind, Kept}, tail: "planned"},
		"parted histories": {
			nodes: []*fakeNode{{epochs: "ax"}, {epochs: "abc"}}, refusal: "have parted"},
		"the chosen history, and not the other's log": {
			nodes: []*fakeNode{{epochs: "ax"}, {epochs: "abc", tail: logEndingAt(9, 9, "other")}}, from: new(format.NodeID(0)),
			fates: []Fate{Kept, SetAside}},
		"a history that was left behind": {
			nodes: []*fakeNode{{epochs: "a", report: worked}, {epochs: "abc"}}, refusal: "left it behind"},
		"a whole ledger before a partial one": {
			nodes: []*fakeNode{{epochs: "ab", report: Report{Partial: true}}, {epochs: "ab"}}, fates: []Fate{Behind, Kept}},
		"a partial ledger that is ahead": {
			nodes: []*fakeNode{{epochs: "abc", report: Report{Partial: true}}, {epochs: "ab"}}, refusal: "catching up"},
		"no entry twice on a partial ledger": {
			nodes: []*fakeNode{{epochs: "abc", report: Report{Partial: true}, tail: logEndingAt(2, 5, "applied")}}, from: new(format.NodeID(0)),
			fates: []Fate{Kept}},
		"nothing": {
			nodes: []*fakeNode{{epochs: "a"}, {epochs: "a"}}, refusal: "any history"},
	} {
		t.Run(name, func(t *testing.T) {
			s := surveyOf(t, c.nodes)
			err := s.PlanFromSurvivors(c.from)
			if c.refusal != "" {
				if err == nil || !strings.Contains(err.Error(), c.refusal) {
					t.Fatalf("it is not refused with %q: %v", c.refusal, err)
				}
				return
			}
			fx.Must(0, errors.Join(err, s.Apply()))
			for i, n := range c.nodes {
				order, tail := n.given()
				if order.Fate != c.fates[i] || string(slices.Concat(tail...)) != c.tail || !order.Cluster.Replaces(n.report.Cluster.ID) {
					t.Errorf("node %d is given fate %d and entries %q, in cluster %v", i, order.Fate, tail, order.Cluster)
				}
			}
		})
	}
}

// The other node's log would be replaced by one that no ledger leads up to.
func TestNoNodeIsChangedUnlessTheSourceHasThePlan(t *testing.T) {
	other := &fakeNode{epochs: "a", tail: logEndingAt(2, 5, "saved")}
	s := surveyOf(t, []*fakeNode{other, {epochs: "ab", refuses: true}})
	fx.Must(0, s.PlanFromSurvivors(nil))
	err := s.Apply()
	if order, _ := other.given(); err == nil || order != nil {
		t.Errorf("the other node was given %v, and the error is %v", order, err)
	}
}
