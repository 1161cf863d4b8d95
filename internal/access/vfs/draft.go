//go:build linux

package vfs

import (
	"context"
	"io"
	"slices"
	"sort"
	"syscall"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// draftMemory is the largest draft that stays in memory.
const draftMemory = 256 << 10

// A draft is a file that is being written: what was written since the last
// save, laid over the saved version. What neither covers reads as zeros.
type draft struct {
	base    *client.File
	kept    int64 // how much of base no truncation has cut off
	size    int64
	written []client.Extent // sorted, and none touches another

	// Written bytes sit at their own offsets: in memory at first, and then on the home's disk.
	memory  []byte
	spill   *spillFile
	scratch *scratch

	// positioned is set by any change but an append. Until then the written bytes
	// belong at the end of the file, wherever that is when they are saved.
	positioned bool
	inPlace    bool  // some write was not at the end
	truncated  bool  // its size was set, whatever that of a newer version is
	cut        cut   // to the least size that it was set to
	atLeast    int64 // the size that it was extended to, which cuts no longer version
	// appendedBytes is how many of the written bytes came with O_APPEND, or more if some were cut off.
	appendedBytes int64

	// paged is the part of written that came in a mapping's whole pages, and may have bytes that no program has stored.
	paged []client.Extent

	// previewOf is set if the draft is only this truncation, and its bytes are other machines' appends: see preview.
	previewOf *cut

	// replaces is the version that the draft is to be saved onto, if that is a newer one than base.
	replaces *client.Info

	authorship

	// Only a draft that was empty and has been appended to since is streamed.
	patched bool
	stream  *stream
}

// blank returns a draft with no changes to a version.
func (d *draft) blank(base *client.File) *draft {
	size := base.Info().Size
	return &draft{base: base, kept: size, size: size, scratch: d.scratch}
}

func (d *draft) write(p []byte, off int64) error {
	if off > maxFileSize-int64(len(p)) {
		return syscall.EFBIG // An append can get here, since a file's size is its last writer's word.
	}
	if off != d.size || d.kept > 0 {
		d.stopStream()
	}
	e := client.Extent{Start: off, End: off + int64(len(p))}
	if d.spill == nil && !d.growMemory(e.End) {
		if err := d.startSpill(); err != nil {
			return client.LocalError(err)
		}
	}
	if d.spill == nil {
		copy(d.memory[off:], p)
	} else if err := d.writeToSpill(p, off); err != nil {
		return client.LocalError(err)
	}
	d.inPlace = d.inPlace || off != d.size
	d.size = max(d.size, e.End)
	d.written = addExtent(d.written, e)
	d.paged = removeExtent(d.paged, e)
	return nil
}

// writeWholePages is write for a mapping's pages.
func (d *draft) writeWholePages(p []byte, off int64) error {
	e := client.Extent{Start: off, End: off + int64(len(p))}
	paged := slices.Concat(extentsOutside(e, d.written), extentsWithin(e, d.paged))
	if err := d.write(p, off); err != nil {
		return err
	}
	for _, part := range paged {
		d.paged = addExtent(d.paged, part)
	}
	return nil
}

// extentsWithin returns the parts of an extent that are in a list, which is in order.
func extentsWithin(e client.Extent, list []client.Extent) []client.Extent {
	return extentsOutside(e, extentsOutside(e, list))
}

// writeToSpill first writes the parts that no earlier write covers. Those need room,
// so a full disk fails the write before it has changed anything that can be read.
func (d *draft) writeToSpill(p []byte, off int64) error {
	end := off + int64(len(p))
	var fresh, again []client.Extent
	at := off
	for _, e := range d.after(off) {
		if e.Start >= end {
			break
		}
		overlap := client.Extent{Start: max(at, e.Start), End: min(end, e.End)}
		fresh = append(fresh, client.Extent{Start: at, End: overlap.Start})
		again = append(again, overlap)
		at = overlap.End
	}
	fresh = append(fresh, client.Extent{Start: at, End: end})
	for _, e := range append(fresh, again...) {
		if _, err := d.spill.WriteAt(p[e.Start-off:e.End-off], e.Start); err != nil {
			return err
		}
	}
	return nil
}

// addExtent keeps a list in order, and joins the extents that touch.
func addExtent(list []client.Extent, e client.Extent) []client.Extent {
	from := sort.Search(len(list), func(i int) bool { return list[i].End >= e.Start })
	to := from
	for ; to < len(list) && list[to].Start <= e.End; to++ {
		e = client.Extent{Start: min(e.Start, list[to].Start), End: max(e.End, list[to].End)}
	}
	return slices.Replace(list, from, to, e)
}

// removeExtent takes an extent out of a list that is in order.
func removeExtent(list []client.Extent, e client.Extent) []client.Extent {
	from := sort.Search(len(list), func(i int) bool { return list[i].End > e.Start })
	to := from
	var left []client.Extent
	for ; to < len(list) && list[to].Start < e.End; to++ {
		left = append(left, extentsOutside(list[to], []client.Extent{e})...)
	}
	return slices.Replace(list, from, to, left...)
}

// extentsOutside returns the parts of an extent that are not in a list, which is in order.
func extentsOutside(e client.Extent, list []client.Extent) (parts []client.Extent) {
	i := sort.Search(len(list), func(i int) bool { return list[i].End > e.Start })
	for ; i < len(list) && list[i].Start < e.End; i++ {
		if e.Start < list[i].Start {
			parts = append(parts, client.Extent{Start: e.Start, End: list[i].Start})
		}
		e.Start = list[i].End
	}
	if e.Start < e.End {
		parts = append(parts, e)
	}
	return parts
}

// writeDifferences writes a mapping's pages, but for the bytes that they were read
// with: those of the draft, or of the draft on top of some earlier versions.
func (d *draft) writeDifferences(ctx context.Context, p []byte, off int64, earlier []pageSource) error {
	unchanged := make([]bool, len(p))
	held := make([]byte, len(p))
	compare := func(view *draft, source pageSource) error {
		known, err := view.ReadAt(ctx, held, off)
		if err != nil && err != io.EOF {
			return err
		}
		for i := range known {
			unchanged[i] = unchanged[i] || p[i] == held[i] && source.mayShow(off+int64(i))
		}
		return nil
	}
	if err := compare(d, pageSource{}); err != nil {
		return err
	}
	if d.truncated {
		earlier = nil
	}
	for _, source := range earlier {
		size := source.version.Info().Size
		view := &draft{base: source.version, kept: size, size: size, written: d.written, memory: d.memory, spill: d.spill}
		if err := compare(view, source); err != nil {
			return err
		}
	}
	start := 0
	for end := 0; end <= len(p); end++ {
		if end < len(p) && !unchanged[end] {
			continue
		}
		if start < end {
			if err := d.write(p[start:end], off+int64(start)); err != nil {
				return err
			}
			d.positioned = true // even if a later part fails
		}
		start = end + 1
	}
	d.positioned = true
	return nil
}

// growMemory makes the draft's memory reach to an offset, if its budget allows.
func (d *draft) growMemory(end int64) bool {
	if end <= int64(len(d.memory)) {
		return true
	}
	size := int(min(max(end, 2*int64(len(d.memory))), draftMemory))
	if end > draftMemory || !d.scratch.takeMemory(size-len(d.memory)) {
		return false
	}
	d.memory = append(make([]byte, 0, size), d.memory...)[:size]
	return true
}

func (d *draft) startSpill() error {
	spill := newSpillFile(d.scratch)
	for _, e := range d.written {
		if _, err := spill.WriteAt(d.memory[e.Start:e.End], e.Start); err != nil {
			spill.freeFrom(0)
			return err
		}
	}
	d.spill = spill
	d.freeMemory()
	return nil
}

func (d *draft) freeMemory() {
	d.scratch.giveMemory(len(d.memory))
	d.memory = nil
}

func (d *draft) truncate(c cut) {
	d.positioned = true
	if !d.truncated || c.size <= d.cut.size {
		d.cut = c
	}
	d.truncated = true
	if c.size > 0 || d.stream != nil {
		d.stopStream()
	}
	d.resize(c.size)
}

// extend makes the file as long as size, if it is shorter.
func (d *draft) extend(size int64) {
	d.positioned = true
	d.stopStream()
	d.atLeast = max(d.atLeast, size)
	d.size = max(d.size, size)
}

// resize sets the size, and forgets what lies beyond it.
func (d *draft) resize(size int64) {
	d.size, d.kept = size, min(d.kept, size)
	d.paged = removeExtent(d.paged, client.Extent{Start: size, End: maxFileSize})
	d.written = d.written[:sort.Search(len(d.written), func(i int) bool { return d.written[i].Start >= size })]
	if n := len(d.written); n > 0 {
		d.written[n-1].End = min(d.written[n-1].End, size)
	} else {
		d.appendedBytes = 0
	}
	if d.spill != nil {
		d.spill.freeFrom(size)
	}
}

// takeBack undoes the last write, which has appended so many bytes.
func (d *draft) takeBack(size int64) {
	d.stopStream()
	d.appendedBytes -= size
	d.resize(d.size - size)
}

// after returns the written extents that end after off.
func (d *draft) after(off int64) []client.Extent {
	return d.written[sort.Search(len(d.written), func(i int) bool { return d.written[i].End > off }):]
}

// ReadAt is like io.ReaderAt's.
func (d *draft) ReadAt(ctx context.Context, p []byte, off int64) (int, error) {
	end := min(off+int64(len(p)), d.size)
	at, written := off, d.after(off)
	for at < end {
		var stop int64
		var err error
		switch {
		case len(written) > 0 && written[0].Start <= at:
			stop, written = min(end, written[0].End), written[1:]
			err = d.readWritten(p[at-off:stop-off], at)
		case len(written) > 0:
			stop = min(end, written[0].Start)
			err = d.readBase(ctx, p[at-off:stop-off], at)
		default:
			stop = end
			err = d.readBase(ctx, p[at-off:stop-off], at)
		}
		if err != nil {
			return 0, err
		}
		at = stop
	}
	if n := int(at - off); n < len(p) {
		return n, io.EOF
	}
	return len(p), nil
}

func (d *draft) readWritten(p []byte, off int64) error {
	if d.spill == nil {
		copy(p, d.memory[off:])
		return nil
	}
	_, err := d.spill.ReadAt(p, off)
	return client.LocalError(err)
}

func (d *draft) readBase(ctx context.Context, p []byte, off int64) error {
	n := min(int64(len(p)), max(0, d.kept-off))
	clear(p[n:])
	if n == 0 {
		return nil
	}
	_, err := d.base.ReadAt(ctx, p[:n], off)
	return err
}

// A contentReader is a draft or a saved version.
type contentReader interface {
	ReadAt(ctx context.Context, p []byte, off int64) (int, error)
}

// copyFrom writes an extent of some content into the draft, at an offset.
func (d *draft) copyFrom(ctx context.Context, from contentReader, e client.Extent, offset int64) error {
	buffer := make([]byte, min(e.End-e.Start, draftMemory))
	for at := e.Start; at < e.End; at += int64(len(buffer)) {
		part := buffer[:min(e.End-at, int64(len(buffer)))]
		if _, err := from.ReadAt(ctx, part, at); err != nil && err != io.EOF {
			return err
		}
		if err := d.write(part, offset+at-e.Start); err != nil {
			return err
		}
	}
	return nil
}

// upload stores the draft. Of a large file, only what has changed is read. A
// small one goes with its update, which saves a round trip.
func (d *draft) upload(ctx context.Context, c *client.Client, path string) (*client.Content, error) {
	if d.size > maxFileSize {
		return nil, syscall.EFBIG
	}
	if d.size <= draftMemory {
		data := make([]byte, d.size)
		if _, err := d.ReadAt(ctx, data, 0); err != nil {
			return nil, err
		}
		return c.Seal(ctx, path, data)
	}
	if content := d.finishStream(ctx); content != nil {
		return content, nil
	}
	return d.base.Rewrite(ctx, path, client.Edit{Size: d.size, Kept: d.kept, Written: d.written, Bytes: draftReader{ctx, d}})
}

type draftReader struct {
	ctx   context.Context
	draft *draft
}

func (r draftReader) ReadAt(p []byte, off int64) (int, error) { return r.draft.ReadAt(r.ctx, p, off) }

// discard frees what the draft holds. It must not be read afterwards.
func (d *draft) discard() {
	d.stopStream()
	d.freeMemory()
	if d.spill != nil {
		go d.spill.freeFrom(0) // freeing gigabytes takes a while
	}
}

// countsOnto returns a version's counts once the draft has been saved onto it. A rewrite is left
// to findFencedWrite, unless the file itself was locked, or a lock's own process has written it.
func (d *draft) countsOnto(onto *client.Info, underLock bool) meta.SaveCounts {
	counts := meta.SaveCountsOf(onto)
	counts.Appends += uint64(max(d.appendedBytes, 0))
	if d.positioned && (d.locked || len(d.holders) > 0 || underLock && !d.isRewrite()) {
		counts.Edits++
	}
	return counts
}

// isRewrite reports whether the draft has nothing of an earlier version.
func (d *draft) isRewrite() bool { return d.truncated && d.cut.size == 0 }

// isBare reports whether the draft has no bytes of its own.
func (d *draft) isBare() bool { return len(d.written) == 0 }

// merges reports whether the draft is laid over whatever other machines have saved since it was begun.
func (d *draft) merges() bool {
	onlyExtends := !d.truncated && d.atLeast > 0 && len(d.written) == 0
	return !d.positioned || d.locked || onlyExtends
}

// mayBeAppends reports whether the draft has only writes at the end of its file that did not come
// with O_APPEND. FUSE does not say whether they had RWF_APPEND.
func (d *draft) mayBeAppends() bool {
	return d.positioned && !d.inPlace && !d.truncated && d.atLeast == 0 && len(d.written) > 0
}

func (d *draft) changesNoByte() bool {
	return d.isBare() && !d.truncated && d.size == d.base.Info().Size
}

func (d *draft) hasAppends() bool { return !d.positioned || d.appendedBytes > 0 }
