package campaign

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/history"
)

// The moments at which a victim is killed. Each is found from outside the
// client, by what crosses its sockets.
const (
	uploading    = "uploading"    // part of a large file's blocks has left
	signed       = "signed"       // the update is in the journal, and nothing has left
	halfSent     = "half-sent"    // half of it has
	sent         = "sent"         // all of it has left
	answered     = "answered"     // the reply has come, and has not been looked at
	acknowledged = "acknowledged" // the client has returned, and its caller has not heard
	sealing      = "sealing"      // the seal that a save waits for has left
	releasing    = "releasing"    // the release of its last pin has left
	replaying    = "replaying"    // epochs have come to be vouched for
	vouching     = "vouching"     // its vouch has left
	anyMoment    = "any-moment"
	never        = "never"
)

func clientKills() (kills []fault) {
	for _, moment := range []string{uploading, signed, halfSent, sent, answered, acknowledged, sealing, releasing, replaying, vouching, anyMoment} {
		kills = append(kills, fault{name: "client-killed-" + moment, weight: 2, strike: func(t *trial) error {
			if moment == releasing {
				if err := within(patience, t.enlarge); err != nil {
					return err
				}
			}
			return t.comeBack(t.runVictim(moment))
		}})
	}
	return kills
}

// enlarge enrols idle devices, once. Those of a small team keep their last pins, and send no release.
func (t *trial) enlarge(ctx context.Context) error {
	if t.isEnlarged {
		return nil
	}
	t.isEnlarged = true
	return t.enrol(ctx, numbered("bystander", format.SmallTeam), nil)
}

const victimName = "victim"

// runVictim runs a client process until it is killed, and takes its record.
func (t *trial) runVictim(moment string) error {
	cmd := exec.CommandContext(t.ctx, t.Binary, "dev", "victim", t.home(victimName), moment, strconv.FormatUint(t.rand.Uint64(), 10))
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	died := now()
	for lines := json.NewDecoder(bytes.NewReader(out)); ; {
		var op history.Op
		if lines.Decode(&op) != nil {
			break
		}
		if op.Return == 0 {
			op.Return = died
		}
		t.log.Put(op)
	}
	exit := new(exec.ExitError)
	switch {
	case errors.As(err, &exit) && exit.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL:
		return t.ctx.Err()
	case err != nil:
		return fmt.Errorf("the victim failed: %w: %s", err, &complaint)
	case moment != never:
		return errMissed
	}
	return nil
}

// comeBack demands that the victim work again, and returns how it was struck.
func (t *trial) comeBack(struck error) error {
	if err := t.runVictim(never); err != nil {
		return err
	}
	return struck
}

// restoreHome takes a victim's home back to before some of its updates. Both
// the copy and the original may have updates in flight.
func (t *trial) restoreHome() error {
	moments := []string{signed, sent, answered, never}
	backup := t.home(victimName) + ".backup"
	for _, then := range []func() error{
		func() error { return replace(backup, t.home(victimName)) },
		func() error { return replace(t.home(victimName), backup) },
	} {
		if err := t.runVictim(moments[t.rand.IntN(len(moments))]); err != nil {
			return err
		}
		if err := then(); err != nil {
			return err
		}
	}
	return t.runVictim(never)
}

func (t *trial) clientPowerLoss() error {
	struck := t.runVictim([]string{sent, answered, acknowledged, anyMoment}[t.rand.IntN(4)])
	if err := t.disks[t.home(victimName)].LosePower(); err != nil {
		return err
	}
	return t.comeBack(struck)
}

func die() {
	syscall.Kill(os.Getpid(), syscall.SIGKILL)
	select {}
}

// A trap kills the process at a moment, once it is set.
type trap struct {
	net.Conn
	moment *atomic.Value
}

func (c trap) Write(p []byte) (int, error) {
	switch c.moment.Load() {
	case signed:
		die()
	case halfSent:
		c.Conn.Write(p[:len(p)/2])
		die()
	case sent, sealing, releasing, vouching:
		c.Conn.Write(p)
		die()
	case uploading:
		if len(p) > 8<<10 {
			c.Conn.Write(p)
			die()
		}
	}
	return c.Conn.Write(p)
}

func (c trap) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if m := c.moment.Load(); n > 100 && (m == answered || m == replaying) { // a heartbeat is shorter
		die()
	}
	return n, err
}

// Victim is a client process that works a little, writes its record to out as it
// goes, and has itself killed at a given moment.
func Victim(ctx context.Context, home, moment string, seed uint64, out io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var set atomic.Value
	c, err := client.Open(ctx, client.Options{Home: home, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return trap{conn, &set}, err
	}})
	if err != nil {
		return err
	}
	var mu sync.Mutex
	lines := json.NewEncoder(out)
	w := sharedWorker(&actor{c, victimName, func(op history.Op) {
		mu.Lock()
		defer mu.Unlock()
		lines.Encode(op)
	}}, seed, "")
	ops := []*history.Op{w.save(ctx)}
	for range 4 {
		ops = append(ops, w.step(ctx)...)
	}
	for _, op := range ops {
		if !op.Answered() {
			return fmt.Errorf("%v", op)
		}
	}
	w.approach(ctx, moment, &set)
	return c.Close(ctx)
}

// approach sets the trap and walks into it.
func (w *worker) approach(ctx context.Context, moment string, set *atomic.Value) {
	change, folder := w.write(), fmt.Sprintf("%s/%d-0", workDir, now()/int64(folderLife))
	switch moment {
	case never:
	case sealing:
		// The first wait ends with the answer, and is not recorded. The second sends the seal.
		if u := w.submit(ctx, folder, 0, 0, change); u.pending != nil {
			u.pending.Wait(ctx)
			set.Store(moment)
			w.wait(client.SealFirst(ctx), u)
			set.Store(never)
		}
	case releasing:
		w.save(ctx) // which leaves a release for Close to send
		set.Store(moment)
	case anyMoment:
		time.AfterFunc(time.Duration(w.rand.Int64N(int64(100*time.Millisecond))), die)
		for ctx.Err() == nil {
			w.step(ctx)
		}
	case replaying, vouching:
		if w.becomeVoucher(ctx) {
			set.Store(moment)
			sleep(ctx, time.Second)
			set.Store(never)
		}
	case uploading:
		change.File.Size = 2 << 20
		fallthrough
	default:
		set.Store(moment)
		if u := w.submit(ctx, folder, 0, 0, change); u.pending != nil {
			u.pending.Wait(ctx)
			if moment == acknowledged {
				die()
			}
			w.wait(ctx, u)
		}
	}
}

// becomeVoucher works until the client replays epochs while it has no call under
// way and nothing to seal. All that it then sends and gets is for vouching.
func (w *worker) becomeVoucher(ctx context.Context) bool {
	for range 30 {
		w.step(ctx)
		w.note(ctx)
		sleep(ctx, 20*time.Millisecond)
		before := w.Status().Replayed
		if sleep(ctx, 60*time.Millisecond); w.Status().Replayed > before {
			return true
		}
	}
	return false
}
