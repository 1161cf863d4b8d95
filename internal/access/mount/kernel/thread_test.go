//go:build linux

package kernel

import (
	"testing"
	"time"
)

func TestALookThatWaitsForItsOwnAnswerIsGivenUp(t *testing.T) {
	_, known := askWithin(time.Millisecond, func() (yes, known bool) {
		<-t.Context().Done()
		return true, true
	})
	if known {
		t.Fatal("there is an answer")
	}
}
