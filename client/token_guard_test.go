package client_test

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/dial"
)

// A rawJob sends what the client would not.
type rawJob struct {
	user
	client.JobParts
}

func (u user) rawJob(token string) rawJob {
	job := u.job(token)
	job.stat("/")
	return rawJob{job, fx.Must(job.JobParts())}
}

func (j rawJob) dial(service wire.Service) *wire.Conn {
	conn := fx.Must(j.DialFirstNode(j.ctx, service))
	j.t.Cleanup(func() { conn.Close() })
	return conn
}

func (j rawJob) call(service wire.Service, kind wire.Kind, request, result codec.Value) error {
	return wire.NewRPCClient(j.dial(service)).Call(j.ctx, kind, request, result)
}

func (j rawJob) session(slot format.DeviceID, accepted uint64) *wire.Conn {
	conn := j.dial(wire.Session)
	j.ok(conn.Send(wire.KindHello, &wire.Hello{FS: j.JobParts.Policy.FS, Head: j.Head, Accepted: accepted, VectorSize: 1, Slot: slot, KeepsSlot: true}))
	return conn
}

// send signs a structure, and returns why the node does not take it, or "" if it does.
func (j rawJob) send(s format.Structure) string {
	s.View = j.Head
	s.Signature = j.Key.Sign(format.StructureClaim(j.JobParts.Policy.FS, s.Hash()))
	conn := j.session(s.Device, j.Head.Size)
	j.ok(conn.Send(wire.KindRequest, &wire.Request{Structure: s}))
	return j.refusalOn(conn)
}

func (j rawJob) refusalOn(conn *wire.Conn) string {
	for {
		kind, body, err := conn.Recv()
		j.ok(err)
		switch kind {
		case wire.KindReply:
			return ""
		case wire.KindRefuse:
			var refusal wire.SessionRefusal
			j.ok(codec.Decode(body, &refusal))
			return refusal.Detail
		case wire.KindBusy:
			var declined wire.Declined
			j.ok(codec.Decode(body, &declined))
			return declined.Detail
		}
	}
}

func (j rawJob) says(got, want string) {
	j.t.Helper()
	if !strings.Contains(got, want) {
		j.t.Errorf("the node says %q, and not %q", got, want)
	}
}

func TestNodesShowAJobNoOtherPathAndNoEarlierEpoch(t *testing.T) {
	faketime.Test(t, testNodesShowAJobNoOtherPathAndNoEarlierEpoch)
}

func testNodesShowAJobNoOtherPathAndNoEarlierEpoch(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/build", none), client.Mkdir("/build/out", none), alice.file("/build/source", "secret"))
	alice.apply(alice.file("/build/out/old", "old"), alice.file("/build/out/moved", "moved"), alice.file("/build/beside", "secret"))
	j := bob.rawJob(bob.token(client.TokenSpec{SharedKeys: true}))
	tags := func(path string) format.Path { return fx.Must(alice.TagsOf(alice.ctx, path)) }
	moved := alice.stat("/build/out/moved")
	alice.apply(client.Rename("/build/out/moved", "/build/moved"))
	now, outside := alice.Status().Head.Size, []format.Query{{Kind: format.Stat, Path: tags("/build/source")}}

	for kind, request := range map[wire.Kind]codec.Value{
		wire.CallOldState:    &wire.OldQuery{At: now, Head: now, Queries: outside},
		wire.CallTrace:       &wire.Trace{At: now, Head: now, Path: outside[0].Path},
		wire.CallCompare:     &wire.Compare{At: [2]uint64{1, now}, Head: now, Dir: tags("/build")},
		wire.CallFind:        &wire.Find{Path: outside[0].Path, Head: now},
		wire.CallRecords:     &wire.Records{Range: wire.Range{From: j.Head.Size - 1, To: now}, Head: now},
		wire.CallExcerpt:     &wire.Records{Range: wire.Range{From: j.Head.Size, To: now}, Head: now},
		wire.CallEpochs:      &wire.Range{From: 1, To: now},
		wire.CallReplayStart: &wire.Range{From: 1, To: now},
		wire.CallGrants:      nil,
	} {
		if err := j.call(wire.Archive, kind, request, wire.Nothing); !errors.Is(err, wire.ErrOutsideToken) {
			t.Errorf("call %d: %v", kind, err)
		}
	}
	var found wire.Found
	j.ok(j.call(wire.Archive, wire.CallFind, &wire.Find{ID: format.Stamp(moved.ID), Path: tags("/build/out/moved"), Head: now}, &found))
	var trace proof.Trace
	j.ok(j.call(wire.Archive, wire.CallTrace, &wire.Trace{At: now, Head: now, Path: tags("/build/out/old")}, &trace))
	if len(found.Path) > 0 || len(trace.Counted) > 0 {
		t.Errorf("the job is shown the path %v, and %d earlier updates", found.Path, len(trace.Counted))
	}

	j.says(j.send(format.Structure{Device: format.FirstJob, Queries: outside}), "does not cover")
	j.says(j.send(format.Structure{Device: format.FirstJob, Queries: []format.Query{{Kind: format.List, Path: tags("/build"), Limit: 9}}}), "does not cover")
	fromGenesis := j.session(format.FirstJob, 1)
	j.ok(fromGenesis.Send(wire.KindRequest, &wire.Request{Structure: format.Structure{Device: format.FirstJob, Queries: []format.Query{{Kind: format.Stat}}}}))
	j.says(j.refusalOn(fromGenesis), "starts from its token's head")
}

func TestNodesStoreNothingForAReadOnlyJob(t *testing.T) {
	faketime.Test(t, testNodesStoreNothingForAReadOnlyJob)
}

func testNodesStoreNothingForAReadOnlyJob(t *testing.T) {
	_, _, bob, writable := startForJobs(t, 1)
	j := bob.rawJob(bob.token(client.TokenSpec{ReadOnly: true}))
	j.is(j.call(blockrpc.Service, blockrpc.KindPut, &blockrpc.Blocks{{Data: []byte("block")}}, wire.Nothing), wire.ErrOutsideToken)
	update := format.Structure{Device: format.FirstJob, Counter: 1, Op: format.OpUpdate, Job: j.Job}
	j.says(j.send(update), "read-only")
	update.Job = bob.rawJob(writable).Job
	j.says(j.send(update), "another credential")
	_, err := j.WriteFile(j.ctx, "/build/out/large", make([]byte, 1<<20))
	j.is(err, client.ErrPermission)
}

func TestNodesShowAJobNoEarlierStructureOfASlot(t *testing.T) {
	faketime.Test(t, testNodesShowAJobNoEarlierStructureOfASlot)
}

func testNodesShowAJobNoEarlierStructureOfASlot(t *testing.T) {
	_, _, bob, token := startForJobs(t, 1)
	earlier := bob.job(token)
	slot := format.Stamp(earlier.apply(earlier.file("/build/out/f", "built")).Version(0)).Device()
	j := bob.rawJob(bob.token(client.TokenSpec{}))
	j.says(j.send(format.Structure{Device: slot, Counter: 1, Op: format.OpSeal, Job: j.Job}), wire.WrongSlot)
}

func TestAJobCannotTakeASlotThatIsInUse(t *testing.T) {
	faketime.Test(t, testAJobCannotTakeASlotThatIsInUse)
}

func testAJobCannotTakeASlotThatIsInUse(t *testing.T) {
	cluster, _, bob, token := startForJobs(t, 1)
	tenant, j := bob.job(token), bob.rawJob(bob.token(client.TokenSpec{ReadOnly: true}))
	for _, restarts := range []bool{false, true} {
		began := time.Now()
		slot := format.Stamp(tenant.apply(tenant.file("/build/out/f", "built")).Version(0)).Device()
		if restarts {
			cluster.Stop(0)
			began = time.Now()
			cluster.Restart(0)
			j.stat("/")
		}
		tip := cluster.Frontend(0).Ledger.History.Tip()
		said := j.send(format.Structure{Device: slot, Counter: tip.Counter(slot) + 1, Prev: tip.Device(slot).Last, Op: format.OpSeal, Job: j.Job})
		if mayBeIdle := time.Since(began) >= 3*time.Second; !mayBeIdle {
			j.says(said, "another job is using that slot")
		}
	}
}

func TestAJobGoesOnAfterAFalseOffer(t *testing.T) { faketime.Test(t, testAJobGoesOnAfterAFalseOffer) }

func testAJobGoesOnAfterAFalseOffer(t *testing.T) {
	cluster, alice, bob, _ := startForJobs(t, 1)
	token := bob.token(client.TokenSpec{})
	offer, isTaken := &wire.Offer{Slot: format.FirstJob + 500, Counter: 77}, new(atomic.Bool)
	liar := cluster.StandIn(0, func(conn *wire.Conn) {
		var hello wire.Hello
		if _, body, err := conn.Recv(); err == nil && codec.Decode(body, &hello) == nil {
			isTaken.CompareAndSwap(false, hello.Slot == offer.Slot)
			conn.Send(wire.KindOffer, offer)
			conn.Drain(100 * time.Millisecond)
		}
	})
	var isMisled atomic.Bool
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		if isMisled.Load() {
			addr = liar
		}
		return dial.TCP(ctx, addr)
	}
	options := client.Options{Home: fx.Must(client.NewJob(t.TempDir(), token, "")), Dial: dial, KeysTimeout: time.Millisecond, NoLeases: true}
	job := user{fx.Must(client.Open(bob.ctx, options)), t, bob.ctx}
	defer job.Close(t.Context())
	job.apply(client.Mkdir("/build/out/before", none))

	isMisled.Store(true)
	cluster.Stop(0)
	cluster.Restart(0)
	for !isTaken.Load() && job.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(job.ctx, 200*time.Millisecond)
		job.Stat(ctx, "/")
		cancel()
	}
	update := fx.Must(job.Submit(job.ctx, client.Mkdir("/build/out/misled", none)))
	isMisled.Store(false)
	_, err := update.Wait(job.ctx)
	job.is(err, client.ErrOutcomeUnknown)
	job.apply(client.Mkdir("/build/out/after", none))
	alice.lists("/build/out", "after", "before")
}
