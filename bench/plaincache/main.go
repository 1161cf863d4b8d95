// Plaincache is a GOCACHEPROG that keeps entries on any HTTP server, and verifies nothing.
// It shares its local half with 'forkguard cache go', so the two differ only in the remote cache.
//
//	GOCACHEPROG="plaincache URL FOLDER" go build
package main

import (
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"os"
	"time"

	"forkguard.dev/forkguard/internal/access/buildcache"
	"forkguard.dev/forkguard/internal/access/buildcache/gocache"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: plaincache URL FOLDER")
	}
	store := httpStore{os.Args[1], &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}}
	disk := gocache.Disk(os.Args[2])
	backend := &gocache.Backend{Patience: time.Minute, Warn: func(err error) { log.Print(err) }}
	backend.Run = func(in io.Reader, out io.Writer) error {
		gocache.ServeBackend(context.Background(), in, out, disk, store)
		return nil
	}
	if err := gocache.Serve(os.Stdin, os.Stdout, disk, backend); err != nil {
		log.Fatal(err)
	}
}

type httpStore struct {
	url    string
	client *http.Client
}

func (s httpStore) send(ctx context.Context, method, key string, body io.Reader) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, s.url+"/"+key, body)
	if err != nil {
		return nil, err
	}
	return s.client.Do(request)
}

func (s httpStore) Get(ctx context.Context, key string, found func(buildcache.Entry) io.Writer) error {
	response, err := s.send(ctx, http.MethodGet, key, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		io.Copy(io.Discard, response.Body) // which keeps the connection
		return errors.New(response.Status)
	}
	_, err = io.Copy(found(buildcache.Entry{Size: response.ContentLength, Written: time.Now()}), response.Body)
	return err
}

func (s httpStore) Put(ctx context.Context, key string, r io.Reader) error {
	response, err := s.send(ctx, http.MethodPut, key, r)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (httpStore) Wants(context.Context, string) bool { return false }
func (httpStore) Silent() bool                       { return false }

func (httpStore) Admit(context.Context) error { return nil }
