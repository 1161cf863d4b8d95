package device

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestANodeIsNotLeftForTheDevicesOwnDelay(t *testing.T) {
	for late, stays := range map[time.Duration]bool{time.Minute: true, 0: false} {
		s := newStage(t)
		go s.bob.Read(s.ctx, leasedStat(""))
		nextRequest(s.acceptSession())
		var conn *wire.Conn
		s.locked(func(d *Device) {
			conn = d.session.conn
			d.session.watch.LastHeard = time.Now().Add(-time.Minute)
			d.due = time.Now().Add(-late)
		})
		s.bob.onTimer()
		s.locked(func(d *Device) {
			if (d.session.conn == conn) != stays {
				t.Errorf("after a minute's silence, with its timer %v late, staying is %v", late, !stays)
			}
		})
	}
}
