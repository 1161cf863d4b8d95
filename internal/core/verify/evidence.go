package verify

import (
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// A Finding is what an alarm's evidence proves to anyone.
type Finding struct {
	Policy *state.Policy // its FS says which file system this is about
	What   string
	Nodes  []format.NodeID // that signed
	// Liars vouched that they had replayed a false epoch. The Misled started
	// after it, on the word of others, and may be innocent.
	Liars, Misled []format.DeviceID
}

// Check judges an alarm by what it holds, and by nothing else. Its Reason is
// signed by nobody, and plays no part.
func (a *Alarm) Check() (*Finding, error) {
	if len(a.Amendments) == 0 {
		return nil, errors.New("the evidence lacks the policy")
	}
	fs, e := a.Amendments[0].Hash(), &a.Evidence
	newest, err := OldPolicy(a.Amendments, fs, a.Amendments[len(a.Amendments)-1].Hash())
	if err != nil {
		return nil, errors.New("the policy in the evidence is not signed by its administrators")
	}
	// Whoever hands over the file may have left out the amendment that allows it.
	if one, other := e.Branches(); one != nil && one.Generation != other.Generation {
		return nil, errors.New("the heads are of different generations, which an administrator may have allowed")
	}
	newest = withNodes(newest, a.ForeignNodes(newest))
	f := &Finding{Policy: newest}
	policies := func(h format.Hash) *state.Policy {
		p, _ := newest.Earlier(h, a.Amendments)
		return p
	}
	f.Nodes, err = e.Check(policies, newest)
	if err != nil {
		return nil, err
	}
	slices.Sort(f.Nodes)
	f.Nodes = slices.Compact(f.Nodes)
	const two = "two histories were signed, of %d and %d epochs, and neither is the start of the other"
	switch {
	case e.Split != nil && e.Split.holds():
		f.What = fmt.Sprintf(two, e.Split.Head.Head().Size, e.Split.From.Head.Head().Size)
	case e.HeadConflict != nil && e.HeadConflict.proves(policies):
		f.What = fmt.Sprintf(two, e.HeadConflict[0].Size(), e.HeadConflict[1].Size())
	case e.PinConflict != nil && e.PinConflict.holds():
		x := e.PinConflict
		f.What = fmt.Sprintf(two, x.Receipt.Size(), x.Head.Size())
		if x.isAbsence() {
			f.What += ", unless the nodes dropped the first one's pin, as they would to hide that"
		}
	case e.SeenConflict != nil && e.SeenConflict.holds():
		f.What = fmt.Sprintf(two, e.SeenConflict[0].Head.Size(), e.SeenConflict[1].Head.Size())
	default:
		f.What = fmt.Sprintf("a history was signed whose epoch %d fails its replay", e.FalseEpoch.Epoch.Header.Number)
		f.blame(e.FalseEpoch)
	}
	return f, nil
}

// ForeignNodes returns the keys of the nodes in the alarm's charter, if that counts for the holder of a policy.
func (a *Alarm) ForeignNodes(p *state.Policy) []format.PublicKey {
	if a.Charter == nil || CheckForeignCharter(p.FS, a.Charter, p.Charter) != nil {
		return nil
	}
	return a.Charter.Nodes
}

// withNodes returns a policy that has some further nodes.
func withNodes(p *state.Policy, keys []format.PublicKey) *state.Policy {
	extended := *p
	for _, key := range keys {
		if !slices.ContainsFunc(extended.Nodes, func(n format.Node) bool { return n.Key == key }) {
			extended.Nodes = append(slices.Clip(extended.Nodes), format.Node{ID: format.NodeID(len(extended.Nodes)), Key: key, Addr: "an address that only the other side knows"})
		}
	}
	return &extended
}

func (f *Finding) blame(lie *FalseEpoch) {
	for i := range lie.Vouches {
		switch v := &lie.Vouches[i]; {
		case !lie.CoveredBy(v, f.Policy):
		case v.Base < lie.History().Size:
			f.Liars = append(f.Liars, v.Device)
		default:
			f.Misled = append(f.Misled, v.Device)
		}
	}
}

// History returns the history that ends with the false epoch.
func (f *FalseEpoch) History() format.Frontier {
	line := f.Before.Clone()
	line.Append(&f.Base)
	line.Append(&f.Epoch.Header)
	return line
}

// CoveredBy reports whether v is a device's vouch for a history that holds the
// false epoch. v.Ahead leads there from Line.
func (f *FalseEpoch) CoveredBy(v *proof.VouchProof, p *state.Policy) bool {
	line := f.History()
	rest, ok := line.Extend(v.Size, v.After)
	if !ok || len(rest) > 0 || int(v.Device) >= len(p.Devices) {
		return false
	}
	// A liar can sign any policy, and a client takes the one of its own head.
	root := line.Head().Root
	first := p.NumberAt(f.Epoch.Header.Number)
	return slices.ContainsFunc(p.Versions[first:], func(version state.Version) bool {
		return p.Devices[v.Device].Key.Signed(v.Claim(version.Hash, root), v.Signature)
	})
}

// Audit replays epochs that lead towards a signed head. rest shows the history
// that they end in to be the start of that head's. The error is an *Alarm or
// wraps ErrProof, and r is then at the last epoch that was right.
func (r *Replayer) Audit(epochs []proof.Epoch, rest *proof.Consistency, signed *format.Checkpoint) error {
	line := r.history()
	for i := range epochs {
		line.Append(&epochs[i].Header)
	}
	if len(epochs) == 0 || line.Head() != rest.Head() || !rest.Of(signed.Head()) {
		return badProof("these epochs are not of the history that this device accepted")
	}
	right, err := r.replayAll(epochs)
	r.amendments = nil // an audit has no use for them, and can be long
	if errors.Is(err, ErrFalseEpoch) {
		return r.accuse(err, epochs[right:], rest.After, signed)
	}
	return err
}

// accuse returns the alarm for the first of some epochs, which r found false.
func (r *Replayer) accuse(why error, epochs []proof.Epoch, after []format.Hash, signed *format.Checkpoint) *Alarm {
	lie := &FalseEpoch{Before: r.Before, Base: r.Header, Vector: r.Vector.Delta(), Tally: r.Tally, Epoch: epochs[0], After: after, Signed: *signed}
	for _, e := range epochs[1:] {
		lie.Later = append(lie.Later, e.Header)
	}
	return &Alarm{
		Reason:   fmt.Sprintf("the servers signed a history that cannot be true, for epoch %d fails its replay (%v)", r.Before.Size+1, why),
		Evidence: Evidence{FalseEpoch: lie},
	}
}
