package frontend

import (
	"testing"
	"time"
)

// Blocks can be lost while a device is away. It brings them again, and must not be told
// "saved" on the word of a check from before that.
func TestTheOutcomeOfAnOldCheckIsNotUsed(t *testing.T) {
	for name, test := range map[string]struct {
		took, age time.Duration
		missing   int
		outdated  bool
	}{
		"a recent success":            {took: time.Second, age: time.Second},
		"an old success":              {took: time.Second, age: 2 * time.Minute, outdated: true},
		"a success that took longer":  {took: time.Hour, age: 30 * time.Minute},
		"a slow success of yesterday": {took: time.Hour, age: 24 * time.Hour, outdated: true},
		"a recent failure":            {took: time.Hour, age: time.Second, missing: 1},
		"an old failure":              {took: time.Hour, age: 2 * time.Minute, missing: 1, outdated: true},
	} {
		ended := time.Now().Add(-test.age)
		c := &blockCheck{done: make(chan struct{}), began: ended.Add(-test.took), ended: ended, missing: test.missing}
		close(c.done)
		if c.outdated() != test.outdated {
			t.Errorf("%s is outdated: %v", name, c.outdated())
		}
	}
}
