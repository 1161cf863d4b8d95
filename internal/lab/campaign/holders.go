package campaign

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/history"
)

const (
	// One in this many of the holders' reads must come from a lease's cache.
	leasedShare = 5
	visitorName = "visitor"
)

var holderFaults = []fault{
	{name: "holder-paused", weight: 4, strike: strikeHolder(signal(syscall.SIGSTOP), false)},
	{name: "holder-suspended", weight: 4, strike: strikeHolder(order(orderSuspend), false)},
	{name: "holder-cut-off", weight: 4, strike: strikeHolder(order(orderCut), false)},
	{name: "holder-deafened", weight: 3, strike: strikeHolder(order(orderDeafen), false)},
	{name: "holder-answered-late", weight: 3, strike: strikeHolder(answerLate, false)},
	{name: "holder-killed", weight: 4, strike: strikeHolder(signal(syscall.SIGKILL), false)},
	{name: "idle-holder-paused", weight: 3, strike: strikeHolder(whenIdle(signal(syscall.SIGSTOP)), false)},
	{name: "idle-holder-cut-off", weight: 3, strike: strikeHolder(whenIdle(order(orderCut)), false)},
	{name: "holder-paused-and-node-killed", weight: 2, strike: strikeHolder(signal(syscall.SIGSTOP), true)},
	{name: "holder-cut-off-and-node-killed", weight: 2, strike: strikeHolder(order(orderCut), true)},
	{name: "holder-paused-for-about-a-term", weight: 3, strike: (*trial).pauseHolderBriefly},
}

// holders are a trial's holder processes, and a visitor who now and then writes
// where they have leases. They work through every fault.
type holders struct {
	processes []*holderProcess
	ended     []*holderProcess
	visitor   *actor
	visiting  sync.WaitGroup
	stop      context.CancelFunc
	seeds     *rand.Rand
}

type holderProcess struct {
	number    int
	cmd       *exec.Cmd
	orders    io.WriteCloser
	complaint bytes.Buffer
	done      chan struct{} // closed once it has exited, and its record is taken
	exit      error

	mu   sync.Mutex
	seen holderProgress
}

// holderProgress is what a holder's record has shown so far.
type holderProgress struct {
	reads, leasedReads, saves uint64
	lock                      history.Op // its latest
}

func (p *holderProcess) progress() holderProgress {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.seen
}

func (p *holderProcess) exited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (t *trial) startHolders(seed uint64) error {
	h := &t.holders
	h.seeds = rand.New(rand.NewPCG(seed, 6))
	if err := t.enrol(t.ctx, append(numbered("holder", holderCount), visitorName), nil); err != nil {
		return err
	}
	folders := slices.Clone(readMostlyFolders)
	dirs := []client.Change{client.Mkdir(leasedDir, client.Attr{})}
	for i := range holderCount {
		folders = append(folders, privateFolder(i))
		dirs = append(dirs, client.Mkdir(ownedFolder(i), client.Attr{}))
	}
	for _, folder := range folders {
		dirs = append(dirs, client.Mkdir(folder, client.Attr{}))
	}
	if _, err := t.admin.Apply(t.ctx, dirs...); err != nil {
		return err
	}
	visitor, err := t.open(t.ctx, visitorName, client.Options{})
	if err != nil {
		return err
	}
	h.visitor = visitor
	ctx, stop := context.WithCancel(t.ctx)
	h.stop = stop
	w := sharedWorker(visitor, h.seeds.Uint64(), "")
	w.folder = func(w *worker, _ bool) string { return folders[w.rand.IntN(len(folders))] }
	h.visiting.Go(func() {
		for w.think(ctx, 3*time.Second) {
			t.count(new(steady), []*history.Op{within(patience, w.save)})
		}
	})
	for i := range holderCount {
		p, err := t.startHolder(i)
		if err != nil {
			return err
		}
		h.processes = append(h.processes, p)
	}
	return t.awaitLeases()
}

// awaitLeases waits until every holder has answered from its cache anew.
func (t *trial) awaitLeases() error {
	const enough = 100
	var g errgroup.Group
	for _, p := range t.holders.processes {
		before := p.progress().leasedReads
		g.Go(func() error {
			return t.awaitHolder(p, "to read under a lease", func(now holderProgress) bool { return now.leasedReads > before+enough })
		})
	}
	return g.Wait()
}

func (t *trial) startHolder(number int) (*holderProcess, error) {
	p := &holderProcess{number: number, done: make(chan struct{})}
	seed := strconv.FormatUint(t.holders.seeds.Uint64(), 10)
	p.cmd = exec.CommandContext(t.ctx, t.Binary, "dev", "holder", t.home(fmt.Sprint("holder", number)), strconv.Itoa(number), seed)
	p.cmd.Stderr = &p.complaint
	orders, err := p.cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	p.orders = orders
	record, err := p.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := p.cmd.Start(); err != nil {
		return nil, err
	}
	go t.takeRecord(p, record)
	return p, nil
}

// takeRecord follows a holder until it exits, which ends the calls that it has left open.
func (t *trial) takeRecord(p *holderProcess, record io.Reader) {
	defer close(p.done)
	open := map[uint64]history.Op{}
	lines := json.NewDecoder(record)
	for {
		var line holderLine
		if lines.Decode(&line) != nil {
			break
		}
		op := line.Op
		if op.Return == 0 {
			open[op.ID] = op
			continue
		}
		delete(open, op.ID)
		t.log.Put(op)
		p.note(&line)
		if op.Kind == history.Update && op.Outcome != history.HoldLost {
			t.count(new(steady), []*history.Op{&op})
		}
	}
	p.exit = p.cmd.Wait()
	for _, op := range open {
		op.Return = now()
		t.log.Put(op)
	}
}

func (p *holderProcess) note(line *holderLine) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.seen.reads = line.Reads
	p.seen.leasedReads = line.LeasedReads
	switch op := line.Op; {
	case op.Kind == history.Update && op.Outcome == history.OK:
		p.seen.saves++
	case op.Kind == history.Hold && strings.HasSuffix(op.Name, leasedDir):
		p.seen.lock = op
	}
}

func (t *trial) awaitHolder(p *holderProcess, what string, done func(holderProgress) bool) error {
	err := await(t.ctx, fmt.Sprint("holder ", p.number, " ", what), func() bool { return p.exited() || done(p.progress()) })
	if p.exited() {
		return p.failure()
	}
	return err
}

func (p *holderProcess) failure() error {
	return fmt.Errorf("holder %d stopped: %v: %s", p.number, p.exit, &p.complaint)
}

// finishHolders has them settle their updates and exit. It fails if leases served
// too few of their reads for the record to say much about leases.
func (t *trial) finishHolders() (err error) {
	h := &t.holders
	h.stop()
	h.visiting.Wait()
	for _, p := range h.processes {
		p.wake()
		p.orders.Close()
	}
	for _, p := range h.processes {
		<-p.done
		if p.exit != nil {
			err = errors.Join(err, p.failure())
		}
	}
	var reads, leased uint64
	for _, p := range slices.Concat(h.processes, h.ended) {
		reads += p.seen.reads
		leased += p.seen.leasedReads
	}
	t.report.Outcomes["holders' reads"] += int(reads)
	t.report.Outcomes["holders' reads served from leases"] += int(leased)
	if leased*leasedShare < reads {
		err = errors.Join(err, fmt.Errorf("leases served only %d of the holders' %d reads", leased, reads))
	}
	return err
}

// close ends whatever is still running.
func (h *holders) close() {
	if h.visitor == nil {
		return
	}
	h.stop()
	within(time.Second, h.visitor.Close)
	h.visiting.Wait()
	for _, p := range h.processes {
		p.cmd.Process.Kill()
		<-p.done
	}
}

func signal(s syscall.Signal) func(*holderProcess) error {
	return func(p *holderProcess) error { return p.cmd.Process.Signal(s) }
}

func order(line string) func(*holderProcess) error {
	return func(p *holderProcess) error {
		_, err := fmt.Fprintln(p.orders, line)
		return err
	}
}

// answerLate keeps a renewal's answer back for longer than the term's margin, and
// lets no later renewal out.
func answerLate(p *holderProcess) error {
	if err := order(orderLag)(p); err != nil {
		return err
	}
	time.Sleep(1500 * time.Millisecond)
	return order(orderMute)(p)
}

// whenIdle strikes once a renewal has sealed all that the holder has done. A busy
// holder would stop answering for want of a seal, whatever became of its leases.
func whenIdle(strike func(*holderProcess) error) func(*holderProcess) error {
	return func(p *holderProcess) error {
		if err := order(orderRest)(p); err != nil {
			return err
		}
		time.Sleep(1500 * time.Millisecond)
		return strike(p)
	}
}

// wake ends any fault but a kill. A holder that has died is noticed elsewhere.
func (p *holderProcess) wake() {
	signal(syscall.SIGCONT)(p)
	order(orderWork)(p)
	order(orderHeal)(p)
}

// busyHolder returns a holder that has just been seen with both a lease and a lock.
func (t *trial) busyHolder() (*holderProcess, error) {
	if err := t.awaitLeases(); err != nil {
		return nil, err
	}
	p := t.holders.processes[t.rand.IntN(holderCount)]
	before := p.progress().leasedReads
	return p, t.awaitHolder(p, "to have a lease and a lock", func(seen holderProgress) bool {
		return seen.leasedReads > before && time.Duration(now()-seen.lock.Return) < 50*time.Millisecond
	})
}

// strikeHolder puts a holder out of action, and has the visitor take all that it
// held. The holder comes back while the visitor still has that.
func strikeHolder(strike func(*holderProcess) error, killsNode bool) func(*trial) error {
	return func(t *trial) error {
		p, err := t.busyHolder()
		if err != nil {
			return err
		}
		if err := strike(p); err != nil {
			return err
		}
		if killsNode {
			t.linger(2 * time.Second)
			if err := t.do("kill", t.target()); err != nil {
				return err
			}
		}
		release, err := t.usurp(p, false)
		defer release()
		order(orderWork)(p) // one that was killed cannot hear
		sleep(t.ctx, 100*time.Millisecond)
		t.linger(500 * time.Millisecond)
		return errors.Join(err, t.revive(p))
	}
}

// pauseHolderBriefly lets it go on at about the moment when its holds are broken.
func (t *trial) pauseHolderBriefly() error {
	p, err := t.busyHolder()
	if err != nil {
		return err
	}
	if err := signal(syscall.SIGSTOP)(p); err != nil {
		return err
	}
	time.AfterFunc(1500*time.Millisecond+time.Duration(t.rand.Int64N(int64(time.Second))), p.wake)
	release, err := t.usurp(p, true)
	release()
	sleep(t.ctx, time.Second) // so that the timer cannot end the next fault
	return errors.Join(err, t.revive(p))
}

// usurp has the visitor take a holder's lock and exclusive lease, and write in every
// folder that the holder reads. If the holder wakes meanwhile, it may write in its
// directory again, and then nobody is granted a lease there. The visitor must still
// get an update past the holder's lease.
func (t *trial) usurp(p *holderProcess, wakes bool) (release func(), err error) {
	ctx, cancel := context.WithTimeout(t.ctx, time.Minute)
	defer cancel()
	visitor := t.holders.visitor
	var g errgroup.Group
	releases := make(chan func(), 2)
	write := func(folder string, take func() (*tenure, error)) {
		w := folderWorker(visitor, t.rand.Uint64(), folder)
		g.Go(func() error {
			held, err := take()
			if err != nil {
				return fmt.Errorf("the visitor cannot take over %s: %w", folder, err)
			}
			if held != nil {
				stopWatching := held.watch()
				releases <- func() {
					stopWatching()
					held.release()
				}
			}
			return w.lookAndSave(ctx, held, folder)
		})
	}
	b := p.progress().lock.Range.Start
	write(guardedFolder(b), func() (*tenure, error) {
		return visitor.lock(ctx, leasedDir, history.Range{Start: b, End: b + 1, Exclusive: true})
	})
	write(ownedFolder(p.number), func() (*tenure, error) {
		if !wakes {
			return visitor.own(ctx, ownedFolder(p.number))
		}
		return visitor.ownIfQuiet(ctx, ownedFolder(p.number))
	})
	for _, folder := range append([]string{privateFolder(p.number)}, readMostlyFolders...) {
		write(folder, func() (*tenure, error) { return nil, nil })
	}
	err = g.Wait()
	close(releases)
	return func() {
		for release := range releases {
			release()
		}
	}, err
}

// lookAndSave fails unless both are answered. Another holder may recall a lease meanwhile.
func (w *worker) lookAndSave(ctx context.Context, t *tenure, folder string) error {
	list, _ := w.look(ctx, history.List, folder, "")
	for _, op := range []*history.Op{list, w.saveUnder(ctx, t, folder)} {
		if !op.Answered() && op.Outcome != history.HoldLost {
			return fmt.Errorf("a call failed: %v", op)
		}
	}
	return nil
}

// revive wakes a holder, or starts it anew if it was killed, and waits for it to work.
func (t *trial) revive(p *holderProcess) (err error) {
	p.wake()
	if p.exited() && p.cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL {
		next, err := t.startHolder(p.number)
		if err != nil {
			return err
		}
		t.holders.ended = append(t.holders.ended, p)
		t.holders.processes[p.number] = next
		p = next
	}
	before := p.progress().saves
	return t.awaitHolder(p, "to save again", func(seen holderProgress) bool { return seen.saves > before+3 })
}
