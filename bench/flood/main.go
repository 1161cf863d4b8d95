// Flood saves small files into a cluster of "forkguard dev up" as fast as it can, as bob, in every other
// slice of time. It prints how many it saved a second. internal/lab/cluster/flood.sh times the others meanwhile.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/client"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

const threads, slice = 128, 4 * time.Second

func main() {
	rounds := flag.Int("rounds", 4, "how often to rest and then flood")
	flag.Parse()
	if flag.NArg() != 1 {
		log.Fatal("usage: flood [flags] CLUSTER_DIR")
	}
	ctx, end := context.Background(), time.Now()
	bob := fx.Must(client.Open(ctx, client.Options{Home: filepath.Join(flag.Arg(0), "users", "bob"), NoLeases: true}))
	defer bob.Close(ctx)
	fx.Must(bob.Apply(ctx, client.Mkdir("/flood", client.Attr{})))
	var saved atomic.Int64
	for range *rounds {
		time.Sleep(time.Until(end.Add(slice)))
		end = end.Add(2 * slice)
		var all sync.WaitGroup
		for range threads {
			all.Go(func() {
				for data := make([]byte, 1<<10); time.Now().Before(end); {
					rand.Read(data)
					fx.Must(bob.WriteFile(ctx, fmt.Sprint("/flood/", saved.Add(1)), data))
				}
			})
		}
		all.Wait()
	}
	fmt.Printf("%.0f saves a second\n", float64(saved.Load())/slice.Seconds()/float64(*rounds))
}
