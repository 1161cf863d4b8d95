//go:build linux

package main

import (
	"bytes"
	"cmp"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// large edits files of several blocks in every way, and makes the same edits to a copy in
// memory. Some files are taken in turns under a lock, whole or by ranges, and some are one program's own.
// One is an image, which only ever has small edits in place. So it comes to have hundreds of parts, and is tidied again and again.
var large = workload{
	name: "large",
	prepare: func(*stage) error {
		err := makeDirs("large")
		for _, p := range portions {
			size := 3 * stripe
			if p.path == image {
				size = 2 * imageHalf
			}
			err = cmp.Or(err, writeFile(p.path, syscall.O_CREAT, content(initial, size)))
		}
		return err
	},
	copies: func(machine) int { return 2 },
	round: func(w *worker) {
		w.rest(2 * time.Second)
		pick(w, editInTurn, editInTurn, editAlone)(w)
	},
	judge: judgeLarge,
}

// A portion is what one lock covers. With no length it goes on to the end of its file.
type portion struct {
	path          string
	start, length int
}

var portions = []portion{
	{"large/a", 0, 0}, {"large/b", 0, 0},
	{"large/ranges", 0, stripe}, {"large/ranges", stripe, stripe}, {"large/ranges", 2 * stripe, 0},
	{image, 0, imageHalf}, {image, imageHalf, imageHalf},
}

func (p portion) name() string  { return fmt.Sprint(p.path, "#", p.start) }
func (p portion) isWhole() bool { return p.start == 0 && p.length == 0 }

func (p portion) lock(fd int) error {
	if p.isWhole() {
		return guard{}.lock(fd, 0, true)
	}
	lock := syscall.Flock_t{Type: syscall.F_WRLCK, Start: int64(p.start), Len: int64(p.length)}
	for {
		if err := syscall.FcntlFlock(uintptr(fd), setOFDLock, &lock); err != syscall.EINTR {
			return failure("lock", err)
		}
	}
}

func (p portion) read(fd int) ([]byte, error) {
	if _, err := syscall.Seek(fd, int64(p.start), io.SeekStart); err != nil {
		return nil, failure("seek", err)
	}
	text, err := readRest(fd)
	return []byte(text[:min(len(text), cmp.Or(p.length, len(text)))]), err
}

const (
	megabyte    = 1 << 20
	stripe      = 1_300_000 // Neighbours share a block and a page.
	largestFile = 6 * megabyte
	image       = "large/image"
	imageHalf   = 5_900_000
)

func digest(text []byte) string {
	return fmt.Sprintf("%d bytes, %08x", len(text), crc32.ChecksumIEEE(text))
}

// An editor has a file open, and knows what a portion of it should hold.
type editor struct {
	*worker
	portion
	event *event
	fd    int
	text  []byte
}

func editInTurn(w *worker) {
	p := pick(w, portions...)
	w.do(event{Op: "turn", Path: p.name(), Exclusive: true}, func(e *event) error {
		return withFile(p.path, syscall.O_RDWR, func(fd int) error {
			if w.oneIn(2) { // The kernel then has pages of an older version.
				syscall.Pread(fd, buffer, w.random.Int64N(largestFile))
			}
			if err := p.lock(fd); err != nil {
				return err
			}
			e.Granted = now()
			return w.edit(e, p, fd)
		})
	})
}

// editAlone ends with a look from the machine that suffers no fault.
func editAlone(w *worker) {
	w.do(event{Op: "own", Path: "large/" + w.Name}, func(e *event) error {
		flags := syscall.O_RDWR | syscall.O_CREAT | pick(w, 0, syscall.O_TRUNC)
		err := withFile(e.Path, flags, func(fd int) error { return w.edit(e, portion{path: e.Path}, fd) })
		if err = cmp.Or(err, w.settle(e.Path)); err != nil {
			return err
		}
		text, err := readFile(w.folder(admin) + "/" + e.Path)
		if seen := digest([]byte(text)); seen != e.Value && e.Flaw == "" {
			e.Flaw = "another machine then read " + seen
		}
		return err
	})
}

// edit always changes something last, so its success proves that a lock was held throughout.
func (w *worker) edit(e *event, p portion, fd int) error {
	d := &editor{worker: w, portion: p, event: e, fd: fd}
	err := d.load()
	if err != nil {
		return err
	}
	e.Was = digest(d.text)
	steps := []func() error{d.overwrite, d.overwrite, d.sync, d.compare}
	if p.length == 0 {
		steps = append(steps, d.stream, d.truncate, d.allocate, d.append)
	}
	if p.isWhole() { // A mapping is saved in whole pages.
		steps = append(steps, d.mapAndWrite)
	}
	if p.path == image {
		steps = []func() error{d.scatter, d.scatter, d.sync, d.compare}
	}
	for range 1 + w.random.IntN(6) {
		if err := pick(w, steps...)(); err != nil {
			return err
		}
	}
	e.Held = now()
	err = d.writeAt(0, []byte(w.unique()))
	e.Value = digest(d.text)
	return err
}

// load reads the portion. It begins with a few pages here and there, for which a mount fetches single segments.
func (d *editor) load() (err error) {
	pages := map[int][]byte{}
	for range 4 {
		at, page := d.random.IntN(cmp.Or(d.length, largestFile)), make([]byte, 4096)
		n, err := syscall.Pread(d.fd, page[:min(len(page), cmp.Or(d.length, math.MaxInt)-at)], int64(d.start+at))
		if err != nil {
			return failure("read", err)
		}
		pages[at] = page[:n]
	}
	if d.text, err = d.read(d.fd); err != nil {
		return err
	}
	for at, page := range pages {
		if !bytes.HasPrefix(d.text[min(at, len(d.text)):], page) {
			d.event.Flaw = fmt.Sprintf("the page at %d differed when it was read alone", at)
		}
	}
	return nil
}

func (d *editor) note(format string, args ...any) {
	d.event.Steps = append(d.event.Steps, fmt.Sprintf(format, args...))
}

// place returns an offset, which is often at the edge of a block, a page or the file.
func (d *editor) place() int {
	at := d.random.IntN(largestFile)
	at = pick(d.worker, at, at, at/megabyte*megabyte, at/4096*4096, min(len(d.text), largestFile))
	return max(at+pick(d.worker, -1, 0, 0, 1), 0)
}

func (d *editor) noise(most int) []byte {
	text := make([]byte, 1+d.random.IntN(most))
	rand.NewChaCha8([32]byte([]byte(fmt.Sprintf("%032x", d.random.Uint64())))).Read(text)
	return text
}

func (d *editor) extend(size int) { d.text = append(d.text, make([]byte, max(size-len(d.text), 0))...) }

func (d *editor) writeAt(at int, text []byte) error {
	d.extend(at + len(text))
	for copy(d.text[at:], text); len(text) > 0; {
		n, err := syscall.Pwrite(d.fd, text, int64(d.start+at))
		if err != nil {
			return failure("write", err)
		}
		at, text = at+n, text[n:]
	}
	return nil
}

func (d *editor) overwrite() error {
	at, text := d.place(), d.noise(pick(d.worker, 100, 100_000, 2*megabyte))
	if d.length > 0 {
		at %= d.length
		text = text[:min(len(text), d.length-at)]
	}
	d.note("write %d at %d", len(text), at)
	return d.writeAt(at, text)
}

// scatter makes small writes as a database does, often at the edge of a segment, and syncs some of them.
func (d *editor) scatter() (err error) {
	const segment = 16 << 10
	near := d.random.IntN(d.length)
	for left := 1 + d.random.IntN(30); left > 0 && err == nil; left-- {
		at := pick(d.worker, d.random.IntN(d.length), near+d.random.IntN(megabyte))
		at = pick(d.worker, at, max((d.start+at)/segment*segment-d.start+pick(d.worker, -1, 0, 1), 0)) % d.length
		text := d.noise(min(pick(d.worker, 100, 4096, 3*segment), d.length-at))
		d.note("write %d at %d", len(text), at)
		if err = d.writeAt(at, text); err == nil && d.oneIn(8) {
			err = d.sync()
		}
	}
	return err
}

// stream writes the file anew from start to end, which a mount sends as it grows.
func (d *editor) stream() error {
	text := d.noise(largestFile)
	d.note("stream %d", len(text))
	d.text = nil
	err := failure("truncate", syscall.Ftruncate(d.fd, int64(d.start)))
	for piece := range slices.Chunk(text, pick(d.worker, 50_000, 128<<10, megabyte)) {
		if err == nil {
			err = d.writeAt(len(d.text), piece)
		}
	}
	return err
}

func (d *editor) truncate() error {
	size := d.place()
	d.note("truncate to %d", size)
	d.extend(size)
	d.text = d.text[:size]
	return failure("truncate", syscall.Ftruncate(d.fd, int64(d.start+size)))
}

func (d *editor) allocate() error {
	size := 1 + d.place()
	d.note("allocate %d", size)
	d.extend(size)
	return failure("fallocate", syscall.Fallocate(d.fd, 0, int64(d.start), int64(size)))
}

func (d *editor) append() error {
	text := d.noise(pick(d.worker, 100, 1_000_000))
	d.note("append %d", len(text))
	d.text = append(d.text, text...)
	return withFile(d.path, syscall.O_WRONLY|syscall.O_APPEND, func(fd int) error { return write(fd, string(text)) })
}

func (d *editor) mapAndWrite() error {
	if len(d.text) == 0 {
		return nil
	}
	at, text := d.random.IntN(len(d.text)), d.noise(20_000)
	d.note("write %d at %d through a mapping", len(text), at)
	copy(d.text[at:], text)
	return withMapping(d.fd, len(d.text), func(memory []byte) error {
		copy(memory[at:], text)
		return failure("msync", unix.Msync(memory, unix.MS_SYNC))
	})
}

func (d *editor) sync() error {
	d.note("sync")
	return failure("fsync", syscall.Fsync(d.fd))
}

// compare reads the file back from the mount, and not from the kernel's cache.
func (d *editor) compare() error {
	d.note("compare")
	unix.Fadvise(d.fd, 0, 0, unix.FADV_DONTNEED)
	text, err := d.read(d.fd)
	if err == nil && !bytes.Equal(text, d.text) && d.event.Flaw == "" {
		d.event.Flaw = fmt.Sprintf("at step %d it read %s, and not %s", len(d.event.Steps), digest(text), digest(d.text))
	}
	return err
}

func judgeLarge(j *judge, record []event) {
	for _, e := range where(record, func(e event) bool { return e.Outcome == done }) {
		j.rule("large: a file holds just what its edits make of it").check(e.Flaw == "", "%v: %s, after %q", e, e.Flaw, e.Steps)
	}
	byPortion := groupBy(where(record, func(e event) bool { return e.Granted != 0 }), byPath)
	for _, p := range portions {
		turns := byPortion[p.name()]
		judgeExclusion(j.rule("large: holders never overlap"), turns)
		slices.SortFunc(turns, func(a, b event) int { return cmp.Compare(a.Granted, b.Granted) })
		last := event{Worker: "the judge", Op: "look", Path: p.name(), Start: now()}
		last.conclude(withFile(p.path, syscall.O_RDONLY, func(fd int) error {
			text, err := p.read(fd)
			last.Was = digest(text)
			return err
		}))
		j.rule("large: can be read at the end").check(last.Outcome == done, "%v", last)
		for i, e := range append(turns, last)[1:] {
			// A holder that has failed may have saved any part of its edits while it had the lock.
			if before := turns[i]; before.Outcome == done && e.Outcome == done {
				j.rule("large: a holder sees just what the last one left").check(e.Was == before.Value,
					"%v found %s after %v, which had done %q", e, e.Was, before, before.Steps)
			}
		}
	}
}
