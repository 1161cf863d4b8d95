package cli

import (
	"testing"
	"time"
)

func TestAPeriodIsWhatItSaysOrIsRefused(t *testing.T) {
	const refused = 0
	for text, want := range map[string]time.Duration{
		"180d": 180 * day, "1.5h": 90 * time.Minute, "1h30m": 90 * time.Minute, "10m0s": 10 * time.Minute, "30s": 30 * time.Second,
		"10min": 10 * time.Minute, "10mins": 10 * time.Minute, "60000mins": 1000 * time.Hour,
		"6m": refused, "6M": refused, "6mo": refused, "1m12h": refused, "1m15d": refused, "6000ms": refused, "": refused, "0s": refused, "-1h": refused,
	} {
		if got, err := parsePeriod(text); got != want || (err != nil) != (want == refused) {
			t.Errorf("%q is read as %v, %v", text, got, err)
		}
	}
}
