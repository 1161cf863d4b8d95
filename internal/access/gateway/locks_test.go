package gateway

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

const lockBody = `<lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope><locktype><write/></locktype><owner><p:who xmlns:p="urn:p">a &lt; b</p:who></owner></lockinfo>`

// status may be called by any goroutine. It returns 0 if there was no answer.
func (s *site) status(request, body string, headers ...string) (int, http.Header) {
	answer, err := s.send(request, strings.NewReader(body), headers...)
	if err != nil {
		s.Error(err)
		return 0, nil
	}
	defer answer.Body.Close()
	io.Copy(io.Discard, answer.Body)
	return answer.StatusCode, answer.Header
}

// lock returns the token, in its brackets.
func (s *site) lock(name, depth string) string {
	s.Helper()
	status, header := s.status("LOCK "+name, lockBody, "Depth: "+depth)
	if status != 200 && status != 201 {
		s.Fatalf("LOCK %s gave %d", name, status)
	}
	return header.Get("Lock-Token")
}

func with(token string) string { return "If: (" + token + ")" }
func to(name string) string    { return "Destination: /secret" + name }

// slowPut returns once the gateway is reading the body. finish ends that, and returns the status.
func (s *site) slowPut(name string, headers ...string) (finish func() int) {
	body, sender := io.Pipe()
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if answer, err := s.send("PUT "+name, body, headers...); err == nil {
			answer.Body.Close()
			status <- answer.StatusCode
		}
	}()
	s.Cleanup(func() { sender.Close() })
	sender.Write(make([]byte, 32<<20)) // more than the sockets hold
	return func() int {
		sender.Close()
		return <-status
	}
}

// ways are the requests that change /v1/tool, with a header each. Its other names are /latest/tool and /twin.
var ways = [][2]string{
	{"PUT /v1/tool"}, {"PUT /latest/tool"}, {"PUT /twin"}, {"DELETE /v1/tool"}, {"DELETE /latest/tool"}, {"DELETE /v1"},
	{"MOVE /v1/tool", to("/away")}, {"MOVE /v1", to("/away")}, {"MOVE /other", to("/latest/tool")}, {"MOVE /other", to("/v1")},
	{"COPY /other", to("/v1/tool")}, {"COPY /other", to("/v1")},
}

func (s *site) makeTool() {
	s.apply(client.RemoveAll("/pub"), client.Mkdir("/pub", plain), client.Mkdir("/pub/v1", plain), client.Symlink("/pub/latest", "v1", plain))
	s.write("/pub/v1/tool", "held")
	s.write("/pub/other", "other")
	s.apply(client.Link("/pub/v1/tool", "/pub/twin"))
}

func TestALockHoldsAgainstEveryWayToItsFile(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	for _, taken := range [][2]string{{"/v1/tool", "0"}, {"/latest/tool", "0"}, {"/v1/", "infinity"}, {"/", "infinity"}} {
		for _, way := range ways {
			s.makeTool()
			token := s.lock(taken[0], taken[1])
			s.expect(423, way[0], "", way[1])
			s.expect(423, "LOCK /twin", lockBody)
			s.gets("held", 200, "/v1/tool")
			if status, _ := s.status(way[0], "", way[1], with(token)); status != 201 && status != 204 {
				t.Fatalf("with the token of %s, %q gave %d", taken, way, status)
			}
			s.status("UNLOCK "+taken[0], "", "Lock-Token: "+token)
		}
	}
}

func TestADirectorysTokenOpensNoLockedFile(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	s.lock("/v1/tool", "0")
	dir := s.lock("/v1/", "0")
	s.expect(423, "PUT /v1/tool", "x", "If: <"+s.server.URL+"/secret/v1/> ("+dir+")")
	s.expect(423, "PUT /v1/new", "x")
	s.expect(201, "PUT /v1/new", "x", with(dir))
	s.expect(204, "PUT /v1/new", "a lock of depth 0 guards only the names")
}

func TestAnUploadMeetsTheLocksOfItsEnd(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	finish := s.slowPut("/v1/tool")
	token := s.lock("/v1/", "infinity")
	s.expect(204, "PUT /v1/tool", "holder", with(token))
	if status := finish(); status != 423 {
		t.Errorf("an upload from before the lock got %d", status)
	}
	s.gets("holder", 200, "/v1/tool")

	finish = s.slowPut("/v1/large", with(token))
	s.expect(201, "PUT /v1/small", "x", with(token))
	s.expect(200, "LOCK /v1/", "", with(token), "Timeout: Second-600")
	s.expect(204, "UNLOCK /v1/", "", "Lock-Token: "+token)
	if status := finish(); status != 412 {
		t.Errorf("an upload whose lock had ended got %d", status)
	}
}

func TestALockEndsWithItsFileAndStaysAtADestination(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	file, temporary := s.lock("/v1/tool", "0"), s.lock("/new.tmp", "0")
	if page, _ := s.expect(207, "PROPFIND /latest/tool", "", "Depth: 0"); !strings.Contains(page, strings.Trim(file, "<>")) || !strings.Contains(page, `<who xmlns="urn:p">a &lt; b</who>`) {
		t.Errorf("the lock is not among the properties: %s", page)
	}
	s.expect(423, "MOVE /new.tmp", "", to("/v1/tool"), with(temporary))
	s.expect(204, "MOVE /new.tmp", "", to("/v1/tool"), "If: ("+temporary+") ("+file+")")
	s.expect(201, "PUT /new.tmp", "x")
	s.expect(423, "PUT /v1/tool", "x")
	s.expect(204, "DELETE /v1/tool", "", with(file))
	s.expect(201, "PUT /v1/tool", "x")
	s.expect(200, "LOCK /v1/tool", lockBody, "Timeout: Second-0")
	s.expect(204, "PUT /v1/tool", "the lock has expired")
}

func TestLocksMoveWithTheirGateway(t *testing.T) {
	own := NewLocks(nil, nil)
	first := NewLocks(own.Bytes(), own)
	kept := lock{Token: "kept", Path: "/a\n\"", IsDeep: true, Expires: time.Now().Add(time.Hour).UTC().Round(0)}
	for _, l := range []lock{kept, {Token: "ended", Path: "/b"}} {
		if err := first.take(t.Context(), l); err != nil {
			t.Fatal(err)
		}
	}
	first.end("ended")
	if got := NewLocks(own.Bytes(), io.Discard).all(); len(got) != 1 || got[0] != kept {
		t.Errorf("the next process has %+v", got)
	}
}

// The model is a lock's promise: from its grant to its end, the file holds what its holder has last read or written.
func TestHoldersSeeNoStrangersChange(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	rng := seeded.Rand(t)
	var strangers, holders sync.WaitGroup
	var isOver atomic.Bool
	for range 3 {
		rng := rand.New(rand.NewPCG(rng.Uint64(), 0))
		strangers.Go(func() {
			for !isOver.Load() {
				s.status("MKCOL /v1", "")
				s.status("PUT /other", "other")
				way := ways[rng.IntN(len(ways))]
				if way[1] == to("/v1") {
					continue // which leaves no directory
				}
				s.status(way[0], "", way[1])
			}
		})
	}
	for h := range 2 {
		holders.Go(func() {
			for turn := 0; turn < 25 && !t.Failed(); {
				status, header := s.status("LOCK "+[]string{"/v1/tool", "/latest/tool"}[h], lockBody)
				if status >= 300 {
					continue
				}
				turn++
				token := header.Get("Lock-Token")
				_, read := s.status("HEAD /v1/tool", "")
				status, written := s.status("PUT /v1/tool", fmt.Sprint(h, turn), with(token), "If-Match: "+read.Get("ETag"))
				if _, again := s.status("HEAD /v1/tool", ""); status != 204 || again.Get("ETag") != written.Get("ETag") {
					t.Errorf("under the lock the PUT got %d and the ETag %s, and then the file had %s", status, written.Get("ETag"), again.Get("ETag"))
				}
				s.status("UNLOCK /v1/tool", "", "Lock-Token: "+token)
			}
		})
	}
	holders.Wait()
	isOver.Store(true)
	strangers.Wait()
}
