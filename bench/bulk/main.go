// Bulk imports many files into a cluster of "forkguard dev up", as alice, and then removes them.
// With -colleague, bob reads and saves all the while, and his waits are printed for each step.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"path/filepath"
	"slices"
	"time"

	"forkguard.dev/forkguard/client"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

const perDir, inFlight = 500, 8

var ctx = context.Background()

func main() {
	files := flag.Int("files", 1_000_000, "how many files, all empty")
	colleague := flag.Bool("colleague", false, "have bob work meanwhile")
	keep := flag.Bool("keep", false, "do not remove the files")
	flag.Parse()
	if flag.NArg() != 1 {
		log.Fatal("usage: bulk [flags] CLUSTER_DIR")
	}
	open := func(user string) *client.Client {
		return fx.Must(client.Open(ctx, client.Options{Home: filepath.Join(flag.Arg(0), "users", user)}))
	}
	alice := open("alice")
	defer alice.Close(ctx)
	var bob *client.Client
	if *colleague {
		bob = open("bob")
		defer bob.Close(ctx)
		defer open("carol").Close(ctx) // who vouches
	}
	root := fmt.Sprint("/bulk", time.Now().Unix())
	step("resting", bob, func() { time.Sleep(11 * time.Second) })
	step(fmt.Sprint("importing ", *files), bob, func() { importFiles(alice, root, *files) })
	if !*keep {
		step("removing, and 5 s for the checkpoint", bob, func() {
			fx.Must(alice.Apply(ctx, client.RemoveAll(root)))
			time.Sleep(5 * time.Second)
		})
	}
}

func importFiles(c *client.Client, root string, files int) {
	fx.Must(c.Apply(ctx, client.Mkdir(root, client.Attr{})))
	pending := make(chan *client.Pending, inFlight)
	go func() {
		defer close(pending)
		for first := 0; first < files; first += perDir {
			dir := fmt.Sprint(root, "/", first)
			changes := []client.Change{client.Mkdir(dir, client.Attr{})}
			for i := range min(perDir, files-first) {
				changes = append(changes, client.Write(fmt.Sprint(dir, "/f", i), nil, client.Attr{}))
			}
			pending <- fx.Must(c.Submit(ctx, changes...))
		}
	}()
	for p := range pending {
		fx.Must(p.Wait(ctx))
	}
}

// step times some work, beside that of a colleague, who may be nil.
func step(name string, colleague *client.Client, work func()) {
	began := time.Now()
	working, done := context.WithCancel(ctx)
	go func() { work(); done() }()
	var reads, saves []time.Duration
	for ; colleague != nil && working.Err() == nil; time.Sleep(5 * time.Millisecond) {
		start := time.Now()
		fx.Must(colleague.WriteFile(ctx, "/note", []byte(start.String())))
		saved := time.Now()
		fx.Must(colleague.Stat(ctx, "/note"))
		saves = append(saves, saved.Sub(start))
		reads = append(reads, time.Since(saved))
	}
	<-working.Done()
	fmt.Printf("%s: %.1f s\n", name, time.Since(began).Seconds())
	if len(reads) > 0 {
		fmt.Printf("  bob's p99 of %d: read %v, save %v\n", len(reads), p99(reads), p99(saves))
	}
}

func p99(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)*99/100].Round(100 * time.Microsecond)
}
