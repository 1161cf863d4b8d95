package signon

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"forkguard.dev/forkguard/internal/sys/pasted"
)

// A Config is a service's file. docs/signon.md describes it.
type Config struct {
	Address string        `toml:"address"` // the HOST:PORT at which callers reach it
	Listen  string        `toml:"listen"`
	People  *PeopleConfig `toml:"people"`
	Jobs    []*JobRule    `toml:"job"`
}

// A PeopleConfig says who may sign on, and under which name.
type PeopleConfig struct {
	Issuer       string   `toml:"issuer"`
	ClientID     string   `toml:"client-id"`
	ClientSecret string   `toml:"client-secret"`
	Scopes       []string `toml:"scopes"`
	Port         uint16   `toml:"port"` // on which a person's login waits for her browser
	Domains      []string `toml:"domains"`
	UserClaim    string   `toml:"user-claim"`
	Claims       Demands  `toml:"claims"`
	// OldSessions lets a provider serve that does not say when a person last proved who she is; no gain was measured. It is off
	// because the browser on a stolen laptop could then enrol devices. Turn it on only for such a provider. See journal/signing-on.md.
	OldSessions bool `toml:"old-sessions"`
}

// A JobRule says what the jobs get whose identity tokens meet its demands.
type JobRule struct {
	Name     string        `toml:"name"`
	Issuer   string        `toml:"issuer"`
	KeysFile string        `toml:"keys-file"` // stands in for the issuer's own list
	Claims   Demands       `toml:"claims"`
	Paths    []string      `toml:"paths"`
	Write    bool          `toml:"write"`
	TTL      time.Duration `toml:"ttl"`
}

const (
	defaultPort = 8250
	maxTTL      = 24 * time.Hour
)

// ParseConfig fills in the defaults. It refuses a file that would admit strangers.
func ParseConfig(file []byte) (*Config, error) {
	c := new(Config)
	meta, err := toml.Decode(pasted.Text(file), c)
	if err != nil {
		return nil, err
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return nil, fmt.Errorf("%s: no such field", unknown[0])
	}
	if !isHostPort(c.Address) {
		return nil, errors.New("address must be the HOST:PORT at which callers reach this service")
	}
	c.Listen = cmp.Or(c.Listen, c.Address)
	if (c.People == nil) == (len(c.Jobs) == 0) {
		return nil, errors.New("give [people] or [[job]], but not both: the first takes an administrator, whose rights no job may have")
	}
	if c.People != nil {
		if err := c.People.complete(); err != nil {
			return nil, fmt.Errorf("people: %w", err)
		}
	}
	for i, rule := range c.Jobs {
		if slices.ContainsFunc(c.Jobs[:i], func(other *JobRule) bool { return other.Name == rule.Name }) {
			return nil, fmt.Errorf("two jobs have the name %q", rule.Name)
		}
		if err := rule.complete(); err != nil {
			return nil, fmt.Errorf("job %q: %w", rule.Name, err)
		}
	}
	return c, nil
}

var errIssuer = errors.New("issuer must be the provider's https:// URL")

func (p *PeopleConfig) complete() error {
	p.Port = cmp.Or(p.Port, defaultPort)
	p.UserClaim = cmp.Or(p.UserClaim, "email")
	if p.Scopes == nil {
		p.Scopes = []string{"email", "profile"}
	}
	if !slices.Contains(p.Scopes, "openid") {
		p.Scopes = append(p.Scopes, "openid")
	}
	for i, domain := range p.Domains {
		p.Domains[i] = strings.ToLower(strings.TrimPrefix(domain, "@"))
	}
	switch {
	case !isSafeURL(p.Issuer):
		return errIssuer
	case p.ClientID == "":
		return errors.New("client-id is missing")
	case len(p.Domains) == 0 && len(p.Claims) == 0:
		return errors.New("give domains or claims, or anybody with an account at the provider could join")
	}
	return nil
}

func (p *PeopleConfig) homeDomain() string {
	if len(p.Domains) == 0 {
		return ""
	}
	return p.Domains[0]
}

// ownerClaims each say whose job it is. On a platform that strangers share, all others can be the same for a stranger's job.
var ownerClaims = []string{"sub", "repository_id", "repository_owner_id", "project_id", "namespace_id"}

func (r *JobRule) complete() error {
	r.TTL = cmp.Or(r.TTL, time.Hour)
	for i, dir := range r.Paths {
		if r.Paths[i] = path.Clean(dir); !path.IsAbs(dir) || r.Paths[i] == "/" {
			return fmt.Errorf("%q cannot be among the paths: give directories such as /build/out", dir)
		}
	}
	isExact := func(claim string) bool {
		return len(r.Claims[claim]) > 0 && !slices.ContainsFunc(r.Claims[claim], isPattern)
	}
	switch {
	case !plainName.MatchString(r.Name):
		return errors.New("name must be a word of small letters, digits and ._-")
	case !isSafeURL(r.Issuer):
		return errIssuer
	case len(r.Paths) == 0:
		return errors.New("paths is missing")
	case r.TTL < time.Minute || r.TTL > maxTTL:
		return errors.New(`ttl must be from "1m" to "24h"`)
	case !slices.ContainsFunc(ownerClaims, isExact):
		return fmt.Errorf("a stranger's job could match: claims must give one of %s, with no *", strings.Join(ownerClaims, ", "))
	}
	return nil
}
