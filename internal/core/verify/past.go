package verify

import (
	"cmp"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// This file checks answers about the past. Each is proved against a head that
// the client has accepted, and none of them moves it.

func openOldState(p *merkle.Parser, a *proof.OldState, head format.Head, size uint64, policy *state.Policy) (*state.State, error) {
	if a.Header.Number+1 != size || !a.In(head) {
		return nil, badProof("an old epoch is not in the history")
	}
	if a.Header.Policy != policy.Hash {
		return nil, badProof("an old policy does not match its epoch")
	}
	return openState(p, &a.Witness, &a.Header, policy)
}

// openPair opens two states, each under its own policy.
func openPair(p *merkle.Parser, a [2]*proof.OldState, head format.Head, sizes [2]uint64, policies [2]*state.Policy) (s [2]*state.State, err error) {
	for i := 0; i < len(s) && err == nil; i++ {
		s[i], err = openOldState(p, a[i], head, sizes[i], policies[i])
	}
	return s, err
}

// Traced is one step back through the history of a path.
type Traced struct {
	Size      uint64             // of the history before the step
	Before    state.PathVersions // at that size
	Revisions []state.Revision   // made by the epoch that follows, in order
	// The path was the same at size Quiet as at the size asked about. If
	// something was there, that proves that nothing happened in between.
	UnchangedSince uint64
	// Empty says that nothing was there, nor a file on the way. Only the records prove that it stayed so.
	Empty bool
}

// Trace verifies what last changed a path as of a size of the history. The
// policies are those of t.Then and t.Now.
func Trace(t *proof.Trace, head format.Head, size uint64, policies [2]*state.Policy, path format.Path) (*Traced, error) {
	parser := merkle.NewParser()
	defer parser.Release()
	out := &Traced{Size: t.Then.Header.Number + 1, UnchangedSince: t.Then.Header.Number + 1}
	s, err := openPair(parser, [2]*proof.OldState{&t.Then, &t.Now}, head, [2]uint64{out.Size, size}, policies)
	if err != nil {
		return nil, err
	}
	var w merkle.Walk
	out.Before = s[0].PathVersions(&w, path)
	after, now := out.Before, s[1].PathVersions(&w, path)
	if e := t.Epoch; e != nil {
		if out.UnchangedSince++; e.Header.Number != out.Size || !e.In(head) || !listsAllCounted(&e.Header, t.Counted) {
			return nil, badProof("an old epoch is not in the history")
		}
		out.Revisions, after, err = s[0].ReplayPath(&w, &e.Header, t.Counted, path)
	}
	if err = cmp.Or(w.Err(), err); err != nil {
		return nil, badProof(err.Error())
	}
	if out.UnchangedSince > size || !after.Equal(now) {
		return nil, badProof("a path's history leaves out a version")
	}
	for _, r := range out.Revisions {
		if !policies[1].Signed(r.By) {
			return nil, badProof("a version is not signed by its writer")
		}
	}
	out.Empty = now.Child == nil && !now.Blocked
	return out, nil
}

// listsAllCounted reports whether these are all of an epoch's counted structures.
func listsAllCounted(h *format.Header, counted []format.Counted) bool {
	leaves := make([]format.Hash, len(counted))
	for i := range counted {
		n := &counted[i]
		leaves[i] = format.CountedLeaf(n.Structure.Hash(), n.Structure.Signature, n.Result)
	}
	return format.NewMerkleList(leaves).Root() == h.Counted
}

// Records verifies that r is the last epochs, if any, between two sizes of the
// history at head.
func Records(r *proof.Records, head format.Head, from, to uint64) error {
	line := r.Before.Clone()
	for i := range r.Epochs {
		e := &r.Epochs[i]
		if line.Append(&e.Header); e.Header.Number+1 != line.Size || !listsAllCounted(&e.Header, e.Counted) {
			return badProof("these are not the epoch's structures")
		}
	}
	if r.Before.Size < from || line.Size != to || !line.Reaches(head, r.After) {
		return badProof("old epochs are not in the history")
	}
	return nil
}

// StaysEmpty checks that a verified epoch put nothing at a path.
func StaysEmpty(e *proof.Record, path format.Path) error {
	for i := range e.Counted {
		n := &e.Counted[i]
		for j := range n.Structure.Update.Changes {
			if n.Result.Status == format.OK && state.MayCreate(&n.Structure.Update.Changes[j], path) {
				return badProof("a path's history leaves out a file that has since been removed")
			}
		}
	}
	return nil
}

// Compare verifies a page of the differences in a directory between two sizes.
func Compare(c *proof.Comparison, head format.Head, sizes [2]uint64, policies [2]*state.Policy, dir format.Path, after *format.Tag) ([]state.Difference, bool, error) {
	parser := merkle.NewParser()
	defer parser.Release()
	states, err := openPair(parser, [2]*proof.OldState{&c[0], &c[1]}, head, sizes, policies)
	if err != nil {
		return nil, false, err
	}
	var w merkle.Walk
	page, more := state.Compare([2]*merkle.Walk{&w, &w}, states, dir, after)
	if err := w.Err(); err != nil {
		return nil, false, badProof(err.Error())
	}
	return page, more, nil
}

// Horizon verifies that the states before e's are past keeping, by the policy of
// that time, its users' signatures and this device's clock. It returns the
// vector there.
func Horizon(e *proof.Horizon, head format.Head, policy *state.Policy, now time.Time) (format.Vector, error) {
	vector, err := Start(e, head, policy)
	if err != nil {
		return vector, err
	}
	line := e.Before.Clone()
	if line.Append(&e.Header); line.Size == 1 {
		return vector, nil
	}
	return vector, checkAttestations(e.Attestations, line, policy, now)
}

// Start checks that a state to replay from lies on a head's history and has e.Tally, and returns its vector. It does not show that the state is true.
func Start(e *proof.Horizon, head format.Head, policy *state.Policy) (format.Vector, error) {
	vector, err := format.Vector{}.Plus(e.Vector)
	if err != nil || !e.In(head) || e.Header.Policy != policy.Hash || !e.Header.HasVector(vector) || !e.Header.HasTally(e.Tally) {
		return format.Vector{}, badProof("the horizon is not in the history")
	}
	return vector, nil
}

func checkAttestations(marks proof.TimeAttestations, line format.Frontier, policy *state.Policy, now time.Time) error {
	structures := make([]*format.Structure, len(marks))
	for i := range marks {
		structures[i] = &marks[i].Structure
		if !attestationCovers(&marks[i], line, policy) || !policy.Signed(structures[i]) {
			return badProof("a mark of the horizon is not a device's word on this history")
		}
	}
	if !policy.ProvesExpiry(structures, now) {
		return &DateError{Retention: policy.Retention(), why: "by this device's clock, too few users say that the horizon is as old as the retention period"}
	}
	return nil
}

// attestationCovers reports whether a mark's device had accepted a line, and still held
// the policy at its end. With another policy, it may have jumped over that line
// on the word of keys that no longer count.
func attestationCovers(m *proof.TimeAttestation, line format.Frontier, policy *state.Policy) bool {
	line = line.Clone()
	if step := m.Accepted; step != nil {
		rest, ok := line.Extend(step.Header.Number, step.Gap)
		if !ok || len(rest) > 0 || step.Header.Policy != policy.Hash {
			return false
		}
		line.Append(&step.Header)
	}
	return m.Structure.AcceptedSize() == line.Size && line.Reaches(m.Structure.View, m.ToView)
}

// jumpToHorizon accepts a jump to the horizon, on the word of those who dated it.
// A client that was at work lately cannot be behind any true horizon, so users
// who backdate their marks cannot make it skip a replay.
func (k *check) jumpToHorizon() error {
	retention := k.Policy.Retention()
	if k.WorkedLately(retention, k.Now) {
		return &DateError{retention, time.Unix(0, k.LastSignedAt), "epochs are said to have expired that are newer than this device's last work"}
	}
	if err := k.InviterAllows(k.history.Size, retention, k.Now); err != nil {
		return err
	}
	k.out.Horizon = k.history.Size
	return checkAttestations(k.reply.Attestations, k.history, k.Policy, k.Now)
}

// WorkedLately reports whether the client's last work is within half a retention period.
// A date far in the future comes from a wrong clock, and says nothing.
func (c *Client) WorkedLately(retention time.Duration, now time.Time) bool {
	return now.Sub(time.Unix(0, c.LastSignedAt)).Abs() < retention/2
}

// CheckExpired checks a node's claim that it need not keep a state, given a verified
// horizon and the present policy.
func CheckExpired(size, horizon uint64, policy *state.Policy) error {
	if size >= horizon || policy.IsSnapshot(size) {
		return badProof("the servers withhold a state that has not expired")
	}
	return nil
}

// CheckHistoryStart checks a node's claim that its history starts at a size, given a
// verified horizon.
func CheckHistoryStart(start, horizon uint64) error {
	if start > horizon {
		return badProof("the servers withhold epochs that have not expired")
	}
	return nil
}
