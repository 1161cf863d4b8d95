//go:build linux

package vfs

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

// This file answers df and du.

// spaceInterval is how often the nodes are asked for their free space, at most.
const spaceInterval = time.Second

// A spaceCache holds what the nodes last said of their disks, and the quotas of the last directory asked about.
type spaceCache struct {
	mu      sync.Mutex
	space   client.Space
	checked time.Time
	dir     string
	quotas  []client.Quota
	update  uint64 // the client's last, when those were read
}

// get neither waits long nor fails, since df asks every mounted file system.
func (s *spaceCache) get(ctx context.Context, c *client.Client, dir string) (client.Space, []client.Quota) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	isDue := time.Since(s.checked) >= spaceInterval
	mayDiffer := dir != s.dir || c.LastUpdate() != s.update
	if dir != s.dir {
		s.dir = dir
		s.quotas = nil
	}
	if isDue || mayDiffer && c.KnowsOfQuotas() {
		s.update = c.LastUpdate()
		if quotas, err := c.QuotasAt(ctx, dir); err == nil {
			s.quotas = quotas
		}
	}
	if isDue {
		if space, err := c.Space(ctx); err == nil {
			s.space = space
		}
		s.checked = time.Now()
	}
	return s.space, s.quotas
}

// A Capacity is what df shows of bytes or of files. A total of 0 is no limit.
type Capacity struct{ Total, Free, Available uint64 }

// within narrows c to a quota. A directory's is shown as a file system of that size. A user's only lowers what is available.
func (c Capacity) within(limit, used int64, ofUser bool) Capacity {
	if limit == 0 {
		return c
	}
	room := uint64(max(limit-used, 0))
	switch {
	case c.Total == 0:
		return Capacity{uint64(limit), room, room}
	case ofUser:
		return Capacity{c.Total, c.Free, min(c.Available, room)}
	}
	return Capacity{uint64(limit), room, min(c.Available, room)}
}

// StatFs reports a count of inodes only where a quota limits them.
func (f *FS) StatFs(h *Request) Space {
	dir := "/"
	f.mu.Lock()
	if n := f.table.nodes[h.Node]; n != nil {
		dir = n.path()
	}
	f.mu.Unlock()
	space, quotas := f.space.get(f.life, f.client, dir)
	size := Capacity{space.Total, space.Free, space.Free}
	var files Capacity
	for _, q := range quotas {
		if q.Used != nil {
			size = size.within(q.Limit.Bytes, q.Used.Bytes, q.OfUser())
			files = files.within(q.Limit.Files, q.Used.Files, q.OfUser())
		}
	}
	return Space{size, files}
}

const (
	// holesXattr lists the largest holes of a sparse file. It begins with the hash
	// of the content that it describes, since other programs save without changing it.
	holesXattr = "forkguard.holes"
	maxHoles   = 32
	holeBytes  = 16 // a start and an end
)

func holesOf(info *client.Info) []client.Extent {
	list, describes := bytes.CutPrefix(info.Xattrs[holesXattr], info.Tree[:])
	if !describes {
		return nil
	}
	var holes []client.Extent
	var lastEnd int64
	for ; len(list) >= holeBytes; list = list[holeBytes:] {
		start := int64(binary.BigEndian.Uint64(list))
		end := int64(binary.BigEndian.Uint64(list[8:]))
		if start < lastEnd || end <= start {
			return nil
		}
		holes = append(holes, client.Extent{Start: start, End: end})
		lastEnd = end
	}
	return holes
}

// usedBytes returns the size of a file without its holes. Unsaved writes may
// have filled any of them. The caller holds mu.
func (n *node) usedBytes() int64 {
	used := n.info.Size
	if n.draft != nil {
		return used
	}
	for _, hole := range holesOf(&n.info) {
		used -= hole.End - hole.Start
	}
	return max(used, 0)
}

// holes returns the largest stretches of the draft that were never written.
func (d *draft) holes() []client.Extent {
	base := d.base.Info()
	var holes []client.Extent
	add := func(start, end int64) {
		if end-start >= BlockSize {
			holes = append(holes, client.Extent{Start: start, End: end})
		}
	}
	addUnwritten := func(start, end int64) {
		for _, written := range d.after(start) {
			add(start, min(end, written.Start))
			start = written.End
		}
		add(start, end)
	}
	for _, old := range holesOf(&base) {
		addUnwritten(old.Start, min(old.End, d.kept))
	}
	addUnwritten(d.kept, d.size)

	slices.SortFunc(holes, func(a, b client.Extent) int { return cmp.Compare(b.End-b.Start, a.End-a.Start) })
	holes = holes[:min(len(holes), maxHoles)]
	slices.SortFunc(holes, func(a, b client.Extent) int { return cmp.Compare(a.Start, b.Start) })
	return holes
}

// holesRecord returns the value of holesXattr for the draft's content, or nil if it has no holes.
func (d *draft) holesRecord(content *client.Content) []byte {
	holes := d.holes()
	if len(holes) == 0 {
		return nil
	}
	hash := client.Info{}.WithContent(content).Tree
	record := hash[:]
	for _, hole := range holes {
		record = binary.BigEndian.AppendUint64(record, uint64(hole.Start))
		record = binary.BigEndian.AppendUint64(record, uint64(hole.End))
	}
	return record
}
