package client_test

import (
	"context"
	"errors"
	"flag"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/dial"
)

const reportService = "forkguard1/reports"

// A watchedTeam has one node, and carol as its listener, at a host of her own so that the port is hers for datagrams too.
type watchedTeam struct {
	*inproc.Cluster
	t        *testing.T
	listener net.Listener
	nodeAddr string
}

func newWatchedTeam(t *testing.T) *watchedTeam {
	cluster, alice, _ := start(t, 1)
	w := &watchedTeam{cluster, t, must(loopback.Listen()), alice.Nodes(alice.ctx)[0].Addr}
	alice.ok(alice.AddListener(alice.ctx, client.Listener{User: "carol", Addr: w.listener.Addr().String()}))
	cluster.CloseClient("alice")
	cluster.CloseClient("bob")
	return w
}

// open returns a user whose turn it is to report, and who takes the node at an address for the cluster's, unless that is nil.
func (w *watchedTeam) open(name string, node *atomic.Pointer[string]) user {
	os.Remove(filepath.Join(w.Home(name), "reported"))
	o := client.Options{Home: w.Home(name), NoLeases: true}
	if node != nil {
		o.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
			if addr == w.nodeAddr {
				addr = *node.Load()
			}
			if addr == "" {
				return nil, errors.New("cut off")
			}
			return dial.TCP(ctx, addr)
		}
	}
	ctx, cancel := context.WithTimeout(w.t.Context(), 2*time.Minute)
	c, err := client.Open(ctx, o)
	if err != nil {
		w.t.Fatal(err)
	}
	w.t.Cleanup(func() { cancel(); c.Close(ctx) })
	return user{c, w.t, ctx}
}

func nodeAt(addr string) *atomic.Pointer[string] {
	node := new(atomic.Pointer[string])
	node.Store(&addr)
	return node
}

// saveUnreported makes some saves that no listener hears of.
func (w *watchedTeam) saveUnreported(name, node string, saves int) {
	onlyNode := func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != w.nodeAddr {
			return nil, errors.New("out of reach")
		}
		return dial.TCP(ctx, node)
	}
	c, err := client.Open(w.t.Context(), client.Options{Home: w.Home(name), Dial: onlyNode})
	u := user{c, w.t, w.t.Context()}
	u.ok(err)
	for range saves {
		u.apply(client.EnsureDir("/"+name, none))
	}
	u.ok(c.Close(u.ctx))
}

func (u user) awaitReport(what string, holds func() bool) {
	u.t.Helper()
	for !holds() {
		select {
		case <-u.ctx.Done():
			u.t.Fatalf("it never came about that %s: %+v", what, u.Status())
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func (u user) hasAlarm() bool { return u.Status().Alarm != nil }

func TestAForkIsFoundByAReportWhicheverSideIsLonger(t *testing.T) {
	for name, saves := range map[string][2]int{"the listener's": {20, 1}, "the caller's": {1, 20}} {
		t.Run(name, func(t *testing.T) {
			w := newWatchedTeam(t)
			branch := twin(t, w.Cluster)
			w.saveUnreported("carol", w.nodeAddr, saves[0])
			w.saveUnreported("bob", branch, saves[1])
			carol := w.open("carol", nodeAt("")) // no server helps
			gossips(t, carol.Client, client.Peering{Listener: w.listener})
			bob := w.open("bob", nodeAt(""))
			bob.awaitReport("both have the alarm", func() bool { return bob.hasAlarm() && carol.hasAlarm() })
		})
	}
}

func TestAListenerThatIsCutOffStillBringsTwoSidesTogether(t *testing.T) {
	w := newWatchedTeam(t)
	w.saveUnreported("carol", w.nodeAddr, 1)
	branch := twin(t, w.Cluster)
	w.saveUnreported("bob", branch, 1)
	w.saveUnreported("alice", w.nodeAddr, 10)
	carol := w.open("carol", nodeAt(""))
	gossips(t, carol.Client, client.Peering{Listener: w.listener})
	bob := w.open("bob", nodeAt(""))
	bob.awaitReport("the listener is behind", func() bool { return w.report(receiptOf(bob)).behind })
	alice := w.open("alice", nodeAt(""))
	alice.awaitReport("the longer side has the alarm", alice.hasAlarm)
	if carol.hasAlarm() {
		t.Error("the listener is on neither side, and has an alarm")
	}
}

// A listener follows the history by vouching, so its own receipt may be from before the fork.
func TestAListenerWithAnAlarmPassesOnOnlyAReceiptOfItsOwnSide(t *testing.T) {
	w := newWatchedTeam(t)
	w.saveUnreported("carol", w.nodeAddr, 1)
	branch := twin(t, w.Cluster)
	lastReceipt := func(name, node string, saves int) *format.Receipt {
		w.saveUnreported(name, node, saves)
		u := w.open(name, nodeAt(""))
		defer u.Close(u.ctx)
		return receiptOf(u)
	}
	alices, bobs := lastReceipt("alice", w.nodeAddr, 1), lastReceipt("bob", branch, 1)
	bobsLater := lastReceipt("bob", branch, 20)
	w.saveUnreported("carol", w.nodeAddr, 2)
	carol := w.open("carol", nodeAt(""))
	gossips(t, carol.Client, client.Peering{Listener: w.listener})
	var passedOn []format.Receipt
	for _, r := range []*format.Receipt{alices, bobs, bobsLater} {
		carol.awaitReport("it answers", func() bool {
			a := w.report(r)
			passedOn = a.passedOn
			return a.own != nil
		})
	}
	// Bob's own would stop each colleague who called.
	if !carol.hasAlarm() || len(passedOn) != 1 || passedOn[0].Head() != alices.Head() {
		t.Errorf("it passed on %d receipts, and should have passed on alice's alone", len(passedOn))
	}
}

func receiptOf(u user) *format.Receipt {
	ended, cancel := context.WithCancel(u.ctx)
	cancel()
	text, _ := u.Note(ended)
	note, err := device.ParseNote(text)
	u.ok(err)
	return note.Receipt
}

// A reportAnswer is what a listener sends.
type reportAnswer struct {
	placement verify.Placement
	behind    bool
	own       *format.Receipt
	passedOn  []format.Receipt
}

func (a *reportAnswer) Code(c *codec.Coder) {
	codec.Uint(c, &a.placement)
	c.Bool(&a.behind)
	codec.Option(c, &a.own)
	codec.List(c, &a.passedOn, 4)
}

// report shows the listener a receipt in a stranger's name, as a job does. A call that fails gives the zero answer.
func (w *watchedTeam) report(r *format.Receipt) (a reportAnswer) {
	conn, err := wire.NewEndpoint(format.NewPrivateKey([32]byte{1}), nil).DialAny(w.t.Context(), w.listener.Addr().String(), reportService)
	if err != nil {
		return a
	}
	defer conn.Close()
	conn.Send(0, r)
	if _, body, err := conn.Recv(); err == nil {
		codec.Decode(body, &a)
	}
	return a
}

// A job's receipt has no pin, and nor has one of a device that has gone on.
func TestAListenerHasTheServersProveAReceiptWithNoPin(t *testing.T) {
	w := newWatchedTeam(t)
	branch := twin(t, w.Cluster)
	var receipts []*format.Receipt
	for _, side := range [][2]string{{"alice", w.nodeAddr}, {"bob", branch}} {
		w.saveUnreported(side[0], side[1], 2)
		u := w.open(side[0], nodeAt(""))
		r := receiptOf(u)
		r.Hash[0]++ // so it has no ticket
		receipts = append(receipts, r)
		u.Close(u.ctx)
	}
	w.saveUnreported("alice", w.nodeAddr, 10)
	w.saveUnreported("carol", w.nodeAddr, 3)
	carol := w.open("carol", nil)
	gossips(t, carol.Client, client.Peering{Listener: w.listener})
	carol.awaitReport("the true receipt is proved", func() bool { return w.report(receipts[0]).placement == verify.OnHistory })
	if s := carol.Status(); s.Alarm != nil || s.Floors > 0 {
		t.Fatalf("a true receipt left a mark: %+v", s)
	}
	conn, err := net.Dial("udp", w.listener.Addr().String())
	carol.ok(err)
	defer conn.Close()
	carol.awaitReport("a datagram raises the alarm", func() bool {
		conn.Write([]byte(reportService + "junk"))
		conn.Write(codec.Append([]byte(reportService), receipts[1]))
		return carol.hasAlarm()
	})
}

var reporters = flag.Int("reporters", 100, "callers of one listener, each with a receipt of its own")

// The test logs how many reports a second the listener has settled.
func TestAListenerSettlesACrowdsReceipts(t *testing.T) {
	w := newWatchedTeam(t)
	w.saveUnreported("carol", w.nodeAddr, 1)
	carol, alice := w.open("carol", nil), w.open("alice", nil)
	gossips(t, carol.Client, client.Peering{Listener: w.listener})
	var receipts []*format.Receipt
	for range *reporters {
		alice.apply(client.EnsureDir("/d", none))
		receipts = append(receipts, receiptOf(alice))
	}
	began, syncs := time.Now(), carol.Stats().Syncs.Load()
	var callers errgroup.Group
	callers.SetLimit(32)
	var calls atomic.Int64
	isProved := func(r *format.Receipt) bool {
		calls.Add(1)
		return w.report(r).placement == verify.OnHistory
	}
	carol.awaitReport("all are proved", func() bool {
		for i, r := range receipts {
			callers.Go(func() error {
				if isProved(r) {
					receipts[i] = nil
				}
				return nil
			})
		}
		callers.Wait()
		receipts = slices.DeleteFunc(receipts, func(r *format.Receipt) bool { return r == nil })
		return len(receipts) == 0
	})
	t.Logf("%d receipts were proved after %v, %d calls and %d syncs", *reporters, time.Since(began), calls.Load(), carol.Stats().Syncs.Load()-syncs)
	if s := carol.Status(); s.Alarm != nil || s.Floors > 0 {
		t.Errorf("true receipts left a mark: %+v", s)
	}
}

func TestAnHonestListenerFindsADeviceConsistent(t *testing.T) {
	w := newWatchedTeam(t)
	w.saveUnreported("bob", w.nodeAddr, 1)
	w.saveUnreported("carol", w.nodeAddr, 1)
	gossips(t, w.open("carol", nil).Client, client.Peering{Listener: w.listener})
	bob := w.open("bob", nil)
	bob.awaitReport("bob has a verdict", func() bool { return len(bob.Comparisons()) > 0 })
	if got := bob.Comparisons()[0]; got.Verdict != client.Consistent || bob.Stats().RoundTrips.Load() > 0 {
		t.Errorf("got %+v, after %d round trips to the servers", got, bob.Stats().RoundTrips.Load())
	}
}

func TestAHostileListenerChangesNothing(t *testing.T) {
	faketime.Test(t, testAHostileListenerChangesNothing)
}

func testAHostileListenerChangesNothing(t *testing.T) {
	w := newWatchedTeam(t)
	w.saveUnreported("bob", w.nodeAddr, 1)
	w.saveUnreported("carol", w.nodeAddr, 5)
	carol := w.open("carol", nil)
	later := receiptOf(carol)
	laterNote, _ := carol.Note(carol.ctx)
	altered := *later
	altered.Header.Files[0]++
	key, err := home.Dir(w.Home("carol")).Key(nil)
	carol.ok(err)
	answers := []codec.Value{
		&reportAnswer{placement: verify.Elsewhere, own: later},
		&reportAnswer{placement: verify.OnHistory, own: &altered, passedOn: []format.Receipt{altered, *later, {}}},
		codec.Func(func(c *codec.Coder) { c.Fixed(make([]byte, 1<<20)) }),
		nil, // silence
	}
	calls := make(chan *wire.Conn)
	go wire.NewEndpoint(key, nil).Serve(t.Context(), w.listener, []wire.Service{reportService}, func(conn *wire.Conn) {
		if _, _, err := conn.Recv(); err == nil {
			calls <- conn
			<-t.Context().Done()
		}
	})
	defer w.listener.Close()
	for i, answer := range answers {
		bob := w.open("bob", nil)
		conn := <-calls
		if answer != nil {
			conn.Send(0, answer)
			if _, _, err := conn.Recv(); err == nil {
				conn.Send(0, codec.Func(func(c *codec.Coder) { c.String(&laterNote, format.MaxNote); c.Fixed(make([]byte, 19)) }))
				conn.Recv() // until bob has judged it
			}
		}
		s := bob.Status()
		bob.ok(bob.Close(bob.ctx))
		if s.Alarm != nil || s.Floors+s.Pending > 0 || len(bob.Comparisons()) > 0 || bob.Stats().RoundTrips.Load() > 0 {
			t.Errorf("answer %d left a mark: %+v, %v", i, s, bob.Comparisons())
		}
	}
}

func TestOnlyAnAdministratorNamesListeners(t *testing.T) {
	faketime.Test(t, testOnlyAnAdministratorNamesListeners)
}

func testOnlyAnAdministratorNamesListeners(t *testing.T) {
	w := newWatchedTeam(t)
	defer w.listener.Close()
	alice, bob, addr := w.open("alice", nodeAt(w.nodeAddr)), w.open("bob", nodeAt(w.nodeAddr)), w.listener.Addr().String()
	bob.is(bob.AddListener(bob.ctx, client.Listener{User: "bob", Addr: addr}), client.ErrPermission)
	for _, bad := range []string{"", "host", ":7070", "0.0.0.0:7070", "host:0", "host:http", "a b:1", "host\n:1"} {
		alice.is(alice.AddListener(alice.ctx, client.Listener{User: "bob", Addr: bad}), client.ErrInvalid)
	}
	alice.is(alice.AddListener(alice.ctx, client.Listener{User: "bob", Device: "none", Addr: addr}), client.ErrNotExist)
	expect := func(want ...string) {
		t.Helper()
		policy, err := alice.Policy(alice.ctx)
		alice.ok(err)
		if !slices.EqualFunc(policy.Listeners, want, func(l client.Listener, name string) bool { return l.User == name }) {
			t.Fatalf("got %v, want %v", policy.Listeners, want)
		}
	}
	alice.ok(alice.AddListener(alice.ctx, client.Listener{User: "bob", Addr: addr}))
	expect("carol", "bob")
	alice.ok(alice.RemoveListener(alice.ctx, "carol", ""))
	expect("bob")
	alice.ok(alice.Revoke(alice.ctx, "bob"))
	expect()
}

func TestAResumeKeepsTheListenersAndNoneOfAThiefs(t *testing.T) {
	faketime.Test(t, testAResumeKeepsTheListenersAndNoneOfAThiefs)
}

func testAResumeKeepsTheListenersAndNoneOfAThiefs(t *testing.T) {
	th := newTheft(t)
	l := must(loopback.Listen())
	defer l.Close()
	name := func(by user, listener string) {
		by.ok(by.AddListener(by.ctx, client.Listener{User: listener, Addr: l.Addr().String()}))
	}
	th.rollBack(func() { name(th.alice, "carol") })
	name(th.thief, "bob")
	name(th.thief, "dave")
	th.alice.ok(th.alice.resume())
	if got := must(th.alice.Policy(th.alice.ctx)).Listeners; len(got) != 1 || got[0].User != "carol" {
		t.Errorf("the listeners are %v", got)
	}
}
