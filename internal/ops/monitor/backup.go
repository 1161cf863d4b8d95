package monitor

import "os"

// backupMetrics reads the time of a file that each whole backup renews.
func backupMetrics(stamp string) []metric {
	var seconds float64
	if info, err := os.Stat(stamp); err == nil {
		seconds = float64(info.ModTime().Unix())
	}
	return []metric{{"backup_timestamp_seconds", seconds, "When the last whole backup from this node's folder ended, or 0."}}
}
