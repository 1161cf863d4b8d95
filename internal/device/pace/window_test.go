package pace

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/lab/skip"
)

const modelCapacity = 200 // calls a second

// A modelCluster answers calls in order, at a fixed rate.
type modelCluster struct {
	window         Window
	turn           chan struct{}
	cost           time.Duration // of a call
	calls          sync.WaitGroup
	answered, shed atomic.Int64
}

func withModelCluster(t *testing.T, do func(*testing.T, *modelCluster)) {
	synctest.Test(t, func(t *testing.T) {
		m := &modelCluster{window: Window{Least: 4, Most: 1024}, turn: make(chan struct{}, 1), cost: time.Second / modelCapacity}
		m.call(true)
		do(t, m)
		m.calls.Wait()
		if open := m.window.Open(); open != 0 {
			t.Errorf("%d places were never released", open)
		}
	})
}

func (m *modelCluster) call(mayShed bool) {
	if m.window.Acquire(context.Background(), mayShed) != nil {
		m.shed.Add(1)
		return
	}
	began := time.Now()
	m.occupy(m.cost)
	m.answered.Add(1)
	m.window.Release(time.Since(began))
}

func (m *modelCluster) occupy(d time.Duration) {
	m.turn <- struct{}{}
	time.Sleep(d)
	<-m.turn
}

func (m *modelCluster) offer(rate, seconds int, mayShed bool) {
	for range rate * seconds {
		m.calls.Go(func() { m.call(mayShed) })
		time.Sleep(time.Second / time.Duration(rate))
	}
}

// startPool starts callers over ten seconds. Each makes some calls, one after another.
func (m *modelCluster) startPool(callers, calls int) {
	for range callers {
		m.calls.Go(func() {
			for range calls {
				m.call(true)
			}
		})
		time.Sleep(10 * time.Second / time.Duration(callers))
	}
}

func TestALargePoolThatStartsSlowlyIsNotShed(t *testing.T) {
	openbug.Expect(t)
	var shed int64
	withModelCluster(t, func(t *testing.T, m *modelCluster) {
		m.startPool(1000, 20)
		m.calls.Wait()
		shed = m.shed.Load()
	})
	if shed > 0 {
		openbug.Shown(t, "%d calls were shed", shed)
	}
}

func TestRefusalsEndOnceAPoolHasStarted(t *testing.T) {
	withModelCluster(t, func(t *testing.T, m *modelCluster) {
		m.startPool(1000, 100)
		time.Sleep(2 * overloadLasts)
		shed := m.shed.Load()
		m.calls.Wait()
		if more := m.shed.Load() - shed; more > 0 {
			t.Errorf("%d more calls were shed", more)
		}
	})
}

func TestALastingOverloadIsShed(t *testing.T) {
	withModelCluster(t, func(t *testing.T, m *modelCluster) {
		m.offer(3*modelCapacity, 20, true)
		if answered := m.answered.Load(); answered < 19*modelCapacity || m.shed.Load() == 0 {
			t.Errorf("%d were answered in 20 s, and %d shed", answered, m.shed.Load())
		}
		m.offer(modelCapacity/10, 2, true)
		began := time.Now()
		m.call(true)
		if took := time.Since(began); took > time.Second/modelCapacity {
			t.Errorf("2 s after the overload a call took %v", took)
		}
	})
}

// The cluster goes on with a call whose caller has given up, as it does with a signed update.
func TestAnOverloadWithDeadlinesKeepsItsGoodput(t *testing.T) {
	skip.Slow(t)
	const seconds = 20
	for _, limit := range []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, time.Second, 2 * time.Second, 4 * time.Second, time.Minute} {
		for _, times := range []int{2, 3, 10} {
			withModelCluster(t, func(t *testing.T, m *modelCluster) {
				var useful atomic.Int64
				call := func() {
					ctx, cancel := context.WithTimeout(t.Context(), limit)
					defer cancel()
					if m.window.Acquire(ctx, true) != nil {
						return
					}
					began := time.Now()
					m.occupy(m.cost)
					m.window.Release(time.Since(began))
					if ctx.Err() == nil {
						useful.Add(1)
					}
				}
				for range 2 { // the first part lets the window settle
					useful.Store(0)
					for range times * modelCapacity * seconds {
						m.calls.Go(call)
						time.Sleep(m.cost / time.Duration(times))
					}
				}
				if rate := useful.Load() / seconds; rate < modelCapacity*9/10 {
					t.Errorf("at %d times the capacity, with deadlines of %v, %d calls a second succeed", times, limit, rate)
				}
			})
		}
	}
}

func TestNothingElseIsShed(t *testing.T) {
	for name, load := range map[string]func(*modelCluster){
		"a burst":            func(m *modelCluster) { m.offer(10*modelCapacity, 3, true) },
		"callers who insist": func(m *modelCluster) { m.offer(3*modelCapacity, 10, false) },
		"an outage": func(m *modelCluster) {
			time.AfterFunc(time.Second, func() { m.occupy(15 * time.Second) })
			m.offer(modelCapacity*9/10, 30, true)
		},
		"a pool that starts slowly, on a slow link": func(m *modelCluster) {
			m.cost *= 10
			m.startPool(128, 20)
		},
		"many callers who wait their turn": func(m *modelCluster) {
			for range 2000 {
				m.calls.Go(func() {
					for range 4 {
						m.call(true)
					}
				})
			}
		},
	} {
		withModelCluster(t, func(t *testing.T, m *modelCluster) {
			load(m)
			m.calls.Wait()
			if shed := m.shed.Load(); shed > 0 {
				t.Errorf("%s: %d calls were shed", name, shed)
			}
		})
	}
}

func TestAWaitForAdmissionEndsWithItsContextOrItsDevice(t *testing.T) {
	withModelCluster(t, func(t *testing.T, m *modelCluster) {
		m.calls.Go(func() { m.occupy(time.Minute) })
		m.offer(20, 1, true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := m.window.Acquire(ctx, true); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("at its deadline: %v", err)
		}
		time.AfterFunc(time.Second, func() { m.window.Fail(net.ErrClosed, true) })
		if err := m.window.Acquire(t.Context(), false); err != net.ErrClosed {
			t.Errorf("when the device stops: %v", err)
		}
	})
}
