package client_test

import (
	"slices"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// written returns the contents of each version in a path's log, and the stretches that it left out.
func (u user) written(path string) (texts []string, unproven []client.Stretch) {
	log := u.Log(path)
	u.ok(log.Each(u.ctx, func(v client.Version) bool {
		if v.Info != nil {
			data := make([]byte, v.Info.Size)
			u.OpenInfo(*v.Info).ReadAt(u.ctx, data, 0)
			texts = append(texts, string(data))
		}
		return true
	}))
	return texts, log.Unproven
}

func TestALogGoesOnAcrossChangesOfADirectorysReaders(t *testing.T) {
	faketime.Test(t, testALogGoesOnAcrossChangesOfADirectorysReaders)
}

func testALogGoesOnAcrossChangesOfADirectorysReaders(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", none))
	comeAndGo := func(text string) {
		alice.apply(client.Mkdir("/d/sub", none), alice.file("/d/sub/f", text))
		alice.apply(client.RemoveAll("/d/sub"))
	}
	comeAndGo("before")
	alice.ok(alice.rule("/d", who("alice"), who("alice"), false))
	comeAndGo("private")
	alice.ok(alice.RemoveRule(alice.ctx, "/d"))
	comeAndGo("after")

	if texts, unproven := alice.written("/d/sub/f"); !slices.Equal(texts, []string{"after", "private", "before"}) || len(unproven) > 0 {
		t.Errorf("Alice's log has %q, and leaves out %v", texts, unproven)
	}
	if texts, unproven := bob.written("/d/sub/f"); !slices.Equal(texts, []string{"after", "before"}) || len(unproven) != 1 {
		t.Errorf("Bob's log has %q, and leaves out %v", texts, unproven)
	}
}
