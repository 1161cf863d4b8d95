package format

import (
	"encoding/hex"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A token lends some of a device's rights to whoever holds its key. A job is one client that
// works under a token. It has a key of its own, which the token's key certifies. It is in neither
// the policy, the vector nor the tally, and borrows a slot of the registry for its counter.

// Limits of tokens and jobs.
const (
	MaxJobs      = 16384 // slots
	MaxTokens    = 1024  // of one user
	MaxScopeDirs = 16    // of one token
	MaxScopeTags = 64    // in all of a token's paths together
	MaxTokenName = 128   // bytes in the name of a token or of a job

	TokenKeysPerPage = 48 // they must fit in one value of the registry
	MaxTokenKeyPages = 16
	MaxTokenKeys     = MaxTokenKeyPages * TokenKeysPerPage // that the registry keeps for one token

	// MaxTokenLife is how far ahead a token's expiry can be, in seconds: a leap year, and a day for wrong clocks.
	MaxTokenLife = 367 * 24 * 3600
)

// FirstJob is the first of the DeviceIDs that name a job's slot, and no device.
const FirstJob DeviceID = MaxDevices - MaxJobs

// IsJob reports whether d names a job's slot.
func (d DeviceID) IsJob() bool { return d >= FirstJob && d < MaxDevices }

// A TokenID tells one user's tokens apart. It is the start of a grant's digest.
type TokenID [8]byte

func (id *TokenID) Code(c *codec.Coder) { c.Fixed(id[:]) }
func (id TokenID) String() string       { return hex.EncodeToString(id[:]) }

// IsTokenName reports whether a token or a job can have a name, which must be safe to show on one line of a terminal.
func IsTokenName(name string) bool {
	isOdd := func(r rune) bool { return !unicode.IsPrint(r) }
	return len(name) <= MaxTokenName && utf8.ValidString(name) && !strings.ContainsFunc(name, isOdd)
}

func codeTokenName(c *codec.Coder, name *string) {
	c.String(name, MaxTokenName)
	if c.Reading() && !IsTokenName(*name) {
		c.Fail("a name that cannot be printed")
	}
}

// A TokenGrant is the public part of a token: its maker's word on what the holder may do.
type TokenGrant struct {
	Maker    DeviceID
	Name     string
	Key      PublicKey // certifies jobs
	WrapKey  [32]byte  // X25519: zones' secrets are wrapped to it
	Dirs     []Path    // its scope is what is inside these directories
	ReadOnly bool
	// Unattended lets its jobs succeed on a seal, with no countersignature, so that their notes may need a server to prove a fork.
	Unattended bool
	// Confined says that it is given no key that opens anything outside Dirs. Tokens from before version 7 of apply are not.
	Confined bool
	// NoInnerZones limits it to the zones that Dirs name. It stops at any other inside them, whenever that was made. From version 10 of apply.
	NoInnerZones bool
	Expires      uint64 // in Unix seconds
	// Generation is the history's. A later one may have been chosen without the token's revocation.
	Generation uint32
	// Since is the size of the head from which its jobs start. Nodes show them no earlier epoch.
	Since uint64

	Signature Signature
}

func (t *TokenGrant) body(c *codec.Coder) {
	codec.Uint(c, &t.Maker)
	codeTokenName(c, &t.Name)
	t.Key.Code(c)
	c.Fixed(t.WrapKey[:])
	codec.List(c, &t.Dirs, MaxScopeDirs)
	if t.Tags() > MaxScopeTags {
		c.Fail("a token for too many names")
	}
	c.Flags(&t.ReadOnly, &t.Unattended, &t.Confined, &t.NoInnerZones)
	codec.Uint(c, &t.Expires)
	codec.Uint(c, &t.Generation)
	codec.Uint(c, &t.Since)
}

func (t *TokenGrant) Code(c *codec.Coder) {
	t.body(c)
	t.Signature.Code(c)
}

// Tags counts those in all of the token's paths.
func (t *TokenGrant) Tags() (n int) {
	for _, dir := range t.Dirs {
		n += len(dir)
	}
	return n
}

// Digest names the grant.
func (t *TokenGrant) Digest() Hash { return SumOf(DomainToken, codec.Func(t.body)) }

// ID returns the token's short name.
func (t *TokenGrant) ID() TokenID {
	digest := t.Digest()
	return TokenID(digest[:])
}

// Claim returns what the maker signs.
func (t *TokenGrant) Claim(fs Hash) Claim { return Claim{DomainToken, fs, t.Digest()} }

// Covers reports whether a path is one of the token's directories, or inside one.
func (t *TokenGrant) Covers(path Path) bool { return slices.ContainsFunc(t.Dirs, path.Within) }

// Names reports whether a path is one of the token's directories.
func (t *TokenGrant) Names(path Path) bool {
	return slices.ContainsFunc(t.Dirs, func(dir Path) bool { return slices.Equal(dir, path) })
}

// LeadsToDir reports whether a path is one of the token's directories, or on the way to one.
func (t *TokenGrant) LeadsToDir(path Path) bool {
	return slices.ContainsFunc(t.Dirs, func(dir Path) bool { return dir.Within(path) })
}

// Reaches reports whether the token covers a path, or the way to one of its directories leads through it.
func (t *TokenGrant) Reaches(path Path) bool { return t.Covers(path) || t.LeadsToDir(path) }

func (t *TokenGrant) coversParent(path Path) bool {
	return len(path) > 0 && t.Covers(path[:len(path)-1])
}

// Admits reports whether a change names only paths that a job may name in it. The token's directories
// themselves can be given attributes, and nothing else. Whether the job may write at all is another question.
func (t *TokenGrant) Admits(c *Change) bool {
	switch {
	case c.Action == Check, c.Action == EnsureDir:
		return t.Reaches(c.Path)
	case c.Action == SetAttr:
		return t.Covers(c.Path)
	case c.Action.HasTo() && !t.coversParent(c.To):
		return false
	}
	return t.coversParent(c.Path)
}

// A Job is a client's credential: a token's word that a key may work under it.
type Job struct {
	Token TokenGrant
	Name  string // of the job's own choice
	Key   PublicKey

	Signature Signature // by the token's key
}

func (j *Job) body(c *codec.Coder) {
	j.Token.Code(c)
	codeTokenName(c, &j.Name)
	j.Key.Code(c)
}

func (j *Job) Code(c *codec.Coder) {
	j.body(c)
	j.Signature.Code(c)
}

// Claim returns what the token's key signs.
func (j *Job) Claim(fs Hash) Claim { return Claim{DomainJob, fs, SumOf(DomainJob, codec.Func(j.body))} }

// Hash names the credential, with its signatures.
func (j *Job) Hash() Hash { return SumOf(DomainRecord, j) }

// IsCertified reports whether the token's key has signed the credential.
func (j *Job) IsCertified(fs Hash) bool { return j.Token.Key.Signed(j.Claim(fs), j.Signature) }

// codeJob codes the credential with which a job's counted structure starts, and nothing for any other.
func (s *Structure) codeJob(c *codec.Coder) {
	hasJob := s.Job != nil
	c.Mark(&hasJob)
	if !hasJob {
		return
	}
	if c.Reading() {
		s.Job = new(Job)
	}
	s.Job.Code(c)
}

// Principal returns the device whose rights a structure has, or has some of.
func (s *Structure) Principal() DeviceID {
	if s.Job != nil {
		return s.Job.Token.Maker
	}
	return s.Device
}

// WrappedKeys are zones' secrets, wrapped to a token.
type WrappedKeys []Grant

func (k *WrappedKeys) Code(c *codec.Coder) { codec.List(c, (*[]Grant)(k), TokenKeysPerPage) }

// A TokenChange makes one of a user's tokens, gives one new keys, or revokes one.
type TokenChange struct {
	User   UserID
	Create *TokenGrant
	ID     TokenID     // if Create is nil
	Keys   WrappedKeys // replace a page of those that the token was given before. With none, it is revoked
	Page   uint8       // of the keys. One that is not full is the last
}

func (t *TokenChange) Code(c *codec.Coder) {
	hasPage := t.Page > 0
	if c.Mark(&hasPage); hasPage {
		codec.Uint(c, &t.Page)
	}
	codec.Uint(c, &t.User)
	codec.Option(c, &t.Create)
	if t.Create == nil {
		t.ID.Code(c)
		t.Keys.Code(c)
	}
	if hasPage && (t.Page == 0 || t.Page >= MaxTokenKeyPages || len(t.Keys) == 0) {
		c.Fail("bad page of a token's keys")
	}
}
