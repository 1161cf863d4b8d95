package gateway

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/sys/stall"
)

// A site is Bob's gateway for /pub, under the prefix /secret.
type site struct {
	*testing.T
	lab    *inproc.Cluster
	alice  *client.Client
	server *httptest.Server
}

var plain client.Attr

func newSite(t *testing.T, options Options) *site {
	t.Parallel()
	lab := inproc.Start(t, 1, "alice", "bob")
	s := &site{T: t, lab: lab, alice: lab.Client("alice")}
	s.apply(client.Mkdir("/pub", plain), client.Mkdir("/pub/v1", plain), client.Symlink("/pub/latest", "v1", plain))
	s.write("/pub/v1/tool", "0123456789")
	s.write("/outside", "outside")
	if options.Patience == 0 {
		options.Patience = time.Minute
	}
	options.Watch = func(request context.Context) (context.Context, transfer.Observer) {
		ctx, cancel := stall.Limit(request, options.Patience)
		context.AfterFunc(request, cancel)
		return ctx, renewer{ctx}
	}
	g := New(lab.Client("bob"), "/pub", NewLocks(nil, nil), options)
	s.server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { g.Serve(w, r, "/secret") }))
	t.Cleanup(s.server.Close)
	return s
}

// A renewer renews the limit of its context.
type renewer struct{ ctx context.Context }

func (r renewer) Found(int64)    {}
func (r renewer) Skipped(error)  {}
func (r renewer) Advanced(int64) { stall.Progress(r.ctx) }
func (r renewer) Local(int)      { stall.Progress(r.ctx) }

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *site) apply(changes ...client.Change) {
	s.Helper()
	_, err := s.alice.Apply(s.Context(), changes...)
	s.must(err)
}

func (s *site) write(name, text string) {
	s.Helper()
	_, err := s.alice.WriteFile(s.Context(), name, []byte(text))
	s.must(err)
}

// send takes a request such as "GET /name", and headers such as "Range: bytes=1-2".
func (s *site) send(request string, body io.Reader, headers ...string) (*http.Response, error) {
	method, name, _ := strings.Cut(request, " ")
	r, err := http.NewRequest(method, s.server.URL+"/secret"+name, body)
	if err != nil {
		return nil, err
	}
	for _, header := range headers {
		if key, value, isGiven := strings.Cut(header, ": "); isGiven {
			r.Header.Set(key, value)
		}
	}
	return s.server.Client().Transport.RoundTrip(r)
}

// expect returns the answer's text and its ETag.
func (s *site) expect(status int, request, body string, headers ...string) (text, etag string) {
	s.Helper()
	answer, err := s.send(request, strings.NewReader(body), headers...)
	s.must(err)
	defer answer.Body.Close()
	data, err := io.ReadAll(answer.Body)
	if s.must(err); answer.StatusCode != status {
		s.Fatalf("%s %q gave %s, not %d: %s", request, headers, answer.Status, status, data)
	}
	return string(data), answer.Header.Get("ETag")
}

func (s *site) gets(want string, status int, name string, headers ...string) (etag string) {
	s.Helper()
	text, etag := s.expect(status, "GET "+name, "", headers...)
	if text != want {
		s.Fatalf("GET %s %q gave %q, not %q", name, headers, text, want)
	}
	return etag
}

func TestReading(t *testing.T) {
	s := newSite(t, Options{})
	etag := s.gets("0123456789", 200, "/latest/tool")
	s.gets("234", 206, "/latest/tool", "Range: bytes=2-4", "If-Range: "+etag)
	s.gets("", 304, "/latest/tool", "If-None-Match: "+etag)
	s.expect(416, "GET /latest/tool", "", "Range: bytes=20-")
	s.expect(404, "GET /latest/nothing", "")
	s.expect(404, "GET /latest/tool/", "")
	s.expect(302, "GET /latest", "")

	long := time.Unix(1e9, 0)
	content, err := s.alice.Upload(s.Context(), "/pub/tool", strings.NewReader("older release"))
	s.must(err)
	s.apply(client.Mkdir("/pub/v0", plain), client.Write("/pub/v0/tool", content, client.Attr{ModTime: &long}), client.Symlink("/pub/latest", "v0", plain))
	date := long.UTC().Format(http.TimeFormat)
	s.gets("older release", 200, "/latest/tool", "If-None-Match: "+etag)
	s.gets("older release", 200, "/latest/tool", "If-Modified-Since: "+date)
	s.gets("older release", 200, "/latest/tool", "Range: bytes=2-4", "If-Range: "+etag)
	s.gets("older release", 200, "/latest/tool", "Range: bytes=2-4", "If-Range: "+date)

	for _, method := range writeMethods {
		s.expect(405, method+" /latest/tool", "", "Destination: /secret/other")
	}
}

func TestNothingOutsideIsReached(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	s.apply(client.Symlink("/pub/up", "..", plain), client.Symlink("/pub/file", "../outside", plain), client.Symlink("/pub/absolute", "/outside", plain),
		client.Symlink("/pub/loop", "loop", plain), client.Mkdir("/pub/keys", plain), client.Symlink("/pub/v1/trap", "../keys/key", plain))
	s.must(s.alice.SetRule(s.Context(), client.Rule{Path: "/pub/keys", Readers: []string{"alice", "bob"}, Writers: []string{"alice"}}))
	s.write("/pub/keys/key", "private")
	for _, name := range []string{"/up/outside", "/file", "/absolute", "/loop", "/v1/trap"} {
		s.expect(403, "GET "+name, "")
		s.expect(403, "PUT "+name, "changed")
		s.expect(403, "COPY "+name, "", "Destination: /secret/copy")
	}
	s.expect(403, "MOVE /v1/tool", "", "Destination: /secret/up/moved")
	s.expect(403, "DELETE /up/outside", "")
	s.expect(403, "DELETE /", "")
	s.expect(403, "MOVE /v1", "", "Destination: /secret/v1/..", "Overwrite: T")
	s.expect(403, "PROPFIND /", "", "Depth: infinity")
	s.expect(404, "GET /%2e%2e/outside", "")
	s.expect(204, "DELETE /file", "")
	if data, _, err := s.alice.ReadFile(s.Context(), "/outside"); err != nil || string(data) != "outside" {
		t.Errorf("the file outside holds %q: %v", data, err)
	}
	if page, _ := s.expect(207, "PROPFIND /", "", "Depth: 1"); strings.Contains(page, "absolute") || !strings.Contains(page, "/secret/latest/") {
		t.Errorf("the listing is %s", page)
	}
}

func TestAColleaguesTextStaysText(t *testing.T) {
	s := newSite(t, Options{})
	s.write("/pub/v1/<b>javascript:a#b?\"", "odd")
	forged := `[{"XMLName": {"Space": "x", "Local": "p"}, "InnerXML": "PC9wPjxmb3JnZWQvPjxwPg=="}]` // </p><forged/><p>
	s.apply(client.SetAttr("/pub/v1/tool", client.Attr{Xattrs: map[string][]byte{propertiesXattr: []byte(forged)}}))
	page, _ := s.expect(200, "GET /v1/", "")
	properties, _ := s.expect(207, "PROPFIND /v1/", "", "Depth: 1")
	const link = "%3Cb%3Ejavascript:a%23b%3F%22"
	if both := page + properties; strings.Contains(both, "<b>") || strings.Contains(both, "forged") || !strings.Contains(page, `"./`+link+`"`) {
		t.Errorf("the listings are %s", both)
	}
	s.gets("odd", 200, "/v1/"+link)
}

func TestOneOfManyConditionalWritesWins(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	s.expect(412, "PUT /v1/tool", "x", "If-None-Match: *")
	s.expect(412, "PUT /new", "x", "If-Match: *")
	s.expect(409, "PUT /no/parent", "x")
	_, etag := s.expect(201, "PUT /new", "first", "If-None-Match: *")
	if read := s.gets("first", 200, "/new"); read != etag {
		t.Fatalf("a PUT gave the ETag %s, and a GET %s", etag, read)
	}
	statuses := make([]int, 8)
	var writers sync.WaitGroup
	for i := range statuses {
		writers.Go(func() {
			if answer, err := s.send("PUT /new", strings.NewReader(fmt.Sprint(i)), "If-Match: "+etag); err == nil {
				statuses[i] = answer.StatusCode
				answer.Body.Close()
			}
		})
	}
	writers.Wait()
	if all := fmt.Sprint(statuses); strings.Count(all, "204") != 1 || strings.Count(all, "412") != 7 {
		t.Errorf("the writers got %s", all)
	}
	s.expect(412, "DELETE /new", "", "If-Match: "+etag)
	s.expect(412, "MOVE /new", "", "If-Match: "+etag, "Destination: /secret/moved")
}

func TestASlowWriterKeepsNoOtherOut(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	defer s.slowPut("/f")()
	s.expect(201, "PUT /f", "quick")
}

func TestAnEmptyFileIsSaved(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	s.expect(204, "PUT /latest/tool", "")
	s.gets("", 200, "/v1/tool")
}

func TestAMoveThatFailsLeavesItsDestination(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	s.expect(404, "MOVE /nothing", "", "Destination: /secret/v1", "Overwrite: T")
	for _, request := range []string{"COPY /latest/tool", "MOVE /latest/tool", "MOVE /latest/"} {
		s.expect(403, request, "", "Destination: /secret/v1", "Overwrite: T")
	}
	s.gets("0123456789", 200, "/v1/tool")
}

func TestAnUploadThatIsCutShortSavesNothing(t *testing.T) {
	s := newSite(t, Options{Writable: true})
	for _, rest := range []string{"Content-Length: 100\r\n\r\nhalf", "Transfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n"} {
		c, err := net.Dial("tcp", s.server.Listener.Addr().String())
		s.must(err)
		fmt.Fprint(c, "PUT /secret/v1/tool HTTP/1.1\r\nHost: localhost\r\n"+rest)
		c.(*net.TCPConn).CloseWrite()
		answer, err := http.ReadResponse(bufio.NewReader(c), nil)
		if c.Close(); err == nil && answer.StatusCode < 400 {
			t.Errorf("the answer is %s", answer.Status)
		}
		s.gets("0123456789", 200, "/v1/tool")
	}
}

func TestAnAnswerThatCannotBeFinishedDoesNotLookWhole(t *testing.T) {
	s := newSite(t, Options{Patience: 5 * time.Second})
	var text strings.Builder
	for i := range 12 << 20 {
		fmt.Fprintf(&text, "%08x", i)
	}
	s.write("/pub/large", text.String())
	answer, err := s.send("GET /large", nil)
	s.must(err)
	defer answer.Body.Close()
	s.lab.Stop(0)
	if n, err := io.Copy(io.Discard, answer.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("the body ended after %d bytes with %v", n, err)
	}
	s.expect(504, "PROPFIND /v1/", "", "Depth: 1")
}
