package verify_test

import (
	"errors"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

var newNodeKey = fx.Key("a node on the other side")

// A line is a policy with the amendments that led to it.
type line struct {
	policy *state.Policy
	chain  []format.Amendment
}

func founded() line { return line{team.Policy, []format.Amendment{team.Genesis.Amendment}} }

func (l line) amended(by format.DeviceID, e format.Edits) line {
	a := team.Amendment(l.policy, by, e).At(format.Position{Epoch: 1})
	return line{fx.Must(l.policy.Amend(a)), append(l.chain[:len(l.chain):len(l.chain)], a)}
}

func (l line) withOffice(by, of format.DeviceID, admin bool) line {
	user := l.policy.Users[l.policy.Devices[of].User]
	user.Admin = admin
	return l.amended(by, format.Edits{Users: []format.User{user}})
}

func (l line) without(by, revoked format.DeviceID) line {
	device := l.policy.Devices[revoked]
	device.Revoked = true
	return l.amended(by, format.Edits{Devices: []format.Device{device}})
}

// forged returns the line with its last amendment signed by another key than it names.
func (l line) forged() line {
	l.chain = slices.Clone(l.chain)
	last := &l.chain[len(l.chain)-1]
	last.Signature = team.Keys[oscar].Sign(last.Claim(fs))
	return l
}

func (l line) withNode(by format.DeviceID, key format.PrivateKey) line {
	return l.amended(by, format.Edits{Nodes: []format.Node{{ID: format.NodeID(len(l.policy.Nodes)), Key: key.Public()}}})
}

// note returns one whose head the newest node has signed, and that the first has endorsed.
func (l line) note(s scene, author format.DeviceID) *verify.Note {
	return l.noteOfGeneration(s, author, 0)
}

func (l line) noteOfGeneration(s scene, author format.DeviceID, generation uint32) *verify.Note {
	c := team.Client(author)
	c.Head = s.Signed(s.Size())
	c.Head.Node = format.NodeID(len(l.policy.Nodes) - 1)
	c.Head.Generation = generation
	c.Head.Signature = newNodeKey.Sign(c.Head.Head().Claim(fs, generation))
	n := c.Note(fs)
	n.Admissions, _ = verify.AdmissionsOfNode(l.chain, c.Head.Node)
	n.Endorsements = []verify.VectorCheckpoint{l.endorsement(s)}
	return n
}

func (l line) endorsement(s scene) verify.VectorCheckpoint {
	head := s.Signed(s.Size())
	head.Header.Policy = l.policy.Hash
	head.Signature = signHead(head.Head(), 0)
	return verify.VectorCheckpoint{Checkpoint: head}
}

func TestANodeThatTheReaderLacksCountsOnlyOnAnAdministratorsWord(t *testing.T) {
	s := newScene(t)
	s.Order(nil)
	start := founded()
	twoAdmins := start.withOffice(alice, mallory, true)
	demoted := twoAdmins.withOffice(alice, mallory, false)
	revoked := twoAdmins.without(alice, mallory)
	byMallory := twoAdmins.withNode(mallory, newNodeKey)
	byProxy := twoAdmins.withOffice(mallory, oscar, true).withNode(oscar, newNodeKey)
	usurped := byMallory
	usurped.chain = []format.Amendment{start.chain[0], byMallory.chain[2]}
	withoutOscar := start.without(alice, oscar)
	byOscar := start.withOffice(alice, oscar, true).withNode(oscar, newNodeKey)
	byOscar.chain = []format.Amendment{start.chain[0], byOscar.chain[2]}

	for name, c := range map[string]struct {
		reader, theirs line
		author         format.DeviceID
		binds          bool
	}{
		"by an administrator":                    {start, start.withNode(alice, newNodeKey), oscar, true},
		"under the number of another node":       {start.withNode(alice, fx.Key("another")), start.withNode(alice, newNodeKey), oscar, true},
		"by one who was appointed over there":    {start, byMallory, mallory, true},
		"by one whom that one appointed":         {start, byProxy, oscar, true},
		"by one whom nobody appointed":           {start, usurped, mallory, false},
		"with a forged signature":                {start, start.withNode(alice, newNodeKey).forged(), oscar, false},
		"by a revoked key that had no office":    {withoutOscar, byOscar, mallory, false},
		"by a revoked key, for its user":         {revoked, byMallory, mallory2, true},
		"another key was admitted":               {start, start.withNode(alice, fx.Key("another")), oscar, false},
		"by a revoked key, for a colleague":      {revoked, byMallory, oscar, true},
		"by a revoked key, for itself":           {revoked, byMallory, mallory, false},
		"by a former one, for a colleague":       {demoted, byMallory, oscar, true},
		"by a former one, for herself":           {demoted, byMallory, mallory, false},
		"by a former one, for her other device":  {demoted, byMallory, mallory2, false},
		"by a former one's proxy, for herself":   {demoted, byProxy, mallory, false},
		"by a former one, for a revoked device":  {demoted.without(alice, oscar), byMallory, oscar, false},
		"by a former one, with a void promotion": {start.withNode(alice, fx.Key("another")).withOffice(alice, mallory, true).withOffice(alice, mallory, false), byMallory, mallory, false},
	} {
		newReader := func() *verify.Client {
			reader := team.Client(bob)
			reader.Policy = c.reader.policy
			reader.Amendments = func() []format.Amendment { return c.reader.chain }
			return reader
		}
		byFormer := c.reader.policy == revoked.policy || c.reader.policy == demoted.policy
		isUsed := c.binds && !byFormer
		for _, endorsed := range []bool{false, true} {
			reader := newReader()
			note := c.theirs.note(s, c.author)
			if !endorsed {
				note.Endorsements = nil
			}
			verdict, err := reader.Compare(fs, note)
			if verdict != verify.Unproven || (isUsed || endorsed) != (len(reader.PendingNotes) == 1) || isUsed == errors.Is(err, verify.ErrBadNote) {
				t.Errorf("%s: %v (%v), and %d floors", name, verdict, err, len(reader.PendingNotes))
			}
			for _, floor := range reader.PendingNotes {
				if isEndorsement := floor.Head.Node == 0; isEndorsement == isUsed {
					t.Errorf("%s: node %d has signed the floor", name, floor.Head.Node)
				}
			}
		}

		// An endorsement of an earlier generation may have been cut off, so it counts only if its policy is shown to name the node.
		for _, lineage := range [][]format.Amendment{nil, c.theirs.chain[1:]} {
			reader := newReader()
			reader.Head = s.Signed(s.Size())
			reader.Head.Generation = 1
			note := c.theirs.noteOfGeneration(s, c.author, 1)
			note.Lineage = lineage
			isNamed := lineage != nil && c.theirs.policy.Nodes[1].Key == newNodeKey.Public()
			verdict, err := reader.Compare(fs, note)
			isJudged := verdict == verify.Forked || len(reader.PendingNotes) > 0
			if !isUsed && (isNamed != isJudged || isNamed && c.binds && verdict != verify.Forked) {
				t.Errorf("%s, after a resume: %v (%v), and %d floors", name, verdict, err, len(reader.PendingNotes))
			}
		}
	}
}

// A device that has recovered goes by the keys that it knew, and their nodes may have other numbers now.
func TestAnEndorsementCountsUnderAnyNumberOfItsSigner(t *testing.T) {
	s := newScene(t)
	s.Order(nil)
	twoAdmins := founded().withOffice(alice, mallory, true)
	reader := team.Client(bob)
	reader.Policy = twoAdmins.without(alice, mallory).policy
	note := twoAdmins.withNode(mallory, newNodeKey).note(s, oscar)
	note.Endorsements[0].Node = 7
	if _, err := reader.Compare(fs, note); len(reader.PendingNotes) != 1 || reader.PendingNotes[0].Head.Node != 0 {
		t.Errorf("the floors are %+v: %v", reader.PendingNotes, err)
	}
}

func TestOnlyAnAdministratorInOfficeIntroducesADevice(t *testing.T) {
	key := fx.Key("newcomer").Public()
	id := format.DeviceID(len(team.Policy.Devices))
	enrol := format.Edits{Devices: []format.Device{{ID: id, User: 1, Name: "new", Key: key}}}
	start := founded()
	twoAdmins := start.withOffice(alice, mallory, true)
	enrolled := start.amended(alice, enrol)
	for name, c := range map[string]struct {
		reader, theirs line
		want           bool
	}{
		"by an administrator":                 {start, enrolled, true},
		"by one who was appointed over there": {start, twoAdmins.amended(mallory, enrol), true},
		"by a revoked key":                    {twoAdmins.without(alice, mallory), twoAdmins.amended(mallory, enrol), false},
		"by a former one":                     {twoAdmins.withOffice(alice, mallory, false), twoAdmins.amended(mallory, enrol), false},
		"with a forged signature":             {start, enrolled.forged(), false},
		"and revoked since":                   {twoAdmins.amended(alice, enrol).without(alice, id), enrolled, false},
	} {
		reader := team.Client(bob)
		reader.Policy = c.reader.policy
		admissions := verify.AdmissionsOfDevice(c.theirs.chain, id)
		if got := reader.Introduces(key, admissions); got != c.want || reader.Introduces(newNodeKey.Public(), admissions) {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// The device's note would have a head of one generation, and a vector of a later one.
func TestAHeadThatAReadRestedOnCannotLieBeyondAResume(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	settings := team.Policy.Settings
	settings.Generation++
	s.amend(a, format.Edits{Settings: &settings})
	resumed := s.Size()
	s.Order(nil)
	ahead := s.Signed(s.Size())
	ahead.Generation = 0
	ahead.Signature = signHead(ahead.Head(), 0)
	reply := s.Answer(b, nil, resumed, nil)
	b.Unvouched = &ahead
	reply.Unvouched = []proof.Step{{Header: ahead.Header}}
	s.reject(b, reply)
}

func TestAdmissionsAreFollowedOnlyInOrderAndByADeviceThatHasReachedItsInvitation(t *testing.T) {
	key := fx.Key("newcomer").Public()
	id := format.DeviceID(len(team.Policy.Devices))
	enrolled := founded().amended(alice, format.Edits{Devices: []format.Device{{ID: id, User: 1, Name: "new", Key: key}}})
	enrolment := enrolled.chain[1]
	revocation := enrolled.without(alice, id).chain[2]
	appointment := founded().withOffice(alice, mallory, true).chain[1]
	reader := team.Client(bob)
	if !reader.Introduces(key, []format.Amendment{enrolment}) {
		t.Fatal("the enrolment is not believed")
	}
	if reader.Introduces(key, []format.Amendment{enrolment, revocation}) {
		t.Error("a device was introduced with its own revocation")
	}
	if reader.Introduces(key, []format.Amendment{appointment, enrolment}) {
		t.Error("two amendments of one number were followed")
	}
	reader.Invited = new(verify.Invitation)
	if reader.Introduces(key, []format.Amendment{enrolment}) {
		t.Error("a policy from before the invitation was relied on")
	}
}

// The device's note would hide from its reader that the device has heard of an amendment.
func TestAHeadThatAReadRestedOnCannotHideAnAmendment(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.amend(a, format.Edits{Groups: []format.Group{{Name: "staff"}}})
	s.sync(b)
	ahead := format.Checkpoint{Before: b.Head.Frontier(), Header: b.Head.Header}
	ahead.Header.Number++
	ahead.Header.Policy = team.Policy.Hash
	s.reject(b, &proof.Reply{Unvouched: []proof.Step{{Header: ahead.Header}}, UnvouchedSignature: signHead(ahead.Head(), 0)})
}

// An administrator in office has appointed Mallory again on another branch, after her dismissal.
func TestAnAdministratorWhoWasAppointedAgainIsBelieved(t *testing.T) {
	s := newScene(t)
	s.Order(nil)
	demoted := founded().withOffice(alice, mallory, true).withOffice(alice, mallory, false)
	reader := team.Client(bob)
	reader.Policy = demoted.policy
	reader.Amendments = func() []format.Amendment { return demoted.chain }
	note := demoted.withOffice(alice, mallory, true).withNode(mallory, newNodeKey).note(s, mallory)
	note.Endorsements = nil
	if _, err := reader.Compare(fs, note); err != nil || len(reader.PendingNotes) != 1 {
		t.Errorf("%d floors: %v", len(reader.PendingNotes), err)
	}
}

// A resumption is judged in this way too, and no endorsement can make up for that.
func TestWhoseAdmissionsAreFollowedInWhoseNote(t *testing.T) {
	start := founded()
	twoAdmins := start.withOffice(alice, mallory, true)
	demoted := twoAdmins.withOffice(alice, mallory, false)
	revoked := twoAdmins.without(alice, mallory)
	byMallory := twoAdmins.withNode(mallory, newNodeKey)
	byOscar := start.withOffice(alice, oscar, true).withNode(oscar, newNodeKey)
	byOscar.chain = slices.Delete(byOscar.chain, 1, 2)
	elsewhere := start.withNode(alice, fx.Key("another"))

	// The two sides may give the next number to different devices.
	id := format.DeviceID(len(team.Policy.Devices))
	enrol := func(l line, owner format.DeviceID, key format.PrivateKey) line {
		return l.amended(alice, format.Edits{Devices: []format.Device{{ID: id, User: team.Policy.Devices[owner].User, Name: "new", Key: key.Public()}}})
	}
	byNewDevice := func(l line, key format.PrivateKey) line {
		a := team.Amendment(l.policy, alice, format.Edits{Nodes: []format.Node{{ID: 1, Key: newNodeKey.Public()}}})
		a.Signer = id
		a.Signature = key.Sign(a.Claim(fs))
		return line{l.policy, append(slices.Clip(l.chain), *a)}
	}
	newKey := fx.Key("new")
	byAlicesNew := byNewDevice(enrol(start, alice, newKey), newKey)

	for name, c := range map[string]struct {
		reader, theirs line
		author         format.PublicKey
		want           bool
	}{
		"a revoked key's, for a colleague":      {revoked, byMallory, team.Keys[oscar].Public(), true},
		"a revoked key's, for its user":         {revoked, byMallory, team.Keys[mallory2].Public(), true},
		"a revoked key's, for itself":           {revoked, byMallory, team.Keys[mallory].Public(), false},
		"a revoked key's, for a stranger":       {revoked, byMallory, newKey.Public(), false},
		"a revoked key's that had no office":    {start.without(alice, oscar), byOscar, team.Keys[mallory].Public(), false},
		"a former one's, for a colleague":       {demoted, byMallory, team.Keys[oscar].Public(), true},
		"a former one's, for her other device":  {demoted, byMallory, team.Keys[mallory2].Public(), false},
		"a former one's, with a void promotion": {elsewhere.withOffice(alice, mallory, true).withOffice(alice, mallory, false), byMallory, team.Keys[mallory].Public(), false},
		"a new device's":                        {start, byAlicesNew, team.Keys[oscar].Public(), true},
		"a new device's, whose number is taken": {enrol(start, oscar, fx.Key("Oscar's")), byAlicesNew, team.Keys[oscar].Public(), true},
		"a device's that nobody enrolled":       {start, byNewDevice(start, newKey), team.Keys[oscar].Public(), false},
	} {
		reader := team.Client(bob)
		reader.Policy = c.reader.policy
		reader.Amendments = func() []format.Amendment { return c.reader.chain }
		admissions, _ := verify.AdmissionsOfNode(c.theirs.chain, 1)
		if got := reader.Follows(c.author, admissions); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}
