package frontend

import (
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// After a restore, or a thief's amendment, no administrator's device may be left in the policy. The root keys
// then name a bearer in a charter. Such a device has no session, so it enrols itself through the archive.

// readingCharters bounds the strangers who may send more than a few kilobytes at once.
var readingCharters = make(chan struct{}, 8)

// serveBearer serves a stranger whose next call shows a charter.
func (f *Frontend) serveBearer(conn *wire.Conn) {
	select {
	case readingCharters <- struct{}{}:
	default:
		return
	}
	conn.Allow(wire.MaxCharter)
	refusal := error(wire.ErrNotEnrolled)
	wire.ServeOneRPC(conn, func(_ wire.Kind, request []byte) (codec.Value, error) {
		refusal = f.checkCredential(conn.Peer, request)
		return wire.Nothing, refusal
	})
	<-readingCharters
	if refusal != nil {
		return
	}
	conn.Trust()
	conn.LimitStalls(stallLimit)
	wire.ServeRPC(conn, 1, func(kind wire.Kind, request []byte) (codec.Value, error) {
		var r wire.Range
		switch {
		case f.Closed():
			return nil, errNotReady
		case f.isRevoked(conn.Peer):
			return nil, wire.ErrNotEnrolled
		case kind == wire.CallEnrol:
			return f.enrolBearer(conn.Peer, request)
		case kind == wire.CallPolicy && codec.Decode(request, &r) == nil:
			return f.amendments(r)
		}
		return nil, wire.ErrNotEnrolled
	})
}

func (f *Frontend) isRevoked(key format.PublicKey) bool {
	return slices.ContainsFunc(f.policy().Devices, func(d format.Device) bool { return d.Key == key && d.Revoked })
}

// checkCredential wants a charter that lists a key as an administrator's, and is later than the policy's.
func (f *Frontend) checkCredential(key format.PublicKey, request []byte) error {
	var h format.Charter
	if _, err := wire.DecodeRequest(request, &h); err != nil {
		return err
	}
	if _, err := f.Enrolled(key); !errors.Is(err, wire.ErrNotEnrolled) {
		return err
	}
	policy := f.policy()
	isNamed := policy.Charter != nil && h.Number > policy.Charter.Number && slices.Contains(h.Admins, key)
	if !isNamed || h.Follows(policy.FS, policy.Charter) != nil {
		return wire.ErrNotEnrolled
	}
	return nil
}

// enrolBearer orders the amendment by which a key enrols itself.
func (f *Frontend) enrolBearer(key format.PublicKey, request []byte) (codec.Value, error) {
	var r wire.Request
	if _, err := wire.DecodeRequest(request, &r); err != nil {
		return nil, err
	}
	if _, err := f.Enrolled(key); !errors.Is(err, wire.ErrNotEnrolled) {
		return new(wire.Enrolment), err
	}
	s, policy := &r.Structure, f.policy()
	if bearer := policy.Author(s); bearer == nil || bearer.Key != key {
		return &wire.Enrolment{Refusal: "the amendment does not enrol its charter's bearer as the next device"}, nil
	}
	if !key.Signed(format.StructureClaim(policy.FS, s.Hash()), s.Signature) || s.View.Size == 0 || !f.Ledger.History.Contains(s.View) {
		return &wire.Enrolment{Refusal: "the structure's signature is wrong, or it was signed on another history"}, nil
	}
	if _, err := policy.Preview(s.Amendment); err != nil {
		return &wire.Enrolment{Refusal: err.Error()}, nil
	}
	item := epoch.Item{Node: f.Self, Tickets: randomHash(), Entries: []epoch.Entry{{Structure: *s, Grants: r.Grants}}}
	if err := f.Log.Propose(codec.Encode(&item)); err != nil {
		return nil, err
	}
	if _, err := f.barrier(randomHash()); err != nil { // the log keeps a node's items in order
		return nil, err
	}
	if !slices.ContainsFunc(f.policy().Devices, func(d format.Device) bool { return d.Key == key }) {
		return &wire.Enrolment{Refusal: "the amendment did not apply"}, nil
	}
	return new(wire.Enrolment), nil
}
