package buildcache_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/buildcache"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A cache is /cache on a cluster of its own. Bob may write it, and Carol may read it.
type cache struct {
	*testing.T
	*inproc.Cluster
}

func newCache(t *testing.T, nodes int, maxSize int64) cache {
	t.Parallel()
	c := cache{t, inproc.Start(t, nodes)}
	c.ok(buildcache.Create(t.Context(), c.Client("alice"), "/cache", []string{"bob"}, maxSize))
	return c
}

func (c cache) ok(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c cache) open(user string, patience time.Duration) *buildcache.Store {
	return buildcache.Open(c.Context(), c.Client(user), "/cache", buildcache.Options{Patience: patience, Warn: func(error) {}})
}

func (c cache) serve(user string, patience time.Duration) *httptest.Server {
	store := c.open(user, patience)
	server := httptest.NewServer(store)
	c.Cleanup(func() {
		server.Close()
		c.ok(store.Close())
	})
	return server
}

func send(method, url, agent string, body []byte) (status int, answer []byte, err error) {
	r := fixture.Must(http.NewRequest(method, url, bytes.NewReader(body)))
	r.Header.Set("User-Agent", agent)
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	return response.StatusCode, answer, err
}

func (c cache) expect(want int, method, url, agent string, body []byte) []byte {
	c.Helper()
	status, answer, err := send(method, url, agent, body)
	if err != nil || status != want {
		c.Fatalf("%s %s gave %d %.200q (%v), want %d", method, url, status, answer, err, want)
	}
	return answer
}

func noise(seed, size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return data
}

func TestOnlyWritersAddEntries(t *testing.T) {
	c := newCache(t, 1, 1<<30)
	bob := c.serve("bob", time.Minute).URL
	carol := c.serve("carol", time.Minute).URL
	for _, size := range []int{0, 100, 64 << 10, 5 << 20} {
		entry := noise(size, size)
		key := "/cas/" + hashOf(entry)
		c.expect(404, "GET", carol+key, "", nil)
		c.expect(200, "PUT", bob+key, "", entry)
		sentBefore, _, _ := c.Client("carol").Traffic()
		c.expect(403, "PUT", carol+key, "curl/8", noise(1, 1<<20))
		c.expect(202, "PUT", carol+key, "bazel/4.2", noise(1, 1<<20))
		c.expect(403, "DELETE", carol+key, "", nil)
		if sent, _, _ := c.Client("carol").Traffic(); sent-sentBefore >= 1<<20 {
			t.Error("a reader uploaded an entry")
		}
		if !bytes.Equal(c.expect(200, "GET", carol+key, "", nil), entry) {
			t.Errorf("read other bytes for %s", key)
		}
		if got := fixture.Must(http.Head(carol + key)).ContentLength; got != int64(size) {
			t.Errorf("HEAD %s gave a length of %d", key, got)
		}
		c.expect(200, "DELETE", bob+key, "", nil)
		c.expect(404, "HEAD", carol+key, "", nil)
	}
}

// These are the requests that sccache makes through OpenDAL.
func TestAWriterThatBecomesAReaderBreaksNoBuild(t *testing.T) {
	c := newCache(t, 1, 1<<30)
	url := c.serve("bob", time.Minute).URL
	c.expect(200, "PUT", url+"/a", "bazel/8", nil)
	c.ok(c.Client("alice").SetRule(t.Context(), client.Rule{Path: "/cache", Readers: []string{client.Everyone}, Writers: []string{"alice"}, Scratch: true}))
	c.expect(202, "PUT", url+"/b", "bazel/8", nil)
	c.expect(403, "PUT", url+"/b", "curl/8", nil)
}

func TestTheWebDAVOfSccache(t *testing.T) {
	c := newCache(t, 1, 1<<30)
	bob := c.serve("bob", time.Minute).URL
	c.expect(404, "GET", bob+"/.sccache_check", "", nil)
	c.expect(404, "PROPFIND", bob+"/a/b/c/abc", "", nil)
	c.expect(201, "MKCOL", bob+"/a/", "", nil)
	c.expect(200, "PUT", bob+"//a/b/c/abc", "", []byte("object"))
	for path, want := range map[string]string{"/": "<D:collection/>", "/a/b/c/": "<D:collection/>", "/a/b/c/abc": "<D:getcontentlength>6<"} {
		if got := c.expect(207, "PROPFIND", bob+path, "", nil); !bytes.Contains(got, []byte(want)) {
			t.Errorf("PROPFIND %s gave %s", path, got)
		}
	}
}

func TestBadRequestsLeaveNoEntry(t *testing.T) {
	c := newCache(t, 1, 16<<20)
	server := c.serve("bob", time.Minute)
	c.expect(400, "PUT", server.URL+"/", "", nil)
	c.expect(400, "PUT", server.URL+"/%2e%2e/outside", "", nil)
	c.expect(400, "PUT", server.URL+"/"+strings.Repeat("a", 300), "", nil)
	for _, size := range []int{0, 100, 2 << 20} {
		c.expect(400, "PUT", server.URL+"/cas/"+hashOf([]byte("other")), "bazel/8", noise(1, size))
		c.expect(400, "PUT", server.URL+"/prefix/cas/nonsense", "", noise(1, size))
	}
	c.expect(405, "POST", server.URL+"/a", "", nil)
	declared := httptest.NewRequest("PUT", "/a", iotest.ErrReader(errors.New("it was read")))
	declared.ContentLength = 9 << 20
	streamed := httptest.NewRequest("PUT", "/a", rand.NewChaCha8([32]byte{}))
	for _, tooLarge := range []*http.Request{declared, streamed} {
		answer := httptest.NewRecorder()
		server.Config.Handler.ServeHTTP(answer, tooLarge)
		if answer.Code != 413 {
			t.Errorf("a length of %d gave %d %s", tooLarge.ContentLength, answer.Code, answer.Body)
		}
	}
	for _, request := range []string{
		"Content-Length: 10\r\n\r\nshort",
		"Content-Length: 7000000\r\n\r\n" + string(noise(1, 6<<20)),
		"Transfer-Encoding: chunked\r\n\r\n5\r\nshort\r\n",
		"Content-Range: bytes 0-4/10\r\nContent-Length: 5\r\n\r\nshort",
	} {
		conn := fixture.Must(net.Dial("tcp", server.Listener.Addr().String())).(*net.TCPConn)
		io.WriteString(conn, "PUT /a HTTP/1.1\r\nHost: localhost\r\n"+request)
		conn.CloseWrite()
		if answer, _ := io.ReadAll(conn); !bytes.HasPrefix(answer, []byte("HTTP/1.1 400")) {
			t.Errorf("%.40q gave %q", request, answer)
		}
		conn.Close()
	}
	if usage := fixture.Must(buildcache.Measure(t.Context(), c.Client("bob"), "/cache", func() {})); usage.Entries > 0 {
		t.Errorf("%d entries were stored", usage.Entries)
	}
}

func discard(buildcache.Entry) io.Writer { return io.Discard }

// No job writes as much as a trim is due after, and each uses the oldest entry.
func TestShortJobsKeepTheCacheToItsSize(t *testing.T) {
	const maxSize, entrySize = 1 << 20, 15 << 10
	c := newCache(t, 1, maxSize)
	ctx := t.Context()
	fixture.Must(c.Client("bob").WriteFile(ctx, "/cache/notes", nil))
	const jobs = 120
	for i := range jobs {
		job := c.open("bob", time.Minute)
		c.ok(job.Put(ctx, fmt.Sprint(i), bytes.NewReader(noise(i, entrySize))))
		c.ok(job.Get(ctx, "0", discard))
		c.ok(job.Close())
	}
	// Each job trims with a chance of 78%, and this allows for fourteen in a row that do not.
	usage := fixture.Must(buildcache.Measure(ctx, c.Client("bob"), "/cache", func() {}))
	if usage.Size > maxSize+8*entrySize || usage.Size < maxSize*3/4 {
		t.Errorf("the cache holds %d bytes", usage.Size)
	}
	reader := c.open("carol", time.Minute)
	defer reader.Close()
	c.ok(reader.Get(ctx, fmt.Sprint(jobs-1), discard))
	if err := reader.Get(ctx, "1", discard); !errors.Is(err, client.ErrNotExist) {
		t.Errorf("the oldest unused entry gave %v", err)
	}
	fixture.Must(c.Client("bob").Stat(ctx, "/cache/notes"))
}

func TestJobsCanTrimAtOnce(t *testing.T) {
	c := newCache(t, 1, 1<<30)
	ctx := t.Context()
	var entries []client.Change
	for i := range 600 {
		entries = append(entries, client.Write(fmt.Sprint("/cache/cache-entries/", i), nil, client.Attr{}))
	}
	bob := c.Client("bob")
	fixture.Must(bob.Apply(ctx, entries...))
	c.ok(buildcache.SetMaxSize(ctx, bob, "/cache", 100<<10))
	var jobs sync.WaitGroup
	for range 4 {
		jobs.Go(func() {
			if _, err := buildcache.Trim(ctx, bob, "/cache", func() {}); err != nil {
				t.Error(err)
			}
		})
	}
	jobs.Wait()
	if usage := fixture.Must(buildcache.Measure(ctx, bob, "/cache", func() {})); usage.Entries != 90 {
		t.Errorf("%d entries are left", usage.Entries)
	}
}

func TestSilentServersCostOneWait(t *testing.T) {
	skip.Slow(t)
	const patience = 2 * time.Second
	c := newCache(t, 1, 1<<30)
	server := c.serve("bob", patience)
	store := server.Config.Handler.(*buildcache.Store)
	bob := server.URL
	c.expect(200, "PUT", c.serve("bob", time.Minute).URL+"/a", "", []byte("entry"))
	c.Stop(0)
	c.expect(404, "GET", bob+"/a", "", nil)
	if !store.Silent() {
		t.Fatal("the next request would wait again")
	}
	for range 20 {
		c.expect(404, "GET", bob+"/other", "", nil)
		c.expect(202, "PUT", bob+"/b", "ccache/4.7", nil)
		c.expect(503, "PUT", bob+"/b", "", nil)
	}
	c.Restart(0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for status := 0; status != 200; time.Sleep(10 * time.Millisecond) {
		c.ok(ctx.Err())
		status, _, _ = send("GET", bob+"/a", "", nil)
	}
}

// A slowConn receives about 500 KB a second.
type slowConn struct{ net.Conn }

func (c slowConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 16<<10)])
	time.Sleep(time.Duration(n) * 2 * time.Microsecond)
	return n, err
}

func TestASlowLinkIsNotSilence(t *testing.T) {
	c := newCache(t, 1, 1<<30)
	ctx := t.Context()
	c.expect(200, "PUT", c.serve("bob", time.Minute).URL+"/a", "", noise(1, 750<<10))
	carol := fixture.Must(client.Open(ctx, client.Options{Home: c.Home("carol"), Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return slowConn{conn}, err
	}}))
	defer carol.Close(ctx)
	fixture.Must(carol.Stat(ctx, "/"))
	store := buildcache.Open(ctx, carol, "/cache", buildcache.Options{Patience: time.Second, Warn: func(error) {}})
	defer store.Close()
	c.ok(store.Get(ctx, "a", discard))
}

// Each node is stopped in turn, under load. A hit must be whole and right, and
// each entry that was acknowledged must be there at the end.
func TestFaultsCauseNoWrongHit(t *testing.T) {
	skip.Slow(t)
	choices := seeded.Rand(t)
	c := newCache(t, 3, 1<<40)
	bob := c.serve("bob", time.Second).URL
	carol := c.serve("carol", time.Second).URL
	entry := func(i int) []byte { return noise(i, []int{100, 30 << 10, 200 << 10, 10, 1000, 2 << 20}[i%6]) }
	var next, hits, stored atomic.Int64
	var acknowledged sync.Map
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	for range 4 {
		load.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				i := int(next.Add(1))
				if status, _, _ := send("PUT", fmt.Sprint(bob, "/", i), "", entry(i)); status == 200 {
					acknowledged.Store(i, true)
					stored.Add(1)
				}
				i = max(i-choices.IntN(8), 0)
				status, got, err := send("GET", fmt.Sprint(carol, "/", i), "", nil)
				switch {
				case err != nil || status == 404:
				case status == 200 && bytes.Equal(got, entry(i)):
					hits.Add(1)
				default:
					t.Errorf("entry %d gave %d, with %d bytes", i, status, len(got))
				}
			}
		})
	}
	advance := func() {
		for wantHits, wantStored := hits.Load()+12, stored.Load()+12; hits.Load() < wantHits || stored.Load() < wantStored; {
			c.ok(ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
	}
	for node := range 3 {
		advance()
		c.Stop(node)
		advance()
		c.Restart(node)
	}
	stop()
	load.Wait()
	alice := c.serve("alice", time.Minute).URL
	for i := range acknowledged.Range {
		if !bytes.Equal(c.expect(200, "GET", fmt.Sprint(alice, "/", i), "", nil), entry(i.(int))) {
			t.Errorf("entry %d has changed", i)
		}
	}
}
