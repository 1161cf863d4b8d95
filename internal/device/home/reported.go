package home

import (
	"os"
	"time"
)

// TakeTurnToReport reports whether no process of this home has called a listener within some time, and if so notes that
// this one does. It only spares the listeners, so it syncs nothing, and says yes in any doubt.
func (d Dir) TakeTurnToReport(within time.Duration) bool {
	path := d.path("reported")
	if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()).Abs() < within {
		return false
	}
	os.WriteFile(path, nil, 0o600)
	return true
}
