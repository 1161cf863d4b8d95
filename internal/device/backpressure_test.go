package device

import (
	"testing"
	"time"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A device that pauses awaits nothing, so it would never leave that node.
func TestANodeCannotPauseADeviceForEver(t *testing.T) {
	s := newStage(t)
	long := wire.Pause{Milliseconds: uint32(maxPause.Milliseconds())}
	s.locked(func(d *Device) {
		d.pipeline.pauseFor(long)
		if d.pipeline.paused() {
			t.Fatal("a device that has signed nothing pauses")
		}
	})
	fx.Must(s.wait(s.submit(fx.Write("f", 1))))
	s.locked(func(d *Device) {
		d.pipeline.pauseFor(long)
		if !d.pipeline.paused() {
			t.Error("a device does not pause after an update")
		}
		d.pipeline.heavySettled = time.Now().Add(10*time.Millisecond - maxPause)
		d.pipeline.pauseEnd.Reset(0)
	})
	s.until("the pause ends although the node keeps asking", func(d *Device) bool {
		d.pipeline.pauseFor(long)
		return !d.pipeline.paused()
	})
}

// Otherwise one node could hold each update back for longer than it may take to answer one.
func TestADeviceLeavesANodeThatAsksForALongPause(t *testing.T) {
	s := newStage(t)
	fx.Must(s.wait(s.submit(fx.Write("f", 1))))
	node := team.Policy.Nodes[0]
	conn := fx.Must(s.bob.Cluster().Dial(s.ctx, node))
	defer conn.Close()
	s.locked(func(d *Device) {
		d.session.conn = conn
		d.pipeline.heavySettled = time.Now()
		d.pipeline.pauseFor(wire.Pause{Milliseconds: 1})
		if d.session.conn == nil {
			t.Error("the device leaves for a short pause")
		}
		d.pipeline.pauseFor(wire.Pause{Milliseconds: uint32(maxPause.Milliseconds())})
		if d.session.conn != nil || !d.pipeline.paused() {
			t.Errorf("after a long pause was asked for, paused is %v and connected is %v", d.pipeline.paused(), d.session.conn != nil)
		}
	})
}
