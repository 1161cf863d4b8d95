// Package memorys3 is a correct object store for tests, in memory. It knows as much of S3 as nodes use.
package memorys3

import (
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

// A Store holds one bucket.
type Store struct {
	latency atomic.Int64

	mu      sync.Mutex
	objects map[string]object
	quota   int // in bytes, or 0 for none
}

type object struct {
	data  []byte
	entry string
	time  time.Time
}

func (s *Store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		return
	}
	select {
	case <-time.After(time.Duration(s.latency.Load())):
	case <-r.Context().Done():
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	key := strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/bucket"), "/")
	source, _ := url.PathUnescape(r.Header.Get("X-Amz-Copy-Source"))
	_, source, copies := strings.Cut(source, "bucket/")
	o, found := s.objects[key]
	if copies {
		o, found = s.objects[source]
	}
	w.Header().Set("ETag", `"0"`)
	switch {
	case r.URL.Query().Has("versioning"):
		io.WriteString(w, "<VersioningConfiguration/>")
	case key == "":
		s.list(w, r.URL.Query())
	case r.Method == http.MethodDelete:
		delete(s.objects, key)
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPut && !copies && s.exceedsQuota(body), copies && s.exceedsQuota(o.data):
		w.WriteHeader(http.StatusForbidden)
		io.WriteString(w, "<Error><Code>QuotaExceeded</Code></Error>")
	case r.Method == http.MethodPut && !copies:
		s.objects[key] = object{body, r.Header.Get("X-Amz-Meta-Entry"), time.Now()}
	case !found:
		w.WriteHeader(http.StatusNotFound)
		io.WriteString(w, "<Error><Code>NoSuchKey</Code></Error>")
	case copies:
		o.time = time.Now()
		s.objects[key] = o
		io.WriteString(w, `<CopyObjectResult><ETag>"0"</ETag></CopyObjectResult>`)
	default:
		w.Header().Set("Last-Modified", o.time.UTC().Format(http.TimeFormat))
		w.Header().Set("X-Amz-Meta-Entry", o.entry)
		w.Header().Set("Content-Length", fmt.Sprint(len(o.data)))
		w.Write(o.data)
	}
}

func (s *Store) exceedsQuota(more []byte) bool {
	if s.quota == 0 {
		return false
	}
	used := len(more)
	for _, o := range s.objects {
		used += len(o.data)
	}
	return used > s.quota
}

func (s *Store) list(w io.Writer, query url.Values) {
	type row struct {
		Key          string
		LastModified time.Time
		Size         int
	}
	var result struct {
		XMLName  xml.Name `xml:"ListBucketResult"`
		Contents []row
	}
	for key, o := range s.objects {
		if strings.HasPrefix(key, query.Get("prefix")) && key > query.Get("start-after") {
			result.Contents = append(result.Contents, row{key, o.time.UTC(), len(o.data)})
		}
	}
	slices.SortFunc(result.Contents, func(a, b row) int { return strings.Compare(a.Key, b.Key) })
	xml.NewEncoder(w).Encode(&result)
}

// Start serves an empty bucket until the test ends.
func Start(t testing.TB) (*Store, bucket.Config) {
	s := &Store{objects: map[string]object{}}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	return s, bucket.Config{Endpoint: server.URL, Region: "here", Bucket: "bucket", AccessKey: "a", SecretKey: "b"}
}

// SetLatency makes each request from now on take a time.
func (s *Store) SetLatency(d time.Duration) { s.latency.Store(int64(d)) }

// SetQuota has writes refused after which the bucket would hold more bytes than that, as Ceph does. 0 ends it.
func (s *Store) SetQuota(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quota = bytes
}

// Keys returns those that start with a prefix.
func (s *Store) Keys(prefix string) (keys []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key := range s.objects {
		if strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	return keys
}

// Delete removes an object.
func (s *Store) Delete(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.objects, key)
}

// Damage flips a bit of an object.
func (s *Store) Damage(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects[key].data[0] ^= 1
}
