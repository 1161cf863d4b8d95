package signon

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/oauth2"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/loopback"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type claims map[string]any

func (c claims) with(more claims) claims {
	all := maps.Clone(c)
	maps.Copy(all, more)
	maps.DeleteFunc(all, func(_ string, value any) bool { return value == nil })
	return all
}

// A provider signs whatever claims the browser brings in a header.
type provider struct {
	*httptest.Server
	key   *ecdsa.PrivateKey
	codes sync.Map     // of url.Values
	down  atomic.Value // the path that gives 503
	calls atomic.Int32 // of /token
}

func newProvider(t *testing.T) *provider {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	must(t, err)
	mux := http.NewServeMux()
	p := &provider{key: key}
	p.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/token" {
			p.calls.Add(1)
		}
		if p.down.Load() == r.URL.Path {
			http.Error(w, "down", http.StatusServiceUnavailable)
			return
		}
		mux.ServeHTTP(w, r)
	}))
	t.Cleanup(p.Close)
	mux.HandleFunc("/.well-known/openid-configuration", func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(claims{"issuer": p.URL, "authorization_endpoint": p.URL + "/auth", "token_endpoint": p.URL + "/token",
			"userinfo_endpoint": p.URL + "/userinfo", "jwks_uri": p.URL + "/keys", "id_token_signing_alg_values_supported": []string{"ES256"}})
	})
	mux.HandleFunc("/keys", func(w http.ResponseWriter, _ *http.Request) { w.Write(p.keySet()) })
	mux.HandleFunc("/auth", func(w http.ResponseWriter, r *http.Request) {
		code, query := rand.Text(), r.URL.Query()
		query.Set("claims", r.Header.Get("Claims"))
		p.codes.Store(code, query)
		http.Redirect(w, r, query.Get("redirect_uri")+"?"+url.Values{"code": {code}, "state": query["state"]}.Encode(), http.StatusFound)
	})
	mux.HandleFunc("/token", p.redeem)
	mux.HandleFunc("/userinfo", func(w http.ResponseWriter, r *http.Request) { // The access token is the answer.
		fmt.Fprint(w, strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
	})
	return p
}

func (p *provider) keySet() []byte {
	text, _ := json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{{Key: p.key.Public()}}})
	return text
}

func (p *provider) redeem(w http.ResponseWriter, r *http.Request) {
	found, _ := p.codes.LoadAndDelete(r.FormValue("code"))
	query, _ := found.(url.Values)
	if query.Get("code_challenge") != oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) || query.Get("redirect_uri") != r.FormValue("redirect_uri") {
		http.Error(w, "no such code", http.StatusBadRequest)
		return
	}
	var person claims
	json.Unmarshal([]byte(query.Get("claims")), &person)
	token := p.sign(claims{"aud": "forkguard", "nonce": query.Get("nonce"), "auth_time": time.Now().Unix()}.with(person))
	w.Header().Set("Content-Type", "application/json")
	more, _ := person["userinfo"].(map[string]any)
	info, _ := json.Marshal(claims{"sub": person["sub"]}.with(more))
	json.NewEncoder(w).Encode(claims{"access_token": string(info), "id_token": token})
}

func (p *provider) sign(c claims) string {
	payload, _ := json.Marshal(claims{"iss": p.URL, "exp": time.Now().Add(time.Hour).Unix(), "jti": rand.Text()}.with(c))
	signer, _ := jose.NewSigner(jose.SigningKey{Algorithm: jose.ES256, Key: p.key}, nil)
	signed, _ := signer.Sign(payload)
	token, _ := signed.CompactSerialize()
	return token
}

// A company has the administrators alice and signon, and carol and builds, whom alice has approved.
type company struct {
	*testing.T
	lab      *inproc.Cluster
	alice    *client.Client
	provider *provider
	caller   Caller
	stop     func()
}

func newCompany(t *testing.T) *company {
	t.Parallel()
	lab := newLab(t)
	return &company{T: t, lab: lab, alice: lab.Client("alice"), provider: newProvider(t)}
}

func newLab(t *testing.T) *inproc.Cluster {
	lab := inproc.Start(t, 1, "alice", "signon", "carol", "builds")
	must(t, lab.Client("alice").SetAdmin(t.Context(), "signon", true))
	return lab
}

// start runs the service in place of any earlier one, at the same address.
func (c *company) start(text string) error {
	listen := loopback.Listen
	if c.stop != nil {
		c.stop()
		listen = func() (net.Listener, error) { return loopback.ListenAgain(c.caller.Address.hostPort) }
	}
	listener, err := listen()
	must(c, err)
	c.Cleanup(func() { listener.Close() })
	config, err := ParseConfig(fmt.Appendf(nil, "address = %q\n%s", listener.Addr(), strings.ReplaceAll(text, "ISSUER", c.provider.URL)))
	must(c, err)
	user := "builds"
	if config.People != nil {
		user = "signon"
		config.People.Port = loopback.SparePort()
	}
	options := Options{Home: c.lab.Home(user), Patience: time.Minute, Log: slog.New(slog.NewTextHandler(c.Output(), nil))}
	service, err := New(c.Context(), c.lab.Client(user), config, options)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(c.Context())
	var serving sync.WaitGroup
	serving.Go(func() { service.Serve(ctx, listener) })
	c.caller, c.stop = Caller{service.Address(), time.Minute}, func() { cancel(); serving.Wait() }
	c.Cleanup(c.stop)
	return nil
}

func (c *company) refuses(err error, reason string) {
	c.Helper()
	if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), reason) {
		c.Errorf("it has ended with %v, and not for the reason %q", err, reason)
	}
}
