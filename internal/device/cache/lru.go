package cache

import "forkguard.dev/forkguard/internal/core/format"

// An lru orders items by their last use. Its owner locks it. The ring is linked
// by index, so that the garbage collector has only the blocks to follow.
type lru struct {
	limit, used int64
	ring        []lruNode // ring[0] holds no item, and stands between the oldest and the newest
	free        []int32
	indexes     map[format.Hash]int32
}

type lruNode struct {
	item
	older, newer int32
}

type item struct {
	hash  format.Hash
	cost  int64
	block []byte // nil on disk
}

// get returns an item's block, and reports whether it is there.
func (l *lru) get(h format.Hash) ([]byte, bool) {
	i, ok := l.indexes[h]
	if !ok {
		return nil, false
	}
	l.unlink(i)
	l.linkNewest(i)
	return l.ring[i].block, true
}

func (l *lru) unlink(i int32) {
	older, newer := l.ring[i].older, l.ring[i].newer
	l.ring[older].newer, l.ring[newer].older = newer, older
}

func (l *lru) linkNewest(i int32) {
	newest := l.ring[0].older
	l.ring[i].older, l.ring[i].newer = newest, 0
	l.ring[newest].newer, l.ring[0].older = i, i
}

// add returns the hashes that had to go to make room.
func (l *lru) add(it item) (dropped []format.Hash) {
	if _, ok := l.get(it.hash); ok {
		return nil
	}
	if l.indexes == nil {
		l.indexes, l.ring = map[format.Hash]int32{}, make([]lruNode, 1)
	}
	if len(l.free) == 0 {
		l.free, l.ring = append(l.free, int32(len(l.ring))), append(l.ring, lruNode{})
	}
	i := l.free[len(l.free)-1]
	l.free, l.ring[i].item, l.indexes[it.hash] = l.free[:len(l.free)-1], it, i
	l.linkNewest(i)
	for l.used += it.cost; l.used > l.limit; {
		oldest, _ := l.removeOldest()
		dropped = append(dropped, oldest.hash)
	}
	return dropped
}

func (l *lru) removeOldest() (oldest item, ok bool) {
	if len(l.indexes) == 0 {
		return item{}, false
	}
	oldest = l.ring[l.ring[0].newer].item
	l.remove(oldest.hash)
	return oldest, true
}

func (l *lru) remove(h format.Hash) {
	if i, ok := l.indexes[h]; ok {
		l.unlink(i)
		l.used, l.free = l.used-l.ring[i].cost, append(l.free, i)
		l.ring[i] = lruNode{}
		delete(l.indexes, h)
	}
}
