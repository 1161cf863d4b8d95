package branch

import (
	"flag"
	"fmt"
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
	"forkguard.dev/forkguard/internal/rpc/wire"
)

var forests = flag.Uint64("forests", 40, "how many sets of forked histories to draw")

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
	setting
}

type setting struct {
	withThief      bool
	oldInvitations bool // they carry no endorsements
	certificates   bool // nodes give some
	longLineages   bool // no note has room for its own
}

// A member is an honest device.
type member struct {
	*verify.Client
	on      *Branch
	chain   []format.Amendment
	bequest []format.Amendment
	told    format.Head // that its last result came from
}

func newForest(t *testing.T, seed uint64) *forest {
	f := &forest{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, team: fx.NewPresentTeam(0, 0, 1, 2, 3)}
	f.keys = map[format.PublicKey]format.PrivateKey{f.team.Node.Public(): f.team.Node, f.team.Keys[0].Public(): f.team.Keys[0]}
	trunk := fx.Must(New(&f.team.Genesis.Amendment, f.team.Node))
	trunk.ShowLatest = true
	f.branches = []*Branch{trunk}
	for _, key := range f.team.Keys[1:] {
		f.join(key, trunk, f.team.Policy.Nodes, nil)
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
func (f *forest) start(key format.PrivateKey, b *Branch, nodes []format.Node, inherited, endorsements []verify.Endorsement) *member {
	m := &member{Client: f.team.Client(0), on: b, chain: []format.Amendment{f.team.Genesis.Amendment}}
	m.Key = key
	m.Device, _ = numberOn(b, key.Public())
	m.Introduced = nodes
	m.Inherited = inherited
	m.Endorsements = endorsements
	m.Amendments = func() []format.Amendment { return m.chain }
	m.Kept = func() []format.Amendment { return slices.Concat(m.chain, m.bequest, f.padding()) }
	if !f.work(m) {
		return nil
	}
	return m
}

// padding makes a device's amendments too long for a note, if the setting asks for that.
func (f *forest) padding() []format.Amendment {
	if !f.longLineages {
		return nil
	}
	return longAmendment()
}

var longAmendment = sync.OnceValue(func() []format.Amendment {
	keys := slices.Repeat([]format.ZoneKey{{Previous: make([]byte, 256)}}, 30_000)
	return []format.Amendment{{Edits: format.Edits{Keys: keys}}}
})

func (f *forest) join(key format.PrivateKey, b *Branch, nodes []format.Node, inherited []verify.Endorsement) {
	if m := f.start(key, b, nodes, inherited, nil); m != nil {
		f.members = append(f.members, m)
	}
}

// exchange has any node of the branch answer, and the newest one as often as all the others.
func (f *forest) exchange(m *member, s *format.Structure) {
	nodes := policyOf(m.on).Nodes
	signer := pick(f, []format.Node{pick(f, nodes), nodes[len(nodes)-1]})
	m.on.key = f.keys[signer.Key]
	for _, reply := range m.on.Answer(&Cursor{Size: m.Size()}, &wire.Request{Structure: *s}) {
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

// work gives a device a result from the tip of its branch, and seals that.
func (f *forest) work(m *member) bool {
	if _, enrolled := numberOn(m.on, m.Key.Public()); !enrolled {
		return false
	}
	f.count(m, format.Structure{Op: format.OpSeal})
	m.Finish()
	m.told = m.Head.Head()
	for !m.Sealed() {
		f.count(m, format.Structure{Op: format.OpSeal})
	}
	if f.certificates {
		f.certify(m)
	}
	return true
}

// certify gives a device most of the certificates that it lacks.
func (f *forest) certify(m *member) {
	proved, unproved := m.Certified(f.team.Policy.Nodes)
	for _, node := range unproved {
		if f.IntN(4) > 0 {
			m.Certificates = append(m.Certificates, format.Certify(f.team.Policy.FS, f.keys[pick(f, proved).Key], node.Key))
		}
	}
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

// usurp has the newest of the thief's devices that still rules on a branch make an amendment there.
func (f *forest) usurp(b *Branch, what string, edit func(*Branch) format.Edits) {
	p := policyOf(b)
	for _, d := range slices.Backward(p.Devices) {
		key, stolen := f.keys[d.Key]
		if !stolen || !p.Administers(d.ID) {
			continue
		}
		f.tell("the thief %s on branch %d", what, slices.Index(f.branches, b))
		b.amendWith(key, edit)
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
	size := pick(f, []uint64{b.Size(), 1 + f.Uint64N(b.Size())})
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
	nodes, endorsements := m.Heritage()
	if next := f.start(m.Key, b, nodes, m.Inherited, endorsements); next != nil {
		f.tell("member %d recovers on branch %d", i, slices.Index(f.branches, b))
		next.bequest = m.Bequest(m.Kept(), next.Policy)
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
	nodes := host.Policy.Nodes
	inherited := host.EndorsementsFor(nodes)
	if f.oldInvitations {
		inherited = nil
	}
	if byThief {
		f.usurp(host.on, "enrols a newcomer", enrolling(key.Public(), 2))
	} else {
		f.administer("enrols a newcomer", enrolling(key.Public(), 2))
	}
	f.tell("member %d invites member %d", i, len(f.members))
	f.join(key, host.on, nodes, inherited)
}

// inflate has the thief vouch alone for a vector in which everybody elsewhere has done a lot.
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
	vector := make(format.Vector, format.DeviceID(len(made.Policy.Devices)).Slot())
	copy(vector, made.Vector)
	vector[format.DeclarationsSlot] += 1000
	for _, d := range made.Policy.Devices {
		worksHere := func(m *member) bool { return m.on == b && m.Device == d.ID }
		if !slices.ContainsFunc(f.members, worksHere) {
			vector[d.ID.Slot()] += 1000
		}
	}
	made.Vector = vector
	b.history.Forge(made)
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
		f.administer("adds a node", f.addNode)
	case 6:
		f.administer("resumes", resumeHere)
	case 7:
		f.administer("appoints or dismisses user 1", appointing(1, f.IntN(2) == 0))
	case 8:
		f.invite(i, false)
	case 9, 10, 11:
		f.recover(i, b)
	case 12, 13:
		f.usurp(b, "adds a node", f.addNode)
	case 14, 15:
		f.usurp(b, "resumes", resumeHere)
	case 16:
		f.usurp(b, "appoints user 1", appointing(1, true))
		f.usurp(b, "enrols a device for user 1", enrolling(f.newKey().Public(), 1))
	case 17, 20:
		f.usurp(b, "revokes the administrator", revoking(1))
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

// judge returns what a device makes of a colleague's note, and changes neither.
func (f *forest) judge(reader, author *member) (verdict verify.Verdict, floors []verify.Note, err error) {
	fs := f.team.Policy.FS
	note := author.Note(fs)
	note.Admissions = verify.AdmissionsOfNote(author.chain, note)
	if f.longLineages {
		note.KnownNodes = author.KnownNodes(author.Kept())
	} else {
		note.Lineage = author.LineageOf(note, author.Kept())
	}
	if note.Head.Generation > 0 {
		note.Resumption = verify.AdmissionsOfGeneration(author.chain, note.Head.Generation)
	}
	if f.certificates {
		writer := *author.Client
		writer.Certify(note, f.team.Policy.Nodes)
	}
	received := new(verify.Note)
	if err := codec.Decode(codec.Encode(codec.Func(note.CodeWhole)), codec.Func(received.CodeWhole)); err != nil {
		f.t.Fatal(err)
	}
	snapshot := *reader.Client
	verdict, err = snapshot.Compare(fs, received)
	return verdict, snapshot.PendingNotes, err
}

// cannotPass reports whether one of some floors will stop a device.
func (m *member) cannotPass(floors []verify.Note) bool {
	return slices.ContainsFunc(floors, func(n verify.Note) bool {
		return n.Head.Generation >= m.Head.Generation && !m.on.history.Holds(n.Head.Head())
	})
}

func (m *member) holds(head format.Head) bool {
	return head.Size <= m.Size() && m.on.history.Holds(head)
}

// mustExcuse reports whether another's note is stale, and the servers have kept back no endorsement.
func (m *member) mustExcuse(author *member) bool {
	isMissing := func(e verify.Endorsement) bool { return e.Signer == format.PublicKey{} }
	return author.Head.Generation < m.Head.Generation && !slices.ContainsFunc(m.Endorsements, isMissing)
}

func (f *forest) checkPair(i, j int) bool {
	a, b := f.members[i], f.members[j]
	toA, floorsOfA, errA := f.judge(a, b)
	toB, floorsOfB, errB := f.judge(b, a)
	alarmed := toA == verify.Forked || toB == verify.Forked
	forked := !a.holds(b.told) && !b.holds(a.told)
	together := a.holds(b.Head.Head()) || b.holds(a.Head.Head())
	// A made-up vector may fool those who have not heard that its voucher is revoked.
	isFooled := (a.on.Vouch != nil || b.on.Vouch != nil) && a.Policy.Device(0) != nil && b.Policy.Device(0) != nil
	// With no lineage, it may also leave the reader with a floor in place of an alarm: see TestAMadeUpVectorAndALongLineageHideNoFork.
	isHeldUp := f.longLineages && (a.on.Vouch != nil || b.on.Vouch != nil) && (a.cannotPass(floorsOfA) || b.cannotPass(floorsOfB))
	isRevived := !f.withThief && (toA == verify.Forked && a.mustExcuse(b) || toB == verify.Forked && b.mustExcuse(a))
	if forked && !alarmed && !isFooled && !isHeldUp || together && alarmed || isRevived {
		f.t.Errorf("forked: %v; member %d (generation %d) is told %v (%.40v), and member %d (generation %d) %v (%.40v)\n%s",
			forked, i, a.Head.Generation, toA, errA, j, b.Head.Generation, toB, errB, strings.Join(f.story, "\n"))
		return false
	}
	return true
}

func (f *forest) checkAll() bool {
	for i := range f.members {
		for j := range i {
			if !f.checkPair(i, j) {
				return false
			}
		}
	}
	return true
}

func forestCount() uint64 {
	if testing.Short() {
		return 2
	}
	return *forests
}

func TestOneExchangeShowsEveryForkOfARandomForest(t *testing.T) {
	for name, s := range map[string]setting{
		"servers alone":                     {},
		"servers alone and old invitations": {oldInvitations: true},
		"with a revoked key":                {withThief: true},
		"with that and old invitations":     {withThief: true, oldInvitations: true},
		"with those and certificates":       {withThief: true, oldInvitations: true, certificates: true},
		"with those and long lineages":      {withThief: true, oldInvitations: true, certificates: true, longLineages: true},
		"with a key and long lineages":      {withThief: true, longLineages: true},
	} {
		for seed := range forestCount() {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				f := newForest(t, seed)
				f.setting = s
				for range f.IntN(4) {
					f.step(false)
				}
				f.split(f.branches[0])
				f.administer("revokes the stolen key", revoking(0))
				for range 20 {
					f.step(s.withThief)
				}
				if f.checkAll() {
					f.allWork()
					f.checkAll()
				}
			})
		}
	}
}
