package wire

import (
	"encoding/binary"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// trickled returns a connection on which some of the largest frame arrives at 1 Mbit/s.
func trickled(t *testing.T, bytes int) *Conn {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	go func() {
		far.Write(append(binary.BigEndian.AppendUint32(nil, MaxFrame), 0))
		part := make([]byte, 128<<10)
		for pace := time.Tick(time.Second); bytes > 0; bytes -= len(part) {
			if _, err := far.Write(part); err != nil {
				return
			}
			select {
			case <-pace:
			case <-t.Context().Done():
			}
		}
	}()
	return newConn(near, near, format.PublicKey{}, Session)
}

func TestASlowRequestMayTakeAsLongAsItAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, _, err := NewMemoryBudget(MaxFrame).Recv(trickled(t, MaxFrame)); err != nil {
			t.Error(err)
		}
	})
}

func TestARequestThatStopsLosesItsRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		_, _, err := NewMemoryBudget(MaxFrame).Recv(trickled(t, 1<<20))
		if took := time.Since(began); err == nil || took > 2*arrivalLimit {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestASlowRequestKeepsNoOtherWaitingForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := NewMemoryBudget(MaxFrame)
		go NewMemoryBudget(MaxFrame).Within(shared).Recv(trickled(t, MaxFrame))
		synctest.Wait()
		began := time.Now()
		err := shared.acquire(t.Context(), MaxFrame)
		if took := time.Since(began); err != nil || took > arrivalLimit {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestASmallBudgetTakesNoFrameThatIsLargerThanItself(t *testing.T) {
	small := NewMemoryBudget(MaxRequest)
	if small.acquire(t.Context(), MaxRequest+1) == nil {
		t.Fatal("it has room for more than its size")
	}
	if err := small.acquire(t.Context(), MaxRequest); err != nil {
		t.Fatal(err)
	}
}
