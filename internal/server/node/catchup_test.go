package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestThoseWhoWaitShareAMarkerThatIsNewerThanTheirCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proposed, ended := make(chan marker, 100), make(chan error, 100)
		m := &markers{proposed: map[marker]*markerRound{}, propose: func(item []byte) error {
			proposed <- marker(item)
			return nil
		}}
		ask := func() { ended <- m.catchUp() }
		go ask()
		first, began := <-proposed, time.Now()
		for range 50 {
			go ask()
		}
		synctest.Wait()
		m.end(first, nil)
		synctest.Wait()
		if len(ended) != 1 || <-ended != nil {
			t.Fatal("a marker answered for calls that came after it")
		}
		<-proposed // and lost
		if time.Since(began) < markerEvery {
			t.Error("the second marker came too soon")
		}
		for range 50 {
			if err := <-ended; !errors.Is(err, errBehind) || len(proposed) > 0 {
				t.Fatalf("%v, after %d more markers", err, len(proposed))
			}
		}
	})
}

func TestMarkersWaitLongerOnceOneHasComeLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &markers{proposed: map[marker]*markerRound{}}
		m.propose = func(item []byte) error {
			time.AfterFunc(5*time.Second, func() { m.end(marker(item), nil) })
			return nil
		}
		for range 3 {
			m.catchUp()
		}
		if err := m.catchUp(); err != nil {
			t.Error(err)
		}
	})
}
