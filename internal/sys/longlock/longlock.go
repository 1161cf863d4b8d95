// Package longlock has a mutex whose holder may sleep, or wait for other machines.
// A wait for a sync.Mutex cannot be given up, and would stop a test's fake time.
package longlock

import (
	"context"
	"sync"
)

// A Mutex is given to those who wait in their order. The zero value is unlocked.
type Mutex struct {
	making sync.Once
	held   chan struct{}
}

func (m *Mutex) slot() chan struct{} {
	m.making.Do(func() { m.held = make(chan struct{}, 1) })
	return m.held
}

// Lock waits for as long as it takes.
func (m *Mutex) Lock() { m.slot() <- struct{}{} }

// LockWithin fails if ctx ends first.
func (m *Mutex) LockWithin(ctx context.Context) error {
	select {
	case m.slot() <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// TryLock does not wait.
func (m *Mutex) TryLock() bool {
	select {
	case m.slot() <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock may be called by any goroutine.
func (m *Mutex) Unlock() { <-m.slot() }
