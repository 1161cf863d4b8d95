package delivery

import (
	"iter"
	"slices"
	"testing"
)

// everyCase yields each way that a device can stand, with each result.
func everyCase() iter.Seq2[Device, Result] {
	return func(yield func(Device, Result) bool) {
		var d Device
		flags := []*bool{&d.SealAlways, &d.SyncLater, &d.Stopped, &d.Enrolled, &d.JobOverdue, &d.TermRuns, &d.CheckOverdue, &d.SealOverdue, &d.MakingNote, &d.HasNotes, &d.IsNewCopy}
		for bits := range 1 << len(flags) {
			for i, flag := range flags {
				*flag = bits>>i&1 == 1
			}
			for sizes := range uint64(27) {
				d.Shown, d.StoredShown, d.StoredSealed = sizes%3, sizes/3%3, sizes/9
				for i := range 9 {
					if d.StoredShown <= d.Shown && !yield(d, Result{Kind: Kind(i % 3), Audience: Audience(i / 3), Size: 1}) {
						return
					}
				}
			}
		}
	}
}

// run takes a result to its end, on a device whose steps all succeed.
func run(t *testing.T, d Device, r Result) (steps []Step) {
	for r.Done < Deliver {
		r.Done = d.Next(r)
		if slices.Contains(steps, r.Done) {
			t.Fatalf("after %v it asks again for step %d", steps, r.Done)
		}
		steps = append(steps, r.Done)
		switch r.Done { // a job can be overdue again at once, and another hold be broken
		case AwaitChecks:
			d.CheckOverdue, d.SealOverdue, d.MakingNote = false, false, false
		case ProveNotes:
			d.HasNotes = false
		case FetchReceipt:
			d.Shown = r.Size
		}
	}
	return steps
}

// Each step is taken if and only if the rule for it says so, whatever else holds.
func TestEachStepIsTakenExactlyWhenItsRuleSays(t *testing.T) {
	for d, r := range everyCase() {
		isFresh := r.Kind != Past
		wantsSeal := map[Audience]bool{Careful: true, Anyone: d.SealAlways}[r.Audience]
		isSecured := d.StoredShown >= r.Size || d.SyncLater && d.Shown >= r.Size
		if wantsSeal {
			isSecured = d.StoredShown >= r.Size && d.StoredSealed >= r.Size
		}
		fails := isFresh && d.Stopped
		isRecorded := isFresh && !fails || !isFresh && !isSecured
		isSealed := isRecorded && (wantsSeal || d.IsNewCopy && r.Audience != Nobody)
		mayLoseReceipt := r.Kind != Outcome && (d.SyncLater || r.Audience == Nobody)
		var want []Step
		for step, isDue := range []bool{
			Countersign:  isFresh && d.JobOverdue,
			OutlastTerm:  isFresh && d.TermRuns,
			AwaitChecks:  isFresh && !fails && (d.CheckOverdue || d.Enrolled && d.SealOverdue || d.Enrolled && d.MakingNote),
			ProveNotes:   isFresh && !fails && d.Enrolled && d.HasNotes,
			FetchReceipt: !isFresh && d.Shown < r.Size,
			Record:       isRecorded,
			Seal:         isSealed,
			Sync:         isRecorded && !isSealed && !mayLoseReceipt,
			Deliver:      !fails,
			Fail:         fails,
		} {
			if isDue {
				want = append(want, Step(step))
			}
		}
		if got := run(t, d, r); !slices.Equal(got, want) {
			t.Fatalf("for %+v on %+v the steps are %v, want %v", r, d, got, want)
		}
	}
}

// The mutex is let go during each wait, so what was in order before it may no longer be.
func TestWhatComesUpDuringAWaitHoldsTheResultBack(t *testing.T) {
	for done := range Record {
		for want, d := range map[Step]Device{Fail: {Stopped: true}, AwaitChecks: {CheckOverdue: true}, ProveNotes: {Enrolled: true, HasNotes: true}} {
			if got := d.Next(Result{Done: done}); got != want {
				t.Errorf("after step %d, %+v takes step %d, want %d", done, d, got, want)
			}
		}
	}
	if got := (Device{Shown: 1}).Next(Result{Kind: Past, Size: 2, Done: FetchReceipt}); got != FetchReceipt {
		t.Errorf("with a receipt that still falls short, it takes step %d", got)
	}
}

// A device records the answers of a reply together, and each caller then asks with the settings alone.
func TestAnOpenGateLeavesOnlyWhatTheSettingsDecide(t *testing.T) {
	for d, r := range everyCase() {
		needsOthers := d.Stopped || d.JobOverdue || d.TermRuns || d.IsHeldUp() || d.HasNotes || d.IsNewCopy
		if d.IsOpen() == needsOthers {
			t.Fatalf("%+v is open: %v", d, d.IsOpen())
		}
		if d.IsOpen() && r.Kind == Answer && !slices.Equal(run(t, d, r), run(t, Device{Settings: d.Settings}, r)) {
			t.Fatalf("on %+v, more than the settings matter", d)
		}
	}
}
