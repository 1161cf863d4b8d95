// Flood saves small files from each of some homes as fast as it can, in every other slice of time. It prints how
// many they saved a second. internal/lab/cluster/flood.sh times the others meanwhile.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/client"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

const threads, slice = 128, 4 * time.Second

var (
	rounds = flag.Int("rounds", 4, "how often to rest and then flood")
	files  = flag.Int("files", 1, "in each update")
)

func main() {
	flag.Parse()
	if flag.NArg() == 0 {
		log.Fatal("usage: flood [flags] HOME...")
	}
	start := time.Now()
	rates := make([]int, flag.NArg())
	var flooders sync.WaitGroup
	for i, home := range flag.Args() {
		flooders.Go(func() { rates[i] = flood(home, fmt.Sprint("/flood", i), start) })
	}
	flooders.Wait()
	sum := 0
	for _, rate := range rates {
		sum += rate
	}
	fmt.Printf("%d files a second, %d to %d each\n", sum, slices.Min(rates), slices.Max(rates))
}

// flood returns the files that it saved in a second of flooding.
func flood(home, dir string, start time.Time) int {
	ctx, end := context.Background(), start
	c := fx.Must(client.Open(ctx, client.Options{Home: home, NoLeases: true, NeverShed: true}))
	defer c.Close(ctx)
	fx.Must(c.Apply(ctx, client.Mkdir(dir, client.Attr{})))
	var named, saved atomic.Int64
	for range *rounds {
		time.Sleep(time.Until(end.Add(slice)))
		end = end.Add(2 * slice)
		var all sync.WaitGroup
		for range max(threads / *files, 8) {
			all.Go(func() {
				for time.Now().Before(end) {
					save(ctx, c, dir, &named)
					if time.Now().Before(end) {
						saved.Add(int64(*files))
					}
				}
			})
		}
		all.Wait()
	}
	return int(float64(saved.Load()) / slice.Seconds() / float64(*rounds))
}

// save makes one update, of files of 1 KB or of many empty ones.
func save(ctx context.Context, c *client.Client, dir string, named *atomic.Int64) {
	if *files == 1 {
		data := make([]byte, 1<<10)
		rand.Read(data)
		fx.Must(c.WriteFile(ctx, fmt.Sprint(dir, "/", named.Add(1)), data))
		return
	}
	changes := make([]client.Change, *files)
	for i := range changes {
		changes[i] = client.Write(fmt.Sprint(dir, "/", named.Add(1)), nil, client.Attr{})
	}
	fx.Must(c.Apply(ctx, changes...))
}
