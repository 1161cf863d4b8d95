package buildcache

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

// A promise is of one version of a blob. The zero value is one that was forgotten.
type promise struct {
	info  *client.Info // nil if another process has made it
	epoch uint64       // at which the blob's path had that version
	made  time.Time
}

// promiseLine is how a promise passes between processes.
const promiseLine = "%q %d %d\n"

func (p *promise) print(out io.Writer, name string) {
	fmt.Fprintf(out, promiseLine, name, p.epoch, p.made.Unix())
}

// Promises are those that a server has made to Bazel. They outlast a Store, since the server may move to another process.
// They are kept in two generations, by the blob's path. The older is dropped whole.
type Promises struct {
	mu           sync.Mutex
	newer, older map[string]*promise
	newerSince   time.Time
	mirror       io.Writer // or nil
}

// NewPromises starts with the result of [Promises.Bytes]. It writes each change to mirror, unless that is nil.
func NewPromises(earlier []byte, mirror io.Writer) *Promises {
	ps := new(Promises)
	_, _ = ps.Write(earlier) // It never fails.
	ps.mirror = mirror
	return ps
}

// Write takes what other Promises have written to their mirror.
func (ps *Promises) Write(lines []byte) (int, error) {
	for line := range bytes.Lines(lines) {
		var name string
		var epoch uint64
		var made int64
		if _, err := fmt.Sscanf(string(line), promiseLine, &name, &epoch, &made); err == nil {
			ps.add(name, promise{epoch: epoch, made: time.Unix(made, 0)})
		}
	}
	return len(lines), nil
}

// Bytes lists all of them.
func (ps *Promises) Bytes() []byte {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	var lines bytes.Buffer
	for _, generation := range []map[string]*promise{ps.older, ps.newer} {
		for name, p := range generation {
			p.print(&lines, name)
		}
	}
	return lines.Bytes()
}

func (ps *Promises) add(name string, p promise) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if len(ps.newer) >= maxPromises || time.Since(ps.newerSince) > promiseLasts {
		ps.older = ps.newer
		ps.newer = map[string]*promise{}
		ps.newerSince = time.Now()
	}
	ps.newer[name] = &p
	if ps.mirror != nil {
		p.print(ps.mirror, name)
	}
}

func (ps *Promises) get(name string) (_ promise, found bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := cmp.Or(ps.newer[name], ps.older[name])
	if p == nil || time.Since(p.made) > promiseLasts {
		return promise{}, false
	}
	return *p, true
}

func (ps *Promises) forget(name string) {
	if _, found := ps.get(name); found {
		ps.add(name, promise{})
	}
}
