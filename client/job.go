package client

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/device/secret"
)

// These mean that a job must not report success: see [Client.Confirm]. Each is also an [ErrNoAnswer].
var (
	ErrNotCountersigned = device.ErrNotCountersigned
	ErrNotSealed        = device.ErrNotSealed
)

// Confirm returns once a job may report that all it has done so far has succeeded: when colleagues' devices have
// countersigned or, under an unattended token, its own seal is acknowledged. For a device it does nothing.
func (c *Client) Confirm(ctx context.Context) error { return c.device.Confirm(ctx) }

// ConfirmHome is [Client.Confirm] for what earlier runs of the home were given too. It is for a job that keeps results from one run to the next.
func (c *Client) ConfirmHome(ctx context.Context) error { return c.device.ConfirmHome(ctx) }

// InDoubt reports whether results that the caller has kept must not be given out again without a new read: there
// is an alarm, a colleague's note awaits its proof, or a job's countersignatures are overdue. It asks no server.
func (c *Client) InDoubt() bool { return c.device.InDoubt() }

// IsJob reports whether a home is one that [NewJob] has made.
func IsJob(dir string) bool {
	settings, err := home.Dir(dir).Settings()
	return err == nil && (settings.Grant != nil || settings.Token != "")
}

// NewJob returns the home, inside dir, of a job that works under a token, and makes it if it is not there.
// If dir is that home already, it returns dir. It asks no server. Logs show the name that the job had then.
//
// The home does not hold the token, so each process calls NewJob before it opens the job like any device.
// Otherwise the client can only give and compare notes. A job has succeeded only once [Client.Confirm] or [Client.Close] has.
func NewJob(dir, token, name string) (string, error) {
	t, err := parseToken(token)
	if err != nil {
		return "", fail("read", "token", err)
	}
	if !format.IsTokenName(name) {
		return "", fail("create", "job", because(ErrInvalid, "a job's name is up to %d bytes of printable text", format.MaxTokenName))
	}
	if s, err := home.Dir(dir).Settings(); err != nil || !IsJob(dir) {
		dir = filepath.Join(dir, "jobs", t.grant.ID().String())
	} else if !bytes.Equal(s.Grant, codec.Encode(&t.grant)) {
		return "", fail("create", "job", because(ErrInvalid, "%s is the home of a job under another token: give no token to get its note", dir))
	}
	key := format.NewPrivateKey(secret.New())
	identity := Request{User: "job", Device: "job", key: key.Public()}
	settings := &home.Settings{Identity: codec.Encode(codec.Func(identity.identity)), Grant: codec.Encode(&t.grant), Job: name}
	t.invite.pin(settings)
	err = home.Dir(dir).Create(key, nil, settings)
	if errors.Is(err, os.ErrExist) {
		err = nil
	}
	givenTokens.Store(string(settings.Grant), t)
	return dir, fail("create", "job", err)
}

// givenTokens holds each *token that NewJob was given, by its encoded grant. It is how Open gets one without the disk.
var givenTokens sync.Map

// credential returns the token of a job's home, and its word on the job's key. Both are nil for a device.
// It also returns the key to sign with. A job's takes the token as well as the home's key, so the home alone can sign nothing.
func credential(s *home.Settings, key format.PrivateKey) (*token, *format.Job, format.PrivateKey, error) {
	t := new(token)
	var err error
	switch given, isGiven := givenTokens.Load(string(s.Grant)); {
	case isGiven:
		t = given.(*token)
		key = secret.JobKey(t.key(), key)
	case s.Grant != nil:
		err = codec.Decode(s.Grant, &t.grant)
	case s.Token != "":
		t, err = parseToken(s.Token)
	default:
		return nil, nil, key, nil
	}
	if err != nil {
		return nil, nil, key, ErrBrokenHome
	}
	job := &format.Job{Token: t.grant, Name: s.Job, Key: key.Public()}
	if t.key().Public() == t.grant.Key {
		job.Signature = t.key().Sign(job.Claim(t.invite.FS))
	}
	return t, job, key, nil
}

// WayThrough returns the names in a directory that lead to those of a job's token, if the
// job can only pass through it. Otherwise, and for a device, it returns none.
func (c *Client) WayThrough(dir string) (way []string) {
	names, err := split(dir)
	if err != nil || c.keys.token == nil {
		return nil
	}
	for _, covered := range c.keys.token.dirs {
		own, _ := split(covered)
		shared := min(len(own), len(names))
		switch {
		case !slices.Equal(own[:shared], names[:shared]):
		case shared == len(own):
			return nil
		case !slices.Contains(way, own[shared]):
			way = append(way, own[shared])
		}
	}
	return way
}

// start returns the head from which the jobs of a token start, unless that is nil.
func (t *token) start() format.Checkpoint {
	if t == nil {
		return format.Checkpoint{}
	}
	return t.head
}

func (t *token) isReadOnly() bool { return t != nil && t.grant.ReadOnly }

// knownTags returns those of the first names of a path, if it leads to one of the token's directories or through one.
func (t *token) knownTags(names []string) (known format.Path, _ error) {
	if t == nil {
		return nil, nil
	}
	isReached := false
	for i, dir := range t.dirs {
		own, _ := split(dir)
		shared := min(len(own), len(names))
		if shared >= len(known) && slices.Equal(own[:shared], names[:shared]) {
			known, isReached = t.grant.Dirs[i][:shared], true
		}
	}
	if !isReached {
		return nil, because(ErrPermission, "permission denied: the token covers only %s", strings.Join(t.dirs, ", "))
	}
	return known, nil
}

// knownName returns the last name of a path that leads to one of the directories of a token, or "". The token may be nil.
func (t *token) knownName(tags format.Path) string {
	for i := 0; t != nil && i < len(t.dirs); i++ {
		if len(tags) > 0 && t.grant.Dirs[i].Within(tags) {
			names, _ := split(t.dirs[i])
			return names[len(tags)-1]
		}
	}
	return ""
}

// reaches reports whether a token, unless it is nil, lets its jobs see the entry at a path.
func (t *token) reaches(tags format.Path) bool { return t == nil || t.grant.Reaches(tags) }

var errKeysNowShared = because(ErrPermission, "the token's directory no longer has keys of its own: make a new token")

// whyKeyless returns why a job cannot look inside a zone for which it has only a stand-in.
func (t *token) whyKeyless(zone *format.Rule) error {
	if t.grant.Covers(zone.Path) {
		return errNotReader
	}
	return errKeysNowShared
}

// zoneOnTheWay is zone, but for a job that only passes through a zone and so lacks its keys. It then returns
// a stand-in, under which nothing there can be decrypted, and nothing may be encrypted. A job passes only where its maker may.
func (k *keyring) zoneOnTheWay(ctx context.Context, p *state.Policy, rule *format.Rule) (zone *secret.Zone, isStandIn bool, err error) {
	switch {
	case k.token == nil:
	case !isReader(p, rule.ID, k.token.grant.Maker) && !isReader(k.device.KnownPolicy(), rule.ID, k.token.grant.Maker):
		return nil, false, errNotReader
	case !needsZone(p, &k.token.grant, rule):
		return secret.Keyless(), true, nil
	}
	zone, err = k.zone(ctx, p, rule)
	return zone, false, err
}

// checkWrite returns why a token, unless it is nil, does not allow a change to the entry at a path.
func (t *token) checkWrite(p *state.Policy, path format.Path) error {
	switch {
	case t == nil:
	case t.grant.ReadOnly:
		return device.ErrReadOnlyToken
	case !t.grant.Covers(path) || p.Rule(path[:max(0, len(path)-1)]).Chain > 0:
		return device.ErrOutsideToken
	}
	return nil
}
