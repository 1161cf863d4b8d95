package localhttp

import (
	"context"
	"crypto/rand"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
)

var welcome = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})

func serve(t *testing.T, addr, secret string) *Server {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		t.Skipf("cannot listen on %s: %v", addr, err)
	}
	s := NewServer(listener, secret, rand.Text())
	go s.Serve(t.Context(), welcome)
	return s
}

func TestWebPagesAreRefused(t *testing.T) {
	s := serve(t, "127.0.0.1:0", "")
	for _, c := range []struct {
		header, value string
		want          int
	}{
		{"Accept", "*/*", 200},
		{"Host", "localhost:80", 200},
		{"Host", "[::1]", 200},
		{"Sec-Fetch-Site", "none", 200},
		{"Host", "rebound.example:80", 403},
		{"Host", "localhost.example", 403},
		{"Sec-Fetch-Site", "cross-site", 403},
		{"Sec-Fetch-Site", "same-site", 403},
		{"Origin", "http://127.0.0.1:1", 403},
		{"Origin", "null", 403},
	} {
		r, _ := http.NewRequest("PUT", s.SecretURL(), nil)
		r.Header.Set(c.header, c.value)
		r.Host = r.Header.Get("Host")
		response, err := http.DefaultClient.Do(r)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != c.want {
			t.Errorf("%s: %s got %d, want %d", c.header, c.value, response.StatusCode, c.want)
		}
	}
}

func TestWhoNeedsTheSecret(t *testing.T) {
	for _, c := range []struct {
		peer                account
		chosen              bool
		path, authorization string
		want                int
	}{
		{sameAccount, false, "/a", "", 200},
		{unknownAccount, false, "/a", "", 401},
		{unknownAccount, false, "/sesam/a", "Bearer sesames", 401},
		{unknownAccount, false, "/sesame/a", "", 200},
		{unknownAccount, false, "/a", "Bearer sesame", 200},
		{unknownAccount, false, "/a", "Basic dTpzZXNhbWU=", 200},
		{otherAccount, false, "/sesame/a", "", 403},
		{otherAccount, true, "/a", "", 401},
		{otherAccount, true, "/sesame/a", "", 200},
	} {
		s := &Server{secret: "sesame", chosen: c.chosen}
		r := httptest.NewRequestWithContext(context.WithValue(t.Context(), accountKey{}, c.peer), "GET", c.path, nil)
		r.Header.Set("Authorization", c.authorization)
		w := httptest.NewRecorder()
		s.guard(welcome).ServeHTTP(w, r)
		if w.Code != c.want {
			t.Errorf("%+v got %d", c, w.Code)
		}
	}
}
