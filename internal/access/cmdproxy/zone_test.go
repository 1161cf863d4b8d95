package cmdproxy

import (
	"testing"
	"time"
	_ "time/tzdata"
)

func TestAGuestsZoneGivesTheTimesOfItsLocation(t *testing.T) {
	for _, name := range []string{"UTC", "Asia/Tokyo", "Europe/Berlin", "Australia/Lord_Howe", "Africa/Casablanca"} {
		location, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		zone := ZoneOf(location)
		for at := time.Date(1680, 1, 1, 0, 0, 0, 0, time.UTC); at.Year() < 2262; at = at.Add(997 * time.Hour) {
			got := zone.Local(at).Format(time.RFC3339)
			if want := at.In(location).Format(time.RFC3339); got != want {
				t.Fatalf("%s: got %s, want %s", name, got, want)
			}
		}
	}
}
