package bucket_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

// A site is a new bucket with no versioning yet, behind a gateway that remembers each delete.
type site struct {
	*bucket.Bucket
	t             *testing.T
	name          string
	config        bucket.Config
	owner         *minio.Client // which goes round the gateway
	setVersioning func(memorys3.Versioning)
	store         http.Handler

	mu       sync.Mutex
	deletes  []*http.Request
	withhold func(*http.Request) (status int) // if not 0, the store does not get the request yet; if negative, there is no answer
}

// onEachStore runs a test in memory, and on the store that FORKGUARD_TEST_S3 names.
func onEachStore(t *testing.T, test func(*testing.T, *site)) {
	t.Run("memory", func(t *testing.T) {
		store, config := memorys3.Start(t)
		store.SetVersioning(memorys3.Never)
		s := newSite(t, config)
		s.setVersioning = store.SetVersioning
		test(t, s)
	})
	t.Run("real", func(t *testing.T) {
		u, err := url.Parse(os.Getenv("FORKGUARD_TEST_S3"))
		if must(t, err); u.Host == "" {
			skip.Loudly(t, "S3", "there is no store. Run: .ci/ceph go test ./internal/server/blocks/bucket")
		}
		config := bucket.Config{Endpoint: "http://" + u.Host, Bucket: strings.ToLower(rand.Text()), AccessKey: u.User.Username()}
		config.SecretKey, _ = u.User.Password()
		s := newSite(t, config)
		must(t, s.owner.MakeBucket(t.Context(), s.name, minio.MakeBucketOptions{}))
		s.setVersioning = func(v memorys3.Versioning) {
			must(t, s.owner.SetBucketVersioning(t.Context(), s.name, minio.BucketVersioningConfiguration{Status: string(v)}))
		}
		test(t, s)
	})
}

func newSite(t *testing.T, config bucket.Config) *site {
	target, err := url.Parse(config.Endpoint)
	must(t, err)
	s := &site{t: t, name: config.Bucket, store: httputil.NewSingleHostReverseProxy(target)}
	s.owner, err = minio.New(target.Host, &minio.Options{Creds: credentials.NewStaticV4(config.AccessKey, config.SecretKey, ""), Region: config.Region})
	must(t, err)
	gateway := httptest.NewServer(s)
	t.Cleanup(gateway.Close)
	config.Endpoint = gateway.URL
	s.config = config
	s.Bucket, err = bucket.New(config)
	must(t, err)
	return s
}

func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	if r.Method == http.MethodDelete {
		s.deletes = append(s.deletes, r.Clone(context.Background()))
	}
	withhold := s.withhold
	s.mu.Unlock()
	status := 0
	if withhold != nil {
		status = withhold(r)
	}
	switch {
	case status < 0:
		panic(http.ErrAbortHandler)
	case status > 0:
		w.WriteHeader(status)
	default:
		s.store.ServeHTTP(w, r)
	}
}

func (s *site) setWithhold(withhold func(*http.Request) int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.withhold = withhold
}

// replayDeletes sends the store every delete so far, byte for byte.
func (s *site) replayDeletes() {
	s.t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.deletes {
		answer := httptest.NewRecorder()
		r.Body = io.NopCloser(strings.NewReader(""))
		if s.store.ServeHTTP(answer, r); answer.Code != http.StatusNoContent {
			s.t.Fatalf("the repeat of %s has status %d", r.URL, answer.Code)
		}
	}
}

func deletesBlock(r *http.Request) bool {
	return r.Method == http.MethodDelete && strings.Contains(r.URL.Path, "/blocks/")
}

// versions returns the key of each version and delete marker under a prefix, but for the markers of suspended versioning.
func (s *site) versions(prefix string) (keys []string) {
	for v := range s.owner.ListObjectsIter(s.t.Context(), s.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: true}) {
		if must(s.t, v.Err); !v.IsDeleteMarker || v.VersionID != "null" {
			keys = append(keys, v.Key)
		}
	}
	return keys
}

func (s *site) wantVersions(prefix string, count int) {
	s.t.Helper()
	if keys := s.versions(prefix); len(keys) != count {
		s.t.Errorf("want %d versions under %q, got %d: %.3000s", count, prefix, len(keys), strings.Join(keys, " "))
	}
}

func (s *site) write(key string, data []byte) {
	s.t.Helper()
	_, err := s.owner.PutObject(s.t.Context(), s.name, key, bytes.NewReader(data), int64(len(data)), minio.PutObjectOptions{DisableContentSha256: true})
	must(s.t, err)
}

func (s *site) deletePlainly(key string) {
	s.t.Helper()
	must(s.t, s.owner.RemoveObject(s.t.Context(), s.name, key, minio.RemoveObjectOptions{}))
}
