//go:build !linux

package punctual

import "time"

// Elsewhere the runtime's sleep is not rounded, or there is no cure.
type waker struct{}

func newWaker() waker           { return waker{} }
func (waker) set(time.Duration) {}
func (waker) close()            {}
