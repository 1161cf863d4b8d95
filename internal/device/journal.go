package device

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/durable"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/state"
	"forkguard.dev/forkguard/internal/verify"
	"forkguard.dev/forkguard/internal/wire"
)

// The journal is a file of records, each a length, a checksum and an entry.
// When it grows long it is replaced by one record that says the same. The
// policy, which is large and rarely changes, is in a file named by its hash.
const (
	journalFile    = "journal"
	policyPrefix   = "policy-"
	journalVersion = 1
	journalSlack   = 512 << 10
)

// ErrDamaged means that a device's own files cannot be read.
var ErrDamaged = errors.New("the home is damaged")

// An entry moves the memory on. Parts that are nil are as they were.
type entry struct {
	Version  uint8
	Progress verify.Progress
	Standing *verify.Standing
	Copies   *format.Copies // the whole table in the first entry, and after that what is new
	Identity *format.Hash   // of the file, in its first entry: see identity.go
	Floors   *floors
	Signed   []wire.Request // new counted structures, with their blocks
	Dropped  bool           // all earlier ones are given up
}

type floors []verify.Note

func (f *floors) Code(c *codec.Coder) { codec.List(c, (*[]verify.Note)(f), 1<<16) }

func (e *entry) Code(c *codec.Coder) {
	if codec.Uint(c, &e.Version); e.Version != journalVersion {
		c.Fail("another version of Forkguard wrote it")
	}
	e.Progress.Code(c)
	codec.Option(c, &e.Standing)
	codec.Option(c, &e.Copies)
	codec.Option(c, &e.Identity)
	codec.Option(c, &e.Floors)
	codec.List(c, &e.Signed, 2*wire.MaxWindow)
	c.Bool(&e.Dropped)
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func appendRecord(b []byte, v codec.Value) []byte {
	b = codec.Append(append(b[:0], make([]byte, 8)...), v)
	binary.BigEndian.PutUint32(b, uint32(len(b)-8))
	binary.BigEndian.PutUint32(b[4:], crc32.Checksum(b[8:], castagnoli))
	return b
}

// cutRecord returns the first record's body, or nil if it is not whole.
func cutRecord(b []byte) (body, rest []byte) {
	if len(b) < 8 || uint64(binary.BigEndian.Uint32(b)) > uint64(len(b)-8) {
		return nil, nil
	}
	end := 8 + int(binary.BigEndian.Uint32(b))
	if end == 8 || crc32.Checksum(b[8:end], castagnoli) != binary.BigEndian.Uint32(b[4:]) {
		return nil, nil
	}
	return b[8:end], b[end:]
}

// holdsRecord reports whether a whole entry starts anywhere in b. The damage
// before it may be in a length, so the records cannot be followed.
func holdsRecord(b []byte) bool {
	for ; len(b) > 8; b = b[1:] {
		if b[8] != journalVersion {
			continue
		}
		if body, _ := cutRecord(b); body != nil {
			return true
		}
	}
	return false
}

// A journal is written under the device's mutex, and synced outside it.
type journal struct {
	dir          string
	entry        entry // is encoded from here, or each would be allocated
	buf          []byte
	size, base   int
	policy       format.Hash
	copies       format.Copies // the table that the file gives
	declarations uint32        // that this table reflects

	syncing sync.Mutex // held for the length of a sync, and to replace the file

	mu              sync.Mutex
	file            *os.File // nil until the first write
	written, synced uint64
	err             error // of a write or a sync; the file is then never added to or trusted again
}

// sound reports whether this run has written the file, and nothing has failed since.
func (j *journal) sound() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.file != nil && j.err == nil
}

// failed reports whether a write or a sync has failed since the file was last replaced.
func (j *journal) failed() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.err != nil
}

func (j *journal) fail(err error) error {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.err = cmp.Or(err, j.err)
	return j.err
}

// openJournal returns the memory on disk, and the requests that go with its
// pending structures.
func openJournal(dir string) (j *journal, m verify.Memory, unsettled []*wire.Request, err error) {
	j = &journal{dir: dir}
	path := filepath.Join(dir, journalFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		m.MustDeclare = true // nothing shows that this key has not worked elsewhere
		return j, m, nil, os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return nil, m, nil, err
	}
	if unsettled, err = replayJournal(data, &m); err != nil {
		return nil, m, nil, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	m.MustDeclare = m.MustDeclare || wasCopied(path, data)
	for _, r := range unsettled {
		m.Pending = append(m.Pending, &verify.Op{Structure: r.Structure, Hash: r.Structure.Hash()})
	}
	if j.policy = m.Head.Header.Policy; j.policy != (format.Hash{}) {
		m.Policy = new(state.Policy)
		data, err := os.ReadFile(j.policyPath(j.policy))
		body, _ := cutRecord(data)
		if err = cmp.Or(err, codec.Decode(body, m.Policy)); err != nil {
			return nil, m, nil, fmt.Errorf("%w: %s: %w", ErrDamaged, j.policyPath(j.policy), err)
		}
	}
	return j, m, unsettled, nil
}

func replayJournal(data []byte, m *verify.Memory) (unsettled []*wire.Request, err error) {
	for first := true; first || len(data) > 0; first = false {
		body, rest := cutRecord(data)
		if body == nil {
			// A crash can tear the end, but not the first record or the middle.
			if first || holdsRecord(data[1:]) {
				return nil, errors.New("a record fails its checksum")
			}
			break
		}
		var e entry
		if err := codec.Decode(bytes.Clone(body), &e); err != nil {
			return nil, err
		}
		if m.Progress = e.Progress; e.Standing != nil {
			m.Standing = *e.Standing
		}
		if e.Copies != nil {
			m.Copies = withAll(m.Copies, *e.Copies)
		}
		if e.Floors != nil {
			m.Floors = *e.Floors
		}
		unsettled = slices.DeleteFunc(unsettled, func(r *wire.Request) bool { return e.Dropped || r.Structure.Counter <= m.Settled })
		for i := range e.Signed {
			unsettled = append(unsettled, &e.Signed[i])
		}
		data = rest
	}
	return unsettled, nil
}

func withAll(table, declarations format.Copies) format.Copies {
	if len(table) == 0 {
		return declarations
	}
	for _, d := range declarations {
		table = table.With(d)
	}
	return table
}

func (j *journal) policyPath(h format.Hash) string {
	return filepath.Join(j.dir, policyPrefix+h.String()[:32])
}

// write adds an entry, or starts the file anew with all of the memory.
func (j *journal) write(e entry, m *verify.Memory, inFlight []*flight) error {
	e.Version, e.Progress = journalVersion, m.Progress
	if !j.sound() || j.size > 2*j.base+journalSlack || m.Policy != nil && m.Policy.Hash != j.policy {
		return j.fail(j.rewrite(m, inFlight))
	}
	if n := m.Standing.Vector.At(format.DeclarationsSlot); e.Standing != nil && n != j.declarations {
		e.Copies = new(m.Copies.Since(j.copies))
		j.copies = m.Copies
		j.declarations = n
	}
	j.entry = e
	j.buf, j.entry = appendRecord(j.buf, &j.entry), entry{}
	n, err := j.file.Write(j.buf)
	if j.size += n; cap(j.buf) > 64<<10 {
		j.buf = nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.written++
	j.err = cmp.Or(j.err, err)
	return j.err
}

func (j *journal) rewrite(m *verify.Memory, inFlight []*flight) error {
	if err := reserveRoom(j.dir); err != nil {
		return err
	}
	policy := j.policy
	if m.Policy != nil && m.Policy.Hash != j.policy {
		if err := durable.WriteFile(j.policyPath(m.Policy.Hash), appendRecord(nil, m.Policy)); err != nil {
			return err
		}
		policy = m.Policy.Hash
	}
	e := entry{Version: journalVersion, Progress: m.Progress, Standing: &m.Standing, Copies: &m.Copies, Floors: (*floors)(&m.Floors)}
	for _, f := range inFlight {
		e.Signed = append(e.Signed, *f.request)
	}
	var record []byte
	file, err := durable.ReplaceWith(filepath.Join(j.dir, journalFile), func(newFile string) []byte {
		e.Identity = identityOf(newFile)
		record = appendRecord(nil, &e)
		return record
	})
	if err != nil {
		return err
	}
	j.copies = m.Copies
	j.declarations = m.Standing.Vector.At(format.DeclarationsSlot)
	if policy != j.policy {
		os.Remove(j.policyPath(j.policy))
		j.policy = policy
	}
	j.syncing.Lock()
	defer j.syncing.Unlock()
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.file != nil {
		j.file.Close()
	}
	j.file, j.size, j.base, j.synced = file, len(record), len(record), j.written
	j.err = nil
	return nil
}

// sync forces to disk all that was written before the call. Callers that
// overlap share the work.
func (j *journal) sync() error {
	j.mu.Lock()
	want := j.written
	j.mu.Unlock()
	j.syncing.Lock()
	defer j.syncing.Unlock()
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.synced < want && j.err == nil {
		file, written := j.file, j.written
		j.mu.Unlock()
		err := file.Sync()
		j.mu.Lock()
		j.synced = written
		j.err = cmp.Or(j.err, err) // an append may have failed meanwhile
	}
	return j.err
}

func (j *journal) close() error {
	if j.file == nil {
		return nil
	}
	return cmp.Or(j.sync(), j.file.Close())
}
