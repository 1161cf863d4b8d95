package backup

import "os"

// lockForReading has nothing to do: here Pebble locks a file by letting nobody else have it open.
func lockForReading(*os.File) error { return nil }
