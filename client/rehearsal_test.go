package client_test

import (
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

// An update that names a protected directory is rehearsed first. The rehearsal
// may take its place only if the update would write nothing anywhere.
func TestARehearsalNeverStandsForAnUpdateThatWrites(t *testing.T) {
	faketime.Test(t, testARehearsalNeverStandsForAnUpdateThatWrites)
}

func testARehearsalNeverStandsForAnUpdateThatWrites(t *testing.T) {
	_, alice, _ := start(t, 1)
	ctx := alice.ctx
	for _, dir := range []string{"/keys", "/certs"} {
		fixture.Must(alice.Apply(ctx, client.Mkdir(dir, none)))
		alice.ok(alice.SetRule(ctx, client.Rule{Path: dir, Writers: []string{"alice"}, Protected: true}))
		fixture.Must(alice.Apply(ctx, client.Mkdir(dir+"/sub", none)))
	}
	noChange := client.EnsureDir("/keys/sub", none)

	for _, path := range []string{"/report", "/certs/report", "/keys/report"} {
		content := fixture.Must(alice.Upload(ctx, path, strings.NewReader("a day's work")))
		saved, err := alice.Apply(ctx, noChange, client.Write(path, content, none))
		alice.ok(err)
		info, err := alice.Stat(ctx, path)
		if err != nil || info.Version != saved.Version(1) {
			t.Errorf("%s was acknowledged as version %d, and has version %d: %v", path, saved.Version(1), info.Version, err)
		}
	}

	// These leave the directory's entries as they were, but move its own time.
	before := fixture.Must(alice.Stat(ctx, "/keys"))
	fixture.Must(alice.Apply(ctx, client.Write("/keys/scratch", nil, none), client.Remove("/keys/scratch")))
	if after := fixture.Must(alice.Stat(ctx, "/keys")); !after.ModTime.After(before.ModTime) {
		t.Error("a name came and went, and the directory's time stayed")
	}

	_, err := alice.Apply(ctx, noChange)
	alice.ok(err)
}
