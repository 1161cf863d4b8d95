package device

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// attendEvery is well within the time for which a job waits to be countersigned.
const attendEvery = time.Second

// attendIfNamed keeps a session open while the policy names the device as a listener, since nodes can ask only a connected
// device to vouch and to countersign. It takes a request to notice that a node has been paused or cut off. The mutex is held.
func (se *session) attendIfNamed() {
	if se.attending || !se.isNamed() {
		return
	}
	se.attending = true
	se.running.Go(func() {
		for pause := time.Duration(0); sleep(se.ctx, pause); pause = attendEvery {
			se.mu.Lock()
			se.attending = se.isNamed()
			isOver := !se.attending
			isQuiet := se.conn == nil || time.Since(se.watch.LastAnswered) >= attendEvery/2
			se.mu.Unlock()
			if isOver {
				return
			}
			if isQuiet {
				se.reader.sendAndAwaitRead(se.ctx, ReadRequest{Queries: []format.Query{{Kind: format.Ping}}}) // if it fails, the next may not
			}
		}
	})
}

func (se *session) isNamed() bool {
	return se.enrolled && se.fatal == nil && se.verifier.Policy.Listens(se.verifier.Device)
}
