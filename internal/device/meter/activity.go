package meter

import (
	"sync/atomic"
	"time"
)

// An Activity says when slow work last advanced, for a caller who gives up after a
// time of silence. It is safe for concurrent use.
type Activity struct{ verified, apparent atomic.Pointer[time.Time] }

// NoteVerified records progress that servers cannot make up without end.
func (a *Activity) NoteVerified() { a.verified.Store(new(time.Now())) }

// NoteApparent records a sign of progress that they can.
func (a *Activity) NoteApparent() { a.apparent.Store(new(time.Now())) }

// Last returns when each kind was last noted, or the zero time.
func (a *Activity) Last() (verified, apparent time.Time) {
	if at := a.verified.Load(); at != nil {
		verified = *at
	}
	if at := a.apparent.Load(); at != nil {
		apparent = *at
	}
	return verified, apparent
}
