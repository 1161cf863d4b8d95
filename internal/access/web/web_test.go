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

func TestAllIsNotWellWhileAnythingIsAmiss(t *testing.T) {
	ready := Node{State: "ready"}
	for want, p := range map[string]Page{
		"one more failure":         {Nodes: []Node{ready, ready, {State: "down"}}},
		"1 of 2 nodes":             {Nodes: []Node{ready, {State: "behind"}}},
		"Node 0: its disk is full": {Nodes: []Node{{State: "ready", Trouble: "its disk is full"}}},
		"<p>&lt;lost&gt;":          {Nodes: []Node{ready}, Concerns: []string{"<lost>"}},
	} {
		p.At = time.Now()
		p.Agreed = &Peer{Name: "bob", When: p.At}
		var html strings.Builder
		err := page.Execute(&html, &p)
		verdict, _, _ := strings.Cut(html.String(), "</section>")
		if err != nil || !strings.Contains(verdict, "<h1>Something needs attention") || !strings.Contains(verdict, want) {
			t.Errorf("the verdict lacks %q: %v", want, err)
		}
	}
}
