package client_test

import (
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

func TestStatsCountTheStagesOfEachOperation(t *testing.T) {
	faketime.Test(t, testStatsCountTheStagesOfEachOperation)
}

func testStatsCountTheStagesOfEachOperation(t *testing.T) {
	_, alice, _ := start(t, 1)
	fixture.Must(alice.WriteFile(alice.ctx, "/f", []byte("text")))
	stats := alice.Stats()
	counts := func() map[string]uint64 {
		all := map[string]uint64{"round trips": stats.RoundTrips.Load(), "syncs": stats.Syncs.Load()}
		all["signatures"], all["checks"] = client.Signatures()
		for name, h := range stats.Stages() {
			all[name], _, _ = h.Read()
		}
		return all
	}
	before := counts()
	fixture.Must(alice.WriteFile(alice.ctx, "/f", []byte("more")))
	if _, err := alice.Stat(alice.ctx, "/f"); err != nil {
		t.Fatal(err)
	}
	for name, n := range counts() {
		once := strings.HasPrefix(name, "read") || strings.HasPrefix(name, "save")
		if rise := n - before[name]; rise == 0 || once && rise != 1 {
			t.Errorf("a save and a read added %d to %s", rise, name)
		}
	}
}
