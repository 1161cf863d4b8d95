//go:build linux

package mount

import "testing"

func TestARefusalHoldsBackOnlyWhatMayDependOnIt(t *testing.T) {
	failed := newTicket(actionMkdir, "/a/new")
	depends := dependents(failed, false)
	for _, step := range []struct {
		ticket *ticket
		want   bool
	}{
		{failed, true},
		{newTicket(actionWrite, "/a/newer"), false},
		{newTicket(actionWrite, "/a/new/f"), true},
		{&ticket{record: record{action: actionRename, paths: []string{"/a/new/f", "/b/f"}}}, true},
		{newTicket(actionSetAttr, "/b/f"), true},
		{newTicket(actionWrite, "/b/unrelated"), false},
		{newTicket(actionRemove, "/c/original"), true},
		{newTicket(actionCreate, "/c/original"), true},
	} {
		if got := depends(step.ticket); got != step.want {
			t.Errorf("%s %v is held back: %v", step.ticket.action, step.ticket.paths, got)
		}
	}
}
