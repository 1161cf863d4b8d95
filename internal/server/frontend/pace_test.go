package frontend

import (
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// vouchesTake has 1,000 devices at work for some seconds, in which each epoch gets its first vouch after a delay.
func (c *scene) vouchesTake(delay time.Duration) {
	for range 2 * time.Second / tickEvery {
		time.Sleep(tickEvery)
		for d := range format.DeviceID(1000) {
			c.vouchers.atWork.add([]format.DeviceID{d}, time.Now())
		}
		c.vouchers.delay.await(c.tip.Size(), time.Now().Add(-delay))
		c.vouchers.delay.vouched(c.tip.Size(), time.Now())
		c.vouchers.sample(time.Now())
	}
}

func TestEpochsAreFewerForLoadAndNotForDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const distance = 30 * time.Millisecond
		c := newBusyScene(t, distance)
		c.vouchers.delay = vouchDelay{least: time.Millisecond} // of a voucher that has gone
		for _, delay := range []time.Duration{distance, 2 * distance, distance} {
			c.vouchesTake(delay)
			if isSlowed := c.Pace().Round(time.Millisecond) > maxCrowdPace; isSlowed != (delay > distance) {
				t.Errorf("the pace is %v while vouches take %v", c.Pace(), delay)
			}
		}
	})
}

func TestAVoucherIsNotLateWhileAllAreAsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 3 * lateAfter
		c := newBusyScene(t, 0)
		c.save(3)
		for _, fastest := range []time.Duration{slow, time.Millisecond} {
			c.vouchesTake(fastest)
			if isLate := c.vouchers.isLate(vouchProgress{at: time.Now().Add(-slow)}, time.Now()); isLate != (fastest < slow) {
				t.Errorf("while the fastest takes %v, one who takes %v is late: %v", fastest, slow, isLate)
			}
		}
	})
}

func TestTheDelayIsThatOfAnEpochsFirstVouch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyScene(t, 0)
		c.save(3)
		for voucher := range format.DeviceID(2) {
			time.Sleep(time.Millisecond)
			c.ReceiveVouch(VouchMsg{Vouch: c.server.Vouch(voucher, c.tip.Size())})
		}
		if c.vouchers.delay.last != time.Millisecond {
			t.Errorf("it is %v", c.vouchers.delay.last)
		}
	})
}

func TestDevicesThatWorkSeldomGetFewerEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyScene(t, 0)
		c.vouchers.delay = vouchDelay{}
		for d := range format.DeviceID(12_000) {
			time.Sleep(time.Second / 4000)
			c.vouchers.atWork.add([]format.DeviceID{d % 4000}, time.Now())
			c.vouchers.sample(time.Now())
		}
		if pace := c.Pace().Round(time.Millisecond); pace != maxSparsePace {
			t.Errorf("the pace is %v", pace)
		}
	})
}

func TestACrowdThatLeavesTimeToSpareGetsMoreEpochs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newBusyScene(t, 0)
		c.vouchers.delay = vouchDelay{}
		paceAt := func(ticketsPerSecond time.Duration) time.Duration {
			for d := range format.DeviceID(3 * ticketsPerSecond) {
				time.Sleep(time.Second / ticketsPerSecond)
				c.vouchers.atWork.add([]format.DeviceID{d % 1000}, time.Now())
				c.vouchers.sample(time.Now())
			}
			return c.Pace().Round(100 * time.Microsecond)
		}
		if light, heavy := paceAt(12_500), paceAt(50_000); light > 1500*time.Microsecond || heavy != maxCrowdPace {
			t.Errorf("the pace is %v at a light load, and %v at a heavy one", light, heavy)
		}
	})
}
