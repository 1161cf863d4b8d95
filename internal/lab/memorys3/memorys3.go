// Package memorys3 is a correct object store for tests, in memory. It knows as much of S3 as nodes use.
package memorys3

import (
	"crypto/rand"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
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

// Versioning is a bucket's setting.
type Versioning string

// A bucket that has had versioning can only suspend it.
const (
	Never     Versioning = ""
	Enabled   Versioning = "Enabled"
	Suspended Versioning = "Suspended"
)

// A Store holds one bucket.
type Store struct {
	latency atomic.Int64

	mu         sync.Mutex
	objects    map[string][]version // newest first, and never empty
	versioning Versioning
	quota      int // in bytes, or 0 for none
}

const nullID = "null"

type version struct {
	id       string
	isMarker bool
	data     []byte
	entry    string
	time     time.Time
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
	query := r.URL.Query()
	key := strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/bucket"), "/")
	source, _ := url.PathUnescape(r.Header.Get("X-Amz-Copy-Source"))
	_, source, copies := strings.Cut(source, "bucket/")
	v, found := s.current(key)
	if copies {
		v, found = s.current(source)
	}
	w.Header().Set("ETag", `"0"`)
	switch {
	case query.Has("versioning"):
		fmt.Fprintf(w, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", s.versioning)
	case query.Has("versions"):
		s.listVersions(w, query)
	case key == "":
		s.list(w, query)
	case r.Method == http.MethodDelete:
		s.delete(key, query.Get("versionId"))
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodPut && !copies && s.exceedsQuota(body), copies && s.exceedsQuota(v.data):
		w.WriteHeader(http.StatusForbidden)
		io.WriteString(w, "<Error><Code>QuotaExceeded</Code></Error>")
	case r.Method == http.MethodPut && !copies:
		s.add(key, version{data: body, entry: r.Header.Get("X-Amz-Meta-Entry"), time: time.Now()})
	case !found:
		w.WriteHeader(http.StatusNotFound)
		io.WriteString(w, "<Error><Code>NoSuchKey</Code></Error>")
	case copies:
		v.time = time.Now()
		s.add(key, v)
		io.WriteString(w, `<CopyObjectResult><ETag>"0"</ETag></CopyObjectResult>`)
	default:
		if s.versioning != Never {
			w.Header().Set("X-Amz-Version-Id", v.id)
		}
		w.Header().Set("Last-Modified", v.time.UTC().Format(http.TimeFormat))
		w.Header().Set("X-Amz-Meta-Entry", v.entry)
		w.Header().Set("Content-Length", fmt.Sprint(len(v.data)))
		w.Write(v.data)
	}
}

func (s *Store) current(key string) (v version, found bool) {
	if versions := s.objects[key]; len(versions) > 0 && !versions[0].isMarker {
		return versions[0], true
	}
	return version{}, false
}

func (s *Store) add(key string, v version) {
	v.id = nullID
	if s.versioning == Enabled {
		v.id = rand.Text()
	}
	s.delete(key, v.id)
	s.objects[key] = slices.Insert(s.objects[key], 0, v)
}

func (s *Store) delete(key, id string) {
	if id == "" && s.versioning != Never {
		s.add(key, version{isMarker: true, time: time.Now()})
		return
	}
	s.objects[key] = slices.DeleteFunc(s.objects[key], func(v version) bool { return v.id == id || id == "" })
	if len(s.objects[key]) == 0 {
		delete(s.objects, key)
	}
}

func (s *Store) exceedsQuota(more []byte) bool {
	if s.quota == 0 {
		return false
	}
	used := len(more)
	for _, versions := range s.objects {
		for _, v := range versions {
			used += len(v.data)
		}
	}
	return used > s.quota
}

type row struct {
	XMLName      xml.Name
	Key          string
	VersionID    string `xml:"VersionId,omitempty"`
	LastModified time.Time
	Size         int
}

func (s *Store) sortedKeys(prefix, after string) []string {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(s.objects)), func(key string) bool { return !strings.HasPrefix(key, prefix) || key <= after })
	slices.Sort(keys)
	return keys
}

func (s *Store) list(w io.Writer, query url.Values) {
	var rows []row
	for _, key := range s.sortedKeys(query.Get("prefix"), query.Get("start-after")) {
		if v, found := s.current(key); found {
			rows = append(rows, row{xml.Name{Local: "Contents"}, key, "", v.time.UTC(), len(v.data)})
		}
	}
	writeRows(w, "ListBucketResult", rows)
}

func (s *Store) listVersions(w io.Writer, query url.Values) {
	var rows []row
	for _, key := range s.sortedKeys(query.Get("prefix"), query.Get("key-marker")) {
		for _, v := range s.objects[key] {
			kind := "Version"
			if v.isMarker {
				kind = "DeleteMarker"
			}
			rows = append(rows, row{xml.Name{Local: kind}, key, v.id, v.time.UTC(), len(v.data)})
		}
	}
	writeRows(w, "ListVersionsResult", rows)
}

func writeRows(w io.Writer, name string, rows []row) {
	xml.NewEncoder(w).EncodeElement(struct{ Rows []row }{rows}, xml.StartElement{Name: xml.Name{Local: name}})
}

// Start serves an empty bucket, which has versioning, until the test ends.
func Start(t testing.TB) (*Store, bucket.Config) {
	s := &Store{objects: map[string][]version{}, versioning: Enabled}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	return s, bucket.Config{Endpoint: server.URL, Region: "here", Bucket: "bucket", AccessKey: "a", SecretKey: "b"}
}

// SetVersioning may be given Never only while the bucket is empty.
func (s *Store) SetVersioning(v Versioning) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.versioning = v
}

// SetLatency makes each request from now on take a time.
func (s *Store) SetLatency(d time.Duration) { s.latency.Store(int64(d)) }

// SetQuota has writes refused after which the bucket would hold more bytes than that, as Ceph does. 0 ends it.
func (s *Store) SetQuota(bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quota = bytes
}

// Keys returns those that start with a prefix, and that a read would find.
func (s *Store) Keys(prefix string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(s.sortedKeys(prefix, ""), func(key string) bool { return s.objects[key][0].isMarker })
}

// Versions returns the key of each version and delete marker under a prefix.
func (s *Store) Versions(prefix string) (keys []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range s.sortedKeys(prefix, "") {
		keys = append(keys, slices.Repeat([]string{key}, len(s.objects[key]))...)
	}
	return keys
}

// Write adds an object that was written some time ago.
func (s *Store) Write(key string, data []byte, age time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.add(key, version{data: data, time: time.Now().Add(-age)})
}

// Delete is a delete that names no version.
func (s *Store) Delete(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.delete(key, "")
}

// Damage flips a bit of an object.
func (s *Store) Damage(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.objects[key][0].data[0] ^= 1
}
