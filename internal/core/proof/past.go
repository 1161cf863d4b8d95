package proof

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A Trace leads from a state back to the last epoch that changed a path.
type Trace struct {
	Now  OldState // shows the path at the size that was asked about
	Then OldState // shows it before that epoch, with all that the epoch touches
	// Epoch is nil if nothing changed since Then, and nothing older is kept.
	Epoch   *HeaderProof
	Counted []format.Counted
}

func (t *Trace) Code(c *codec.Coder) {
	t.Now.Code(c)
	t.Then.Code(c)
	codec.Option(c, &t.Epoch)
	codeCounted(c, &t.Counted, new(int))
}

// A Comparison shows where one directory differs between two states.
type Comparison [2]OldState

func (p *Comparison) Code(c *codec.Coder) {
	p[0].Code(c)
	p[1].Code(c)
}

// A Record is an epoch without the means to replay it.
type Record struct {
	Header  format.Header
	Counted []format.Counted
}

// Records are consecutive ones, with their place in a history.
type Records struct {
	Before format.Frontier
	Epochs []Record
	After  []format.Hash
}

func (r *Records) Code(c *codec.Coder) {
	r.Before.Code(c)
	changes := 0
	codec.Each(c, &r.Epochs, MaxEpochs, func(c *codec.Coder, e *Record) {
		e.Header.Code(c)
		codeCounted(c, &e.Counted, &changes)
	})
	format.CodeConsistencyProof(c, &r.After)
}

// TimeAttestation is a seal or an update, shown for its time and its view: by then, its
// device had accepted some head.
type TimeAttestation struct {
	Structure format.Structure
	// Accepted leads from that head to the last one that the device had accepted,
	// if it is a later one, and so shows the device's policy. Ahead leads on to
	// the view.
	Accepted *Step
	ToView   []format.Hash
}

func (m *TimeAttestation) Code(c *codec.Coder) {
	m.Structure.Code(c)
	codec.Option(c, &m.Accepted)
	format.CodeConsistencyProof(c, &m.ToView)
}

// TimeAttestations are those of one head.
type TimeAttestations []TimeAttestation

func (m *TimeAttestations) Code(c *codec.Coder) {
	codec.List(c, (*[]TimeAttestation)(m), format.MaxVouchers)
}

// Horizon shows the horizon: the oldest state that servers still have to
// keep, snapshots aside. If that is the genesis, there are no marks.
type Horizon struct {
	HeaderProof
	Attestations TimeAttestations
	Vector       format.VectorDelta // from zeros
	Tally        format.Tally
}

func (e *Horizon) Code(c *codec.Coder) {
	e.HeaderProof.Code(c)
	e.Attestations.Code(c)
	c.Bytes((*[]byte)(&e.Vector), format.MaxDelta)
	e.Tally.CodeAt(c, &e.Header)
}
