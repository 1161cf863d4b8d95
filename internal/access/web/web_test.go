package web

import (
	"strings"
	"testing"
	"time"
)

func TestAllIsWellOnlySoonAfterAConsistentNote(t *testing.T) {
	now := time.Now()
	const unseen = "<h1>A fork would not have been seen"
	for agreed, want := range map[*Peer]string{
		nil:                                      unseen,
		{Name: "bob", When: now.Add(-time.Hour)}: "<h1>All is well",
		{Name: "bob", When: now.Add(-25 * time.Hour)}: unseen,
	} {
		var html strings.Builder
		if err := page.Execute(&html, &Page{At: now, Agreed: agreed}); err != nil || !strings.Contains(html.String(), want) {
			t.Errorf("after %+v the page lacks %q: %v", agreed, want, err)
		}
	}
}
