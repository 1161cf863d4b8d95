package frontend

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/admit"
)

// FillUp takes all of a user's room for requests, until free is called.
func (f *Frontend) FillUp(user format.UserID) (free func()) {
	add := func(bytes int) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.sessionOf(user).owed.account(bytes, 0)
	}
	add(admit.UserBuffered)
	return func() { add(-admit.UserBuffered) }
}

// BufferedBytes returns the memory of the requests that await their answers.
func (f *Frontend) BufferedBytes() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.limits.Buffered()
}
