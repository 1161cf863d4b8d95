package bucket_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

// No request could be sent with these, which would pass for an outage.
func TestSettingsThatCannotWorkAreRefused(t *testing.T) {
	t.Parallel()
	_, good := memorys3.Start(t)
	for field, values := range map[string][]string{
		"bucket":        {"s3://team", "team/files", "team ", "team.", "ｔｅａｍ", "ab", "arn:aws:s3:::team", strings.Repeat("a", 64)},
		"access key":    {"a\nb", "\u200bab"},
		"secret key":    {"a\rb"},
		"session token": {"a\r\nb"},
		"region":        {"here\n", "US East (Ohio)", "a/b"},
		"prefix":        {strings.Repeat("a/", 500), "a\x00"},
		"endpoint":      {"http://127.0.0.1:99999", "http://127.0.0.1:0"},
	} {
		for _, value := range values {
			c := good
			*map[string]*string{
				"bucket": &c.Bucket, "access key": &c.AccessKey, "secret key": &c.SecretKey, "session token": &c.SessionToken,
				"region": &c.Region, "prefix": &c.Prefix, "endpoint": &c.Endpoint,
			}[field] = value
			if _, err := bucket.New(c); err == nil || !strings.Contains(err.Error(), field) {
				t.Errorf("the %s %.30q gives %v", field, value, err)
			}
		}
	}
}

func TestKeysFromAFileWithLineEndsWork(t *testing.T) {
	t.Parallel()
	onEachStore(t, func(t *testing.T, s *site) {
		for _, end := range []string{"\n", "\r", "\r\n", " "} {
			c := s.config
			c.AccessKey, c.SecretKey, c.SessionToken = c.AccessKey+end, c.SecretKey+end, end
			b, err := bucket.New(c)
			must(t, err)
			h, block := someBlock(10)
			must(t, b.Put(t.Context(), h, block, 0))
		}
	})
}

// The answer to a HEAD has no body. Amazon S3 then has its code in the status line, and others have it nowhere.
func TestAThrottledHeadIsNoOutage(t *testing.T) {
	t.Parallel()
	for _, phrase := range []string{"Slow Down", "Service Unavailable"} {
		t.Run(phrase, func(t *testing.T) {
			t.Parallel()
			var isThrottling atomic.Bool
			_, b := behind(t, func(w http.ResponseWriter, r *http.Request) bool {
				if !isThrottling.Load() {
					return false
				}
				if r.Method != http.MethodHead {
					return refuse(w, http.StatusServiceUnavailable, "SlowDown")
				}
				if conn, _, err := http.NewResponseController(w).Hijack(); err == nil {
					fmt.Fprintf(conn, "HTTP/1.1 503 %s\r\nConnection: close\r\n\r\n", phrase)
					conn.Close()
				}
				return true
			})
			h, block := someBlock(10)
			must(t, b.Put(t.Context(), h, block, 0))
			isThrottling.Store(true)
			if phrase == "Slow Down" {
				ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
				defer cancel()
				if _, err := b.Claim(ctx, h); !errors.Is(err, blockrpc.ErrBusy) {
					t.Error("while the store goes on refusing:", err)
				}
			}
			time.AfterFunc(8*time.Second, func() { isThrottling.Store(false) })
			if held, err := b.Claim(t.Context(), h); !held {
				t.Error(err)
			}
		})
	}
}

func TestErasingNeedsNoRightToReadTheBucketsSetting(t *testing.T) {
	t.Parallel()
	for _, mayList := range []bool{true, false} {
		store, b := behind(t, func(w http.ResponseWriter, r *http.Request) bool {
			query := r.URL.Query()
			return (query.Has("versioning") || query.Has("versions") && !mayList) && refuse(w, http.StatusForbidden, "AccessDenied")
		})
		h, block := someBlock(10)
		must(t, b.Put(t.Context(), h, block, 0))
		store.Delete("blocks/" + h.String())
		err := b.Erase(t.Context(), h)
		if mayList && (err != nil || len(store.Versions("blocks/")) > 0) {
			t.Errorf("%q is left: %v", store.Versions("blocks/"), err)
		}
		if !mayList && !strings.Contains(fmt.Sprint(err), "s3:ListBucketVersions") {
			t.Errorf("keys that cannot see the old version get %v", err)
		}
	}
}
