package bench

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/lab/cluster"
)

// A profiler writes load.pprof, and nodeN.pprof for each local node, and the
// same for what they allocate.
type profiler struct {
	dir     string
	cluster *cluster.Cluster
	err     error
}

func (p *profiler) start(length time.Duration) (end func()) {
	var g errgroup.Group
	ended := make(chan struct{})
	memory := func(w io.Writer) error { return pprof.Lookup("allocs").WriteTo(w, 0) }
	g.Go(func() error {
		err := p.save("load-memory-before", memory)
		<-ended
		runtime.GC() // the profile is as of the last collection
		return cmp.Or(err, p.save("load-memory", memory))
	})
	g.Go(func() error {
		return p.save("load", func(w io.Writer) error {
			defer pprof.StopCPUProfile()
			err := pprof.StartCPUProfile(w)
			<-ended
			return err
		})
	})
	for n := 0; p.cluster != nil && n < p.cluster.Nodes(); n++ {
		g.Go(func() error {
			return p.save(fmt.Sprint("node", n), func(w io.Writer) error { return p.fetch(w, "profile", n, length) })
		})
		g.Go(func() error {
			return p.save(fmt.Sprint("node", n, "-memory"), func(w io.Writer) error { return p.fetch(w, "allocs", n, length) })
		})
	}
	return func() {
		close(ended)
		if err := g.Wait(); err != nil {
			p.err = fmt.Errorf("a profile is missing: %w", err)
		}
	}
}

func (p *profiler) save(name string, write func(io.Writer) error) error {
	if err := os.MkdirAll(p.dir, 0o777); err != nil {
		return err
	}
	f, err := os.Create(filepath.Join(p.dir, name+".pprof"))
	if err != nil {
		return err
	}
	err = write(f)
	return cmp.Or(err, f.Close())
}

func (p *profiler) fetch(w io.Writer, kind string, node int, length time.Duration) error {
	page := fmt.Sprintf("/debug/pprof/%s?seconds=%.0f", kind, max(1, length.Seconds()))
	return fetchPage(w, p.cluster, node, page, length+30*time.Second)
}

// fetchPage copies one from the port on which a node serves its metrics and profiles.
func fetchPage(w io.Writer, c *cluster.Cluster, node int, page string, timeout time.Duration) error {
	addr, err := os.ReadFile(c.NodePath(node, "pprof"))
	if err != nil {
		return err
	}
	web := http.Client{Timeout: timeout}
	reply, err := web.Get("http://" + strings.TrimSpace(string(addr)) + page)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("node %d: %s", node, reply.Status)
	}
	_, err = io.Copy(w, reply.Body)
	return err
}
