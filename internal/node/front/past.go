package front

import (
	"cmp"
	"errors"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/node/ledger"
	"forkguard.dev/forkguard/internal/wire"
)

// expiry turns the ledger's error into the refusal that clients know.
func expiry(err error) error {
	if errors.Is(err, ledger.ErrExpired) {
		return wire.ErrExpired
	}
	return err
}

func (f *Front) trace(l ledger.Archive, request []byte) (codec.Value, error) {
	var t wire.Trace
	if err := codec.Decode(request, &t); err != nil {
		return nil, err
	}
	if err := f.reach(t.At, t.Head); err != nil {
		return nil, err
	}
	return l.Trace(t.At, t.Head, t.Path)
}

func (f *Front) compare(l ledger.Archive, request []byte) (codec.Value, error) {
	var c wire.Compare
	if err := codec.Decode(request, &c); err != nil {
		return nil, err
	}
	if err := cmp.Or(f.reach(c.At[0], c.Head), f.reach(c.At[1], c.Head)); err != nil {
		return nil, err
	}
	return l.Compare(c.At, c.Head, c.Dir, c.After)
}

func (f *Front) records(request []byte) (codec.Value, error) {
	var r wire.Records
	if err := codec.Decode(request, &r); err != nil {
		return nil, err
	}
	if err := cmp.Or(f.reach(r.From, r.To), f.reach(r.To, r.Head)); err != nil {
		return nil, err
	}
	return f.Ledger.Records(r.From, r.To, r.Head)
}

func (f *Front) excerpt(l ledger.Archive, request []byte) (codec.Value, error) {
	var r wire.Records
	if err := codec.Decode(request, &r); err != nil {
		return nil, err
	}
	if err := cmp.Or(f.reach(r.From, r.To), f.reach(r.To, r.Head)); err != nil {
		return nil, err
	}
	return l.Excerpt(r.From, r.To, r.Head)
}
