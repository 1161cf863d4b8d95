// Package delivery decides whether a device may give a verified result to its caller, and if not, what it must do first.
// It has no I/O and no state: the device and the simulator both describe themselves, and take the steps that it names.
//
// By the time that [Device.Next] says Deliver, these hold:
//
//   - The result is of a state that the device has accepted, and that is not beyond its receipt.
//   - That receipt is on disk, with the newest head and the window. If the result came from a fork, the device's
//     note then proves it, even after a power cut. Only a read can be excused: by SyncLater, or if nobody is told of it.
//   - A fresh result was recorded while no colleague's head was unproved, no spot check or seal was overdue, and no
//     note was being made. Before that, it waited out the terms of broken holds, and a job's overdue countersignatures.
//   - If its audience or the settings ask for a seal, an acknowledged one is on disk.
package delivery

// A Step is what a device does next for a result. They come in this order, and those that wait for others can repeat.
type Step uint8

const (
	Begin        Step = iota // nothing has been done yet
	Countersign              // wait until a job's earlier results are countersigned
	OutlastTerm              // wait until the holds that have been broken so far have run out
	AwaitChecks              // wait until Device.IsHeldUp is false
	ProveNotes               // have the servers prove the heads in colleagues' notes
	FetchReceipt             // make a read, for a receipt that reaches the accepted head
	Record                   // write into the journal that a result rests on the present receipt
	Seal                     // wait until the disk has the acknowledgement of a seal
	Sync                     // wait until the disk has what was recorded
	Deliver
	Fail
)

// An Audience says who is given a result.
type Audience uint8

const (
	Anyone  Audience = iota // the device's settings decide what it waits for
	Nobody                  // it serves only the device itself
	Careful                 // a caller who wants it sealed
)

// A Kind says where a result comes from.
type Kind uint8

const (
	Answer  Kind = iota // to a fresh read
	Outcome             // of a counted structure
	Past                // a state that was accepted earlier, which the archive or the cache shows
)

// A Result is one that has been verified.
type Result struct {
	Kind     Kind
	Audience Audience
	Size     uint64 // of the state if it is Past, and otherwise of the receipt with which it was recorded
	Done     Step   // the last that was taken for it
}

// Settings are a device's, and do not change while it runs.
type Settings struct {
	SealAlways bool // no result is given out before its seal
	SyncLater  bool // a read is given out before its receipt is on disk
}

// A Device is how one stands at a moment.
type Device struct {
	Settings
	Stopped  bool // by an alarm, or because it is closed
	Enrolled bool

	JobOverdue   bool // it is a job whose results have waited too long to be countersigned
	TermRuns     bool // a hold was broken on one user's word, and its holder may still rely on it
	CheckOverdue bool // the servers have not shown epochs that it picked to replay
	SealOverdue  bool
	MakingNote   bool // which must cover every result
	HasNotes     bool // whose heads are not yet proved to be on its history
	// IsNewCopy says that its home is a copy in a small team, and has signed nothing since. The original
	// can end its pins on another branch, but the copy's first structure shows the fork all the same.
	IsNewCopy bool

	Shown        uint64 // the size of the largest state that is accepted and not beyond the receipt
	StoredShown  uint64 // that size, as a power cut would leave it
	StoredSealed uint64 // the largest view of an acknowledged structure, as a power cut would leave it
}

// Next returns the step to take for a result. The caller takes it, sets Done to it, and asks again with a new Device.
func (d Device) Next(r Result) Step {
	switch {
	case r.Done > Record:
		return Deliver
	case r.Done == Record:
		return d.afterRecord(r)
	case r.Kind == Past:
		return d.beforeRecordOfPast(r)
	case r.Done < Countersign && d.JobOverdue:
		return Countersign
	case r.Done < OutlastTerm && d.TermRuns: // once, or holds that are broken later could keep it waiting for ever
		return OutlastTerm
	case d.Stopped:
		return Fail
	case d.IsHeldUp():
		return AwaitChecks
	case d.HasNotes && d.Enrolled:
		return ProveNotes
	}
	return Record
}

func (d Device) beforeRecordOfPast(r Result) Step {
	switch {
	case r.Done == Begin && r.Size <= d.securedFor(r.Audience):
		return Deliver
	case r.Size > d.Shown: // it has replayed further than its receipt goes
		return FetchReceipt
	}
	return Record
}

// securedFor returns the size of the largest state that can be shown with no step.
func (d Device) securedFor(a Audience) uint64 {
	switch {
	case d.SealsFor(a):
		return min(d.StoredShown, d.StoredSealed)
	case d.SyncLater:
		return d.Shown
	}
	return d.StoredShown
}

func (d Device) afterRecord(r Result) Step {
	isTold := r.Audience != Nobody
	switch {
	case d.SealsFor(r.Audience), d.IsNewCopy && isTold:
		return Seal
	case r.Kind == Outcome, isTold && !d.SyncLater:
		return Sync
	}
	return Deliver
}

// SealsFor reports whether each result for an audience waits for a seal.
func (s Settings) SealsFor(a Audience) bool { return a == Careful || a == Anyone && s.SealAlways }

// IsHeldUp reports whether fresh results must wait for a spot check, a seal or a note. A device that is not enrolled can sign no seal.
func (d Device) IsHeldUp() bool {
	return d.CheckOverdue || d.Enrolled && (d.SealOverdue || d.MakingNote)
}

// IsOpen reports whether any fresh answer can be recorded at once. What follows that then depends on the settings alone.
func (d Device) IsOpen() bool {
	return d.Next(Result{Kind: Answer}) == Record && !d.HasNotes && !d.IsNewCopy
}
