package signon

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/singleflight"
)

// Demands give, for each of some claims, the values of which it must have one.
type Demands map[string]Values

// Values are exact, but for a * at the end, after a slash or a colon. That stands for any text.
type Values []string

func isPattern(value string) bool { return strings.HasSuffix(value, "*") }

var wellFormedValue = regexp.MustCompile(`^[^*]+([/:]\*)?$`)

// UnmarshalTOML takes one value, or a list.
func (v *Values) UnmarshalTOML(data any) error {
	for _, element := range asList(data) {
		text, isScalar := textOf(element)
		if !isScalar || !wellFormedValue.MatchString(text) {
			return fmt.Errorf(`%q cannot be a claim's value: give exact text, or a start such as "refs/tags/*"`, fmt.Sprint(element))
		}
		*v = append(*v, text)
	}
	if len(*v) == 0 {
		return errors.New("a claim needs a value")
	}
	return nil
}

func asList(value any) []any {
	if list, ok := value.([]any); ok {
		return list
	}
	return []any{value}
}

// textOf makes 7 and "7" equal, and true and "true". Providers differ in which they send.
func textOf(value any) (text string, isScalar bool) {
	switch value.(type) {
	case string, bool, int64, json.Number:
		return fmt.Sprint(value), true
	}
	return "", false
}

func (v Values) accept(value any) bool {
	text, isScalar := textOf(value)
	return isScalar && slices.ContainsFunc(v, func(wanted string) bool {
		start, isPattern := strings.CutSuffix(wanted, "*")
		return text == wanted || isPattern && strings.HasPrefix(text, start)
	})
}

// check passes a claim that is a list if any of its elements would pass. It tells nobody what is demanded.
func (d Demands) check(token *identity) error {
	for _, name := range slices.Sorted(maps.Keys(d)) {
		value, isThere := token.claims[name]
		if !isThere {
			return refusef("the claim %s is missing", name)
		}
		if !slices.ContainsFunc(asList(value), d[name].accept) {
			return refusef("the claim %s is %q, which is not admitted", name, fmt.Sprint(value))
		}
	}
	return nil
}

// plainName has no letter that looks like another's, and no plus, with which one mailbox has many addresses.
var plainName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// UserName returns the name of the user who has a login name or an e-mail address. An address in the home domain loses that.
func UserName(login, homeDomain string) (name string, ok bool) {
	login = strings.Map(func(r rune) rune { // Unicode's own rules make a k of the Kelvin sign.
		if 'A' <= r && r <= 'Z' {
			return r - 'A' + 'a'
		}
		return r
	}, login)
	local, domain, isAddress := strings.Cut(login, "@")
	if isAddress && domain == homeDomain {
		login = local
	}
	return login, plainName.MatchString(local) && (!isAddress || plainName.MatchString(domain))
}

// An identity is a token that its issuer has signed for one audience, and that has not expired.
type identity struct {
	*oidc.IDToken
	payload json.RawMessage
	claims  map[string]any
}

// An issuer is a provider of identity tokens.
type issuer struct {
	url, keysFile string

	asking singleflight.Group // guards the rest
	known  *oidc.Provider
	since  time.Time
}

// keepKeys is how long a key may still be believed after its provider has withdrawn it.
const keepKeys = 15 * time.Minute

var providerClient = &http.Client{Timeout: 20 * time.Second}

func (i *issuer) discover(ctx context.Context) (*oidc.Provider, error) {
	known, err, _ := i.asking.Do("", func() (any, error) {
		if i.known == nil || time.Since(i.since) > keepKeys {
			provider, err := oidc.NewProvider(oidc.ClientContext(ctx, providerClient), i.url)
			if err != nil {
				return nil, fmt.Errorf("asking the provider %s: %v", i.url, err)
			}
			i.known, i.since = provider, time.Now()
		}
		return i.known, nil
	})
	provider, _ := known.(*oidc.Provider)
	return provider, err
}

func (i *issuer) verifier(ctx context.Context, audience string) (*oidc.IDTokenVerifier, error) {
	config := &oidc.Config{ClientID: audience}
	if i.keysFile == "" {
		provider, err := i.discover(ctx)
		if err != nil {
			return nil, err
		}
		return provider.Verifier(config), nil
	}
	text, err := os.ReadFile(i.keysFile)
	if err != nil {
		return nil, err
	}
	var set jose.JSONWebKeySet
	if err := json.Unmarshal(text, &set); err != nil || len(set.Keys) == 0 {
		return nil, fmt.Errorf("%s holds no JSON Web Key Set", i.keysFile)
	}
	keys := new(oidc.StaticKeySet)
	for _, key := range set.Keys {
		keys.PublicKeys = append(keys.PublicKeys, key.Public().Key)
	}
	config.SupportedSigningAlgs = []string{oidc.RS256, oidc.ES256, oidc.ES384, oidc.ES512, oidc.EdDSA}
	return oidc.NewVerifier(i.url, keys, config), nil
}

func (i *issuer) verify(ctx context.Context, raw, audience string) (*identity, error) {
	verifier, err := i.verifier(ctx, audience)
	if err != nil {
		return nil, err
	}
	token, err := verifier.Verify(ctx, raw)
	switch {
	case err != nil:
		return nil, refusef("the identity token is not valid: %v", err)
	case len(token.Audience) > 1:
		return nil, refusef("the identity token is for other audiences too, who could have sent it")
	case token.Subject == "":
		return nil, refusef("the identity token has no subject")
	}
	id := &identity{IDToken: token}
	if err := token.Claims(&id.payload); err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(id.payload))
	decoder.UseNumber() // or a long ID would equal its neighbours
	return id, decoder.Decode(&id.claims)
}
