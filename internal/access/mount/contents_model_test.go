//go:build linux

package mount_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
)

var (
	contentsSeed = flag.Uint64("contents-seed", 1, "the first seed of TestContentsAgainstAModel")
	contentsRuns = flag.Uint64("contents-runs", 12, "how many seeds it tries")
)

// Two machines work on three files, through descriptors that stay open, and one of them loses and regains the right to write.
// Every write is a token of its own. After each step a third client checks what is saved:
//
//   - The table has slots, and then appended tokens. It is only ever lengthened. A confirmed append
//     stays, once, and so does a confirmed write under a lock until its slot is written again.
//   - The log is appended to, emptied and rewritten. A confirmed append goes only through a later call, and a rewrite waits for its close.
//   - The report is replaced by renames. It holds all that was written before the last one that succeeded.
func TestContentsAgainstAModel(t *testing.T) {
	cluster := startCluster(t)
	setWriters := restrictedDir(t, cluster, "/d")
	roots := [2]string{mountAs(t, cluster, "bob", mount.Options{}), mountAs(t, cluster, "carol", mount.Options{})}
	for seed := *contentsSeed; seed < *contentsSeed+*contentsRuns; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &contentsModel{
				T: t, random: rand.New(rand.NewPCG(seed, 0)), observer: cluster.Client("alice"), setWriters: setWriters,
				roots: roots, dir: fmt.Sprint("/d/", seed, "/"), hasRefusals: seed%2 == 0,
			}
			m.run(60)
		})
	}
}

const (
	tokenSize = 8
	freeSlots = 2 // of the table, which are written with no lock. As many follow that are written under one.
)

type contentsModel struct {
	*testing.T
	random      *rand.Rand
	observer    *client.Client
	setWriters  func(...string)
	roots       [2]string
	dir         string
	hasRefusals bool
	isRefusing  bool

	steps       []string
	tokens      int
	table, log  modelFile
	descriptors []*modelDescriptor
	slots       [freeSlots][]string // what each locked one may hold
	report      string
	edits       map[string][]modelEdit // by the directory on the machine that has made them
}

// A modelEdit is a write to the table under no lock.
type modelEdit struct {
	slot  int
	token string
}

type modelFile struct {
	name    string
	largest int64           // the last size that it was given
	appends map[string]bool // that no later call has covered, and whether each is confirmed
}

type modelDescriptor struct {
	*os.File
	file     *modelFile
	appends  bool
	openedOn string   // what was saved then
	pending  []string // its appends since it last heard of an outcome
	// hasEdits is set if it has written under no lock since it was last synced, and
	// hasRival if the other machine has had such a write unsaved while this one was open.
	hasEdits, hasRival bool
	hasChanges         bool // it may have unsaved ones other than appends
	sawConflict        bool // it was open on a machine whose edit failed for that, and may have shared its draft
}

func (m *contentsModel) run(steps int) {
	m.setWriters("alice", "bob", "carol")
	check(m.T, os.Mkdir(m.roots[0]+m.dir, 0o755))
	first := m.token()
	m.table = modelFile{name: "table", largest: 2 * freeSlots * tokenSize, appends: map[string]bool{}}
	m.log = modelFile{name: "log", largest: tokenSize, appends: map[string]bool{}}
	m.slots = [freeSlots][]string{{first}, {first}}
	m.report = first
	m.edits = map[string][]modelEdit{}
	write(m.T, m.anywhere("table"), strings.Repeat(first, 2*freeSlots))
	write(m.T, m.anywhere("log"), first)
	write(m.T, m.anywhere("report"), first)
	write(m.T, m.roots[0]+m.dir+"lock", "")
	for range steps {
		m.step()
		m.noteRivals()
		m.checkSaved()
	}
	for len(m.descriptors) > 0 {
		m.close(m.descriptors[0])
		m.checkSaved()
	}
}

func (m *contentsModel) noteRivals() {
	for _, d := range m.descriptors {
		isRival := func(other *modelDescriptor) bool {
			return other.hasEdits && path.Dir(other.Name()) != path.Dir(d.Name())
		}
		d.hasRival = d.hasRival || slices.ContainsFunc(m.descriptors, isRival)
	}
}

// noteConflict reports whether the last step's machine has a descriptor whose writes may have been dropped for the other's edit.
func (m *contentsModel) noteConflict() bool {
	step := m.steps[len(m.steps)-1]
	there := slices.DeleteFunc(slices.Clone(m.descriptors), func(d *modelDescriptor) bool {
		return d.file != &m.table || !strings.Contains(step, path.Dir(d.Name()))
	})
	mayHaveLost := func(d *modelDescriptor) bool { return d.hasEdits && d.hasRival || d.sawConflict }
	if strings.HasPrefix(step, "read") || !slices.ContainsFunc(there, mayHaveLost) {
		return false
	}
	for _, d := range there {
		d.sawConflict = true
	}
	return true
}

func (m *contentsModel) token() string {
	m.tokens++
	return fmt.Sprintf("<%06d>", m.tokens)
}

// anywhere returns a file's path on one of the machines.
func (m *contentsModel) anywhere(name string) string { return m.roots[m.random.IntN(2)] + m.dir + name }

func (m *contentsModel) oneIn(n int) bool { return m.random.IntN(n) == 0 }

func (m *contentsModel) failf(format string, args ...any) {
	m.Helper()
	steps := strings.NewReplacer(m.roots[0]+m.dir, "bob:", m.roots[1]+m.dir, "carol:").Replace(strings.Join(m.steps, "\n"))
	m.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), steps)
}

// did records a call, and reports whether it has succeeded. With no refusals, only the log's
// rewrites can conflict, and two machines' edits under no lock: see "When another machine saves first" in docs/mount.md.
func (m *contentsModel) did(file *modelFile, err error, what ...any) bool {
	m.steps = append(m.steps, strings.TrimSpace(fmt.Sprintln(append(what, err)...)))
	isRefusal := m.hasRefusals && errors.Is(err, unix.EACCES)
	isLoss := (m.hasRefusals || file == &m.log) && (errors.Is(err, unix.EIO) || errors.Is(err, unix.ESTALE))
	isConflict := file == &m.table && errors.Is(err, unix.EIO) && m.noteConflict()
	if err != nil && !isRefusal && !isLoss && !isConflict {
		m.failf("a call has failed for no reason")
	}
	return err == nil
}

func (d *modelDescriptor) String() string { return fmt.Sprintf("%s#%d", d.Name(), int(d.Fd())) }

func (m *contentsModel) step() {
	file := []*modelFile{&m.table, &m.log}[m.random.IntN(2)]
	switch draw := m.random.IntN(40); {
	case draw < 6 || len(m.descriptors) == 0:
		m.open(file)
	case draw < 8:
		m.rewrite()
	case draw < 10:
		m.replaceReport()
	case draw < 11:
		at := m.anywhere(file.name)
		m.did(file, os.Truncate(at, m.lengthen(file)), "truncate", at, file.largest)
	case draw < 12:
		at := m.anywhere(file.name)
		if m.did(file, os.Rename(at, at+"+"), "rename", at) {
			file.name += "+"
		}
	case draw < 15:
		m.read(file)
	case draw < 17 && m.hasRefusals:
		m.toggleRefusal()
	default:
		m.use(m.descriptors[m.random.IntN(len(m.descriptors))])
	}
}

// lengthen returns a size that cuts nothing off, even if all writes so far have moved beyond the last such size.
func (m *contentsModel) lengthen(f *modelFile) int64 {
	f.largest += int64(m.tokens) * tokenSize
	return f.largest
}

func (m *contentsModel) toggleRefusal() {
	m.isRefusing = !m.isRefusing
	if m.isRefusing {
		m.setWriters("alice", "carol")
	} else {
		m.setWriters("alice", "bob", "carol")
	}
	m.did(nil, nil, "refuse bob:", m.isRefusing)
}

func (m *contentsModel) open(file *modelFile) {
	flags := []int{os.O_WRONLY | os.O_APPEND, os.O_RDWR | os.O_APPEND}[m.random.IntN(2)]
	if file == &m.table && m.oneIn(2) {
		flags = os.O_RDWR
	}
	if file == &m.log && m.oneIn(3) {
		flags |= os.O_TRUNC
	}
	m.openWith(file, flags)
}

func (m *contentsModel) openWith(file *modelFile, flags int) *modelDescriptor {
	if flags&os.O_TRUNC != 0 {
		clear(file.appends)
	}
	at := m.anywhere(file.name)
	opened, err := os.OpenFile(at, flags, 0)
	if m.isRefusedOpen(file, at, err) {
		return nil
	}
	if err != nil {
		m.did(file, err)
		return nil
	}
	m.Cleanup(func() { opened.Close() })
	d := &modelDescriptor{File: opened, file: file, appends: flags&os.O_APPEND != 0, openedOn: m.saved(file.name)}
	m.did(file, nil, "open", d, fmt.Sprintf("%#o", flags))
	m.descriptors = append(m.descriptors, d)
	return d
}

func (m *contentsModel) use(d *modelDescriptor) {
	switch draw := m.random.IntN(14); {
	case draw < 2:
		m.close(d)
	case draw < 5:
		m.hear(d, m.did(d.file, d.Sync(), "fsync", d))
	case draw < 6:
		m.did(d.file, m.closeAsChild(d.File), "a child's close", d)
	case draw < 7:
		d.hasChanges = true
		m.did(d.file, d.Truncate(m.lengthen(d.file)), "ftruncate", d, d.file.largest)
	case draw < 8:
		d.hasChanges = true
		m.did(d.file, unix.Fallocate(int(d.Fd()), 0, 0, m.lengthen(d.file)), "fallocate", d, d.file.largest)
	case d.appends:
		token := m.token()
		if _, err := d.WriteString(token); m.did(d.file, err, "append", d, token) {
			d.pending = append(d.pending, token)
			d.file.appends[token] = false
		}
	case d.file == &m.table && draw < 10:
		m.edit(d)
	case d.file == &m.table && draw < 11:
		m.stepUnderLockFile(d)
	case d.file == &m.table:
		m.writeUnderLock(d)
	}
}

func (m *contentsModel) closeAsChild(f *os.File) error {
	childs, err := unix.Dup(int(f.Fd()))
	check(m.T, err)
	return unix.Close(childs)
}

func (m *contentsModel) close(d *modelDescriptor) {
	name := d.String()
	m.hear(d, m.did(d.file, d.Close(), "close", name))
	m.descriptors = slices.DeleteFunc(m.descriptors, func(other *modelDescriptor) bool { return other == d })
}

// hear records that a descriptor's program has been told whether its writes are saved.
func (m *contentsModel) hear(d *modelDescriptor, saved bool) {
	for _, token := range d.pending {
		if _, stands := d.file.appends[token]; stands {
			d.file.appends[token] = saved
		}
	}
	d.pending = nil
	d.hasChanges = d.hasChanges && !saved
	d.hasEdits = d.hasEdits && !saved
}

func writeMapped(f *os.File, text string, offset int) error {
	pages, err := unix.Mmap(int(f.Fd()), 0, offset+len(text), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	if unix.Madvise(pages, unix.MADV_POPULATE_READ) == unix.EFAULT { // A store would get SIGBUS.
		return errors.Join(unix.EIO, unix.Munmap(pages))
	}
	copy(pages[offset:], text)
	return unix.Munmap(pages)
}

func (m *contentsModel) writeSlot(d *modelDescriptor, slot int, token string, mapped bool) bool {
	if mapped {
		return m.did(d.file, writeMapped(d.File, token, slot*tokenSize), "store", d, slot, token)
	}
	_, err := d.WriteAt([]byte(token), int64(slot*tokenSize))
	return m.did(d.file, err, "pwrite", d, slot, token)
}

func (m *contentsModel) writeUnderLock(d *modelDescriptor) {
	if !m.did(d.file, flock(d.File, unix.LOCK_EX), "lock", d) {
		return
	}
	slot, token := m.random.IntN(freeSlots), m.token()
	m.slots[slot] = append(m.slots[slot], token)
	written := m.writeSlot(d, freeSlots+slot, token, m.oneIn(3))
	unlocked := m.did(d.file, flock(d.File, unix.LOCK_UN), "unlock", d)
	if written && unlocked {
		m.slots[slot] = []string{token}
	}
}

// rewrite begins a rewrite of the log, and leaves it open.
func (m *contentsModel) rewrite() {
	d := m.openWith(&m.log, os.O_WRONLY|os.O_TRUNC)
	token := m.token()
	if d == nil || !m.writeSlot(d, 0, token, false) {
		return
	}
	if m.oneIn(3) {
		time.Sleep(300 * time.Millisecond) // for the timer of any append
	}
	if strings.Contains(m.saved(m.log.name), token) {
		m.failf("a rewrite shows before its close")
	}
}

func (m *contentsModel) replaceReport() {
	at, token := m.anywhere("report"), m.token()
	temporary, err := os.OpenFile(at+token, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o644)
	if !m.did(nil, err, "create", at+token) {
		return
	}
	defer temporary.Close()
	d := &modelDescriptor{File: temporary}
	if !m.did(nil, d.Truncate(tokenSize), "ftruncate", d) || !m.writeSlot(d, 0, token, m.oneIn(2)) {
		return
	}
	for range m.random.IntN(4) {
		if m.hasRefusals && m.oneIn(2) {
			m.toggleRefusal()
		} else {
			m.did(nil, m.closeAsChild(temporary), "a child's close", d)
		}
	}
	if m.did(nil, os.Rename(at+token, at), "rename", d) {
		m.report = token
	}
}

// read opens a file anew. The table is one version, and has all that is confirmed.
func (m *contentsModel) read(file *modelFile) {
	at := m.anywhere(file.name)
	text, err := os.ReadFile(at)
	if m.isRefusedOpen(file, at, err) || !m.did(file, err, "read", at) || file != &m.table {
		return
	}
	m.checkIsAVersion(string(text), m.edits[path.Dir(at)])
	m.checkTable(string(text))
}

// isRefusedOpen reports whether an open has failed as it may: its machine has unsaved changes, and the file has been saved since their descriptor was opened.
func (m *contentsModel) isRefusedOpen(file *modelFile, at string, err error) bool {
	saved := m.saved(file.name)
	isOvertaken := func(d *modelDescriptor) bool {
		return d.file == file && d.hasChanges && path.Dir(d.Name()) == path.Dir(at) && d.openedOn != saved
	}
	failure, _ := errors.AsType[*os.PathError](err)
	if failure == nil || failure.Op != "open" || failure.Err != unix.ESTALE || !slices.ContainsFunc(m.descriptors, isOvertaken) {
		return false
	}
	m.steps = append(m.steps, "refused: "+at)
	return true
}

// stepUnderLockFile has a machine take a lock on another file, and mark the table through a descriptor that it has had open.
// It then opens the table by name, which must show what the last holder has written.
func (m *contentsModel) stepUnderLockFile(old *modelDescriptor) {
	dir := path.Dir(old.Name())
	lock, err := os.Open(dir + "/lock")
	check(m.T, err)
	defer lock.Close()
	if !m.did(nil, flock(lock, unix.LOCK_EX), "lock", lock.Name()) {
		return
	}
	m.edit(old)
	text, err := os.ReadFile(dir + "/" + m.table.name)
	if !m.isRefusedOpen(&m.table, old.Name(), err) && m.did(&m.table, err, "read under that", dir) {
		m.checkTable(string(text))
	}
	m.did(&m.table, flock(lock, unix.LOCK_UN), "unlock", lock.Name())
}

func (m *contentsModel) edit(d *modelDescriptor) {
	d.hasEdits = true
	d.hasChanges = true
	e := modelEdit{slot: m.random.IntN(freeSlots), token: m.token()}
	m.edits[path.Dir(d.Name())] = append(m.edits[path.Dir(d.Name())], e)
	m.writeSlot(d, e.slot, e.token, false)
	m.noteRivals()
}

// checkIsAVersion demands a saved version of the table, with at most some edits and a larger size on top.
func (m *contentsModel) checkIsAVersion(text string, edits []modelEdit) {
	found := false
	check(m.T, m.observer.Log(m.dir+m.table.name).EachOfFile(m.Context(), func(v client.Version) bool {
		if v.Info.Size > int64(len(text)) {
			return true
		}
		version := make([]byte, len(text))
		_, err := m.observer.OpenInfo(*v.Info).ReadAt(m.Context(), version[:v.Info.Size], 0)
		check(m.T, err)
		for _, e := range edits {
			if strings.HasPrefix(text[e.slot*tokenSize:], e.token) {
				copy(version[e.slot*tokenSize:], e.token)
			}
		}
		found = string(version) == text
		return !found
	}))
	if !found {
		m.failf("the table never held %q", strings.ReplaceAll(text, "\x00", "."))
	}
}

func (m *contentsModel) saved(name string) string {
	text, _, err := m.observer.ReadFile(m.Context(), m.dir+name)
	check(m.T, err)
	return string(text)
}

func (m *contentsModel) checkSaved() {
	m.checkTable(m.saved(m.table.name))
	m.checkAppends(&m.log, m.saved(m.log.name))
	if text := m.saved("report"); text != m.report {
		m.failf("the report holds %q, and not %q", text, m.report)
	}
}

func (m *contentsModel) checkTable(text string) {
	m.checkAppends(&m.table, text)
	for slot, allowed := range m.slots {
		rest := text[min((freeSlots+slot)*tokenSize, len(text)):]
		if !slices.ContainsFunc(allowed, func(token string) bool { return strings.HasPrefix(rest, token) }) {
			m.failf("a locked slot has none of %q in %q", allowed, text)
		}
	}
}

func (m *contentsModel) checkAppends(file *modelFile, text string) {
	for _, token := range slices.Sorted(maps.Keys(file.appends)) {
		if count := strings.Count(text, token); count > 1 || count == 0 && file.appends[token] {
			m.failf("the %s has the append %s %d times: %q", file.name, token, count, strings.ReplaceAll(text, "\x00", "."))
		}
	}
}
