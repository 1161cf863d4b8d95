package state_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// contended returns a world in which all three users write in the protected top/keys.
func contended(t *testing.T) *world {
	w := ruled(t)
	w.expect(format.OK, w.amendment(0, fx.Protect("top/keys", 0, 1, 2)))
	return w
}

func (w *world) queueMove(by format.DeviceID, move format.QueueMove) order {
	o := w.announcement(by, 0)
	o.Update.Reserve = &format.ReservationRequest{Rule: 1, Move: move}
	return o
}

func TestTurnsGoInTheOrderOfTheQueue(t *testing.T) {
	w := contended(t)
	write := fx.Write("top/keys/f", 1)
	w.expect(format.OK, w.announcement(1, 9))
	w.expect(format.OK, w.queueMove(2, format.JoinQueue))
	w.expect(format.OK, w.queueMove(0, format.JoinQueue)) // which is no hold, though it has no length
	w.expect(format.OK, w.queueMove(2, format.JoinQueue))
	w.expect(format.OK, w.rehearsed(1, write))

	w.expect(format.StaleLink, w.announcement(1, 9))
	w.expect(format.StaleLink, w.announcement(0, 9))
	w.expect(format.OK, w.linked(2, write))
	w.expect(format.StaleLink, w.announcement(2, 9))
	w.expect(format.OK, w.queueMove(0, format.LeaveQueue))
	w.expect(format.OK, w.linked(1, write))
}

func TestTheFirstInTheQueueCannotKeepItsPlaceForEver(t *testing.T) {
	w := contended(t)
	w.expect(format.OK, w.queueMove(1, format.JoinQueue))
	w.expect(format.StaleLink, w.queueMove(1, format.JoinQueue))
	w.expect(format.StaleLink, w.announcement(2, 9))
	for range format.MaxReservationEpochs {
		w.epoch()
	}
	w.expect(format.OK, w.announcement(2, 9))
}

func TestOnlyWritersHaveAPlaceInTheQueue(t *testing.T) {
	w := contended(t)
	w.expect(format.OK, w.queueMove(1, format.JoinQueue))
	w.expect(format.OK, w.amendment(0, fx.Protect("top/keys", 2)))
	w.expect(format.Denied, w.queueMove(1, format.JoinQueue))
	w.expect(format.OK, w.announcement(2, 9))
}
