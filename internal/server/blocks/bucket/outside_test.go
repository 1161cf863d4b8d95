package bucket_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// behind puts a gateway before a store in memory. It reports whether it has answered a request itself.
func behind(t *testing.T, gateway func(http.ResponseWriter, *http.Request) bool) (*memorys3.Store, *bucket.Bucket) {
	store, config := memorys3.Start(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !gateway(w, r) {
			store.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	config.Endpoint = server.URL
	config.SessionToken = "token"
	b, err := bucket.New(config)
	must(t, err)
	return store, b
}

func refuse(w http.ResponseWriter, status int, code string) bool {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	return true
}

func someBlock(size int) (format.Hash, []byte) {
	data := make([]byte, size)
	rand.Read(data)
	return format.BlockHash(data), data
}

type localTrash map[format.Hash][]byte

func (t localTrash) Has(h format.Hash) bool { return t[h] != nil }

func (t localTrash) Add(h format.Hash, block []byte) error {
	t[h] = block
	return nil
}

func (t localTrash) Remove(_ context.Context, h format.Hash) error {
	delete(t, h)
	return nil
}

func sweepAll(b *bucket.Bucket, trash localTrash) bucket.Sweep {
	return bucket.Sweep{
		Bucket: b, Live: func(format.Hash) bool { return false }, Freed: func(format.Hash) {},
		UnusedSince: time.Now(), LocalTrash: trash,
	}
}

func TestEveryKindOfFullStoreIsSwept(t *testing.T) {
	t.Parallel()
	for code, status := range map[string]int{"QuotaExceeded": 403, "XMinioAdminBucketQuotaExceeded": 400, "XMinioStorageFull": 507, "Other": 507} {
		var isFull atomic.Bool
		store, b := behind(t, func(w http.ResponseWriter, r *http.Request) bool {
			return isFull.Load() && r.Method == http.MethodPut && refuse(w, status, code)
		})
		h, block := someBlock(10)
		must(t, b.Put(t.Context(), h, block, 0))
		isFull.Store(true)
		if err := b.Put(t.Context(), h, block, 0); !errors.Is(err, blockrpc.ErrFull) {
			t.Errorf("%s: a put gives %v", code, err)
		}
		if err := sweepAll(b, localTrash{}).Run(t.Context(), h[0]); err != nil || len(store.Keys("blocks/")) > 0 {
			t.Errorf("%s: the sweep has freed nothing: %v", code, err)
		}
	}
}

// No upload ends within the time after which a silent store is down.
func TestASlowLinkIsNoOutage(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	link := rate.NewLimiter(40e6/8, 64<<10)
	_, b := behind(t, func(_ http.ResponseWriter, r *http.Request) bool {
		var body bytes.Buffer
		for {
			n, err := io.CopyN(&body, r.Body, 32<<10)
			if link.WaitN(r.Context(), int(n)) != nil || err != nil {
				r.Body = io.NopCloser(&body)
				return err != io.EOF
			}
		}
	})
	var uploads errgroup.Group
	for range 16 {
		h, block := someBlock(4 << 20)
		uploads.Go(func() error { return b.Put(t.Context(), h, block, 0) })
	}
	must(t, uploads.Wait())
}

func TestThrottlingIsNoOutage(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	var refusals atomic.Int64
	_, b := behind(t, func(w http.ResponseWriter, _ *http.Request) bool {
		return refusals.Add(-1) >= 0 && refuse(w, http.StatusServiceUnavailable, "SlowDown")
	})
	h, block := someBlock(10)
	refusals.Store(10)
	must(t, b.Put(t.Context(), h, block, 0))
	refusals.Store(5)
	if held, err := b.Claim(t.Context(), h); !held {
		t.Error("a question about the block:", err)
	}
	refusals.Store(1 << 30)
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if err := b.Put(ctx, h, block, 0); !errors.Is(err, blockrpc.ErrBusy) {
		t.Error("when the store goes on refusing:", err)
	}
}

func TestAGatewayWithNoStoreBehindItIsAnOutage(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	_, b := behind(t, func(w http.ResponseWriter, _ *http.Request) bool { return refuse(w, 503, "ServiceUnavailable") })
	h, block := someBlock(10)
	if err := b.Put(t.Context(), h, block, 0); !errors.Is(err, blockrpc.ErrBackend) {
		t.Error(err)
	}
}

func TestTheCheckFailsUnlessWaitingCouldHelp(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for code, test := range map[string]struct {
		status int
		want   error
	}{
		"AuthorizationHeaderMalformed": {400, bucket.ErrRefused},
		"PermanentRedirect":            {301, bucket.ErrRefused},
		"InvalidAccessKeyId":           {403, bucket.ErrKeys},
		"ExpiredToken":                 {400, bucket.ErrKeys},
		"NoSuchBucket":                 {404, bucket.ErrNoBucket},
		"RequestTimeout":               {400, nil},
		"TooManyRequests":              {429, nil},
		"SlowDown":                     {503, nil},
	} {
		_, b := behind(t, func(w http.ResponseWriter, _ *http.Request) bool { return refuse(w, test.status, code) })
		if err := b.Check(t.Context()); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", code, err, test.want)
		}
	}

	unknown := httptest.NewUnstartedServer(http.NotFoundHandler())
	unknown.Config.ErrorLog = log.New(io.Discard, "", 0)
	unknown.StartTLS()
	defer unknown.Close()
	_, config := memorys3.Start(t)
	for endpoint, want := range map[string]error{
		unknown.URL: bucket.ErrCertificate,
		strings.Replace(config.Endpoint, "http", "https", 1): bucket.ErrRefused,
		config.Endpoint + "/":                                nil,
	} {
		config.Endpoint = endpoint
		b, err := bucket.New(config)
		must(t, err)
		if err := b.Check(t.Context()); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", endpoint, err, want)
		}
	}
}

func TestAnEndpointWithAPathIsRefused(t *testing.T) {
	if _, err := bucket.New(bucket.Config{Endpoint: "http://127.0.0.1:1/s3", Bucket: "bucket"}); err == nil {
		t.Error("the path would be dropped")
	}
}

func TestTemporaryKeysComeWithTheirToken(t *testing.T) {
	_, b := behind(t, func(w http.ResponseWriter, r *http.Request) bool {
		return r.Header.Get("X-Amz-Security-Token") != "token" && refuse(w, http.StatusForbidden, "InvalidAccessKeyId")
	})
	h, block := someBlock(10)
	must(t, b.Put(t.Context(), h, block, 0))
	must(t, sweepAll(b, nil).Run(t.Context(), h[0]))
}

func TestABlockThatComesInChunksIsRead(t *testing.T) {
	h, block := someBlock(100_000)
	_, b := behind(t, func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		w.(http.Flusher).Flush()
		w.Write(block)
		return true
	})
	_, err := b.Get(t.Context(), h)
	must(t, err)
}

func TestAnEmptiedObjectIsNoBlock(t *testing.T) {
	_, b := behind(t, func(http.ResponseWriter, *http.Request) bool { return false })
	h, _ := someBlock(10)
	must(t, b.Put(t.Context(), h, nil, 0))
	for name, ask := range map[string]func(context.Context, format.Hash) (bool, error){"Has": b.Has, "Claim": b.Claim} {
		if held, err := ask(t.Context(), h); held || err != nil {
			t.Errorf("%s gives %v, %v", name, held, err)
		}
	}
	must(t, b.Blocks(t.Context(), func(format.Hash) { t.Error("it is listed") }))
}

func TestErasingLeavesNoOldVersion(t *testing.T) {
	h, _ := someBlock(10)
	var erased, isDenied atomic.Bool
	_, b := behind(t, func(w http.ResponseWriter, r *http.Request) bool {
		switch query := r.URL.Query(); {
		case query.Has("versioning"):
			io.WriteString(w, "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")
		case query.Has("versions"):
			fmt.Fprintf(w, "<ListVersionsResult><Version><Key>%s</Key><VersionId>old</VersionId></Version></ListVersionsResult>", query.Get("prefix"))
		case query.Has("versionId") && isDenied.Load():
			refuse(w, http.StatusForbidden, "AccessDenied")
		case query.Get("versionId") == "old" && strings.HasSuffix(r.URL.Path, "blocks/"+h.String()):
			erased.Store(r.Method == http.MethodDelete)
			return false
		default:
			return false
		}
		return true
	})
	must(t, b.Erase(t.Context(), h))
	if !erased.Load() {
		t.Error("the old version is still there")
	}
	isDenied.Store(true)
	if b.Erase(t.Context(), h) == nil {
		t.Error("a version that may not be deleted counts as erased")
	}
}
