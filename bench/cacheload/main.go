// Cacheload stores entries in a build cache that speaks Bazel's HTTP protocol, or fetches and checks them, and prints the rate.
// The same seed gives the same entries. Their sizes are spread evenly on a logarithmic scale.
package main

import (
	"bytes"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

type entry struct {
	url  string
	data []byte
}

func main() {
	count := flag.Int("entries", 10_000, "how many")
	callers := flag.Int("callers", 16, "requests at once")
	least := flag.Float64("least", 200, "the size of the smallest entry")
	most := flag.Float64("most", 16<<10, "the size of the largest entry")
	seed := flag.Uint("seed", 1, "chooses the entries")
	flag.Parse()
	if flag.NArg() != 2 {
		log.Fatal("usage: cacheload [flags] PUT|GET URL")
	}
	source := rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, *seed)))
	entries := make(chan entry, *count)
	for range *count {
		data := make([]byte, int(*least*math.Pow(*most / *least, rand.New(source).Float64())))
		source.Read(data)
		entries <- entry{fmt.Sprintf("%s/cas/%x", flag.Arg(1), sha256.Sum256(data)), data}
	}
	close(entries)

	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: *callers}}
	began := time.Now()
	var group errgroup.Group
	for range *callers {
		group.Go(func() error {
			for e := range entries {
				if err := e.request(client, flag.Arg(0)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%.0f\n", float64(*count)/time.Since(began).Seconds())
}

func (e entry) request(client *http.Client, method string) error {
	var body io.Reader
	if method == http.MethodPut {
		body = bytes.NewReader(e.data)
	}
	request, err := http.NewRequest(method, e.url, body)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && (response.StatusCode > http.StatusCreated || method == http.MethodGet && !bytes.Equal(answer, e.data)) {
		err = fmt.Errorf("%s %s: %s, with %d bytes", method, e.url, response.Status, len(answer))
	}
	return err
}
