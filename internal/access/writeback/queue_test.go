//go:build linux

package writeback

import "testing"

func TestARefusalHoldsBackOnlyWhatMayDependOnIt(t *testing.T) {
	failed := NewTicket(ActionMkdir, "/a/new")
	depends := dependents(failed, func(*Ticket) bool { return false })
	for _, step := range []struct {
		ticket *Ticket
		want   bool
	}{
		{failed, true},
		{NewTicket(ActionWrite, "/a/newer"), false},
		{NewTicket(ActionWrite, "/a/new/f"), true},
		{&Ticket{record: record{Action: actionRename, Paths: []string{"/a/new/f", "/b/f"}}}, true},
		{NewTicket(ActionSetAttr, "/b/f"), true},
		{NewTicket(ActionWrite, "/b/unrelated"), false},
		{NewTicket(ActionRemove, "/c/original"), true},
		{NewTicket(ActionCreate, "/c/original"), true},
	} {
		if got := depends(step.ticket); got != step.want {
			t.Errorf("%s %v is held back: %v", step.ticket.Action, step.ticket.Paths, got)
		}
	}
}
