package punctual

import (
	"testing"
	"time"
)

func TestOnlyTheLastTimeCounts(t *testing.T) {
	calls := make(chan time.Time, 8)
	timer := New(func() { calls <- time.Now() })
	defer timer.Close()
	for range 3 {
		timer.Set(time.Now().Add(time.Hour))
		due := time.Now().Add(2 * time.Millisecond)
		timer.Set(due)
		if early := due.Sub(<-calls); early > 0 {
			t.Errorf("called %v early", early)
		}
		timer.Set(due)
	}
	if time.Sleep(20 * time.Millisecond); len(calls) > 0 {
		t.Error("a time that was repeated came twice")
	}
}

// BenchmarkWait waits 300 µs in an idle process.
func BenchmarkWait(b *testing.B) {
	const wait = 300 * time.Microsecond
	b.Run("runtime", func(b *testing.B) {
		for b.Loop() {
			<-time.After(wait)
		}
	})
	b.Run("punctual", func(b *testing.B) {
		called := make(chan bool)
		timer := New(func() { called <- true })
		defer timer.Close()
		for b.Loop() {
			timer.Set(time.Now().Add(wait))
			<-called
		}
	})
}
