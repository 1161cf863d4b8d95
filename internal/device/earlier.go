package device

import (
	"log/slog"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// earlierOutcomes says how the updates ended that an earlier run has left, whose callers have gone. There may be hundreds, so it has a line for each outcome.
type earlierOutcomes []earlierOutcome

type earlierOutcome struct {
	failure string // or "" if they were saved
	first   int64  // when the first was signed
	count   int
}

// note takes a settled update, with its error if it is void.
func (o *earlierOutcomes) note(f *signedOp, void error) {
	var failure string
	if status := f.saved.Result.Status; void != nil {
		failure = void.Error()
	} else if status != format.OK {
		failure = status.String()
	}
	i := slices.IndexFunc(*o, func(other earlierOutcome) bool { return other.failure == failure })
	if i < 0 {
		i, *o = len(*o), append(*o, earlierOutcome{failure: failure, first: f.op.Update.Time})
	}
	(*o)[i].count++
}

func (o *earlierOutcomes) tell(log *slog.Logger) {
	for _, e := range *o {
		details := []any{"signed", time.Unix(0, e.first).Format(time.DateTime)}
		if e.count > 1 {
			details = append(details, "later ones too", e.count-1)
		}
		if e.failure == "" {
			log.Warn("an update from an earlier run has been saved", details...)
		} else {
			log.Warn("an update from an earlier run was not saved", append(details, "error", e.failure)...)
		}
	}
	*o = nil
}
