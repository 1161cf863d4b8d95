// Package lru orders blocks by their last use.
package lru

import "forkguard.dev/forkguard/internal/core/format"

// A List holds items up to a total cost. Its owner locks it. The ring is linked
// by index, so that the garbage collector has only the blocks to follow.
type List struct {
	Limit   int64
	used    int64
	ring    []node // ring[0] holds no item, and stands between the oldest and the newest
	free    []int32
	indexes map[format.Hash]int32
}

type node struct {
	Item
	older, newer int32
}

// An Item is a block, or stands for one on disk.
type Item struct {
	Hash  format.Hash
	Cost  int64
	Block []byte // nil on disk
}

// Get returns an item's block, and reports whether it is there.
func (l *List) Get(h format.Hash) ([]byte, bool) {
	i, ok := l.indexes[h]
	if !ok {
		return nil, false
	}
	l.unlink(i)
	l.linkNewest(i)
	return l.ring[i].Block, true
}

func (l *List) unlink(i int32) {
	older, newer := l.ring[i].older, l.ring[i].newer
	l.ring[older].newer, l.ring[newer].older = newer, older
}

func (l *List) linkNewest(i int32) {
	newest := l.ring[0].older
	l.ring[i].older, l.ring[i].newer = newest, 0
	l.ring[newest].newer, l.ring[0].older = i, i
}

// Add returns the hashes that had to go to make room.
func (l *List) Add(it Item) (dropped []format.Hash) {
	if _, ok := l.Get(it.Hash); ok {
		return nil
	}
	if l.indexes == nil {
		l.indexes, l.ring = map[format.Hash]int32{}, make([]node, 1)
	}
	if len(l.free) == 0 {
		l.free, l.ring = append(l.free, int32(len(l.ring))), append(l.ring, node{})
	}
	i := l.free[len(l.free)-1]
	l.free, l.ring[i].Item, l.indexes[it.Hash] = l.free[:len(l.free)-1], it, i
	l.linkNewest(i)
	for l.used += it.Cost; l.used > l.Limit; {
		oldest, _ := l.RemoveOldest()
		dropped = append(dropped, oldest.Hash)
	}
	return dropped
}

func (l *List) RemoveOldest() (oldest Item, ok bool) {
	if len(l.indexes) == 0 {
		return Item{}, false
	}
	oldest = l.ring[l.ring[0].newer].Item
	l.Remove(oldest.Hash)
	return oldest, true
}

func (l *List) Remove(h format.Hash) {
	if i, ok := l.indexes[h]; ok {
		l.unlink(i)
		l.used, l.free = l.used-l.ring[i].Cost, append(l.free, i)
		l.ring[i] = node{}
		delete(l.indexes, h)
	}
}
