package signon

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/oauth2"
	"golang.org/x/sync/singleflight"

	"forkguard.dev/forkguard/internal/sys/pasted"
)

// An identity is a token that its issuer has signed for an audience, and that has not expired.
type identity struct {
	*oidc.IDToken
	payload json.RawMessage
	claims  map[string]any
}

// An issuer is a provider of identity tokens.
type issuer struct {
	url, keysFile string

	asking singleflight.Group // guards the rest
	known  *discovery
	since  time.Time
}

// A discovery is what a provider says of itself.
type discovery struct {
	*oidc.Provider `json:"-"`
	KeysURL        string   `json:"jwks_uri"`
	AuthMethods    []string `json:"token_endpoint_auth_methods_supported"`
	keys           *oidc.RemoteKeySet
}

// keepKeys is how long a key may still be believed after its provider has withdrawn it.
const keepKeys = 15 * time.Minute

var providerClient = &http.Client{Timeout: 20 * time.Second}

// An outage is a provider's failure to answer. It says nothing about the caller, who can try again.
type outage struct{ error }

func (i *issuer) outage(err error) error {
	return outage{fmt.Errorf("the provider %s is out of order, so try again later: %.300v", i.url, err)}
}

func (i *issuer) discover(ctx context.Context) (*discovery, error) {
	known, err, _ := i.asking.Do("", func() (any, error) {
		if i.known == nil || time.Since(i.since) > keepKeys {
			ctx = oidc.ClientContext(context.WithoutCancel(ctx), providerClient)
			provider, err := oidc.NewProvider(ctx, i.url)
			if err != nil {
				return nil, i.outage(err)
			}
			d := &discovery{Provider: provider}
			if err := provider.Claims(d); err != nil {
				return nil, i.outage(err)
			}
			d.keys = oidc.NewRemoteKeySet(ctx, d.KeysURL)
			i.known, i.since = d, time.Now()
		}
		return i.known, nil
	})
	d, _ := known.(*discovery)
	return d, err
}

func (i *issuer) keys(ctx context.Context) (oidc.KeySet, error) {
	if i.keysFile != "" {
		return readKeys(i.keysFile)
	}
	d, err := i.discover(ctx)
	if err != nil {
		return nil, err
	}
	return d.keys, nil
}

// readKeys passes over keys of unknown types, as RFC 7517 asks.
func readKeys(file string) (oidc.KeySet, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	var set struct {
		Keys []json.RawMessage `json:"keys"`
	}
	err = json.Unmarshal([]byte(pasted.Text(text)), &set)
	keys := new(oidc.StaticKeySet)
	for _, raw := range set.Keys {
		var key jose.JSONWebKey
		if err = key.UnmarshalJSON(raw); err == nil && key.Public().Key != nil {
			keys.PublicKeys = append(keys.PublicKeys, key.Public().Key)
		}
	}
	if len(keys.PublicKeys) == 0 {
		return nil, errors.Join(fmt.Errorf("%s holds no JSON Web Key Set", file), err)
	}
	return keys, nil
}

// watchedKeys keeps the error of a fetch, which a verifier passes on only as text.
type watchedKeys struct {
	oidc.KeySet
	unfetched error
}

func (k *watchedKeys) VerifySignature(ctx context.Context, token string) ([]byte, error) {
	payload, err := k.KeySet.VerifySignature(ctx, token)
	k.unfetched = errors.Unwrap(err) // go-oidc wraps no other
	return payload, err
}

// algorithms are all those that have a public key.
var algorithms = []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.PS256, oidc.PS384, oidc.PS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA}

// verify accepts a token that has other audiences too.
func (i *issuer) verify(ctx context.Context, raw, audience string) (*identity, error) {
	keys, err := i.keys(ctx)
	if err != nil {
		return nil, err
	}
	watched := &watchedKeys{KeySet: keys}
	token, err := oidc.NewVerifier(i.url, watched, &oidc.Config{ClientID: audience, SupportedSigningAlgs: algorithms}).Verify(ctx, raw)
	switch {
	case watched.unfetched != nil:
		return nil, i.outage(watched.unfetched)
	case err != nil:
		return nil, refusef("the identity token is not valid: %v", err)
	case token.Subject == "":
		return nil, refusef("the identity token has no subject")
	}
	id := &identity{IDToken: token}
	if err := token.Claims(&id.payload); err != nil {
		return nil, err
	}
	id.claims, err = decodeClaims(id.payload)
	return id, err
}

func decodeClaims(text []byte) (claims map[string]any, err error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber() // or a long ID would equal its neighbours
	err = decoder.Decode(&claims)
	return claims, err
}

// redeem exchanges a code. A provider lists the ways in which clients may prove themselves, but not which is this client's.
func (i *issuer) redeem(ctx context.Context, d *discovery, config oauth2.Config, proof proof) (*oauth2.Token, error) {
	styles := []oauth2.AuthStyle{oauth2.AuthStyleInHeader, oauth2.AuthStyleInParams}
	if len(d.AuthMethods) > 0 && !slices.Contains(d.AuthMethods, "client_secret_basic") {
		styles = styles[1:]
	}
	config.Endpoint = d.Endpoint()
	var failed *oauth2.RetrieveError
	for _, config.Endpoint.AuthStyle = range styles {
		tokens, err := config.Exchange(oidc.ClientContext(ctx, providerClient), proof.Code, oauth2.VerifierOption(proof.Verifier))
		if err == nil {
			return tokens, nil
		}
		if !errors.As(err, &failed) || failed.Response.StatusCode >= 500 || failed.Response.StatusCode == http.StatusTooManyRequests {
			return nil, i.outage(err)
		}
		blamesClient := failed.Response.StatusCode == http.StatusUnauthorized ||
			slices.Contains([]string{"invalid_client", "unauthorized_client", "invalid_request"}, failed.ErrorCode)
		if failed.ErrorCode == "invalid_grant" || !blamesClient {
			return nil, refusef("the provider does not accept this sign-on: %s %s", failed.Response.Status, failed.ErrorCode)
		}
	}
	return nil, fmt.Errorf("the provider does not accept this service, so an administrator must check its client-id and client-secret: %s %s", failed.Response.Status, failed.ErrorCode)
}

// addUserInfo fills in those of some claims that a person's token lacks. OpenID Connect lets a provider give them only there.
func (i *issuer) addUserInfo(ctx context.Context, d *discovery, tokens *oauth2.Token, id *identity, wanted []string) error {
	wanted = slices.DeleteFunc(wanted, func(name string) bool { return id.claims[name] != nil })
	if len(wanted) == 0 || d.UserInfoEndpoint() == "" {
		return nil
	}
	info, err := d.UserInfo(oidc.ClientContext(ctx, providerClient), oauth2.StaticTokenSource(tokens))
	if err != nil {
		return i.outage(err)
	}
	if info.Subject != id.Subject {
		return fmt.Errorf("the provider %s has described another account than the one that signed on", i.url)
	}
	var text json.RawMessage
	if err := info.Claims(&text); err != nil {
		return err
	}
	more, err := decodeClaims(text)
	if email, isThere := id.claims["email"].(string); isThere && email != info.Email {
		delete(more, "email_verified") // It is about another address.
	} else if !isThere && slices.Contains(wanted, "email") {
		delete(id.claims, "email_verified")
		wanted = append(wanted, "email_verified")
	}
	for _, name := range wanted {
		if more[name] != nil {
			id.claims[name] = more[name]
		}
	}
	return err
}
