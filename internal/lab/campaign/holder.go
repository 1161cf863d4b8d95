package campaign

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/history"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

// A holder is a client process whose traffic suits leases. It reads two folders that
// all holders read, reads and writes one of its own, and saves under locks and
// exclusive leases. Each byte of leasedDir's lock guards one folder.
const (
	holderCount = 3
	leasedDir   = "/leased"
)

var readMostlyFolders = numbered(leasedDir+"/read-mostly", 2)

func privateFolder(holder int) string { return fmt.Sprint(leasedDir, "/private", holder) }
func ownedFolder(holder int) string   { return fmt.Sprint(leasedDir, "/owned", holder) }
func guardedFolder(b uint64) string   { return fmt.Sprint(leasedDir, "/guarded", b) }

// The orders that a holder takes, one to a line.
const (
	orderCut     = "cut"     // nothing crosses its sockets
	orderDeafen  = "deafen"  // it can send, and hears nothing
	orderMute    = "mute"    // it hears, and nothing that it sends arrives
	orderLag     = "lag"     // all that it hears is late
	orderSuspend = "suspend" // it is cut off and stops, and its clock jumps
	orderHeal    = "heal"
	orderRest    = "rest" // it makes no call, and keeps what it holds
	orderWork    = "work"
)

// lag is more than the margin of a term, and less than a client waits for a silent node.
const lag = 400 * time.Millisecond

// A holderLine is a step of a holder's record, with its client's counts so far.
type holderLine struct {
	Op                 history.Op
	Reads, LeasedReads uint64
}

type holder struct {
	*actor
	number     int
	deaf, mute atomic.Bool
	resting    atomic.Bool
	lagging    atomic.Bool
	slept      atomic.Int64 // how far its calendar is ahead
}

// Holder works until its orders end, and writes its record to out as it goes.
func Holder(ctx context.Context, home string, number int, seed uint64, orders io.Reader, out io.Writer) error {
	h := &holder{number: number}
	clock := func() time.Time { return time.Now().Add(time.Duration(h.slept.Load())) }
	c, err := client.Open(ctx, client.Options{Home: home, Dial: h.dial, Clock: clock})
	if err != nil {
		return err
	}
	var mu sync.Mutex
	lines := json.NewEncoder(out)
	h.actor = &actor{Client: c, name: filepath.Base(home), record: func(op history.Op) {
		status := c.Status()
		mu.Lock()
		defer mu.Unlock()
		lines.Encode(holderLine{op, status.Reads, status.LeasedReads})
	}}
	busy, stop := context.WithCancel(ctx)
	defer stop()
	var running sync.WaitGroup
	for i, thread := range []func(context.Context, *worker){h.read, h.write, h.takeLocks, h.takeLeases} {
		running.Go(func() { thread(busy, folderWorker(h.actor, seed+uint64(i), privateFolder(number))) })
	}
	if err := h.obey(orders); err != nil {
		return err
	}
	stop()
	running.Wait()
	// The last save settles every update before it.
	within(patience, folderWorker(h.actor, seed, privateFolder(number)).save)
	return within(patience, c.Close)
}

// folderWorker is a sharedWorker that stays in one folder.
func folderWorker(a *actor, seed uint64, folder string) *worker {
	w := sharedWorker(a, seed, "")
	w.folder = func(*worker, bool) string { return folder }
	return w
}

// think waits for a random time with the given mean, and reports false if ctx ends.
func (w *worker) think(ctx context.Context, mean time.Duration) bool {
	return sleep(ctx, time.Duration(w.rand.Int64N(int64(2*mean))))
}

// pace is think that also waits for as long as the holder rests.
func (h *holder) pace(ctx context.Context, w *worker, mean time.Duration) bool {
	for w.think(ctx, mean) {
		if !h.resting.Load() {
			return true
		}
	}
	return false
}

// read gives up soon, so that it keeps trying its cache while it is cut off.
func (h *holder) read(ctx context.Context, w *worker) {
	folders := append([]string{privateFolder(h.number)}, readMostlyFolders...)
	w.folder = func(w *worker, _ bool) string { return folders[w.rand.IntN(len(folders))] }
	for h.pace(ctx, w, 8*time.Millisecond) {
		within(200*time.Millisecond, w.browse)
	}
}

func (h *holder) write(ctx context.Context, w *worker) {
	for h.pace(ctx, w, 200*time.Millisecond) {
		within(patience, w.step)
	}
}

// takeLocks mostly takes its own byte, and otherwise contends for the others'.
func (h *holder) takeLocks(ctx context.Context, w *worker) {
	for ctx.Err() == nil {
		r := history.Range{Start: uint64(h.number), End: uint64(h.number) + 1, Exclusive: true}
		if w.rand.IntN(3) == 0 {
			r.Start = w.rand.Uint64N(holderCount)
			r.End = r.Start + 1 + w.rand.Uint64N(2)
			r.Exclusive = w.rand.IntN(2) == 0
		}
		h.serveTenure(ctx, w, guardedFolder(r.Start), 8, func(ctx context.Context) (*tenure, error) { return h.lock(ctx, leasedDir, r) })
	}
}

func (h *holder) takeLeases(ctx context.Context, w *worker) {
	for ctx.Err() == nil {
		folder := ownedFolder(h.number)
		if w.rand.IntN(10) == 0 {
			folder = ownedFolder(w.rand.IntN(holderCount))
		}
		h.serveTenure(ctx, w, folder, 30, func(ctx context.Context) (*tenure, error) { return h.own(ctx, folder) })
	}
}

// serveTenure takes a hold if it can soon, and works under it for some steps.
func (h *holder) serveTenure(ctx context.Context, w *worker, folder string, steps int, take func(context.Context) (*tenure, error)) {
	defer h.pace(ctx, w, 20*time.Millisecond)
	taking, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	t, err := take(taking)
	if err != nil {
		return
	}
	defer t.release()
	calls, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	// It goes on watching the hold while a call is stuck.
	stopWatching := t.watch()
	defer stopWatching()
	w.look(calls, history.List, folder, "")
	for i := 0; i < steps && h.pace(ctx, w, 100*time.Millisecond); i++ {
		if t.op.Range.Exclusive && w.saveUnder(calls, t, folder).Outcome != history.OK {
			return
		}
		w.look(calls, history.List, folder, "")
	}
}

func (h *holder) obey(orders io.Reader) error {
	lines := bufio.NewScanner(orders)
	for lines.Scan() {
		switch order := lines.Text(); order {
		case orderRest, orderWork:
			h.resting.Store(order == orderRest)
		case orderCut, orderHeal:
			h.cut(order == orderCut)
		case orderDeafen:
			h.deaf.Store(true)
		case orderMute:
			h.mute.Store(true)
		case orderLag:
			h.lagging.Store(true)
		case orderSuspend:
			if err := h.suspend(); err != nil {
				return err
			}
		}
	}
	return lines.Err()
}

func (h *holder) cut(isCut bool) {
	h.deaf.Store(isCut)
	h.mute.Store(isCut)
	h.lagging.Store(false)
}

// suspend has an hour pass for the clock that counts sleep, and for the calendar.
// Go's monotonic clock cannot be stopped from here. So the jump comes first, when
// that clock has not moved, and no lease may answer after it.
func (h *holder) suspend() error {
	const nap = time.Hour
	h.cut(true)
	elapsed.Skip(nap)
	h.slept.Add(int64(nap))
	for _, folder := range readMostlyFolders {
		if info, cached := h.Ancestor(folder); cached && info.Lease.Remaining() > 0 {
			return errors.New("a lease outlasted an hour's sleep")
		}
	}
	return syscall.Kill(os.Getpid(), syscall.SIGSTOP)
}

func (h *holder) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	c := &severable{Conn: conn, holder: h}
	c.open, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

// A severable connection keeps bytes back while its holder is cut off, and then
// delivers them late, as TCP does.
type severable struct {
	net.Conn
	holder *holder
	open   context.Context
	cancel func()
}

func (c *severable) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.holder.lagging.Load() {
		sleep(c.open, lag)
	}
	if !c.awaitClear(&c.holder.deaf) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *severable) Write(p []byte) (int, error) {
	if !c.awaitClear(&c.holder.mute) {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}

func (c *severable) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func (c *severable) awaitClear(cut *atomic.Bool) bool {
	for cut.Load() {
		if !sleep(c.open, 5*time.Millisecond) {
			return false
		}
	}
	return true
}
