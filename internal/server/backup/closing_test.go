package backup_test

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/server/node"
)

// moreThanAHandshake is how many bytes a stalling connection lets through.
const moreThanAHandshake = 16 << 10

// A stallingListener gives connections whose peer stops reading.
type stallingListener struct {
	net.Listener
	stalled func()
}

func (l stallingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	open, shut := context.WithCancel(context.Background())
	return &stallingConn{Conn: conn, stalled: l.stalled, open: open, shut: shut}, nil
}

type stallingConn struct {
	net.Conn
	stalled func()
	open    context.Context
	shut    func()
	written int
}

func (c *stallingConn) Write(b []byte) (int, error) {
	c.written += len(b)
	if c.written <= moreThanAHandshake {
		return c.Conn.Write(b)
	}
	c.stalled()
	<-c.open.Done()
	return 0, net.ErrClosed
}

func (c *stallingConn) Close() error {
	c.shut()
	return c.Conn.Close()
}

// It must neither close its ledger under the backup, nor wait until that has stalled for half a minute.
func TestAClosingNodeEndsARunningBackupFirst(t *testing.T) {
	faketime.Test(t, testAClosingNodeEndsARunningBackupFirst)
}

func testAClosingNodeEndsARunningBackupFirst(t *testing.T) {
	c, ctx := inproc.Start(t, 1), patient(t)
	j := newJob(t, c)
	ballast := client.Attr{Xattrs: map[string][]byte{"user.x": make([]byte, 8000)}}
	for _, name := range []string{"/a", "/b", "/c", "/d"} {
		fx.Must(c.Client("alice").Apply(ctx, client.Mkdir(name, ballast)))
	}
	c.CloseClient("alice")
	c.Stop(0)

	sending, stalled := context.WithCancel(ctx)
	listener := fx.Must(faketime.Listen())
	n, err := node.Start(node.Config{
		KeyFile: filepath.Join(c.NodeDir(0), "key"), DataDir: filepath.Join(c.NodeDir(0), "data"),
		Genesis: c.Genesis, Listener: stallingListener{listener, stalled},
	})
	must(t, err)
	there := j.Genesis.Amendment.Nodes[0]
	there.Addr = listener.Addr().String()
	backingUp, giveUp := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer giveUp()
	running.Go(func() {
		for sending.Err() == nil { // the node refuses until it is ready
			j.Make(backingUp, []format.Node{there})
			time.Sleep(10 * time.Millisecond)
		}
	})
	<-sending.Done()

	began := time.Now()
	must(t, errors.Join(ctx.Err(), n.Close()))
	if took := time.Since(began); took > 25*time.Second {
		t.Errorf("closing took %v", took)
	}
}
