package frontend

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
)

func (f *Frontend) find(l archive.Archive, guest *Caller, request []byte) (codec.Value, error) {
	var q wire.Find
	if err := codec.Decode(request, &q); err != nil {
		return nil, err
	}
	if err := f.ensureRange(max(q.At, 1), q.Head); err != nil {
		return nil, err
	}
	path, removedBy, err := l.Locate(archive.Sighting{ID: q.ID, Path: q.Path, At: q.At, Linked: q.Linked})
	if guest.job != nil && !guest.job.Token.Covers(path) {
		return new(wire.Found), err
	}
	return &wire.Found{Path: path, RemovedBy: removedBy}, err
}
