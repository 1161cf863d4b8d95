package tip

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// touchEpochs is how many epochs' lists are kept, which is several times what a reply looks at.
const touchEpochs = 4096

// Touches returns the lists of the newest epochs. It never waits.
func (hist *History) Touches() *format.TouchLog { return hist.touches.Load() }

// addTouches is for the goroutine that publishes. Readers never look beyond the end of their own copy.
func (hist *History) addTouches(e *epoch.Epoch) {
	log := *hist.Touches()
	log.Add(e.Header.Number, &e.Summary)
	log.ForgetBefore(e.Size() - min(e.Size(), touchEpochs))
	hist.touches.Store(&log)
}
