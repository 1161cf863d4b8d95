package client

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/sys/pasted"
)

func armor(kind string, layout codec.Func) string {
	return pasted.Word{Kind: kind, Version: 1, Body: codec.Encode(layout)}.String()
}

// unarmor decodes the word of a kind in text, whatever mail has done to it.
func unarmor(kind, text string, layout codec.Func) error {
	return unarmorUpTo(1, kind, text, func(int) codec.Func { return layout })
}

// unarmorUpTo is unarmor for a kind that has several versions.
func unarmorUpTo(newest int, kind, text string, layout func(version int) codec.Func) error {
	word, err := pasted.FindOne(text, kind)
	switch {
	case err != nil:
		return because(ErrInvalid, "%v", err)
	case word.Version < 1 || word.Version > newest:
		return because(ErrInvalid, "the %s is of a version that this Forkguard does not know", kind)
	case codec.Decode(word.Body, layout(word.Version)) != nil:
		return because(ErrInvalid, "the %s was altered or cut short; ask for it again", kind)
	}
	return nil
}

// checkLabel keeps the names of users, devices and groups safe to print, and
// to list with commas.
func checkLabel(what, label string) error {
	odd := func(r rune) bool {
		return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("._-+@", r)
	}
	first, _ := utf8.DecodeRuneInString(label)
	if label == "" || len(label) > maxLabel || strings.ContainsFunc(label, odd) || strings.ContainsRune("-@", first) || label == Everyone {
		return because(ErrInvalid, "%q cannot name a %s: use up to %d letters, digits and ._-+@", label, what, maxLabel)
	}
	return nil
}

// NewDevice makes a home with new keys, under a passphrase unless that is
// empty. The device then needs [Found], or [Accept] and [Client.Enrol]. The
// request that this returns names no file system: send that of [SignRequest].
func NewDevice(dir, user, name string, passphrase []byte) (Request, error) {
	key := format.NewPrivateKey(secret.New())
	r := Request{User: user, Device: name, key: key.Public(), wrapKey: secret.NewIdentity(key).Public()}
	r.signature = key.Sign(r.claim())
	err := r.check()
	if err == nil {
		err = home.Dir(dir).Create(key, passphrase, &home.Settings{Identity: codec.Encode(codec.Func(r.identity))})
	}
	return r, fail("create", "device", err)
}

// SetPassphrase changes the passphrase of a device's key. An empty one removes it.
func SetPassphrase(o Options, passphrase []byte) error {
	_, key, err := unlock(o)
	if err == nil {
		err = home.Dir(o.Home).SetKey(key, passphrase)
	}
	return fail("set", "passphrase", err)
}

// An Invite is what an invitation says.
type Invite struct {
	FS    [32]byte // the file system's id, which pins its administrators
	nodes []format.Node
	// The newcomer works only under this version of the policy, or a later one.
	policy verify.Invitation
	// charter, unless nil, pins the root keys even before the newcomer has reached a server.
	charter *format.Charter
	// Tokens, and invitations before version 3, have neither of these.
	dates    verify.InviterDates
	fallback fallback
}

// An invitation names this many servers at most, to stay short. All who share it, or a token, fetch the policy from those.
const maxInvited = 64

const (
	invitationVersion = 3
	// tokenInvitationVersion is that of the one in a token.
	tokenInvitationVersion = 2
)

func (i *Invite) layout(version int) codec.Func {
	return func(c *codec.Coder) {
		c.Fixed(i.FS[:])
		i.policy.Code(c)
		if codec.List(c, &i.nodes, maxInvited); len(i.nodes) == 0 || i.FS == [32]byte{} {
			c.Fail("empty invitation")
		}
		if version == 1 {
			c.SkipRest() // two lists that stood in for a charter
			return
		}
		codec.Option(c, &i.charter)
		if c.Reading() && i.charter != nil && i.charter.Verify(i.FS) != nil {
			c.Fail("bad charter")
		}
		if version >= 3 {
			i.dates.Code(c)
			i.fallback.Code(c)
		}
	}
}

// Invitation returns one word that tells a newcomer which file system to trust,
// where its servers are, and how far its policy has come as far as c knows. It is
// not secret and admits nobody, but it must reach the newcomer unchanged.
func (c *Client) Invitation() string {
	invite := c.invite()
	invite.dates = c.device.DatesForNewcomer()
	invite.fallback = fallbackOf(invite.policy, c.device.KeptAmendments())
	if own, _ := c.invitedFallback(); own != nil && c.device.IsNewcomer() { // without it, the invitation only demands more
		invite.fallback = *own
	}
	return pasted.Word{Kind: "invitation", Version: invitationVersion, Body: codec.Encode(invite.layout(invitationVersion))}.String()
}

func (c *Client) invite() Invite {
	invite := Invite{FS: c.fs, policy: c.device.Invitation()}
	for _, n := range c.nodes() {
		if n.State == format.NodeActive && len(invite.nodes) < maxInvited {
			invite.nodes = append(invite.nodes, n)
		}
	}
	invite.charter = c.device.Charter()
	return invite
}

// ParseInvitation checks an invitation without acting on it. Mail may have wrapped or quoted it.
func ParseInvitation(text string) (i Invite, err error) {
	err = unarmorUpTo(invitationVersion, "invitation", text, i.layout)
	return i, fail("read", "invitation", err)
}

// Accept pins the file system of an invitation in a home. It asks no server.
// A later invitation can bring new servers, but never another file system.
func Accept(dir, invitation string) error {
	invite, err := ParseInvitation(invitation)
	if err != nil {
		return err
	}
	err = home.Dir(dir).ChangeSettings(func(settings *home.Settings) error {
		if pinned, _ := settings.Pinned(); pinned != (format.Hash{}) && pinned != invite.FS {
			return because(ErrInvalid, "it is for file system %.16x, but this device belongs to %.16x", invite.FS[:], pinned[:])
		}
		invite.pin(settings)
		return nil
	})
	return fail("accept", "invitation", err)
}

func (i *Invite) pin(s *home.Settings) {
	s.Pin(i.FS, i.nodes)
	s.Invited = codec.Encode(&i.policy)
	s.InviterDates = codec.Encode(&i.dates)
	s.Fallback = codec.Encode(&i.fallback)
	if i.charter != nil {
		s.Charter = codec.Encode(i.charter)
	}
}

// invited returns the version of the policy that a home's invitation named. A
// founder has none.
func invited(s *home.Settings) (*verify.Invitation, error) {
	if len(s.Invited) == 0 {
		return nil, nil
	}
	i := new(verify.Invitation)
	if codec.Decode(s.Invited, i) != nil {
		return nil, ErrBrokenHome
	}
	return i, nil
}

// inviterDates returns those that came with a home's invitation.
func inviterDates(s *home.Settings) (dates verify.InviterDates, err error) {
	if len(s.InviterDates) > 0 && codec.Decode(s.InviterDates, &dates) != nil {
		err = ErrBrokenHome
	}
	return dates, err
}

// invitedNodes returns those of the last invitation that a home has accepted.
func invitedNodes(dir home.Dir) (device.InvitedNodes, error) {
	settings, err := dir.Settings()
	if err != nil {
		return device.InvitedNodes{}, err
	}
	invitation, err := invited(settings)
	if invitation == nil {
		return device.InvitedNodes{}, err
	}
	_, nodes := settings.Pinned()
	return device.InvitedNodes{Policy: invitation.Number, Nodes: nodes}, nil
}

// invitedCharter returns the charter that came with a home's invitation, or nil.
func invitedCharter(s *home.Settings) (*format.Charter, error) {
	if len(s.Charter) == 0 {
		return nil, nil
	}
	h := new(format.Charter)
	if codec.Decode(s.Charter, h) != nil {
		return nil, ErrBrokenHome
	}
	return h, nil
}
