package raftlog

import (
	"errors"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/raftlog/wal"
)

// SeedIndex is where a seeded log starts. The Machine's Durable must be there.
const SeedIndex = 1

// Seed writes, in an empty dir, a log that looks compacted up to SeedIndex, for a
// cluster that starts anew from a Machine's state. A node that lacks that state
// is then sent a snapshot, as it would be in an old cluster.
func Seed(dir string, members []format.Node) error {
	w, err := wal.Open(dir, func([]byte) (uint64, error) { return 0, errors.New("there is a log already") })
	if err != nil {
		return err
	}
	b := snapshotMeta{position{1, SeedIndex}, foundingVoters(members)}
	b.voters.since = SeedIndex
	r := record{hard: hardState{term: b.term, commit: b.index}, changes: []logChange{{base: &b, reset: true}}}
	return errors.Join(w.Append(codec.Encode(&r), r.lastIndex(), true), w.Close())
}
