package branch

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

var forests = flag.Uint64("forests", 140, "how many sets of forked histories to draw")

// A forest is some branches of one file system, and devices that work on them with no network.
// Device 0 is an administrator's whose key the servers may have, and device 1 is her other one.
type forest struct {
	*rand.Rand
	t        *testing.T
	team     *fx.Team
	branches []*Branch
	members  []*member
	keys     map[format.PublicKey]format.PrivateKey
	story    []string
	seals    bool              // otherwise members only read, and nothing but their pins can show a fork
	charters []*format.Charter // all that the root key has signed, applied or not
}

// A member is an honest device.
type member struct {
	*verify.Client
	on    *Branch
	chain []format.Amendment
	told  format.Head // that its last result came from
}

func newForest(t *testing.T, seed uint64) *forest {
	f := &forest{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, seals: true, team: fx.NewPresentTeam(0, 0, 1, 2, 3)}
	f.keys = map[format.PublicKey]format.PrivateKey{f.team.Node.Public(): f.team.Node, f.team.Keys[0].Public(): f.team.Keys[0]}
	trunk := fx.Must(New(&f.team.Genesis.Amendment, f.team.Node))
	trunk.ShowLatest = true
	trunk.Root = f.team.Root
	f.branches = []*Branch{trunk}
	for _, key := range f.team.Keys[1:] {
		f.join(key, trunk)
	}
	return f
}

func (f *forest) tell(text string, args ...any) {
	f.story = append(f.story, fmt.Sprintf(text, args...))
}

func (f *forest) newKey() format.PrivateKey {
	key := fx.Key(fmt.Sprint("key ", len(f.keys)))
	f.keys[key.Public()] = key
	return key
}

func pick[T any](f *forest, from []T) T { return from[f.IntN(len(from))] }

func policyOf(b *Branch) *state.Policy { return b.history.Tip().State.Policy }

func numberOn(b *Branch, key format.PublicKey) (id format.DeviceID, enrolled bool) {
	i := slices.IndexFunc(policyOf(b).Devices, func(d format.Device) bool { return d.Key == key && !d.Revoked })
	return format.DeviceID(i), i >= 0
}

// start has a device with an empty memory work on a branch. It returns nil if it is not enrolled there.
func (f *forest) start(key format.PrivateKey, b *Branch) *member {
	m := &member{Client: f.team.Client(0), on: b, chain: []format.Amendment{f.team.Genesis.Amendment}}
	m.Key = key
	m.Device, _ = numberOn(b, key.Public())
	if !f.work(m) {
		return nil
	}
	return m
}

// succeed is start for a device that leaves its history. Like a true one, it goes past every counter that it has used.
func (f *forest) succeed(m *member, b *Branch) *member {
	next := f.start(m.Key, b)
	for next != nil && next.Settled <= m.Settled {
		f.count(next, format.Structure{Op: format.OpSeal})
	}
	return next
}

func (f *forest) join(key format.PrivateKey, b *Branch) {
	if m := f.start(key, b); m != nil {
		f.members = append(f.members, m)
	}
}

// exchange has any node of the branch answer, and the newest one as often as all the others.
func (f *forest) exchange(m *member, s *format.Structure) {
	nodes := slices.DeleteFunc(slices.Clone(policyOf(m.on).Nodes), func(n format.Node) bool { return !policyOf(m.on).IsChartered(n.Key) })
	signer := pick(f, []format.Node{pick(f, nodes), nodes[len(nodes)-1]})
	if m.on.Size()-m.Size() > 250 { // the first reply may end before a later node was added
		signer = nodes[0]
	}
	m.on.key = f.keys[signer.Key]
	for _, reply := range m.on.Answer(&Cursor{Size: m.Size(), VectorSize: m.VectorCheckpoint.Size()}, &wire.Request{Structure: *s}) {
		reply.Node = signer.ID
		accepted, err := m.Accept(&reply.Reply)
		if err != nil {
			f.t.Fatalf("the attack was not set up: %v\n%s", err, strings.Join(f.story, "\n"))
		}
		m.chain = append(m.chain, accepted.Amendments...)
	}
}

func (f *forest) count(m *member, s format.Structure) {
	random := Random()
	s.Nonce = [16]byte(random[:])
	f.exchange(m, &m.SignCounted(s).Structure)
}

// work gives a device a result from the tip of its branch, and may seal that.
func (f *forest) work(m *member) bool {
	if _, enrolled := numberOn(m.on, m.Key.Public()); !enrolled {
		return false
	}
	random := Random()
	read := &m.ReadSigner([16]byte(random[:]), make([]format.Query, 1))()[0]
	m.Expect(0, read)
	f.exchange(m, &read.Structure)
	m.Finish()
	m.Stored = m.Newest().Head()
	m.told = m.Head.Head()
	for f.seals && !m.Sealed() {
		f.count(m, format.Structure{Op: format.OpSeal})
	}
	return true
}

// administer has the honest administrator make an amendment.
func (f *forest) administer(what string, edit func(*Branch) format.Edits) {
	admin := f.members[0]
	if !f.work(admin) || !admin.Policy.Administers(admin.Device) {
		return
	}
	f.tell("the administrator %s on branch %d", what, slices.Index(f.branches, admin.on))
	f.count(admin, format.Structure{Op: format.OpAmend, Amendment: f.team.Amendment(admin.Policy, admin.Device, edit(admin.on))})
	f.work(admin)
}

// chartered has the root key sign for some edits. Like a device, it goes past every number and generation that it has signed.
func (f *forest) chartered(edit func(*Branch) format.Edits) func(*Branch) format.Edits {
	return func(b *Branch) format.Edits {
		edits := edit(b)
		resumes := edits.Settings != nil
		for _, h := range f.charters {
			if resumes {
				edits.Settings.Generation = max(edits.Settings.Generation, h.Generation+1)
			}
		}
		edits = f.team.Chartered(policyOf(b), edits)
		edits.Charter.Number = uint64(len(f.charters) + 2)
		edits.Charter.Signatures = nil
		edits.Charter.Sign(f.team.Policy.FS, f.team.Root)
		f.charters = append(f.charters, edits.Charter)
		return edits
	}
}

// resume has the administrator go on from any branch that passes an audit. The servers may void her last step, or also apply it on another.
func (f *forest) resume(b *Branch) {
	if admin := f.members[0]; admin.on != b && b.Vouch == nil {
		if next := f.succeed(admin, b); next != nil {
			f.tell("the administrator moves to branch %d", slices.Index(f.branches, b))
			f.members[0] = next
		}
	}
	admin := f.members[0]
	if !f.work(admin) {
		return
	}
	f.administer("prepares to resume", func(b *Branch) format.Edits {
		if policyOf(b).Device(0) == nil {
			return format.Edits{}
		}
		return revoking(0)(b)
	})
	if f.IntN(3) == 0 {
		f.splitAt(admin.on, admin.on.Size())
		f.allWork()
	}
	if f.IntN(8) == 0 {
		f.chartered(resumeHere)(admin.on)
		return
	}
	f.administer("resumes", f.chartered(resumeHere))
}

// submit has the holder of an administrator's key make what edits a true charter allows, on a branch that it was not meant for.
func (f *forest) submit(b *Branch, h *format.Charter) {
	edit := func(b *Branch) format.Edits {
		p := policyOf(b)
		edits := format.Edits{Charter: h, Settings: new(p.Settings)}
		edits.Settings.Generation = h.Generation
		edits.Settings.Resume = h.Start
		for _, key := range h.Nodes {
			if !slices.ContainsFunc(p.Nodes, func(n format.Node) bool { return n.Key == key }) {
				edits.Nodes = append(edits.Nodes, format.Node{ID: format.NodeID(len(p.Nodes) + len(edits.Nodes)), Key: key})
			}
		}
		return edits
	}
	what := fmt.Sprint("submits charter ", h.Number)
	if policyOf(b).Device(0) != nil {
		f.usurp(b, what, edit)
	} else if h.Base == policyOf(b).Hash && f.members[0].on != b && policyOf(b).Administers(1) {
		f.tell("the servers %s on branch %d", what, slices.Index(f.branches, b))
		b.amendAsThief(f.team.Keys[1], edit) // as if they had ordered her own amendment there too
	}
}

// usurp has the newest of the thief's devices that still rules on a branch make an amendment there.
func (f *forest) usurp(b *Branch, what string, edit func(*Branch) format.Edits) {
	p := policyOf(b)
	for _, d := range slices.Backward(p.Devices) {
		key, stolen := f.keys[d.Key]
		if !stolen || !p.Administers(d.ID) {
			continue
		}
		f.tell("the thief %s on branch %d", what, slices.Index(f.branches, b))
		b.amendAsThief(key, edit)
		return
	}
}

func (f *forest) addNode(b *Branch) format.Edits {
	id := format.NodeID(len(policyOf(b).Nodes))
	return format.Edits{Nodes: []format.Node{{ID: id, Key: f.newKey().Public()}}}
}

func resumeHere(b *Branch) format.Edits {
	settings := policyOf(b).Settings
	settings.Generation++
	settings.Resume = b.history.Head()
	return format.Edits{Settings: &settings}
}

func revoking(id format.DeviceID) func(*Branch) format.Edits {
	return func(b *Branch) format.Edits {
		d := policyOf(b).Devices[id]
		d.Revoked = true
		return format.Edits{Devices: []format.Device{d}}
	}
}

func appointing(id format.UserID, admin bool) func(*Branch) format.Edits {
	return func(b *Branch) format.Edits {
		u := policyOf(b).Users[id]
		u.Admin = admin
		return format.Edits{Users: []format.User{u}}
	}
}

func enrolling(key format.PublicKey, user format.UserID) func(*Branch) format.Edits {
	return func(b *Branch) format.Edits {
		id := format.DeviceID(len(policyOf(b).Devices))
		return format.Edits{Devices: []format.Device{{ID: id, User: user, Name: fmt.Sprint("device", id), Key: key}}}
	}
}

// split copies a branch up to some size, and moves there some devices that have seen no more of it.
func (f *forest) split(b *Branch) {
	f.splitAt(b, pick(f, []uint64{b.Size(), 1 + f.Uint64N(b.Size())}))
}

func (f *forest) splitAt(b *Branch, size uint64) {
	if b.Vouch != nil { // nobody could replay its made-up epoch
		return
	}
	fork := b.Fork(size)
	fork.ShowLatest = true
	f.tell("branch %d splits off branch %d at size %d", len(f.branches), slices.Index(f.branches, b), size)
	f.branches = append(f.branches, fork)
	for i, m := range f.members {
		if m.on == b && m.Size() <= size && f.IntN(2) == 0 {
			f.tell("member %d goes there", i)
			m.on = fork
		}
	}
}

// recover moves a device to a branch, if an administrator's resume there allows that.
func (f *forest) recover(i int, b *Branch) {
	m := f.members[i]
	_, _, err := verify.CheckResume(m.Policy, m.Policy.Charter, m.chain, b.history.amendments)
	if err != nil || m.on == b || b.Vouch != nil {
		return
	}
	if next := f.succeed(m, b); next != nil {
		f.tell("member %d recovers on branch %d", i, slices.Index(f.branches, b))
		f.members[i] = next
	}
}

// invite has a member invite a newcomer to its branch.
func (f *forest) invite(i int, byThief bool) {
	host := f.members[i]
	key := fx.Key(fmt.Sprint("newcomer ", len(f.story)))
	if !f.work(host) {
		return
	}
	if byThief {
		f.usurp(host.on, "enrols a newcomer", enrolling(key.Public(), 2))
	} else {
		f.administer("enrols a newcomer", enrolling(key.Public(), 2))
	}
	f.tell("member %d invites member %d", i, len(f.members))
	f.join(key, host.on)
}

// inflate has the thief vouch alone for a vector and a tally in which everybody elsewhere has done a lot.
func (f *forest) inflate(b *Branch) {
	f.usurp(b, "lets one user vouch", func(b *Branch) format.Edits {
		settings := policyOf(b).Settings
		settings.Vouchers = 1
		return format.Edits{Settings: &settings}
	})
	made := b.history.Tip().State
	if made.Policy.Settings.Vouchers > 1 || made.Policy.Device(0) == nil || f.members[0].on == b {
		return
	}
	f.tell("the thief inflates the vector of branch %d", slices.Index(f.branches, b))
	made.Vector.Add(format.DeclarationsSlot, 1000)
	for _, d := range made.Policy.Devices {
		worksHere := func(m *member) bool { return m.on == b && m.Device == d.ID }
		if !slices.ContainsFunc(f.members, worksHere) {
			made.Vector.Add(d.ID.Slot(), 1000)
			made.Tally.Seen = made.Tally.Seen.Raise(d.ID, 1<<20)
		}
	}
	b.history.Add(Draft{Falsify: func(e *Epoch) {
		e.State.Vector = made.Vector
		e.State.Tally.Seen = made.Tally.Seen
	}})
	b.Vouch = func(head format.Head, policy format.Hash) []format.Vouch {
		return []format.Vouch{f.team.VouchUnder(policy, 0, head)}
	}
}

// step does what the servers can arrange alone. With a thief, they also use his keys where those still rule.
func (f *forest) step(withThief bool) {
	b, i := pick(f, f.branches), f.IntN(len(f.members))
	n := f.IntN(12)
	if withThief {
		n = f.IntN(24)
	}
	switch n {
	case 0, 1, 2:
		f.tell("member %d works", i)
		f.work(f.members[i])
	case 3:
		f.split(b)
	case 4:
		f.tell("branch %d is padded", slices.Index(f.branches, b))
		for range f.IntN(60) {
			b.history.Order(Random())
		}
	case 5:
		f.administer("adds a node", f.chartered(f.addNode))
	case 6:
		f.resume(b)
	case 7:
		f.administer("appoints or dismisses user 1", f.chartered(appointing(1, f.IntN(2) == 0)))
	case 8:
		f.invite(i, false)
	case 9, 10, 11:
		f.recover(i, b)
	case 12:
		f.usurp(b, "tries to add a node", f.addNode)
		f.usurp(b, "tries to resume", resumeHere)
		f.usurp(b, "tries to appoint user 1", appointing(1, true))
	case 13:
		f.tell("a node's charter is signed, and not applied")
		f.chartered(f.addNode)(b)
	case 14, 15, 16:
		if len(f.charters) > 0 {
			f.submit(b, pick(f, f.charters))
		}
	case 17, 20:
		if id, isEnrolled := numberOn(b, f.members[i].Key.Public()); isEnrolled {
			f.usurp(b, "revokes a member", revoking(id))
		}
	case 18, 21:
		f.invite(i, true)
	case 19:
		f.inflate(b)
	default:
		f.tell("all work")
		f.allWork()
	}
}

func (f *forest) allWork() {
	for _, i := range f.Perm(len(f.members)) {
		f.work(f.members[i])
	}
}

// A reading is what a device makes of a colleague's note.
type reading struct {
	verdict            verify.Verdict
	err                error
	isAlarmed, isStuck bool // the latter by a floor that its history cannot pass
}

func (f *forest) noteOf(m *member) *verify.Note {
	received := new(verify.Note)
	if err := codec.Decode(codec.Encode(codec.Func(m.Note(f.team.Policy.FS).CodeWhole)), codec.Func(received.CodeWhole)); err != nil {
		f.t.Fatal(err)
	}
	return received
}

// read leaves the member as it was.
func (m *member) read(n *verify.Note) (r reading) {
	snapshot := *m.Client
	r.verdict, r.err = snapshot.Compare(n.FS, n)
	r.isAlarmed = errors.As(r.err, new(*verify.Alarm))
	r.isStuck = slices.ContainsFunc(snapshot.PendingNotes, func(n verify.Note) bool { return !m.on.history.Holds(n.Head.Head()) })
	return r
}

func (m *member) holds(head format.Head) bool {
	return head.Size <= m.Size() && m.on.history.Holds(head)
}

// An exchange is two members' notes, and how they stood when they wrote them.
type exchange struct {
	members            [2]int
	authors            [2]*member
	notes              [2]*verify.Note
	isForked, isShared bool
}

func (f *forest) exchanges() (all []exchange) {
	var notes []*verify.Note
	for i, a := range f.members {
		notes = append(notes, f.noteOf(a))
		for j, b := range f.members[:i] {
			// A made-up vector may fool those who have not heard that its voucher is revoked.
			isFooled := (a.on.Vouch != nil || b.on.Vouch != nil) && a.Policy.Device(0) != nil && b.Policy.Device(0) != nil
			all = append(all, exchange{
				members: [2]int{i, j}, authors: [2]*member{a, b}, notes: [2]*verify.Note{notes[i], notes[j]},
				isForked: !a.holds(b.told) && !b.holds(a.told) && !isFooled,
				isShared: a.holds(b.Head.Head()) || b.holds(a.Head.Head()),
			})
		}
	}
	return all
}

// The outcomes of an exchange that are right.
const (
	noForkNoAlarm = "on one history, and nobody is told otherwise"
	forkAlarm     = "forked, with an alarm"
	// The side that the root key has chosen cannot tell this from an honest restore, and must not stop.
	forkCutOff = "forked: the later generation says so, and the earlier is stopped"
	// The root key has resumed on each side by itself, so each note may be from before an honest restore.
	forkBothCutOff = "forked, and read after a resume on each side, which says so"
)

// isMasked reports whether one side's vector and tally are made up, so that neither a counter nor a pin need show the fork.
func isMasked(m, colleague *member) bool {
	return colleague.on.Vouch != nil || m.on.Vouch != nil
}

// judge returns the outcome of an exchange, or nothing if there is no claim about it.
func (f *forest) judge(x exchange, isLate bool) (outcome string) {
	a, b := x.authors[0], x.authors[1]
	if a != f.members[x.members[0]] || b != f.members[x.members[1]] || x.isShared && isLate {
		return "" // one has recovered, or they may have been forked since
	}
	toA, toB := a.read(x.notes[1]), b.read(x.notes[0])
	saysForked := toA.verdict == verify.Forked || toB.verdict == verify.Forked
	isRevived := func(m *member, r reading, n *verify.Note) bool {
		return r.isAlarmed && n.Head.Generation < m.Head.Generation && n.Head.Header.Policy != m.Policy.Charter.Base
	}
	switch {
	case isRevived(a, toA, x.notes[1]) || isRevived(b, toB, x.notes[0]):
	case x.isShared && !saysForked:
		return noForkNoAlarm
	case x.isShared:
	case !x.isForked:
		return ""
	case toA.isAlarmed || toB.isAlarmed:
		return forkAlarm
	case toA.verdict == verify.Consistent || toB.verdict == verify.Consistent:
	case isMasked(b, a) && toA.verdict == verify.Forked && toB.isStuck, isMasked(a, b) && toB.verdict == verify.Forked && toA.isStuck:
		return forkCutOff
	case isLate && (errors.Is(toA.err, verify.ErrCutOff) || errors.Is(toB.err, verify.ErrCutOff)) && a.Policy.Charter.Base != b.Policy.Charter.Base:
		return forkBothCutOff
	}
	f.t.Fatalf("members %v, of generations %d and %d, forked: %v, are told %+v and %+v\n%s",
		x.members, a.Head.Generation, b.Head.Generation, x.isForked, toA, toB, strings.Join(f.story, "\n"))
	return ""
}

func forestCount() uint64 {
	if testing.Short() {
		return 2
	}
	return *forests
}

// With -v it counts the outcomes.
func TestOneExchangeShowsEveryForkOfARandomForest(t *testing.T) {
	skip.Slow(t)
	var mu sync.Mutex
	counts := map[string]int{}
	t.Cleanup(func() {
		for _, outcome := range slices.Sorted(maps.Keys(counts)) {
			t.Log(counts[outcome], outcome)
		}
	})
	for name, withThief := range map[string]bool{"servers alone": false, "with a revoked key": true} {
		for run := range 2 * forestCount() {
			seed, seals := run/2, run%2 == 0
			t.Run(fmt.Sprint(name, " ", seed, " seals ", seals), func(t *testing.T) {
				t.Parallel()
				f := newForest(t, seed)
				f.seals = seals
				judgeAll := func(all []exchange, when string, isLate bool) {
					for _, x := range all {
						if outcome := f.judge(x, isLate); outcome != "" {
							mu.Lock()
							counts[name+", "+when+": "+outcome]++
							mu.Unlock()
						}
					}
				}
				for range f.IntN(4) {
					f.step(false)
				}
				f.split(f.branches[0])
				f.administer("revokes the stolen key", revoking(0))
				for range 24 {
					f.step(withThief)
				}
				judgeAll(f.exchanges(), "at once", false)
				f.allWork()
				written := f.exchanges()
				judgeAll(written, "at once", false)
				for range 8 {
					f.step(withThief)
				}
				judgeAll(written, "read late", true)
			})
		}
	}
}
