package client

import (
	"cmp"
	"crypto/cipher"
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/ring"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/sys/diskspace"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// recentWrites remembers the device's latest saves, so that it can tell which were
// cut off if the servers lose them. It holds names and content keys, so it is
// encrypted with the device's key, and a passphrase covers it.
//
// It also records gaps: the places at which a save may be missing from it.
type recentWrites struct {
	box    cipher.AEAD
	log    *slog.Logger
	saves  ring.Ring
	blocks *ring.Ring // of small files; nil if the device keeps no blocks on disk

	// The rings are not forced to disk with each save. Instead the marker file exists from
	// before a run's first update until all are recorded and on disk, so a crash shows.
	marker string

	mu         sync.Mutex
	marked     bool  // this run has made the marker
	unfinished int   // updates that were begun, and have no record yet
	owedGap    *save // a save may be missing, and no record says so yet
}

// A ring holds from one to two times these many bytes.
const (
	recentSavesBytes  = 4 << 20
	recentBlocksBytes = 16 << 20
)

func newRecentWrites(dir string, key format.PrivateKey, keepBlocks bool, log *slog.Logger) *recentWrites {
	share := int64(math.MaxInt64) // so that the rings cannot fill a small disk
	if _, size := diskspace.Of(filepath.Dir(dir)); size > 0 {
		share = size / 16
	}
	d := &recentWrites{box: secret.DeviceAEAD(key), log: log, saves: ring.Ring{Path: filepath.Join(dir, "saves"), FileBytes: min(recentSavesBytes, share)}}
	d.marker = filepath.Join(dir, "saving")
	if keepBlocks {
		d.blocks = &ring.Ring{Path: filepath.Join(dir, "saved-blocks"), FileBytes: min(recentBlocksBytes, share)}
	}
	return d
}

// A save is an update that was applied. One with no changes stands for a gap.
type save struct {
	head       format.Head  // one that the device had accepted, and that holds it
	first      format.Stamp // that of its first change
	time       int64        // when it was submitted
	changes    []Change
	generation uint32 // in which it was submitted
	position
}

// A position places a save among other devices' changes of names. It is zero in
// older records, where any save may have come after one.
type position struct {
	size          uint64 // of the history that ends with the save's epoch
	othersRenamed uint64 // see verify.Memory
}

func (p *position) code(c *codec.Coder) {
	codec.Uint(c, &p.size)
	codec.Uint(c, &p.othersRenamed)
}

func (s *save) isGap() bool { return len(s.changes) == 0 }

// narrowGap stands for the saves that were under way when a process was killed, or for those of a copy, which counts as a colleague.
func narrowGap() *save { return &save{first: 1} }

// isWideGap reports whether a gap may hide saves that this device has confirmed.
func (s *save) isWideGap() bool { return s.isGap() && s.time == 0 && s.first == 0 }

func (s *save) Code(c *codec.Coder) {
	s.codeFirstLayout(c)
	codec.Uint(c, &s.generation)
	if c.More(true) {
		s.position.code(c)
	}
}

func (s *save) codeFirstLayout(c *codec.Coder) {
	s.head.Code(c)
	codec.Uint(c, &s.first)
	codec.Int(c, &s.time)
	codec.Each(c, &s.changes, MaxChanges, codeChange)
}

func codeChange(c *codec.Coder, h *Change) {
	coded := h.toPlain()
	if coded.Code(c); c.Reading() {
		*h = changeOf(coded)
	}
}

// begin must be called before an update is signed, and finish once afterwards.
// Like add, neither fails a save.
func (d *recentWrites) begin() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unfinished++
	if err := d.mark(); err != nil {
		d.log.Warn("cannot mark the record of saves as in use", "error", err)
	}
}

// mark makes the marker. One that is there already was left by a crash. d.mu is held.
func (d *recentWrites) mark() error {
	if d.marked {
		return nil
	}
	if left, err := os.ReadFile(d.marker); err == nil && len(left) > 0 && string(left) == bootID() {
		d.owedGap = cmp.Or(d.owedGap, narrowGap())
	} else if !errors.Is(err, fs.ErrNotExist) {
		d.owedGap = new(save)
	}
	if d.owedGap != nil && d.write(d.owedGap) == nil { // now, since the new marker hides a loss of power
		d.owedGap = nil
	}
	if err := os.WriteFile(d.marker, []byte(bootID()), 0o600); err != nil {
		return err
	}
	d.marked = true
	return durable.SyncDir(filepath.Dir(d.marker))
}

// bootID changes whenever the machine starts, and so may have lost what was not on disk. It is empty except on Linux.
var bootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
})

// finish ends an update that was submitted at some time. If its caller was told that it may
// still apply, that is a gap, unless add is called for it later.
func (d *recentWrites) finish(submitted int64, told error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unfinished--
	if errors.Is(told, ErrMayApply) {
		d.record(&save{time: submitted})
	}
}

// noteCopy records a gap for the saves of another copy of the home, such as the one that a backup has replaced.
func (d *recentWrites) noteCopy() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.mark(); err != nil {
		d.log.Warn("cannot mark the record of saves as in use", "error", err)
	}
	d.record(narrowGap())
}

// add does not fail a save: the servers have it.
func (d *recentWrites) add(s *save) {
	if s.head.Size == 0 { // it changed nothing, and was never signed
		return
	}
	d.mu.Lock()
	d.record(s)
	d.mu.Unlock()
	for i := 0; i < len(s.changes) && d.blocks != nil; i++ {
		block := s.changes[i].content.block
		if block == nil {
			continue
		}
		if err := d.blocks.Add(block); err != nil {
			d.log.Warn("cannot keep a saved file's contents for a recovery", "error", err)
			return
		}
	}
}

// record writes s, after any gap that is owed. d.mu is held.
func (d *recentWrites) record(s *save) {
	var err error
	if d.owedGap != nil {
		err = d.write(d.owedGap)
	}
	if err == nil {
		err = d.write(s)
	}
	if d.owedGap = nil; err != nil {
		d.owedGap = new(save)
		d.log.Warn("cannot record a save, so a recovery would not list it", "error", err)
	}
}

// all returns the saves and the gaps, in the order in which they were waited for.
// Small files come with their blocks, where those are kept.
func (d *recentWrites) all() (saves []save, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.mark(); err != nil {
		return nil, err
	}
	blocks := map[format.Hash][]byte{}
	if d.blocks != nil {
		kept, _, err := d.blocks.All()
		if err != nil {
			return nil, err
		}
		for _, block := range kept {
			blocks[format.BlockHash(block)] = block
		}
	}
	records, wrapped, err := d.saves.All()
	if wrapped {
		saves = append(saves, save{})
	}
	recorded := map[int64]bool{}
	for _, record := range records {
		s := d.decode(record)
		for i := range s.changes {
			s.changes[i].content.block = blocks[s.changes[i].content.ref.Root]
		}
		if !s.isGap() {
			recorded[s.time] = true
		}
		saves = append(saves, s)
	}
	if d.owedGap != nil {
		saves = append(saves, *d.owedGap)
	}
	return slices.DeleteFunc(saves, func(s save) bool { return s.isGap() && recorded[s.time] }), err
}

// decode returns a gap for a record that is damaged.
func (d *recentWrites) decode(record []byte) save {
	plain, err := d.box.Open(nil, nil, record, nil)
	if err != nil {
		return save{}
	}
	var s, older save
	if codec.Decode(plain, &s) == nil {
		return s
	}
	if codec.Decode(plain, codec.Func(older.codeFirstLayout)) == nil {
		return older
	}
	return save{}
}

func (d *recentWrites) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.marked && d.unfinished == 0 && d.owedGap == nil && d.saves.Sync() == nil {
		os.Remove(d.marker)
	}
	d.marked = false
}

// replace leaves the diary with these saves and gaps alone. They come from all.
func (d *recentWrites) replace(saves []save) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.saves.Clear()
	for i := 0; i < len(saves) && err == nil; i++ {
		err = d.write(&saves[i])
	}
	if d.owedGap = nil; err != nil {
		d.owedGap = new(save)
	}
	return err
}

func (d *recentWrites) write(s *save) (err error) {
	codec.Borrow(nil, s, func(plain []byte) { err = d.saves.Add(d.box.Seal(nil, nil, plain, nil)) })
	return err
}

// HomeCipher encrypts what a program keeps in the home, under the device's key, so that a passphrase covers it. It chooses its own nonces.
// It fails for a job that was opened without its token, and so lacks that key.
func (c *Client) HomeCipher() (cipher.AEAD, error) {
	if err := c.device.CheckToken(); err != nil {
		return nil, err
	}
	return c.recent.box, nil
}
