package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

const (
	toolchainNodes   = 5
	toolchainReaders = 200
	toolchainDirs    = 5
	toolchainFiles   = 50
	// Each reader reads a file this often.
	toolchainPace = 10 * time.Millisecond
)

// BenchmarkToolchain times saves in a tree that 200 clients keep reading under leases.
// Each round waits until no read reaches a node, and then makes one save. Meanwhile
// the same writer and another keep saving elsewhere.
//
//	go test ./client -run - -bench Toolchain -benchtime 5x
func BenchmarkToolchain(b *testing.B) {
	b.Run("all-answer", func(b *testing.B) { timeToolchainSaves(b, false) })
	b.Run("one-dead", func(b *testing.B) { timeToolchainSaves(b, true) })
}

func timeToolchainSaves(b *testing.B, oneDead bool) {
	c := startToolchain(b)
	var saves []time.Duration
	var sameWriter, bystander time.Duration
	var warmReads uint64
	for round := 0; b.Loop(); round++ {
		warmReads += c.awaitWarm()
		if oneDead {
			c.cable.cut(true)
		}
		stopWriter := c.saveElsewhere(c.writer, "/elsewhere/writer")
		stopBystander := c.saveElsewhere(c.bystander, "/elsewhere/bystander")
		saves = append(saves, c.save(c.writer, toolchainPath(0), fmt.Sprint("version ", round)))
		sameWriter = max(sameWriter, stopWriter())
		bystander = max(bystander, stopBystander())
		if oneDead {
			c.cable.cut(false)
		}
	}
	slices.Sort(saves)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(warmReads), "reads-with-no-message")
	b.ReportMetric(saves[len(saves)/2].Seconds()*1000, "ms/median-save")
	b.ReportMetric(slices.Max(saves).Seconds()*1000, "ms/slowest-save")
	b.ReportMetric(sameWriter.Seconds()*1000, "ms/slowest-elsewhere-by-writer")
	b.ReportMetric(bystander.Seconds()*1000, "ms/slowest-elsewhere-by-another")
}

type toolchain struct {
	b                 *testing.B
	cluster           *inproc.Cluster
	writer, bystander *client.Client
	readers           []*client.Client
	cable             cable // the first reader's
}

func toolchainPath(file int) string {
	return fmt.Sprintf("/toolchain/dir%d/file%d", file%toolchainDirs, file)
}

func startToolchain(b *testing.B) *toolchain {
	c := &toolchain{b: b, cluster: inproc.Start(b, toolchainNodes, "writer", "bystander")}
	c.writer = c.cluster.Client("writer")
	c.bystander = c.cluster.Client("bystander")
	dirs := []client.Change{client.Mkdir("/toolchain", none), client.Mkdir("/elsewhere", none)}
	for dir := range toolchainDirs {
		dirs = append(dirs, client.Mkdir(fmt.Sprint("/toolchain/dir", dir), none))
	}
	if _, err := c.writer.Apply(b.Context(), dirs...); err != nil {
		b.Fatal(err)
	}
	for file := range toolchainFiles {
		c.save(c.writer, toolchainPath(file), fmt.Sprintf("%2000d", file))
	}
	var names []string
	for i := range toolchainReaders {
		names = append(names, fmt.Sprint("reader", i))
	}
	c.cluster.Enrol(names...)
	for _, name := range names {
		c.startReader(name)
	}
	return c
}

func (c *toolchain) startReader(name string) {
	options := client.Options{Home: c.cluster.Home(name), CacheBytes: -1}
	if len(c.readers) == 0 {
		options.Dial = c.cable.dial
	}
	ctx := c.b.Context()
	reader, err := client.Open(ctx, options)
	if err != nil {
		c.b.Fatal(err)
	}
	c.readers = append(c.readers, reader)
	var reading sync.WaitGroup
	reading.Go(func() {
		for tick := time.Tick(toolchainPace); ctx.Err() == nil; <-tick {
			_, _, err := reader.ReadFile(ctx, toolchainPath(rand.N(toolchainFiles)))
			if err != nil && ctx.Err() == nil {
				c.b.Error(err)
			}
		}
	})
	c.b.Cleanup(func() {
		reading.Wait()
		ctx, cancel := context.WithTimeout(context.Background(), format.LeaseTerm)
		defer cancel()
		reader.Close(ctx)
	})
}

func (c *toolchain) save(by *client.Client, path, text string) time.Duration {
	began := time.Now()
	if _, err := by.WriteFile(c.b.Context(), path, []byte(text)); err != nil {
		c.b.Error(err)
	}
	return time.Since(began)
}

// counts returns how many reads the readers have made, and how many have reached nodes.
func (c *toolchain) counts() (made, sent uint64) {
	for _, reader := range c.readers {
		made += reader.Status().Reads
	}
	for node := range toolchainNodes {
		sent += c.cluster.Stats(node).Frontend.Reads
	}
	return made, sent
}

// awaitWarm waits for a second in which every reader has a lease and no read reaches
// a node. It returns the number of reads in that second.
func (c *toolchain) awaitWarm() uint64 {
	unleased := func(reader *client.Client) bool { return reader.Status().Leases == 0 }
	for range 60 {
		madeBefore, sentBefore := c.counts()
		time.Sleep(time.Second + rand.N(format.LeaseTerm/2)) // so that saves fall anywhere between renewals
		made, sent := c.counts()
		if sent == sentBefore && !slices.ContainsFunc(c.readers, unleased) {
			return made - madeBefore
		}
	}
	c.b.Fatal("reads keep reaching the nodes")
	return 0
}

// saveElsewhere keeps saving a file until stop is called, which returns the longest wait.
func (c *toolchain) saveElsewhere(by *client.Client, path string) (stop func() time.Duration) {
	stopped := make(chan struct{})
	var slowest time.Duration
	var saving sync.WaitGroup
	saving.Go(func() {
		for {
			slowest = max(slowest, c.save(by, path, "text"))
			select {
			case <-stopped:
				return
			case <-time.After(toolchainPace):
			}
		}
	})
	return func() time.Duration {
		close(stopped)
		saving.Wait()
		return slowest
	}
}
