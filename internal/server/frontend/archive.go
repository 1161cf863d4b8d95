package frontend

import (
	"cmp"
	"errors"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

const archiveCalls = 16 // at once, on one connection

var errRange = errors.New("the history is not that long")

func (f *Frontend) serveArchive(conn *wire.Conn) {
	guest := f.awaitAdmission(conn)
	if guest == nil {
		return
	}
	defer guest.Leave()
	noLoan := func() *bufpool.Buffers { return nil }
	wire.ServeLargeRPC(guest.inbound, conn, archiveCalls, noLoan, func(kind wire.Kind, request []byte, _ *bufpool.Buffers) (codec.Value, error) {
		if kind == wire.CallStatus {
			return f.status(), nil
		}
		if err := guest.checkCall(kind, request); err != nil {
			return nil, err
		}
		return f.archiveCall(guest, kind, request)
	})
}

// awaitAdmission answers a stranger's calls, until it is found to be enrolled or has gone.
func (f *Frontend) awaitAdmission(conn *wire.Conn) *Caller {
	for {
		var refusal error
		_, enrolled := f.enrolledDevice(conn.Peer)
		wantsMore := false
		if !enrolled {
			kind, _, err := conn.Peek()
			if err != nil {
				return nil
			}
			if kind == wire.CallShowCharter {
				f.serveBearer(conn)
				return nil
			}
			wantsMore = kind != wire.CallStatus
		}
		if enrolled || wantsMore {
			guest, err := f.Admit(conn)
			if err == nil {
				return guest
			}
			refusal = err
		}
		answer := func(wire.Kind, []byte) (codec.Value, error) { return f.status(), refusal }
		if wire.ServeOneRPC(conn, answer) != nil {
			return nil
		}
	}
}

// archiveCall holds one of the user's slots while it works, and until its result has been sent.
func (f *Frontend) archiveCall(guest *Caller, kind wire.Kind, request []byte) (codec.Value, error) {
	slot, ctx := guest.limits.ArchiveCalls, guest.conn.Context()
	if err := slot.Acquire(ctx); err != nil {
		return nil, err
	}
	turn := archivePermit{frontend: f, conn: guest.conn, account: guest.principal()}
	defer turn.end()
	pace := func() error {
		if turn.ctx == nil {
			slot.Release() // a turn can be long in coming, and the user has only one
		}
		return turn.pace()
	}
	result, err := f.dispatchCall(archive.Archive{Past: f.Ledger.Past, Pace: pace, TracesFrom: guest.firstEpoch()}, guest, kind, request)
	if turn.ctx != nil {
		turn.releaseShared()
		if err := slot.Acquire(ctx); err != nil {
			return nil, err
		}
	}
	return &wire.Held{Value: result, Release: slot.Release}, cmp.Or(f.Ledger.Store.Err(), expiredRefusal(err))
}

func (f *Frontend) status() *wire.NodeStatus {
	order, stats := f.Log.Status(), f.Stats()
	drained, cannotDrain, trouble := f.Condition()
	total, free := f.Disk()
	status := &wire.NodeStatus{
		ID: f.Self, Ready: order.Ready, Leader: order.Leader, Voter: order.Voter,
		Size: stats.Size, Vouched: stats.Vouched, Sessions: uint32(stats.Sessions),
		Drained: drained, CannotDrain: cannotDrain, Trouble: trouble, DiskTotal: total, DiskFree: free,
		Refilled: f.Blocks.Refilled(), MadeUpFor: f.Blocks.MadeUpFor(),
	}
	if f.Swept != nil && !f.Closed() { // Close does not wait for serveStatus, so the ledger may be closed too.
		status.Horizon, status.Swept = f.Ledger.History.Horizon(), f.Swept()
	}
	if f.Census != nil {
		status.Blocks = f.Census.Latest()
	}
	return status
}

// ensureRange makes sure that a range is within the history, catching up if need be.
func (f *Frontend) ensureRange(from, to uint64) error {
	if to > f.Ledger.History.Tip().Size() {
		if err := f.Freshen(); err != nil {
			return err
		}
	}
	if from == 0 || from > to || to > f.Ledger.History.Tip().Size() {
		return errRange
	}
	return nil
}

func (f *Frontend) dispatchCall(l archive.Archive, guest *Caller, kind wire.Kind, request []byte) (codec.Value, error) {
	switch kind {
	case wire.CallWho:
		return &wire.Who{Genesis: f.Ledger.History.Amendments(0, 1)[0], Device: guest.Device}, nil
	case wire.CallGrants:
		// A grant can be newer than this node, though the client has seen its key.
		if err := f.Freshen(); err != nil {
			return nil, err
		}
		grants, err := f.Ledger.History.Grants(guest.Device)
		return (*wire.Grants)(&grants), err
	case wire.CallVouches:
		vouches := wire.Vouches(f.Ledger.History.Vouches())
		return &vouches, nil
	case wire.CallFind:
		return f.find(l, guest, request)
	case wire.CallOldState:
		return f.look(l, request)
	case wire.CallTrace:
		return f.trace(l, request)
	case wire.CallCompare:
		return f.compare(l, request)
	case wire.CallRecords:
		return f.records(request)
	case wire.CallExcerpt:
		return f.excerpt(l, request)
	case wire.CallShowCharter: // this and the next come from a bearer that is enrolled by now
		return wire.Nothing, nil
	case wire.CallEnrol:
		return new(wire.Enrolment), nil
	case wire.CallCount:
		return f.countBlocks(guest, request)
	case wire.CallWaiveZones:
		return wire.Nothing, f.waiveZones(guest.Device)
	case wire.CallCutLog:
		if !f.Ledger.History.Tip().State.Policy.Administers(guest.Device) || guest.job != nil {
			return nil, errors.New("only an administrator can have the log cut")
		}
		return wire.Nothing, f.CutLog(guest.conn.Context())
	case wire.CallProbe:
		return f.probe(guest.User, request)
	}
	var r wire.Range
	if err := codec.Decode(request, &r); err != nil {
		return nil, err
	}
	if kind == wire.CallPolicy {
		return f.amendments(r)
	}
	if err := f.ensureRange(r.From, r.To); err != nil {
		return nil, err
	}
	switch kind {
	case wire.CallConsistency:
		return f.Ledger.History.ConsistencyProof(r.From, r.To), nil
	case wire.CallHorizon:
		return l.HorizonProof(r.To)
	case wire.CallReplayStart:
		return l.ReplayStart(r.From, r.To)
	case wire.CallEpochs:
		epochs, err := l.Epochs(r.From, r.To)
		return (*wire.Epochs)(&epochs), err
	}
	return nil, errors.New("unknown call")
}

func (f *Frontend) amendments(r wire.Range) (codec.Value, error) {
	if r.To > f.policy().Number+1 {
		if err := f.CatchUp(); err != nil {
			return nil, err
		}
	}
	return wire.FirstPage(f.Ledger.History.Amendments(r.From, r.To), f.Ledger.History.EncodedAmendments), nil
}

func (f *Frontend) look(l archive.Archive, request []byte) (codec.Value, error) {
	var look wire.OldQuery
	if _, err := wire.DecodeRequest(request, &look); err != nil {
		return nil, err
	}
	if reply.Cost(look.Queries) > maxReadCost {
		return nil, errors.New("the read asks for too much")
	}
	if err := f.ensureRange(look.At, look.Head); err != nil {
		return nil, err
	}
	return l.OldState(look.At, look.Head, look.Queries)
}

func (f *Frontend) probe(asker format.UserID, request []byte) (codec.Value, error) {
	var head format.Head
	if err := codec.Decode(request, &head); err != nil {
		return nil, err
	}
	d, err := f.divergence(asker, head)
	if err == nil && d == nil {
		err = errors.New("the head is in the history")
	}
	return d, err
}
