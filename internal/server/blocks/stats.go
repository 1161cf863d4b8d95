package blocks

import (
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
)

// Stats describes a store. The counts of events run from when it was opened.
type Stats struct {
	Blocks, Bytes int64 // on its disks; Bytes includes garbage not yet cleared away
	Full          bool  // the disk is down to its reserve, or IndexFull
	IndexFull     bool  // the index of the blocks has all the memory that it may have
	Drained       bool  // this node is leaving, and others now hold all that it had
	DiskHangs     bool  // see hungAfter
	Refilling     bool  // other nodes may hold blocks that this one owns and lacks
	OtherStore    bool  // its bucket or prefix is not that of most nodes, so it uploads nothing
	LastWithS3    bool  // it is leaving, and cannot be drained until an active node has S3
	Unversioned   bool  // its bucket has no versioning, so nothing is freed there
	StoreRefuses  bool  // see bucket.Bucket.RefusesWrites
	NodesDown     int
	Disks         []disks.Disk // the further ones

	RepairRounds int64
	Unsettled    int64 // blocks that the last round could not bring to all their owners
	Asked        int64 // blocks that repair has asked their owners about
	Copied       int64 // copies sent to owners that lacked them
	HandedOff    int64 // surplus copies dropped
	Scrubbed     int64
	Damaged      int64 // bad copies dropped
	Swept        int64
}

type counts struct {
	rounds, unsettled, asked, copied, handedOff, handedOffBytes, scrubbed, damagedObjects, swept atomic.Int64
}

// Stats returns the store's figures.
func (s *Store) Stats() Stats {
	blocks, bytes := s.disk.Usage()
	c := &s.counts
	return Stats{
		Blocks: blocks, Bytes: bytes, Full: s.diskFull(), NodesDown: s.down(),
		Disks:        s.disk.Disks(),
		Drained:      s.drained(blocks),
		DiskHangs:    s.writes.hang(),
		IndexFull:    s.indexFull(),
		OtherStore:   s.remote != nil && s.remote.comparison.outvoted.Load(),
		LastWithS3:   s.lastWithS3(),
		Unversioned:  s.remote != nil && s.remote.unversioned.Load(),
		StoreRefuses: s.remote != nil && s.remote.RefusesWrites(),
		Refilling:    s.isRefilling(),
		RepairRounds: c.rounds.Load(), Unsettled: c.unsettled.Load(), Asked: c.asked.Load(), Copied: c.copied.Load(),
		HandedOff: c.handedOff.Load(), Scrubbed: c.scrubbed.Load(), Damaged: s.disk.Damaged() + c.damagedObjects.Load(), Swept: c.swept.Load(),
	}
}

func (s *Store) drained(blocks int64) bool {
	v := s.members.Load()
	if !v.leaving || blocks > 0 || !s.disk.Whole() {
		return false
	}
	// What is in the object store can be read only through a node that has S3.
	return s.remote == nil || s.remote.trash.Count() == 0 && s.remote.comparison.shared.Load() == v
}

// MadeUpFor returns the draining nodes, once each block here has all its copies without them.
func (s *Store) MadeUpFor() (draining []format.NodeID) {
	members := s.members.Load()
	if s.settled.Load() != members || s.isRefilling() {
		return nil
	}
	for _, n := range members.others {
		if n.State == format.NodeDraining {
			draining = append(draining, n.ID)
		}
	}
	return draining
}
