//go:build linux

package vfs

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

var (
	turnsSeed = flag.Uint64("turns-seed", 1, "the first seed of TestTurnsAgainstAModel")
	turnsRuns = flag.Uint64("turns-runs", 8, "how many seeds it tries")
)

// Two machines take turns at one file, through descriptors of any age, and with no kernel. The second has Writeback.
// After each turn a third client reads the file. It must hold what a local disk would, or be unchanged if the turn
// has failed. Only a turn that edits an old version under no lock may fail.
func TestTurnsAgainstAModel(t *testing.T) {
	skip.Slow(t)
	cluster := inproc.Start(t, 1, "alice", "bob", "carol")
	observer := cluster.Client("carol")
	var machines []*FS
	for i, user := range []string{"alice", "bob"} {
		o := Options{Writeback: i == 1, TempDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
		machines = append(machines, fixture.Must(Start(cluster.Client(user), noKernel{}, o)))
		t.Cleanup(func() { _ = machines[i].Close(context.Background()) }) // Every turn has been checked.
	}
	for seed := *turnsSeed; seed < *turnsSeed+*turnsRuns; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &turnsModel{T: t, random: rand.New(rand.NewPCG(seed, 0)), machines: machines, dir: fmt.Sprint(seed), want: []byte("........")}
			fixture.Must(observer.Apply(t.Context(), client.Mkdir("/"+m.dir, client.Attr{})))
			fixture.Must(observer.WriteFile(t.Context(), "/"+m.dir+"/f", m.want))
			for range 100 {
				turn := m.takeTurn()
				if got, _, err := observer.ReadFile(t.Context(), "/"+m.dir+"/f"); !bytes.Equal(got, m.want) {
					t.Fatalf("after %s the file holds %q, %v; want %q", turn, got, err, m.want)
				}
			}
			for len(m.open) > 0 {
				m.close(m.open[0])
			}
		})
	}
}

type turnsModel struct {
	*testing.T
	random   *rand.Rand
	machines []*FS
	dir      string
	want     []byte
	open     []*turnsDescriptor
}

type turnsDescriptor struct {
	HandleRequest
	fs    *FS
	flags uint32
}

func (m *turnsModel) ok(errno syscall.Errno) {
	m.Helper()
	if errno != 0 {
		m.Fatal(errno)
	}
}

// pick returns a descriptor that is open already, or a new one.
func (m *turnsModel) pick() (d *turnsDescriptor, isNew bool) {
	if len(m.open) > 4 || len(m.open) > 0 && m.random.IntN(3) > 0 {
		return m.open[m.random.IntN(len(m.open))], false
	}
	d = &turnsDescriptor{fs: m.machines[m.random.IntN(2)], flags: syscall.O_RDWR}
	if m.random.IntN(4) == 0 {
		d.flags = syscall.O_WRONLY | syscall.O_APPEND
	}
	errno := syscall.ESTALE
	for try := 0; try < 2 && errno == syscall.ESTALE; try++ { // as Linux does
		var dir, file Entry
		var opened Opened
		m.ok(d.fs.Lookup(&Request{Node: Root}, m.dir, &dir))
		m.ok(d.fs.Lookup(&Request{Node: dir.Node}, "f", &file))
		errno = d.fs.Open(&OpenRequest{Request: Request{Node: file.Node}, Flags: d.flags}, &opened)
		d.Node, d.Handle, d.Owner = file.Node, opened.Handle, opened.Handle
	}
	m.ok(errno)
	m.open = append(m.open, d)
	return d, true
}

func (m *turnsModel) close(d *turnsDescriptor) syscall.Errno {
	defer d.fs.Release(&d.HandleRequest)
	m.open = slices.DeleteFunc(m.open, func(other *turnsDescriptor) bool { return other == d })
	return d.fs.Flush(&d.HandleRequest)
}

// shown returns what a descriptor reads.
func (m *turnsModel) shown(d *turnsDescriptor) []byte {
	page := make([]byte, pageSize)
	size, errno := d.fs.Read(&ReadRequest{Request: d.Request, Handle: d.Handle, Direct: true}, page)
	m.ok(errno)
	return page[:size]
}

func (m *turnsModel) setLock(d *turnsDescriptor, unlock bool) {
	m.Helper()
	whole := Lock{Range: client.Range{End: EndOfLocks, Exclusive: true}}
	m.ok(d.fs.SetLk(&LockRequest{Request: d.Request, Handle: d.Handle, Owner: d.Owner, Lock: whole, Unlock: unlock}))
}

// takeTurn changes one byte, and returns once other machines must see that.
func (m *turnsModel) takeTurn() (description string) {
	d, isNew := m.pick()
	appends, locks := d.flags&syscall.O_APPEND != 0, m.random.IntN(2) == 0
	for i := m.random.IntN(6); locks && i >= 0; i-- { // often enough that the lock is kept
		m.setLock(d, false)
		if i > 0 {
			m.setLock(d, true)
		}
	}
	in := &WriteRequest{Request: d.Request, Handle: d.Handle, Owner: d.Owner, Flags: d.flags}
	data, next, mayFail := []byte{'a' + byte(m.random.IntN(26))}, slices.Clone(m.want), !appends && !locks && !isNew
	if appends {
		var attr Attr
		m.ok(d.fs.GetAttr(&d.HandleRequest, &attr))
		in.Offset, next = attr.Size, append(next, data...)
	} else {
		shown, at := m.shown(d), m.random.IntN(8)
		if !mayFail && !bytes.Equal(shown, m.want) {
			m.Fatalf("a new descriptor or a lock shows %q, and not %q", shown, m.want)
		}
		in.Offset, next[at] = uint64(at), data[0]
		if in.Mapped = m.random.IntN(3) == 0; in.Mapped {
			shown[at] = data[0]
			in.Offset, data = 0, shown
		}
	}
	in.Size = uint32(len(data))
	_, errno := d.fs.Write(in, data)
	m.ok(errno)
	switch {
	case locks:
		m.setLock(d, true)
	case m.random.IntN(2) == 0:
		errno = m.close(d)
	default:
		errno = d.fs.Fsync(&d.HandleRequest)
	}
	description = fmt.Sprintf("%q at %d (mapped: %v, locked: %v), which gave %d,", data, in.Offset, in.Mapped, locks, errno)
	if errno == 0 {
		m.want = next
		return description
	}
	if !mayFail || errno != syscall.EIO {
		m.Fatal(description, " must not fail so")
	}
	for _, other := range slices.Clone(m.open) { // They may have shared what was dropped.
		if other.fs == d.fs && other.Node == d.Node {
			m.close(other)
		}
	}
	return description
}
