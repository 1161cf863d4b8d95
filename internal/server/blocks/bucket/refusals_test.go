package bucket

import (
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
)

func TestAStoreThatTakesNoWriteForSecondsIsNamed(t *testing.T) {
	b, now, slowDown := new(Bucket), time.Now(), minio.ErrorResponse{Code: "SlowDownWrite"}
	for i, step := range []struct {
		outcome error
		refuses bool
	}{{slowDown, false}, {nil, false}, {slowDown, false}, {slowDown, true}, {nil, false}} {
		if b.refusals.note(step.outcome, now.Add(time.Duration(i)*silenceLimit)); b.RefusesWrites() != step.refuses {
			t.Errorf("it errs in step %d", i)
		}
	}
}
