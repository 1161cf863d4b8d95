package abuse_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A slowLink delivers 20 Mbit/s over all of a device's connections together, unless it is told otherwise.
type slowLink struct {
	bytesPerSecond int

	mu      sync.Mutex
	freeAt  time.Time
	carried atomic.Int64
}

const linkBytesPerSecond = 2_500_000

func (l *slowLink) dial(ctx context.Context, addr string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return slowConn{conn, l}, nil
}

// widen makes the link as fast as the machine.
func (l *slowLink) widen() { l.setRate(1 << 30) }

func (l *slowLink) setRate(bytesPerSecond int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytesPerSecond = bytesPerSecond
}

// reserve returns when some more bytes will have crossed the link.
func (l *slowLink) reserve(bytes int) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	// A reader that woke late may make up for it, or a busy machine would slow the link.
	if earliest := time.Now().Add(-50 * time.Millisecond); l.freeAt.Before(earliest) {
		l.freeAt = earliest
	}
	l.freeAt = l.freeAt.Add(time.Duration(bytes) * time.Second / time.Duration(cmp.Or(l.bytesPerSecond, linkBytesPerSecond)))
	return l.freeAt
}

type slowConn struct {
	net.Conn
	link *slowLink
}

func (c slowConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.link.carried.Add(int64(n))
	<-time.After(time.Until(c.link.reserve(n)))
	return n, err
}

// largeWitness makes 1,000 large entries, and returns a small update whose witness holds them all.
func largeWitness(t *testing.T, c *client.Client) (checks []client.Change) {
	attr := client.Attr{Xattrs: map[string][]byte{"user.a": make([]byte, 3000)}}
	var writes []client.Change
	for i := range 1000 {
		name := fmt.Sprint("/large", i)
		writes = append(writes, client.Write(name, nil, attr))
		checks = append(checks, client.Check(name))
	}
	_, err := c.Apply(within(t, patience), writes...)
	must(t, "mallory prepares", err)
	return checks
}

// keepSaving saves twenty times a second at most until ctx ends, and returns the longest wait.
func keepSaving(ctx context.Context, t *testing.T, c *client.Client, path string) (longest time.Duration) {
	for pace := time.Tick(50 * time.Millisecond); ctx.Err() == nil; <-pace {
		began := time.Now()
		_, err := c.WriteFile(ctx, path, []byte("x"))
		if err != nil && ctx.Err() == nil {
			t.Errorf("saving %s: %v", path, err)
		}
		longest = max(longest, time.Since(began))
	}
	return longest
}

func TestLargeWitnessesDoNotStallADeviceOnASlowLink(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("a stall would take many seconds to begin")
	}
	const attackTime, mostWait = 20 * time.Second, 6 * time.Second
	c := inproc.Start(t, 1, "alice", "bob", "carol", "dave", "mallory")
	mallory := c.Client("mallory")
	checks := largeWitness(t, mallory)
	c.Client("dave")
	c.CloseClient("dave")
	dave, err := client.Open(t.Context(), client.Options{Home: c.Home("dave"), Dial: new(slowLink).dial})
	must(t, "dave starts", err)
	defer dave.Close(within(t, time.Minute))

	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	devices := map[string]*client.Client{"alice": c.Client("alice"), "bob": c.Client("bob"), "carol": c.Client("carol"), "dave": dave}
	for name, device := range devices {
		running.Go(func() {
			longest := keepSaving(ctx, t, device, "/"+name)
			t.Logf("%s waited up to %v", name, longest.Round(time.Millisecond))
			if longest > mostWait {
				t.Errorf("%s was stalled", name)
			}
		})
	}

	// The attack does most harm to a device that has come to check nearly every epoch.
	warmUp := within(t, patience)
	for pace := time.Tick(20 * time.Millisecond); dave.Status().SpotChance < 0.5; <-pace {
		must(t, "dave begins to make spot checks", warmUp.Err())
	}
	checked := dave.Status().SpotChecked
	time.AfterFunc(attackTime, stop)
	for range 4 {
		running.Go(func() {
			for ctx.Err() == nil {
				mallory.Apply(ctx, checks...)
			}
		})
	}
	running.Wait()
	if status := dave.Status(); status.SpotChecked == checked || status.Alarm != nil {
		t.Errorf("dave made no checks, or blames the servers: %+v", status)
	}
}

// attack applies the same changes on four threads until ctx ends.
func attack(ctx context.Context, running *sync.WaitGroup, c *client.Client, changes []client.Change) {
	for range 4 {
		running.Go(func() {
			for ctx.Err() == nil {
				c.Apply(ctx, changes...)
			}
		})
	}
}

// The ration is over three times what the link carries, so without backpressure each save takes longer than the last.
func TestADeviceThatReplaysEverythingKeepsUpOnASlowLink(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("the link takes seconds to carry the first burst")
	}
	c := inproc.Start(t, 3, "alice", "bob", "dave", "mallory")
	mallory := c.Client("mallory")
	checks := largeWitness(t, mallory)[:100]
	c.Client("dave")
	c.CloseClient("dave")
	link := new(slowLink)
	dave, err := client.Open(t.Context(), client.Options{Home: c.Home("dave"), Dial: link.dial, NoVouches: true})
	must(t, "dave starts", err)
	defer dave.Close(within(t, time.Second))

	ctx, stop := context.WithCancel(within(t, time.Minute))
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	_, err = dave.WriteFile(ctx, "/dave", nil)
	must(t, "dave catches up", err)
	if carried := link.carried.Load(); carried > 5<<20 {
		t.Errorf("dave took %d bytes for a history of 3 MB, so he dropped replies on their way", carried)
	}
	attack(ctx, &running, mallory, checks)
	for i := range 40 {
		_, err := dave.WriteFile(ctx, "/dave", []byte("x"))
		must(t, fmt.Sprint("dave's save ", i), err)
	}
}

func TestManyLightWritersDoNotLeaveAReplayingDeviceBehind(t *testing.T) {
	openbug.Expect(t)
	if _, isBehind := fallsBehindLightWriters(t, 100_000); isBehind {
		openbug.Shown(t, "a save of dave's got no answer in time")
	}
}

func TestAReplayingDeviceThatLightWritersLeaveBehindCatchesUp(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("it takes many seconds to fall behind")
	}
	dave, isBehind := fallsBehindLightWriters(t, 1_000_000)
	t.Log("dave has fallen behind:", isBehind)
	wantToCatchUp(t, dave)
}

// fallsBehindLightWriters reports whether Dave does. Each writer adds about 200 KB a second, which is under the floor
// of its ration. His link carries less than all add, so each of Dave's saves takes longer than the last: see
// journal/bugs/a-user-starved-a-replaying-device.md. He must hold nobody up.
func fallsBehindLightWriters(t *testing.T, bytesPerSecond int) (dave *client.Client, isBehind bool) {
	const attackTime, mostWait = 2 * time.Minute, 20 * time.Second
	var writers []string
	for i := range 20 {
		writers = append(writers, fmt.Sprint("writer", i))
	}
	c := inproc.Start(t, 1, append([]string{"alice", "dave"}, writers...)...)
	checks := largeWitness(t, c.Client("alice"))[:30]
	for _, name := range writers {
		c.Client(name)
	}
	c.Client("dave")
	c.CloseClient("dave")
	link := &slowLink{bytesPerSecond: 1_000_000}
	dave, err := client.Open(t.Context(), client.Options{Home: c.Home("dave"), Dial: link.dial, NoVouches: true})
	must(t, "dave starts", err)
	t.Cleanup(func() { dave.Close(t.Context()) })
	_, err = dave.WriteFile(within(t, 2*time.Minute), "/dave", nil)
	must(t, "dave catches up", err)
	link.setRate(bytesPerSecond)

	ctx, stop := context.WithCancel(within(t, attackTime))
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	for _, name := range writers {
		writer := c.Client(name)
		running.Go(func() {
			for pace := time.Tick(500 * time.Millisecond); ctx.Err() == nil; <-pace {
				writer.Apply(ctx, checks...)
			}
		})
	}
	for ctx.Err() == nil {
		_, err := dave.WriteFile(within(t, mostWait), "/dave", []byte("x"))
		if errors.Is(err, context.DeadlineExceeded) {
			isBehind = true
			break
		}
		must(t, "dave saves", err)
	}
	_, err = c.Client("alice").WriteFile(within(t, mostWait), "/last", []byte("last"))
	must(t, "alice saves while dave is behind", err)
	stop()
	running.Wait()
	return dave, isBehind
}

// wantToCatchUp demands that a device has no alarm, and reads what a colleague has saved in /last.
func wantToCatchUp(t *testing.T, device *client.Client) {
	t.Helper()
	got, _, err := device.ReadFile(within(t, 10*time.Minute), "/last")
	if string(got) != "last" || device.Status().Alarm != nil {
		t.Errorf("it reads %q (%v), and its alarm is %v", got, err, device.Status().Alarm)
	}
}
