//go:build !linux

package punctual

import "time"

// Elsewhere the runtime's sleep is not rounded, or there is no cure.
type alarm struct{}

func newAlarm() alarm           { return alarm{} }
func (alarm) set(time.Duration) {}
func (alarm) close()            {}
