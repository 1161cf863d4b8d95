package gateway

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// race makes n requests at once, and returns their statuses in rising order.
func (s *site) race(n int, request func(i int) (line string, headers []string)) []int {
	statuses := make([]int, n)
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() {
			line, headers := request(i)
			statuses[i], _ = s.status(line, "", headers...)
		})
	}
	all.Wait()
	slices.Sort(statuses)
	return statuses
}

func TestRacingRequestsEndAsInSomeOrder(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	for round := range 10 {
		name := func(i int) string { return fmt.Sprint("/r", round, "-", i) }
		for _, method := range []string{"DELETE ", "MOVE "} {
			_, etag := s.expect(201, "PUT "+name(0), "x")
			got := s.race(3, func(int) (string, []string) { return method + name(0), []string{"If-Match: " + etag, to(name(1))} })
			if got[0] >= 300 || got[1] != 412 || got[2] != 412 {
				t.Fatalf("conditional %sgave %d", method, got)
			}
		}
		for i := 2; i < 8; i++ {
			s.expect(201, "PUT "+name(i), fmt.Sprint(i))
		}
		s.race(2, func(i int) (string, []string) { return "COPY " + name(2+i), []string{to(name(3 - i))} })
		text, _ := s.expect(200, "GET "+name(2), "")
		s.gets(text, 200, name(3))
		if got := s.race(6, func(i int) (string, []string) { return "MOVE " + name(2+i), []string{to(name(8))} }); got[0] != 201 || got[1] != 204 || got[5] != 204 {
			t.Fatalf("moves to one new name gave %d", got)
		}
	}
}

func TestAHeaderThatIsNotUnderstoodChangesNothing(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	s.expect(201, "MKCOL /empty", "")
	for _, method := range []string{"COPY", "MOVE"} {
		s.expect(412, method+" /empty", "", to("/v1"), "Overwrite: f")
		s.expect(400, method+" /empty", "", to("/v1"), "Overwrite: false")
		s.expect(400, method+" /empty", "", to("/v1"), "Depth: 1")
		s.expect(400, method+" /empty", "", to("/v1"), "If: nonsense")
		s.expect(502, method+" /empty", "", "Destination: /secretv1")
	}
	s.expect(415, "PUT /v1/tool", "packed", "Content-Encoding: gzip")
	s.gets("0123456789", 200, "/v1/tool")
}

func TestAnIfHeaderJudgesTheFileThatItNames(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	etag := s.gets("0123456789", 200, "/v1/tool")
	s.expect(201, "PUT /new", "new", `If: (Not ["other"])`)
	s.expect(412, "PUT /v1/tool", "x", "If: (Not ["+etag+"])")
	s.expect(412, "MOVE /new", "", to("/v1/tool"), `If: </secret/v1/tool> (["other"])`)
	s.expect(204, "MOVE /new", "", to("/v1/tool"), `If: </secret/v1/tool> (["other"]) ([`+etag+`])`)
}

func TestACopyNeedsOnlyTheRightToReadItsSource(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	for i, rule := range []client.Rule{{}, {Readers: []string{"alice", "bob"}}, {Readers: []string{"alice", "bob"}, Protected: true}} {
		dir := fmt.Sprint("/ruled", i)
		s.apply(client.Mkdir("/pub"+dir, plain))
		rule.Path, rule.Writers = "/pub"+dir, []string{"alice"}
		s.must(s.alice.SetRule(s.Context(), rule))
		s.apply(client.Mkdir("/pub"+dir+"/d", plain))
		s.write("/pub"+dir+"/d/f", "text")
		for j, copied := range [][2]string{{"", "/d/f"}, {"/d", "/f"}, {"/d/f", ""}} {
			target := fmt.Sprint("/copy", i, j)
			s.expect(201, "COPY "+dir+copied[0], "", to(target))
			s.gets("text", 200, target+copied[1])
		}
	}
}

func TestAListingKeepsItsOriginAndAFileDoesNot(t *testing.T) {
	s := newSite(t, Options{})
	for name, keeps := range map[string]bool{"/v1/": true, "/v1/tool": false} {
		_, header := s.status("GET "+name, "")
		if policy := header.Get("Content-Security-Policy"); strings.Contains(policy, "allow-same-origin") != keeps || strings.Contains(policy, "script") {
			t.Errorf("%s has the policy %q", name, policy)
		}
	}
}

func TestPropertiesLeaveTheETag(t *testing.T) {
	openbug.Expect(t)
	s := newSite(t, Options{Writable: true})
	before := s.gets("0123456789", 200, "/v1/tool")
	s.expect(207, "PROPPATCH /v1/tool", `<propertyupdate xmlns="DAV:"><set><prop><p xmlns="urn:p">text</p></prop></set></propertyupdate>`)
	if after := s.gets("0123456789", 200, "/v1/tool"); after != before {
		openbug.Shown(t, "the ETag went from %s to %s", before, after)
	}
}
