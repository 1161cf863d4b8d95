package signon

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"forkguard.dev/forkguard/client"
)

// The provider hands a sign-on's code to the browser's own machine. So a link that a stranger has sent enrols nothing
// of his, as a device code would. There is no such flow here for that reason.

// directions say how to sign on.
type directions struct {
	AuthURL  string   `json:"auth_url"`
	ClientID string   `json:"client_id"`
	Scopes   []string `json:"scopes"`
	Port     uint16   `json:"port"`
}

// A proof is what the service needs to redeem one sign-on.
type proof struct {
	Code     string `json:"code"`
	Verifier string `json:"verifier"`
}

type enrolment struct {
	proof
	Request client.Request `json:"request"`
}

type revocation struct {
	proof
	Device string `json:"device"`
}

// A Greeting is what the service tells a person who has signed on.
type Greeting struct {
	User       string   `json:"user"`
	Devices    []string `json:"devices"` // hers that work
	Invitation string   `json:"invitation"`
}

// The purposes of a sign-on. The provider signs one's hash as the nonce.
const toGreet = "greet"

func toEnrol(r client.Request) string { return "enrol " + r.Fingerprint() }
func toRevoke(device string) string   { return "revoke " + device }

func nonce(purpose string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte("forkguard sign-on 1: "+purpose)))
}

// Login enrols a device. It has the person open one URL, and calls prepare for the request of a device that has accepted the invitation.
//
// A request holds the user's name, which only a sign-on tells. So her browser passes the provider twice, the second time with no question.
func Login(ctx context.Context, c Caller, open func(url string), prepare func(Greeting) (client.Request, error)) (err error) {
	b, err := newBrowser(ctx, c, open)
	if err != nil {
		return err
	}
	defer func() { b.close(err) }()
	first, err := b.signOn(ctx, toGreet)
	if err != nil {
		return err
	}
	greeting, err := call[Greeting](ctx, c, greetPath, first)
	if err != nil {
		return err
	}
	request, err := prepare(greeting)
	if err != nil {
		return err
	}
	second, err := b.signOn(ctx, toEnrol(request))
	if err != nil {
		return err
	}
	_, err = call[struct{}](ctx, c, enrolPath, enrolment{second, request})
	return err
}

// Revoke shuts out one of the devices of whoever signs on, and returns her name.
func Revoke(ctx context.Context, c Caller, open func(url string), device string) (user string, err error) {
	b, err := newBrowser(ctx, c, open)
	if err != nil {
		return "", err
	}
	defer func() { b.close(err) }()
	proof, err := b.signOn(ctx, toRevoke(device))
	if err != nil {
		return "", err
	}
	return call[string](ctx, c, revokePath, revocation{proof, device})
}

// A browser is a person's, which comes back from the provider to a port of this machine.
type browser struct {
	config oauth2.Config
	path   string // at which it is expected
	open   func(url string)
	server *http.Server
	visits chan *visit
	held   *visit // the last, which waits to be sent on
}

// A visit is one request of the browser's, and gets one answer.
type visit struct {
	url    *url.URL
	answer chan http.Handler
}

// signOnTime is how long a person has to sign on.
const signOnTime = 10 * time.Minute

func newBrowser(ctx context.Context, c Caller, open func(string)) (*browser, error) {
	d, err := call[directions](ctx, c, startPath, struct{}{})
	if err != nil {
		return nil, err
	}
	if !isSafeURL(d.AuthURL) {
		return nil, fmt.Errorf("the provider's page is at %.200q, which is no https:// URL", d.AuthURL)
	}
	redirect := c.Address.redirect(d.Port)
	listener, err := net.Listen("tcp", redirect.Host)
	if err != nil {
		return nil, fmt.Errorf("%w: your browser must come back to that port, so end the other login or program that has it", err)
	}
	b := &browser{path: redirect.Path, open: open, visits: make(chan *visit)}
	b.config = oauth2.Config{ClientID: d.ClientID, Scopes: d.Scopes, Endpoint: oauth2.Endpoint{AuthURL: d.AuthURL}, RedirectURL: redirect.String()}
	b.server = &http.Server{Handler: b, ReadTimeout: 10 * time.Second}
	go b.server.Serve(listener)
	return b, nil
}

func (b *browser) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	v := &visit{r.URL, make(chan http.Handler, 1)}
	if !r.URL.Query().Has("state") {
		http.NotFound(w, r)
		return
	}
	select {
	case b.visits <- v:
		(<-v.answer).ServeHTTP(w, r)
	case <-r.Context().Done():
	}
}

var errOtherService = errors.New("that sign-on was for another service than the one at this address, which may be trying to act in your name: it was given nothing")

func (b *browser) signOn(ctx context.Context, purpose string) (proof, error) {
	state, verifier := rand.Text(), oauth2.GenerateVerifier()
	maxAge := oauth2.SetAuthURLParam("max_age", fmt.Sprint(maxSessionAge.Seconds()/3))
	page := b.config.AuthCodeURL(state, oidc.Nonce(nonce(purpose)), oauth2.S256ChallengeOption(verifier), maxAge)
	if b.held == nil {
		b.open(page)
	}
	b.release(http.RedirectHandler(page, http.StatusFound))
	for timeout := time.After(signOnTime); ; {
		select {
		case <-ctx.Done():
			return proof{}, context.Cause(ctx)
		case <-timeout:
			return proof{}, fmt.Errorf("nobody has signed on within %v", signOnTime)
		case b.held = <-b.visits:
		}
		switch query := b.held.url.Query(); {
		case query.Get("state") != state:
			b.release(textPage(http.StatusBadRequest, "This is not the sign-on that forkguard is waiting for."))
		case b.held.url.Path != b.path:
			return proof{}, errOtherService
		case query.Get("code") == "":
			return proof{}, fmt.Errorf("the provider refuses: %.100s %.500s", query.Get("error"), query.Get("error_description"))
		default:
			return proof{query.Get("code"), verifier}, nil
		}
	}
}

func (b *browser) release(answer http.Handler) {
	if b.held != nil {
		b.held.answer <- answer
	}
	b.held = nil
}

// close shows the person how it has ended.
func (b *browser) close(failure error) {
	if failure != nil {
		b.release(textPage(http.StatusForbidden, "forkguard: "+failure.Error()))
	}
	b.release(textPage(http.StatusOK, "Done. You can close this page, and go back to the terminal."))
	ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond) // A browser keeps spare connections open.
	defer cancel()
	b.server.Shutdown(ctx)
	b.server.Close()
}

func textPage(status int, text string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, text, status) })
}
