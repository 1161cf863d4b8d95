package netcut

import (
	"bytes"
	"math/rand/v2"
	"net"
	"time"
)

// A slow network has 40 ms of delay and loses one packet in 50. TCP hides a loss,
// but holds up all that follows until it has sent the packet again.
const (
	slowDelay      = 40 * time.Millisecond
	lossOdds       = 50
	retransmission = 200 * time.Millisecond
	maxInFlight    = 256
)

type packet struct {
	due  time.Time
	data []byte
}

func (n *Network) slow() bool {
	p := n.now.Load()
	return p != nil && p.Slow
}

func travelTime() time.Duration {
	if rand.N(lossOdds) == 0 {
		return slowDelay + retransmission
	}
	return slowDelay
}

// writeLate queues p. Later writes are queued too, so that none overtakes it.
func (c *conn) writeLate(p []byte) (int, error) {
	if c.late == nil {
		c.late = make(chan packet, maxInFlight)
		go c.deliver()
	}
	next := packet{time.Now(), bytes.Clone(p)}
	if c.network.slow() {
		next.due = next.due.Add(travelTime())
	}
	select {
	case c.late <- next:
		return len(p), nil
	case <-c.closed:
		return 0, net.ErrClosed
	}
}

// deliver writes each packet when it is due. Those still queued at Close are lost.
func (c *conn) deliver() {
	for {
		select {
		case next := <-c.late:
			time.Sleep(time.Until(next.due))
			if _, err := c.Conn.Write(next.data); err != nil {
				c.Close()
			}
		case <-c.closed:
			return
		}
	}
}
