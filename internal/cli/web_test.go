package cli

import (
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device"
)

func TestThePageTellsOfWhatIsAmissThoughReadsWork(t *testing.T) {
	of := func(s device.Status) []string { return deviceConcerns(client.Status{Status: s}, t.TempDir()) }
	for want, concerns := range map[string][]string{
		"2 blocks that no node":   blockConcerns(&countRow{Short: 2, Lost: 2}),
		"1 block short of copies": blockConcerns(&countRow{Short: 1}),
		"loss of a zone: why":     blockConcerns(&countRow{Zones: &zonesRow{Risk: "why"}}),
		"3 answers":               of(device.Status{BadAnswers: 3}),
		"prove 1 note":            of(device.Status{Floors: 1}),
		"no root keys":            of(device.Status{LacksCharter: true}),
	} {
		if len(concerns) != 1 || !strings.Contains(concerns[0], want) {
			t.Errorf("%q lacks %q", concerns, want)
		}
	}
	if none := append(of(device.Status{}), blockConcerns(&countRow{Zones: &zonesRow{Safe: true}})...); len(none) > 0 {
		t.Errorf("all is well, and yet: %q", none)
	}
}
