package verify_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func compare(c *verify.Client, n *verify.Note) (verify.Verdict, error) {
	return c.Compare(fs, sent(n))
}

// exchange makes sure that both sides reach a verdict.
func exchange(t *testing.T, a, b *verify.Client, want verify.Verdict) {
	t.Helper()
	for _, pair := range [][2]*verify.Client{{a, b}, {b, a}} {
		got, err := compare(pair[0], pair[1].Note(fs))
		if got != want || want != verify.Forked && err != nil {
			t.Fatalf("got %v (%v), want %v", got, err, want)
		}
		if want == verify.Forked {
			wantAlarm(t, err)
		}
	}
}

// signed returns a note with its author's signature, whatever it now says.
func signed(n *verify.Note, key format.PrivateKey) *verify.Note {
	body := codec.Encode(n)
	n.Signature = key.Sign(format.Claim{Domain: format.DomainNote, FS: n.FS, Digest: format.Sum(format.DomainNote, body[:len(body)-64])})
	return n
}

// noteWithoutPins is what a release from before pins would write, or a colleague who leaves them out.
func noteWithoutPins(c *verify.Client) *verify.Note {
	n := c.Note(fs)
	n.Window, n.Receipt, n.Roster = nil, nil, nil
	return signed(n, c.Key)
}

func TestNotesOnOneHistory(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	exchange(t, a, b, verify.Consistent)
	s.save(a, fx.Write("f", 1))
	exchange(t, a, b, verify.Consistent)
	s.do(a, seal)
	exchange(t, a, b, verify.Consistent)
	s.read(b, stat("f"))
	exchange(t, a, b, verify.Consistent)
	s.do(b, seal)
	exchange(t, a, b, verify.Consistent)
	if len(a.PendingNotes) != 2 || len(b.PendingNotes) != 2 {
		t.Fatalf("%d and %d floors", len(a.PendingNotes), len(b.PendingNotes))
	}
	s.sync(a)
	s.save(team.Client(oscar), fx.Write("f", 2))
	s.accept(a, s.jump(a)) // its head is now ahead of its vector
	exchange(t, a, b, verify.Consistent)
	for _, c := range []*verify.Client{a, b} {
		for s.do(c, seal); len(c.PendingNotes) > 0; {
			if c.DropStalePendingNote() || c.ConfirmPendingNote(&c.Head, s.History.ConsistencyProof(c.PendingNotes[0].Head.Header.Number+1, c.Size())) != nil {
				t.Fatal("a floor on this history does not pass")
			}
		}
	}
}

// forked returns two clients that have each finished an operation on a branch of its own.
func forked(t *testing.T) (left, right scene, a, b *verify.Client) {
	left, a, b = newScene(t), team.Client(alice), team.Client(bob)
	left.Order(nil)
	right = left.fork(2)
	left.read(a, stat("f"))
	right.read(b, stat("f"))
	return left, right, a, b
}

func TestNotesShowAFork(t *testing.T) {
	left, right, a, b := forked(t)
	exchange(t, a, b, verify.Forked)
	right.read(b, stat("f"))
	exchange(t, a, b, verify.Forked)
	left.do(a, seal)
	right.do(b, seal)
	exchange(t, a, b, verify.Forked)
	for range 3 {
		left.Order(nil) // padding does not help
	}
	left.sync(a)
	exchange(t, a, b, verify.Forked)
}

func TestFloorCatchesWhatNotesCannot(t *testing.T) {
	left, right, a, b := forked(t)
	right.release(b)
	right.sync(b)
	for _, pair := range [][2]*verify.Client{{a, b}, {b, a}} {
		if verdict := fx.Must(compare(pair[0], noteWithoutPins(pair[1]))); verdict != verify.Unproven {
			t.Fatal(verdict)
		}
	}
	wantProofError(t, b.ConfirmPendingNote(&b.Head, right.History.ConsistencyProof(2, 4)))
	wantProofError(t, b.ConfirmPendingNote(&b.Head, left.History.ConsistencyProof(3, 3)))
	wantAlarm(t, b.ConfirmPendingNote(&b.Head, right.History.ConsistencyProof(3, 4)))
	floor := a.PendingNotes[0].Head
	wantAlarm(t, a.CheckDivergence(&floor, left.fork(2).Divergence(floor.Head())))
}

func TestFloorComparesVectors(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.save(a, fx.Write("f", 1))
	exchange(t, a, b, verify.Consistent)
	s.accept(b, bare(s.jump(b)))
	wantProofError(t, b.ConfirmPendingNote(&b.Head, s.History.ConsistencyProof(2, 2))) // its vector is not that new
	undone := s.state(1)
	undone.Vector = format.VectorOf(1)
	r := forge(b, undone, nil)
	s.accept(b, r)
	wantAlarm(t, b.ConfirmPendingNote(&b.Head, &proof.Consistency{Frontier: s.History.Frontier(2), After: []format.Hash{r.Steps[0].Header.Leaf()}}))
}

func TestNoteCannotFrameTheServers(t *testing.T) {
	s, a, m := newScene(t), team.Client(alice), team.Client(mallory)
	s.save(m, fx.Write("f", 1))
	s.save(m, fx.Write("f", 2))
	s.save(a, fx.Write("f", 3))
	for name, c := range map[string]struct {
		want  error
		spoil func(*verify.Note)
	}{
		"another file system": {verify.ErrBadNote, func(n *verify.Note) { n.FS[0]++ }},
		"another's name":      {verify.ErrBadNote, func(n *verify.Note) { n.Author = a.Key.Public() }},
		"a made-up head":      {verify.ErrBadNote, func(n *verify.Note) { n.Head.Header.Files[0]++ }},
		"a made-up standing":  {verify.ErrBadNote, func(n *verify.Note) { n.VectorCheckpoint.Header.Files[0]++ }},
		"a made-up vector":    {verify.ErrBadNote, func(n *verify.Note) { n.VectorCheckpoint.Vector.Add(0, 1) }},
		"a vector too new":    {verify.ErrBadNote, func(n *verify.Note) { n.Head = s.Signed(2) }},
		"a made-up pin":       {verify.ErrBadNote, func(n *verify.Note) { n.Window.Tally.Pins = n.Window.Tally.Pins.With(s.History.Head(1)) }},
		"a made-up seen size": {verify.ErrBadNote, func(n *verify.Note) { n.Window.Tally.Seen = format.Seen{} }},
		"a made-up window":    {verify.ErrBadNote, func(n *verify.Note) { n.Window.Header.Files[0]++ }},
		"a made-up summary":   {verify.ErrBadNote, func(n *verify.Note) { n.Window.Leaves = []format.Hash{{}} }},
		"another's receipt":   {verify.ErrBadNote, func(n *verify.Note) { n.Receipt.Device = bob }},
		"a made-up roster":    {verify.ErrBadNote, func(n *verify.Note) { n.Roster = format.Roster{{}} }},
		"an unknown node": {verify.ErrUnknownNode, func(n *verify.Note) {
			n.Head.Node++
			n.Head.Signature = fx.Key("new node").Sign(n.Head.Head().Claim(fs, 0))
		}},
		"two generations": {verify.ErrBadNote, func(n *verify.Note) {
			n.VectorCheckpoint.Generation, n.VectorCheckpoint.Signature = 1, signHead(n.VectorCheckpoint.Head(), 1)
		}},
	} {
		n := sent(m.Note(fs))
		c.spoil(n)
		if v, err := compare(a, signed(n, m.Key)); v != verify.Unproven || !errors.Is(err, c.want) || len(a.PendingNotes) > 0 {
			t.Errorf("%s: %v, %v", name, v, err)
		}
	}
	// Nobody signs the genesis, so a note can say anything of it.
	n := m.Note(fs)
	n.VectorCheckpoint = verify.VectorCheckpoint{Vector: format.VectorOf(9)}
	n.VectorCheckpoint.Header.Vector = n.VectorCheckpoint.Vector.FlatHash()
	for _, c := range []*verify.Client{a, team.Client(bob)} {
		if _, err := compare(c, signed(n, m.Key)); err != nil {
			t.Error(err)
		}
	}
	if a.PendingNotes[0].VectorCheckpoint.Vector.Len() > 0 {
		t.Error("a floor keeps a vector that nobody signed")
	}
	if err := a.ConfirmPendingNote(&a.Head, s.History.ConsistencyProof(3, 4)); err != nil {
		t.Error(err)
	}
	garbled := codec.Encode(&n.VectorCheckpoint)
	if garbled[len(garbled)-1] = 0; codec.Decode(garbled, new(verify.VectorCheckpoint)) == nil {
		t.Error("a malformed vector decodes")
	}
}

func TestFloorsAreBoundedAndNoAuthorsNewestIsDropped(t *testing.T) {
	s, a, b, m := newScene(t), team.Client(alice), team.Client(bob), team.Client(mallory)
	var notes []*verify.Note
	for range 300 {
		s.Order(nil)
		s.sync(a)
		notes = append(notes, a.Note(fs))
		fx.Must(compare(b, a.Note(fs)))
		if len(b.PendingNotes) > 256 {
			t.Fatalf("%d floors", len(b.PendingNotes))
		}
	}
	s.sync(m)
	wanted := []*verify.Note{notes[0], notes[299], m.Note(fs)}
	for _, n := range append(notes, m.Note(fs)) { // older ones must not take the newest one's place
		fx.Must(compare(b, n))
		if !slices.ContainsFunc(b.PendingNotes, func(f verify.Note) bool { return f.Signature == notes[299].Signature }) {
			t.Fatal("the newest note is gone")
		}
	}
	for i, n := range wanted {
		if !slices.ContainsFunc(b.PendingNotes, func(f verify.Note) bool { return f.Signature == n.Signature }) {
			t.Errorf("note %d is gone", i)
		}
	}
}

func TestNotesOfAnEarlierGenerationAreStale(t *testing.T) {
	left, _, a, b := forked(t)
	c := team.Client(oscar)
	left.sync(c)
	fx.Must(compare(c, a.Note(fs)))
	settings := team.Policy.Settings
	settings.Generation++
	left.amend(a, format.Edits{Settings: &settings})
	left.do(a, seal)
	if _, err := compare(a, b.Note(fs)); !errors.Is(err, verify.ErrStaleNote) {
		t.Errorf("got %v", err)
	}
	if verdict, err := compare(b, a.Note(fs)); verdict != verify.Forked || !errors.As(err, new(*verify.Alarm)) || len(b.PendingNotes) != 1 {
		t.Errorf("the device that was left behind is told %v (%v), and has %d floors", verdict, err, len(b.PendingNotes))
	}
	exchange(t, a, team.Client(mallory), verify.Consistent)
	left.reject(c, bare(left.jump(c)))
	earlier := c.VectorCheckpoint
	left.accept(c, left.jump(c))
	if !c.DropStalePendingNote() || len(c.PendingNotes) > 0 {
		t.Error("the floor still stands")
	}
	c.VectorCheckpoint = earlier // as in a home that an older program has moved on
	exchange(t, a, c, verify.Unproven)
}

// Nothing shows that a standing and a head of two generations are on one history. A restore may have cut off the first.
func TestAStandingOfAnEarlierGenerationFramesNobody(t *testing.T) {
	left, _, a, b := forked(t)
	settings := team.Policy.Settings
	settings.Generation++
	left.amend(a, format.Edits{Settings: &settings})
	left.do(a, seal)
	spliced := a.Note(fs)
	spliced.VectorCheckpoint = b.Note(fs).VectorCheckpoint
	spliced.SignWith(b.Key)
	if verdict, err := compare(a, spliced); !errors.Is(err, verify.ErrBadNote) {
		t.Errorf("the verdict is %v: %v", verdict, err)
	}
}

func TestDiverged(t *testing.T) {
	left, right, a, _ := forked(t)
	left.read(a, stat("f"))
	left.read(a, stat("f"))
	rolledBack := right.Divergence(a.Head.Head())
	if err := a.CheckDivergence(&a.Head, rolledBack); wantAlarm(t, err) == nil || !strings.Contains(err.Error(), "rolled it back") {
		t.Errorf("got %v", err)
	}
	right.Order(nil)
	rewritten := right.Divergence(a.Head.Head())
	wantAlarm(t, a.CheckDivergence(&a.Head, rewritten))

	// Anyone can have a probe ordered in a true history, but only later.
	left.Order(nil, a.Head.Head().Probe())
	late, early := fx.Must(left.Past.HeaderProof(5, 6)), fx.Must(left.Past.HeaderProof(2, 6))
	planted := early
	planted.Header.Tickets = a.Head.Head().Probe()
	unsigned, honest := *rewritten, left.Signed(6)
	unsigned.Head.Signature[0]++
	for _, d := range []proof.Divergence{
		unsigned, {Head: honest}, {Head: honest, Consistency: left.History.ConsistencyProof(5, 6)}, {Head: honest, Consistency: left.History.ConsistencyProof(4, 6)},
		{Head: honest, Consistency: rewritten.Consistency}, {Head: honest, Probed: &late}, {Head: honest, Probed: &early}, {Head: honest, Probed: &planted},
	} {
		wantProofError(t, a.CheckDivergence(&a.Head, &d))
		if _, err := judge(&verify.Evidence{Split: &verify.Split{Head: a.Head, From: d}}); err == nil {
			t.Error("it convicts")
		}
	}
}

func TestEvidenceOfNothing(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	s.save(a, fx.Write("f", 1))
	early := a.VectorCheckpoint
	s.save(a, fx.Write("f", 2))
	raised, lowered := early, a.VectorCheckpoint
	raised.Vector, lowered.Vector = format.VectorOf(9), format.Vector{}
	for i, e := range []verify.Evidence{
		{}, {HeadConflict: &verify.HeadConflict{early, a.VectorCheckpoint}}, {HeadConflict: &verify.HeadConflict{early, early}},
		{HeadConflict: &verify.HeadConflict{raised, a.VectorCheckpoint}}, {HeadConflict: &verify.HeadConflict{early, lowered}},
	} {
		if _, err := judge(&e); err == nil {
			t.Errorf("case %d convicts", i)
		}
	}
	if _, err := judge(&verify.Evidence{FalseState: &a.Head}); err == nil || !strings.Contains(err.Error(), "audit") {
		t.Errorf("got %v", err)
	}
}

func TestGenerationsClashOnlyWithoutAnAdministratorsWord(t *testing.T) {
	_, right, a, b := forked(t)
	right.Order(nil)
	d := right.Divergence(a.Head.Head())
	d.Head.Generation, d.Head.Signature = 1, signHead(d.Head.Head(), 1)
	err := b.CheckDivergence(&a.Head, d)
	e, resumed := wantAlarm(t, err), *team.Policy
	resumed.Settings.Generation = 1
	if _, allowed := e.Check(func(format.Hash) *state.Policy { return nil }, &resumed); allowed == nil || !strings.Contains(err.Error(), "administrator") {
		t.Errorf("got %v", err)
	}
}

// Which run wrote a note rests on its author's word, so a colleague can name a new one each time.
func TestOneAuthorCannotSwellTheFloors(t *testing.T) {
	s, b, m := newScene(t), team.Client(bob), team.Client(mallory)
	s.work(m, 1)
	for i := range 600 {
		m.Copy = format.CopyID{byte(i), byte(i >> 8)}
		fx.Must(compare(b, m.Note(fs)))
	}
	if len(b.PendingNotes) > 256 {
		t.Errorf("%d floors wait", len(b.PendingNotes))
	}
}

func TestEachCopyOfAHomeKeepsItsOwnFloorsWhenManyWait(t *testing.T) {
	s, a, b, m := newScene(t), team.Client(alice), team.Client(bob), team.Client(mallory)
	for range 256 {
		s.Order(nil)
		s.sync(a)
		fx.Must(compare(b, a.Note(fs)))
	}
	s.work(m, 1)
	for i := range 4 {
		m.Copy = format.CopyID{byte(i)}
		fx.Must(compare(b, m.Note(fs)))
	}
	for i := range 4 {
		ofCopy := func(f verify.Note) bool { return f.Author == m.Note(fs).Author && f.Copy == format.CopyID{byte(i)} }
		if !slices.ContainsFunc(b.PendingNotes, ofCopy) {
			t.Errorf("the note of copy %d is gone", i)
		}
	}
}

func TestANoteOfALaterGenerationIsNeverConsistentWithoutAServer(t *testing.T) {
	s := newScene(t)
	a := copyOf(team.Client(alice))
	b := copyOf(team.Client(bob))
	s.work(b, 1)
	s.work(a, 1)
	settings := team.Policy.Settings
	settings.Generation++
	s.amend(a, format.Edits{Settings: &settings})
	s.work(a, 1)
	if verdict, err := compare(b, a.Note(fs)); verdict != verify.Unproven || err != nil {
		t.Errorf("the verdict is %v: %v", verdict, err)
	}
}
