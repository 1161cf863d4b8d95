package signon

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/durable"
	"forkguard.dev/forkguard/internal/sys/pasted"
)

// An Address says where a service is, and which key it has. Like an invitation, it is no secret but must arrive unchanged.
type Address struct {
	key      [ed25519.PublicKeySize]byte
	hostPort string
}

func (a Address) String() string { return fmt.Sprintf("%x@%s", a.key, a.hostPort) }

// ParseAddress undoes [Address.String].
func ParseAddress(text string) (Address, error) {
	digits, hostPort, _ := strings.Cut(strings.Join(pasted.Lines(text), ""), "@")
	key, err := hex.DecodeString(digits)
	if err != nil || len(key) != ed25519.PublicKeySize || !isHostPort(hostPort) {
		return Address{}, fmt.Errorf("%.150q is not the address of a sign-on service, which looks like KEY@HOST:PORT", text)
	}
	return Address{[32]byte(key), hostPort}, nil
}

func isHostPort(text string) bool {
	u, err := url.Parse("https://" + text)
	return err == nil && u.Host == text && u.Hostname() != "" && u.Port() != ""
}

// redirect returns where the provider sends a person's browser. It names the service's key, so
// that [Login] can tell a code for another service, which a false one would use in her name.
func (a Address) redirect(port uint16) *url.URL {
	return &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", port), Path: fmt.Sprintf("/%x", a.key)}
}

// The calls, which each take and give one JSON object.
const (
	startPath  = "/v1/start"
	greetPath  = "/v1/greet"
	enrolPath  = "/v1/enrol"
	revokePath = "/v1/revoke"
	tradePath  = "/v1/trade"
)

// maxAnswer is more than the longest token.
const maxAnswer = 4 << 20

var errWrongKey = errors.New("what answers there lacks the key in that address, so it was told nothing")

// A Caller says how to reach a service.
type Caller struct {
	Address Address
	// Patience bounds each call.
	Patience time.Duration
}

func call[Out any](ctx context.Context, c Caller, path string, in any) (out Out, err error) {
	body, err := json.Marshal(in)
	if err != nil {
		return out, err
	}
	request, err := http.NewRequestWithContext(ctx, "POST", "https://"+c.Address.hostPort+path, bytes.NewReader(body))
	if err != nil {
		return out, err
	}
	web := http.Client{
		Timeout:       c.Patience,
		Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, TLSClientConfig: c.Address.clientTLS(), DisableKeepAlives: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	response, err := web.Do(request)
	if errors.Is(err, errWrongKey) {
		return out, fmt.Errorf("%s: %w", c.Address.hostPort, errWrongKey)
	} else if err != nil {
		return out, Silence{fmt.Errorf("no answer from the sign-on service at %s: %v", c.Address.hostPort, errors.Unwrap(err))}
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	switch reason := bytes.TrimSpace(answer); {
	case err != nil:
		return out, err
	case response.StatusCode == http.StatusOK:
		return out, json.Unmarshal(answer, &out)
	case response.StatusCode == http.StatusForbidden:
		return out, fmt.Errorf("%w: %.1000s", ErrRefused, reason)
	case response.StatusCode == http.StatusGatewayTimeout:
		return out, Silence{fmt.Errorf("the sign-on service has failed: %.1000s", reason)}
	default:
		return out, fmt.Errorf("the sign-on service has failed: %.1000s", reason)
	}
}

// Silence means that the service, or the servers or the provider behind it, did not answer in time.
type Silence struct{ error }

func (a Address) clientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // The key is checked instead of a chain and a name.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !ed25519.PublicKey(a.key[:]).Equal(state.PeerCertificates[0].PublicKey) {
				return errWrongKey
			}
			return nil
		},
	}
}

func serverTLS(key ed25519.PrivateKey) (*tls.Config, error) {
	template := new(x509.Certificate)
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}}, err
}

// loadKey makes the service's key at its first start. It is kept under the device's, and so under any passphrase.
func loadKey(c *client.Client, home string) (ed25519.PrivateKey, error) {
	const name = "signon-key"
	file := filepath.Join(home, name)
	aead, err := c.HomeCipher()
	if err != nil {
		return nil, err
	}
	size := aead.NonceSize()
	sealed, err := os.ReadFile(file)
	if errors.Is(err, fs.ErrNotExist) {
		nonce, seed := make([]byte, size), make([]byte, ed25519.SeedSize)
		rand.Read(nonce)
		rand.Read(seed)
		sealed = aead.Seal(nonce, nonce, seed, []byte(name))
		err = durable.WriteFile(file, sealed)
	}
	if err != nil {
		return nil, err
	}
	if len(sealed) > size {
		if seed, err := aead.Open(nil, sealed[:size], sealed[size:], []byte(name)); err == nil {
			return ed25519.NewKeyFromSeed(seed), nil
		}
	}
	return nil, fmt.Errorf("%s is damaged: restore it, or remove it and publish the new address", file)
}

// isSafeURL reports whether nobody on the network can answer in place of a URL's host.
func isSafeURL(text string) bool {
	u, err := url.Parse(text)
	if err != nil || u.Host == "" {
		return false
	}
	return u.Scheme == "https" || u.Scheme == "http" && (u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback())
}
