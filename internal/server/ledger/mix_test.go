package ledger_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A mix makes entries of the log in which a few devices and files are far busier than the rest. Most structures write
// or create a file. The others remove, rename or link one, make a directory, take or release a lease, come from a job,
// have several changes, or are refused. Quotas count them.
type mix struct {
	*rand.Rand
	ledger *ledger.Ledger
	team   *fx.Team
	file   func() format.Path // returns the path of one that is likely to exist
	// isSigned gives structures the signatures and views that a voucher checks. Each entry must then be applied before the next is made.
	isSigned bool

	job         *format.Job
	last        map[format.DeviceID]lastStructure
	files, dirs []format.Path // that it has made
	lessees     []format.DeviceID
	releaser    int // the device that has last released its pins
	clock       int64
}

type lastStructure struct {
	counter uint32
	hash    format.Hash
}

const (
	mixedJobs   = 64
	mixedLeases = 200
)

// newMix applies what the traffic needs: a token, and quotas on a directory and a user.
func newMix(l *ledger.Ledger, team *fx.Team, r *rand.Rand, file func() format.Path, limited format.Path, apply func([]epoch.Item)) *mix {
	m := &mix{Rand: r, ledger: l, team: team, file: file, last: map[format.DeviceID]lastStructure{}, isSigned: true, clock: 1.8e18}
	grant := team.Token(format.TokenGrant{Name: "builds", Dirs: []format.Path{nil}, Expires: uint64(m.clock/int64(time.Second)) + format.MaxTokenLife/2})
	m.job = team.Job(grant, "job")
	if policy := l.History.Tip().State.Policy; !policy.HasQuotas() {
		quotas := []format.Quota{
			{ID: 0, Since: 1, Path: limited, MaxFiles: 1 << 30, Base: new(format.Usage)},
			{ID: 1, Since: 1, OfUser: true, User: 1, MaxFiles: 50, Base: new(format.Usage)},
		}
		amendment := format.Structure{Op: format.OpAmend, Amendment: team.Amendment(policy, 0, format.Edits{Quotas: quotas})}
		apply([]epoch.Item{{Entries: []epoch.Entry{m.count(0, fx.CreateToken(policy, grant)), m.count(0, amendment)}}})
	}
	if tip := l.History.Tip(); !tip.State.Policy.HasQuotas() || tip.CheckToken(grant, 0) != nil {
		panic("the quotas or the token were refused")
	}
	return m
}

// entry returns one with so many structures and tickets, from some nodes. Each device releases its pins in turn.
func (m *mix) entry(structures, tickets, nodes int) []epoch.Item {
	items := make([]epoch.Item, nodes)
	for i := range structures {
		item := &items[i*nodes/structures]
		item.Entries = append(item.Entries, m.structure())
	}
	for i := range tickets {
		item := &items[i*nodes/tickets]
		item.Pinned = append(item.Pinned, m.device())
	}
	for i := range structures * 3 / 10 {
		item := &items[i%nodes]
		item.Releases = append(item.Releases, m.release())
	}
	for i := range items {
		items[i].Tickets = format.Hash(m.noise(32))
		items[i].Prehash()
	}
	return items
}

func (m *mix) device() format.DeviceID {
	return format.DeviceID(float64(len(m.team.Keys)) * math.Pow(m.Float64(), 2))
}

func (m *mix) structure() epoch.Entry {
	switch n := m.IntN(100); {
	case n < 20:
		return m.update(m.write(m.newFile()))
	case n < 26 && len(m.files) > 0:
		return m.update(format.Change{Action: format.Remove, Path: m.take(&m.files)})
	case n < 30 && len(m.files) > 0:
		return m.update(format.Change{Action: format.Rename, Path: m.take(&m.files), To: m.newFile(), Name: m.noise(17)})
	case n < 31 && len(m.files) > 0:
		return m.update(format.Change{Action: format.HardLink, Path: m.files[m.IntN(len(m.files))], To: m.newFile(), Name: m.noise(17)})
	case n < 33:
		return m.update(m.changeOfDir())
	case n < 35:
		return m.renewal()
	case n < 37:
		first := m.newFile()
		return m.update(m.write(first), m.write(m.beside(first)), m.write(m.beside(first)), m.write(m.file()))
	case n < 40:
		refused := m.write(m.file())
		refused.If = format.IfAbsent
		return m.update(m.write(m.file()), refused)
	case n < 44:
		s := fx.Update(m.team.Policy, m.write(m.file()))
		s.Job = m.job
		return m.count(format.FirstJob+format.DeviceID(m.IntN(mixedJobs)), s)
	}
	return m.update(m.write(m.file()))
}

func (m *mix) changeOfDir() format.Change {
	c := format.Change{Action: format.MakeDir, Path: m.beside(m.file()), Name: m.noise(17)}
	switch n := m.IntN(8); {
	case n == 0 && len(m.dirs) > 0:
		return format.Change{Action: format.RemoveTree, Path: m.take(&m.dirs)}
	case n == 1 && len(m.dirs) > 0:
		c.Action, c.Path, c.To = format.Rename, m.take(&m.dirs), c.Path
		m.dirs = append(m.dirs, c.To)
	default:
		m.dirs = append(m.dirs, c.Path)
	}
	return c
}

// renewal takes a lease on one of the new directories, or releases the oldest.
func (m *mix) renewal() epoch.Entry {
	s := format.Structure{Op: format.OpSeal, Incarnation: 1, Renewal: new(format.Renewal)}
	if len(m.lessees) > m.IntN(2*mixedLeases) {
		d := m.lessees[0]
		m.lessees = m.lessees[1:]
		return m.count(d, s)
	}
	if len(m.dirs) > 0 {
		kind := [...]format.HoldKind{format.SharedLease, format.ExclusiveLease}[m.IntN(2)]
		s.Renewal.Acquire = &format.Acquire{Serial: 1, Kind: kind, Path: m.dirs[m.IntN(len(m.dirs))]}
	}
	d := m.device()
	m.lessees = append(m.lessees, d)
	return m.count(d, s)
}

func (m *mix) newFile() format.Path {
	const remembered = 50_000
	path := m.beside(m.file())
	if len(m.dirs) > 0 && m.IntN(10) == 0 {
		path = append(slices.Clip(m.dirs[m.IntN(len(m.dirs))]), path[len(path)-1])
	}
	m.files = append(m.files[max(len(m.files)-remembered, 0):], path)
	return path
}

// beside returns a new name in the directory of a path.
func (m *mix) beside(path format.Path) format.Path {
	return append(slices.Clip(path[:len(path)-1]), format.Tag(m.noise(16)).Name())
}

func (m *mix) take(paths *[]format.Path) format.Path {
	all := *paths
	i := m.IntN(len(all))
	path := all[i]
	all[i], *paths = all[0], all[1:]
	return path
}

func (m *mix) noise(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(m.Uint32())
	}
	return b
}

func (m *mix) write(path format.Path) format.Change {
	return format.Change{
		Path: path, Name: m.noise(17), Attr: format.Attr{Mode: 0o644, Mtime: m.clock},
		Content: format.Content{Size: 3000 + m.Uint64N(2000), Levels: 1, Root: format.Hash(m.noise(32)), Secret: m.noise(33)},
	}
}

func (m *mix) update(changes ...format.Change) epoch.Entry {
	return m.count(m.device(), fx.Update(m.team.Policy, changes...))
}

// count makes a structure its device's next.
func (m *mix) count(d format.DeviceID, s format.Structure) epoch.Entry {
	last, isKnown := m.last[d]
	if !isKnown {
		tip := m.ledger.History.Tip()
		last = lastStructure{tip.Counter(d), tip.State.Device(new(merkle.Walk), d).Last}
	}
	s.Device, s.Counter, s.Prev, s.Settled = d, last.counter+1, last.hash, last.counter
	s.Nonce, s.View = [16]byte(m.noise(16)), m.view()
	s.Aged = s.View.Size - min(s.View.Size, 1000)
	if m.clock += int64(time.Second) / 30_000; s.Op == format.OpSeal {
		s.SealedAt = m.clock
	} else if s.Op == format.OpUpdate {
		s.Update.Time = m.clock
	}
	h := s.Hash()
	s.Signature = m.sign(d, h)
	m.last[d] = lastStructure{s.Counter, h}
	return epoch.Entry{Structure: s}
}

func (m *mix) release() format.Release {
	m.releaser = (m.releaser + 1) % len(m.team.Keys)
	r := format.Release{Device: format.DeviceID(m.releaser), View: m.view()}
	r.Signature = m.sign(r.Device, r.Hash())
	return r
}

func (m *mix) view() format.Head {
	size := m.ledger.History.Tip().Size()
	size -= m.Uint64N(min(size, 100))
	if m.isSigned {
		return m.ledger.History.Head(size)
	}
	return format.Head{Size: size, Root: format.Hash{byte(size), byte(size >> 8)}}
}

func (m *mix) sign(d format.DeviceID, h format.Hash) format.Signature {
	claim := format.StructureClaim(m.team.Policy.FS, h)
	switch {
	case !m.isSigned:
		return format.Signature(m.noise(64))
	case d.IsJob():
		return fx.Key("job").Sign(claim)
	}
	return m.team.Keys[d].Sign(claim)
}
