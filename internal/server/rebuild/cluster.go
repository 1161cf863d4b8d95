// Package rebuild makes a new cluster from what is left of another, or from a backup.
//
// A Raft log that has lost a quorum cannot be mended without risking two histories under
// one name. So every break in the log makes a cluster with a new id (cluster.go), and nodes
// with different ids do not talk. The operator names the nodes that are left. A Survey
// (survey.go) stops their logs and finds the furthest history, and gives each node one Plan (plan.go).
package rebuild

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// An ID names one unbroken log. That of a file system's first cluster is 0, and all others are odd.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// maxFormer bounds a Cluster's memory. A node from a forgotten one is still kept out, but not told why.
const maxFormer = 256

// A Cluster is an id, and those of the clusters that it has replaced.
type Cluster struct {
	ID     ID
	Former []ID // the oldest first, and without 0
	// Origin names the last restore in the history that the cluster has kept, or is 0. It is even.
	Origin ID
}

// Code writes an origin after the former ids, where a program that knows of none takes it for a cluster that never was.
func (c *Cluster) Code(coder *codec.Coder) {
	codec.Uint(coder, &c.ID)
	ids := c.Former
	if c.Origin != 0 {
		ids = append(slices.Clip(ids), c.Origin)
	}
	codec.Each(coder, &ids, maxFormer+1, codec.Uint)
	if !coder.Reading() {
		return
	}
	c.Former, c.Origin = ids, 0
	if last := len(ids) - 1; last >= 0 && ids[last] != 0 && ids[last]%2 == 0 {
		c.Former, c.Origin = ids[:last], ids[last]
	}
}

// FromBackup returns c as a cluster whose history is a backup's.
func (c Cluster) FromBackup() Cluster {
	c.Origin = c.ID &^ 1
	return c
}

// Replaces reports whether a node of the other cluster has been left behind by c.
func (c Cluster) Replaces(other ID) bool {
	return other != c.ID && (other == 0 || slices.Contains(c.Former, other))
}

// NewCluster returns one with a random id, which replaces the given ones.
func NewCluster(replaced ...Cluster) Cluster {
	var random [8]byte
	rand.Read(random[:])
	return Cluster{ID: ID(binary.BigEndian.Uint64(random[:]) | 1), Former: lineage(replaced)}
}

// backupBits are the part of a restored cluster's id that comes from its backup.
const backupBits ID = 0xffffffff << 32

// RestoredCluster returns the cluster that one node proposes when it restores a backup with the given head. Nothing that it
// has tells one restore from the next, so half of the id is random. The nodes settle on one of their ids when they meet.
func RestoredCluster(head format.Head, lastWorking Cluster) Cluster {
	c := NewCluster(lastWorking)
	sum := format.BlockHash(codec.Encode(&head))
	c.ID = c.ID&^backupBits | ID(binary.BigEndian.Uint64(sum[:]))&backupBits
	return c.FromBackup()
}

// IsSibling reports whether other was restored from the same backup as c, and is not known to be of an earlier restore.
func (c Cluster) IsSibling(other ID) bool {
	return other != c.ID && other&backupBits == c.ID&backupBits && !c.Replaces(other)
}

// IsKin reports whether other is a sibling of c, or was restored from the same backup as a cluster that c has replaced.
func (c Cluster) IsKin(other ID) bool {
	hasItsBackup := func(id ID) bool { return id&backupBits == other&backupBits }
	return c.IsSibling(other) || !c.Replaces(other) && slices.ContainsFunc(c.Former, hasItsBackup)
}

func lineage(clusters []Cluster) (ids []ID) {
	for _, c := range clusters {
		for _, id := range append(slices.Clone(c.Former), c.ID) {
			if id != 0 && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids[max(0, len(ids)-maxFormer):]
}
