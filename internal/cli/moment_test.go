package cli

import (
	"testing"
	"time"
)

func TestADateMayEndInAnOffset(t *testing.T) {
	want := time.Date(2027, 1, 10, 13, 30, 0, 0, time.UTC)
	now := want.Add(time.Hour)
	for _, text := range []string{
		"2027-01-10 14:30+01:00", "2027-01-10 14:30 +01:00", "2027-01-10T14:30+01", "2027-01-10 14:30:00 +0100", "2027-01-10T14:30:00+01:00",
		"2027-01-10 14:30:00.000000000 +0100", "2027-01-10 08:00-05:30", "2027-01-10T13:30Z", "2027-01-10 13:30:00 UTC",
	} {
		if got, _, err := new(app).parseTime(text, now); err != nil || !got.Equal(want) {
			t.Errorf("%q is read as %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"2027-01-10 14:30 +1", "2027-01-10 14:30 CET", "2027-01-10 +01:00", "2027-01-10 14+01:00", "2027-01-10 14:30+25:00"} {
		if got, _, err := new(app).parseTime(text, now); err == nil {
			t.Errorf("%q is read as %v", text, got)
		}
	}
}
