package format

import "testing"

func TestOnlyARenewalThatWasAppliedStartsATerm(t *testing.T) {
	for status, want := range map[Status]bool{OK: true, Locked: true, Denied: true, Void: false, Lost: false} {
		if status.Renews() != want {
			t.Errorf("%v: want %v", status, want)
		}
	}
}

func TestOnlyASealThatAsksForNothingIsLight(t *testing.T) {
	for name, c := range map[string]struct {
		Structure
		want bool
	}{
		"seal":    {Structure{Op: OpSeal}, true},
		"renewal": {Structure{Op: OpSeal, Renewal: new(Renewal)}, true},
		"take":    {Structure{Op: OpSeal, Renewal: &Renewal{Acquire: new(Acquire)}}, false},
		"update":  {Structure{Op: OpUpdate}, false},
	} {
		if c.IsLight() != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
	}
}

func TestATurnIsHeldOnlyIfItEndsAsItBegins(t *testing.T) {
	if !(Reservation{Epoch: 5, Until: 5}).IsBlockade() || (Reservation{Epoch: 5, Until: 6}).IsBlockade() {
		t.Error("a writer's turn and a hold are mixed up")
	}
}
