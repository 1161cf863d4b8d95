package frontend

import "testing"

// It hangs if an epoch or a vouch joins the queue.
func TestEpochsAndVouchesPassTheSessionsThatQueue(t *testing.T) {
	c := newBusyScene(t, 0)
	c.mu.queue.Lock() // by a session that is yet to get a CPU
	defer c.mu.queue.Unlock()
	c.read(3)
	c.ReceiveVouch(VouchMsg{Vouch: c.server.Vouch(0, c.tip.Size()), ActiveMs: 1e6})
	c.ReceiveVouch(VouchMsg{Vouch: c.server.Vouch(1, c.tip.Size()), ActiveMs: 1e6})
	if c.vouched.Size != c.tip.Size() {
		t.Errorf("%d epochs of %d are vouched for", c.vouched.Size, c.tip.Size())
	}
}
