package device

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/pasted"
)

// As text, a note is in base64 between two lines. Servers choose some of its bytes, and
// can make those read as either line. So the first line is the first that is found, and a
// length at the start of the note says where the last one must be.
const (
	noteBegin   = "BEGIN FORKGUARD NOTE "
	noteVersion = "5"
	noteEnd     = "END FORKGUARD NOTE"
	lengthSize  = 4
)

var (
	noteEncoding   = base64.RawStdEncoding.Strict()
	errNoteDamaged = fmt.Errorf("%w: it is damaged, cut short or no note at all", verify.ErrBadNote)
	errNoteVersion = fmt.Errorf("%w: it is of a version that this Forkguard does not know", verify.ErrBadNote)
)

// FormatNote returns a note as text.
func FormatNote(n *verify.Note) string {
	data := codec.Append(make([]byte, lengthSize), codec.Func(n.CodeWhole))
	binary.BigEndian.PutUint32(data, uint32(len(data)))
	var b strings.Builder
	b.WriteString("-----" + noteBegin + noteVersion + "-----\n")
	for line := range slices.Chunk([]byte(noteEncoding.EncodeToString(data)), 64) {
		b.Write(line)
		b.WriteByte('\n')
	}
	b.WriteString("-----" + noteEnd + "-----\n")
	return b.String()
}

// ParseNote finds the first note in text, however it was wrapped, indented or quoted on
// the way. It does not verify it.
func ParseNote(text string) (*verify.Note, error) {
	_, text, begins := strings.Cut(pasted.Base64(text), pasted.Base64(noteBegin))
	if !begins {
		return nil, errNoteDamaged
	}
	for _, version := range []string{noteVersion, "4", "3"} { // 4 has no trail, and 3 no window either
		if text, ok := strings.CutPrefix(text, version); ok {
			return parseNote(text, func(n *verify.Note, c *codec.Coder) {
				n.CodeWhole(c)
				c.SkipRest() // earlier releases added the amendments behind a first charter
			})
		}
	}
	if text, ok := strings.CutPrefix(text, "2"); ok {
		return parseNote(text, func(n *verify.Note, c *codec.Coder) {
			n.Code(c)
			c.SkipRest() // six lists that stood in for a charter
		})
	}
	if text, ok := strings.CutPrefix(text, "1"); ok {
		return parseVersion1(text)
	}
	return nil, errNoteVersion
}

// parseVersion1 reads a note that has no length, so no other may follow it.
func parseVersion1(text string) (*verify.Note, error) {
	end := strings.LastIndex(text, pasted.Base64(noteEnd))
	if end < 0 {
		return nil, errNoteDamaged
	}
	data, err := noteEncoding.DecodeString(text[:end])
	n := new(verify.Note)
	if err != nil || codec.Decode(data, n) != nil {
		return nil, errNoteDamaged
	}
	return n, nil
}

// parseNote is given all that follows a note's first line.
func parseNote(text string, layout func(*verify.Note, *codec.Coder)) (*verify.Note, error) {
	start, err := noteEncoding.DecodeString(text[:min(len(text), 8)])
	if err != nil || len(start) < lengthSize {
		return nil, errNoteDamaged
	}
	size := binary.BigEndian.Uint32(start)
	if size < lengthSize || uint64(size) > uint64(noteEncoding.DecodedLen(len(text))) {
		return nil, errNoteDamaged
	}
	end := noteEncoding.EncodedLen(int(size))
	data, err := noteEncoding.DecodeString(text[:end])
	if err != nil || !strings.HasPrefix(text[end:], pasted.Base64(noteEnd)) {
		return nil, errNoteDamaged
	}
	n := new(verify.Note)
	if codec.Decode(data[lengthSize:], codec.Func(func(c *codec.Coder) { layout(n, c) })) != nil {
		return nil, errNoteDamaged
	}
	return n, nil
}

// Note returns the device's note. It seals first, if the servers answer in time. disputed is as in verify.Client.Note.
func (d *Device) Note(ctx context.Context, disputed ...uint64) string {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sealer.sealAll(ctx) // if that fails, the note says so
	return FormatNote(d.verifier.Note(d.config.FS, append(d.disputedSizes(), disputed...)...))
}

// disputedSizes returns that of the head which the alarm shows to be on another branch, if any. The mutex is held.
func (d *core) disputedSizes() []uint64 {
	switch alarm, hasAlarm := errors.AsType[*Alarm](d.fatal); {
	case !hasAlarm:
	case alarm.Evidence.Split != nil:
		return []uint64{alarm.Evidence.Split.Head.Size()}
	case alarm.Evidence.PinConflict != nil:
		return []uint64{alarm.Evidence.PinConflict.Receipt.Size()}
	}
	return nil
}

// snapshot returns a copy of the verifier, so that judging a stranger's note holds up no work.
func (d *Device) snapshot() *verify.Client {
	d.mu.Lock()
	defer d.mu.Unlock()
	return new(d.verifier)
}

// Rebut returns "" unless nodes have signed another history for a note. It then returns
// the device's own, made so that the other's author finds the fork too. It changes nothing.
func (d *Device) Rebut(text string) string {
	theirs, err := ParseNote(text)
	if err != nil {
		return ""
	}
	own := d.snapshot()
	if isElsewhere, _ := own.Inspect(d.config.FS, theirs); !isElsewhere {
		return ""
	}
	return FormatNote(own.Note(d.config.FS, theirs.Head.Size(), theirs.ReceiptSize()))
}

// HeadNote is verify.Client.HeadNote, as text.
func (d *Device) HeadNote() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return FormatNote(d.verifier.HeadNote(d.config.FS))
}

// Instance is new with each Open, so it tells running copies of a home apart.
func (d *Device) Instance() [16]byte { return d.instance }

// Inspect is verify.Client.Inspect for a note as text.
func (d *Device) Inspect(text string) (isElsewhere, isNews bool) {
	theirs, err := ParseNote(text)
	if err != nil {
		return false, false
	}
	return d.snapshot().Inspect(d.config.FS, theirs)
}

// Compare judges a colleague's note. Forked comes with the *Alarm. Servers are
// only asked if the notes alone prove nothing, and only until ctx ends. An
// earlier alarm is returned beside the verdict, which tells who is on which side.
func (d *Device) Compare(ctx context.Context, text string) (verify.Verdict, error) {
	return d.judgeNote(ctx, text, d.verifier.Compare)
}

// CompareTrusted is Compare by verify.Client.CompareTrusted. Consistent also says that this device has the note's root keys.
func (d *Device) CompareTrusted(ctx context.Context, text string) (verify.Verdict, error) {
	verdict, err := d.judgeNote(ctx, text, d.verifier.CompareTrusted)
	if theirs, _ := ParseNote(text); err == nil && verdict == verify.Consistent && theirs.Charter == nil {
		return verify.Unproven, errNoteLacksRootKeys
	}
	return verdict, err
}

var errNoteLacksRootKeys = fmt.Errorf(`%w: it shows no fork, but has no root keys to confirm: ask for one that was written after "forkguard root init"`, verify.ErrBadNote)

// A noteJudge is a method of the device's verifier, and so needs the mutex.
type noteJudge func(format.Hash, *verify.Note) (verify.Verdict, error)

func (d *Device) judgeNote(ctx context.Context, text string, judge noteJudge) (verify.Verdict, error) {
	theirs, err := ParseNote(text)
	if err != nil {
		return verify.Unproven, err
	}
	alarmed := d.Status().Alarm != nil
	isNew := !d.working.Load()
	verdict, err := d.compare(ctx, theirs, judge)
	if errors.Is(err, verify.ErrUnknownNode) || isNew && err == nil && verdict == verify.Unproven {
		// It may be this device that is behind, or it has gone by the nodes in its invitation.
		_, readErr := d.Read(ctx, ReadRequest{Queries: []format.Query{{Kind: format.Stat}}})
		if readErr == nil {
			verdict, err = d.compare(ctx, theirs, judge)
		} else if errors.As(readErr, new(*Alarm)) && !alarmed {
			err = readErr
		}
	}
	if err == nil && verdict == verify.Unproven {
		verdict, err = d.prove(ctx)
		if verdict == verify.Consistent && theirs.Head.Header.Number > 0 && theirs.Head.Generation < d.Status().Generation {
			return verify.Unproven, verify.ErrStaleNote // its floor was dropped, not passed
		}
	}
	if alarm := new(Alarm); errors.As(err, &alarm) && !alarmed {
		verdict = verify.Forked
	}
	return verdict, err
}

func (d *Device) compare(ctx context.Context, theirs *verify.Note, judge noteJudge) (verify.Verdict, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	verdict, err := judge(d.config.FS, theirs)
	if err == nil && d.fatal == nil && verdict == verify.Unproven && theirs.Sealed && d.sealer.sealAll(ctx) == nil {
		verdict, err = judge(d.config.FS, theirs)
	}
	if errors.Is(err, format.ErrRivalRoots) && d.fatal == nil {
		return verdict, errors.Join(err, d.keepFloors()) // its head may count all the same
	}
	if err != nil || d.fatal != nil {
		return verdict, errors.Join(d.raiseIfAlarm(err), d.fatal, d.keepForRecovery(theirs))
	}
	if theirs.Charter != nil {
		d.learnCharter(theirs.Charter) // if that fails, the history will bring it
	}
	return verdict, d.keepFloors()
}

// keepFloors forces the floors to disk. The mutex is held.
func (d *Device) keepFloors() error {
	if err := d.writeJournal(journalEntry{PendingNotes: (*pendingNotes)(&d.verifier.PendingNotes)}); err != nil {
		return err
	}
	return d.journal.sync()
}

// keepForRecovery writes down the floors of a device with an alarm, if the last note was
// of a later generation. Its successor must pass that one. The mutex is held.
func (d *Device) keepForRecovery(theirs *verify.Note) error {
	later := theirs.Head.Generation > d.verifier.Head.Generation
	if !later || !errors.As(d.fatal, new(*Alarm)) || d.ctx.Err() != nil {
		return nil
	}
	if err := d.tryWrite(journalEntry{PendingNotes: (*pendingNotes)(&d.verifier.PendingNotes)}); err != nil {
		return err
	}
	return d.journal.sync()
}

// prove asks the servers to show that every floor is on this history.
func (d *Device) prove(ctx context.Context) (verify.Verdict, error) {
	_, _, err := d.Policy(ctx)
	if err == nil {
		d.mu.Lock()
		// Unsealed, this device may itself rest on a head that is false.
		if err = d.sealer.sealAll(ctx); err == nil {
			err = d.gate.confirmPendingNotes(ctx)
		}
		d.mu.Unlock()
	}
	if err == nil {
		return verify.Consistent, nil
	}
	if errors.Is(err, ErrNoAnswer) || errors.Is(err, errNoToken) {
		err = nil
	}
	return verify.Unproven, err
}

// confirmPendingNotes makes sure that the history extends each colleague's head. The mutex is
// held before and after.
func (g *gate) confirmPendingNotes(ctx context.Context) error {
	g.mu.Unlock()
	err := g.confirmingNotes.acquire(ctx)
	if g.mu.Lock(); err != nil {
		return err
	}
	defer g.confirmingNotes.release()
	for len(g.verifier.PendingNotes) > 0 && g.fatal == nil {
		if err := g.confirmPendingNote(ctx); err != nil {
			return err
		}
		g.writeJournal(journalEntry{PendingNotes: (*pendingNotes)(&g.verifier.PendingNotes)})
	}
	return g.fatal
}

func (g *gate) confirmPendingNote(ctx context.Context) error {
	floor, charter := g.verifier.PendingNotes[0].Head, g.verifier.PendingNotes[0].Charter
	size := floor.Header.Number + 1
	// One seal at a time, or each note in an outage would add to the journal.
	isSeal := func(f *signedOp) bool { return f.op.Op == format.OpSeal }
	if err := g.sealer.awaitSeals(ctx, func() bool {
		return g.verifier.VectorCheckpoint.Size() >= size || !g.lane.reserving && !slices.ContainsFunc(g.pipeline.inFlight, isSeal)
	}); err != nil {
		return err
	}
	if g.verifier.VectorCheckpoint.Size() < size {
		// A new seal brings a fresh head, and its vector.
		f, err := g.pipeline.signCounted(format.Structure{Op: format.OpSeal}, &Draft{})
		if err == nil {
			err = g.sealer.awaitSeals(ctx, func() bool { return f.settled })
		}
		if err != nil || f.saved.Size == 0 {
			return err
		}
	}
	if g.verifier.DropStalePendingNote() {
		return nil
	}
	head := *g.verifier.SignedHead()
	accepted := g.verifier.Size()
	g.mu.Unlock()
	defer g.mu.Lock()
	judged := func(check func() error) error {
		g.mu.Lock()
		defer g.mu.Unlock()
		err := check()
		if alarm, ok := errors.AsType[*verify.Alarm](err); ok {
			alarm.Charter = charter
		}
		return g.raiseIfAlarm(err)
	}
	if accepted >= size {
		_, err := callArchive(ctx, &g.history, wire.CallConsistency, &wire.Range{From: size, To: head.Header.Number + 1}, func(p *proof.Consistency) error {
			return judged(func() error { return g.verifier.ConfirmPendingNote(&head, p) })
		})
		return err
	}
	// A fresh head is shorter than one that was signed before: what is left to
	// get is the evidence.
	probe := floor.Head()
	_, err := callArchive(ctx, &g.history, wire.CallProbe, &probe, func(v *proof.Divergence) error {
		return judged(func() error { return g.verifier.CheckDivergence(&floor, v) })
	})
	if errors.Is(err, ErrNoAnswer) {
		err = fmt.Errorf("%w: the servers' newest head is older than one that they signed for a colleague", ErrTampering)
	}
	return err
}
