package localhttp

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"
)

// Requests always overlap, and the port passes from one server to the next.
func TestABusyServerMovesWithoutLosingARequest(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	port, err := l.(*net.TCPListener).File()
	if err != nil {
		t.Fatal(err)
	}
	defer port.Close()
	answered := make(chan struct{}, 1)
	serve := func(g *Group) (stop func()) {
		lent, err := net.FileListener(port)
		if err != nil {
			t.Fatal(err)
		}
		s := NewServer(lent, "0123456789abcdef", "")
		s.Group = g
		ctx, cancel := context.WithCancel(t.Context())
		var serving sync.WaitGroup
		serving.Go(func() {
			s.Serve(ctx, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
				time.Sleep(20 * time.Millisecond)
				select {
				case answered <- struct{}{}:
				default:
				}
			}))
		})
		return func() { cancel(); serving.Wait() }
	}
	calling, stopCalling := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	web := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}} // so that it repeats nothing
	for range 8 {
		callers.Go(func() {
			for calling.Err() == nil {
				response, err := web.Get("http://" + l.Addr().String() + "/0123456789abcdef/")
				if err != nil {
					t.Error(err)
					return
				}
				io.Copy(io.Discard, response.Body)
				response.Body.Close()
			}
		})
	}
	for range 10 {
		g := new(Group)
		stop := serve(g)
		for range 3 {
			<-answered
		}
		for !g.Lull() {
			time.Sleep(lullPoll)
		}
		stop()
	}
	defer serve(nil)()
	stopCalling()
	callers.Wait()
}
