package frontend

import (
	"cmp"
	"errors"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// expiredRefusal turns the ledger's error into a refusal that clients know.
func expiredRefusal(err error) error {
	if errors.Is(err, store.ErrExpired) {
		return wire.ErrExpired
	}
	if errors.Is(err, store.ErrLost) {
		return wire.ErrLost
	}
	return err
}

// serveStatus is all that a closed frontend does, so that a node whose ledger is catching up is not taken for down.
func (f *Frontend) serveStatus(conn *wire.Conn) {
	if conn.Service != wire.Archive {
		return
	}
	defer time.AfterFunc(statusTimeout, func() { conn.Close() }).Stop()
	if kind, _, err := conn.Peek(); err == nil && kind == wire.CallStatus {
		wire.ServeOneRPC(conn, func(wire.Kind, []byte) (codec.Value, error) {
			status := f.status()
			status.Ready = false
			return status, nil
		})
	}
}

const statusTimeout = 2 * time.Second

func (f *Frontend) trace(l archive.Archive, request []byte) (codec.Value, error) {
	var t wire.Trace
	if err := codec.Decode(request, &t); err != nil {
		return nil, err
	}
	if err := f.ensureRange(t.At, t.Head); err != nil {
		return nil, err
	}
	return l.Trace(t.At, t.Head, t.Path)
}

func (f *Frontend) compare(l archive.Archive, request []byte) (codec.Value, error) {
	var c wire.Compare
	if err := codec.Decode(request, &c); err != nil {
		return nil, err
	}
	if err := cmp.Or(f.ensureRange(c.At[0], c.Head), f.ensureRange(c.At[1], c.Head)); err != nil {
		return nil, err
	}
	return l.Compare(c.At, c.Head, c.Dir, c.After)
}

func (f *Frontend) records(request []byte) (codec.Value, error) {
	var r wire.Records
	if err := codec.Decode(request, &r); err != nil {
		return nil, err
	}
	if err := cmp.Or(f.ensureRange(r.From, r.To), f.ensureRange(r.To, r.Head)); err != nil {
		return nil, err
	}
	return f.Ledger.Past.Records(r.From, r.To, r.Head)
}

func (f *Frontend) excerpt(l archive.Archive, request []byte) (codec.Value, error) {
	var r wire.Records
	if err := codec.Decode(request, &r); err != nil {
		return nil, err
	}
	if err := cmp.Or(f.ensureRange(r.From, r.To), f.ensureRange(r.To, r.Head)); err != nil {
		return nil, err
	}
	return l.Excerpt(r.From, r.To, r.Head)
}
