package synced

import (
	"cmp"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A record is what both sides have agreed on, and what is being done about it.
//
// Its file is a row of frames, each sealed under the device's key, so that no colleague can plant one. The first holds the whole
// tree. The others hold notes, of which those about an update or a swap are on disk before that begins. Each round ends by writing the file anew.
type record struct {
	root *os.Root
	box  cipher.AEAD

	isNew      bool
	path       string // of the saved directory
	id         uint64 // likewise
	generation uint32
	origin     origin
	memos      memos
	flushed    func(names []string) // see Options
	private    map[string]bool      // see private.go
	covered    map[string]bool      // the entries on which another disk has been mounted
	summary    summary              // of the first frame
	surveyed   digest               // see traces.go
	traces     traces               // nil until load
	top        *plan.Entry          // nil until load
	undecoded  *decoder             // that has top
	past       past                 // likewise
	swaps      map[string]*swap     // by slot, for as long as they may have files in the corner

	mu      sync.Mutex
	isDirty bool            // the first frame is not all there is to know
	notes   encoder         // that are not in the file yet
	touched map[string]bool // the local files whose bytes, and directories whose names, may not be on disk yet
	file    *os.File        // for appending, or nil
}

// recordFormat opens the first frame. Format 1 has no summary, and format 2 no past, traces or covered entries.
const recordFormat = 3

// The kinds of notes.
const (
	noteAgreed = iota
	noteSending
	noteSwapping
	noteInside // of the parcel that was last noted
)

// frameContext keeps other things that the device has sealed from passing for a frame.
var frameContext = []byte("synced folder")

// readRecord leaves a new record if the folder has none that this device can read.
func (r *run) readRecord() error {
	box, err := r.client.HomeCipher()
	if err != nil {
		return err
	}
	r.record = &record{root: r.root, box: box, memos: r.memos(), isNew: true}
	r.record.private, r.record.covered, r.record.swaps, r.record.touched = map[string]bool{}, map[string]bool{}, map[string]*swap{}, map[string]bool{}
	r.record.flushed = r.Options.flushed
	var data []byte
	if r.root != nil {
		if data, err = r.root.ReadFile(recordFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return r.explain(recordFile, err)
		}
	}
	first, rest := r.record.unseal(data)
	if first == nil {
		if data != nil {
			r.Say(r.local(recordFile) + " is damaged or another device's, so nothing is deleted, and both versions are kept of each file that differs")
		}
		return nil
	}
	format := first.number()
	if format > recordFormat {
		return fmt.Errorf("%s has format %d, which is a later release's", r.local(recordFile), format)
	}
	r.record.decode(first, format)
	r.record.isDirty = len(rest) > 0
	for notes, rest := r.record.unseal(rest); notes != nil; notes, rest = r.record.unseal(rest) {
		r.record.origin.writes = notes.number()
		if err := r.replay(notes); err != nil {
			return err
		}
	}
	return nil
}

// unseal returns nil for a frame that is torn or foreign.
func (r *record) unseal(data []byte) (frame *decoder, rest []byte) {
	length, n := binary.Uvarint(data)
	if n <= 0 || length > uint64(len(data)-n) {
		return nil, nil
	}
	sealed, rest := data[n:][:length], data[n:][length:]
	plain, err := r.box.Open(sealed[:0], nil, sealed, frameContext)
	if err != nil {
		return nil, nil
	}
	return &decoder{plain}, rest
}

func (r *record) seal(plain []byte) []byte {
	return r.box.Seal(binary.AppendUvarint(nil, uint64(len(plain)+r.box.Overhead())), nil, plain, frameContext)
}

func (r *record) decode(d *decoder, format uint64) {
	r.isNew, r.path, r.id, r.generation = false, d.text(), d.number(), uint32(d.number())
	r.origin = origin{name: d.text(), writes: d.number(), lock: d.text(), lockTime: int64(d.number())}
	for range d.number() {
		s := d.swap()
		r.swaps[s.slot] = s
	}
	d.set(r.private)
	if format > 1 {
		r.summary = summary{digest{d.number(), d.number()}, [32]byte(d.take(32))}
	}
	if format > 2 {
		r.surveyed = digest{d.number(), d.number()}
		d.set(r.covered)
	}
	r.undecoded = d
}

// load comes before any use of the tree or the traces.
func (r *record) load() {
	if r.top != nil {
		return
	}
	r.top, r.traces = &plan.Entry{Agreed: plan.Dirs}, traces{}
	if d := r.undecoded; d != nil {
		if d.entry(r.top); len(d.rest) > 0 {
			r.past = d.past()
		}
		for len(d.rest) > 0 {
			name := d.text()
			r.traces[name] = d.state()
		}
	}
	r.undecoded = nil
}

func (r *run) replay(notes *decoder) error {
	r.record.load()
	isPlaced := false // the last parcel
	for len(notes.rest) > 0 {
		switch notes.number() {
		case noteAgreed:
			name := notes.text()
			r.record.set(name, r.record.reach(name), notes.pair())
		case noteSending:
			name := notes.text()
			e := r.record.reach(name)
			e.Sent = new(notes.pair())
			r.record.retire(name, e, *e.Sent)
		case noteSwapping:
			s := notes.swap()
			r.record.swaps[s.slot] = s
			e := r.record.reach(s.path)
			agreed, isDone, err := r.outcome(s, e.Agreed)
			if err != nil {
				return err
			}
			if agreed != e.Agreed {
				delete(r.record.traces, s.path)
			}
			r.record.set(s.path, e, agreed)
			isPlaced = isDone
		case noteInside:
			if name, agreed := notes.text(), notes.pair(); isPlaced {
				r.record.reach(name).Agree(unseen(agreed))
			}
		}
	}
	return nil
}

// reach returns the entry at a path, and has the directories above it listed again.
func (r *record) reach(name string) *plan.Entry {
	e := r.top
	for part := range strings.SplitSeq(name, "/") {
		e.Agreed[plan.Saved].Mark.Flag = false
		e = e.Ensure(part)[0]
	}
	return e
}

// find returns the entry at a path, or nil.
func (r *record) find(name string) *plan.Entry {
	e := r.top
	for part := range strings.SplitSeq(name, "/") {
		if e != nil {
			e = e.Child(part)
		}
	}
	return e
}

// restart forgets the agreement.
func (r *record) restart(top string, generation uint32) {
	if r.load(); top != r.path {
		clear(r.traces)
	}
	clear(r.covered)
	r.path, r.generation, r.top, r.isDirty = top, generation, &plan.Entry{Agreed: plan.Dirs}, true
}

// agree changes the agreement on an entry. That reaches the disk with the next thing that has to.
func (r *record) agree(name string, e *plan.Entry, agreed plan.Pair) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.restOn(name, e, agreed)
	r.set(name, e, agreed)
	r.notes.number(noteAgreed)
	r.notes.text(name)
	r.notes.pair(&agreed)
}

// restOn has what the user has made of an entry reach the disk before an agreement on it does. Otherwise a loss of power
// would take the entry back, and that would look like the user's next edit. r.mu is held.
func (r *record) restOn(name string, e *plan.Entry, agreed plan.Pair) {
	now, was := agreed[plan.Local], e.Agreed[plan.Local]
	if e.Sent != nil {
		was = e.Sent[plan.Local]
	}
	if now.Mark.Flag, was.Mark.Flag = false, false; now == was {
		return
	}
	r.touched[path.Dir(name)] = true
	if now.Kind == plan.File {
		r.touched[name] = true
	}
}

// swapped is agree for the outcome of a swap, which needs no note.
func (r *record) swapped(s *swap, e *plan.Entry, agreed plan.Pair) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.set(s.path, e, agreed)
	delete(r.traces, s.path)
	if s.old.Kind == plan.None { // It has left nothing in the corner.
		delete(r.swaps, s.slot)
	}
}

func (r *record) set(name string, e *plan.Entry, agreed plan.Pair) {
	r.reach(name)
	r.retire(name, e, agreed)
	e.Agree(agreed)
	r.isDirty = true
}

func (r *record) addPrivate(dir string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isDirty = r.isDirty || !r.private[dir]
	r.private[dir] = true
}

// renew keeps an old version in the corner from being read again for as long as it has a Mark.
func (r *record) renew(s *swap, mark plan.Mark) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s.old.Mark, r.isDirty = mark, true
}

// touch says that a local name has been made or removed. No agreement may reach the disk before it.
func (r *record) touch(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.touched[path.Dir(name)] = true
}

// sending comes before an update.
func (r *record) sending(batch []edit) error {
	r.mu.Lock()
	for _, e := range batch {
		r.restOn(e.Path, e.Entry, e.agreed)
		r.reach(e.Path).Sent = &e.agreed
		r.notes.number(noteSending)
		r.notes.text(e.Path)
		r.notes.pair(&e.agreed)
	}
	r.mu.Unlock()
	_, err := r.appendNotes()
	return err
}

// swapping comes before the renames. After an error, it says whether the notes may be on disk all the same.
func (r *record) swapping(swaps []*swap) (isNoted bool, err error) {
	r.mu.Lock()
	for _, s := range swaps {
		s.since = time.Now().Unix()
		r.swaps[s.slot] = s
		r.touched[workDir] = true // A new version that is missing there counts as one that has got its name.
		r.notes.number(noteSwapping)
		r.notes.swap(s)
		for _, inner := range s.inside {
			r.touched[path.Dir(inner.name())] = true // or the next run could take a lost name for the user's removal
			r.notes.number(noteInside)
			r.notes.text(inner.path)
			r.notes.pair(&inner.agreed)
		}
	}
	r.mu.Unlock()
	return r.appendNotes()
}

// appendNotes is called by one goroutine at a time, and not again after an error.
func (r *record) appendNotes() (isWritten bool, err error) {
	r.mu.Lock()
	notes, touched := r.notes, r.touched
	r.notes, r.touched, r.isDirty = nil, map[string]bool{}, true
	r.mu.Unlock()
	if err = r.flush(touched); err == nil && r.file == nil {
		r.file, err = r.root.OpenFile(recordFile, os.O_WRONLY|os.O_APPEND, 0)
	}
	if err == nil {
		err = r.countWrite(func() error {
			_, err := r.file.Write(r.seal(append(binary.AppendUvarint(nil, r.origin.writes+1), notes...)))
			return err
		})
	}
	if err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		maps.Copy(r.touched, touched)
		return false, r.explain(err)
	}
	return true, r.explain(r.file.Sync())
}

// countWrite tells the home first, so that it never knows of fewer writes than the file has had.
func (r *record) countWrite(write func() error) error {
	err := r.memos.setWrites(r.origin.name, r.origin.writes+1)
	if err == nil {
		err = write()
	}
	if err == nil {
		r.origin.writes++
	}
	return err
}

func (r *record) explain(err error) error {
	if err == nil {
		return nil
	}
	if failed, ok := err.(*fs.PathError); ok {
		err = failed.Err
	}
	return fmt.Errorf("cannot write the record in %s, or its count in the home: %w", path.Join(r.root.Name(), Corner), err)
}

func (r *record) flush(touched map[string]bool) error {
	names := slices.Collect(maps.Keys(touched))
	err := durable.SyncAllIn(r.root, names)
	if err == nil {
		r.flushed(names)
	}
	return err
}

// save writes the file anew, unless it holds all already. No step may be under way.
func (r *record) save() error {
	if !r.isDirty {
		return nil
	}
	if r.isNew {
		if err := r.makeWorkDir(); err != nil {
			return r.explain(err)
		}
	}
	var whole encoder
	whole.number(recordFormat)
	whole.text(r.path)
	whole.number(r.id)
	whole.number(uint64(r.generation))
	whole.text(r.origin.name)
	whole.number(r.origin.writes + 1)
	whole.text(r.origin.lock)
	whole.number(uint64(r.origin.lockTime))
	whole.number(uint64(len(r.swaps)))
	for _, s := range r.swaps {
		whole.swap(s)
	}
	whole.set(r.private)
	r.load()
	summary := r.summarize()
	whole.number(summary.local[0])
	whole.number(summary.local[1])
	whole = append(whole, summary.saved[:]...)
	whole.number(r.surveyed[0])
	whole.number(r.surveyed[1])
	whole.set(r.covered)
	whole.entry(r.top)
	whole.past(r.past)
	for name, trace := range r.traces {
		whole.text(name)
		whole.state(&trace)
	}
	r.close()
	err := r.flush(r.touched)
	if err == nil {
		err = r.countWrite(func() error { return r.replaceFile(r.seal(whole)) })
	}
	if err == nil {
		r.isNew, r.isDirty, r.notes, r.touched = false, false, nil, map[string]bool{}
	}
	return r.explain(err)
}

// makeWorkDir spares the files of a record that cannot be read, since they may be edits.
func (r *record) makeWorkDir() error {
	if err := r.root.Remove(workDir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		if err := r.root.Rename(workDir, fmt.Sprint(Corner, "/earlier-", time.Now().UnixNano())); err != nil {
			return err
		}
	}
	r.touched["."] = true
	const ignored = Corner + "/.gitignore"
	r.root.Remove(ignored) // It could be a symlink.
	return cmp.Or(r.root.Mkdir(workDir, 0o700), r.root.WriteFile(ignored, []byte("*\n"), 0o600))
}

func (r *record) replaceFile(data []byte) error {
	const temp = recordFile + ".new"
	r.root.Remove(temp)
	f, err := r.root.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	if err = cmp.Or(err, f.Sync(), f.Close()); err == nil {
		err = r.root.Rename(temp, recordFile)
	}
	if err != nil {
		r.root.Remove(temp)
		return err
	}
	return durable.SyncDirIn(r.root, Corner)
}

func (r *record) close() {
	if r != nil && r.file != nil {
		r.file.Close()
		r.file = nil
	}
}
