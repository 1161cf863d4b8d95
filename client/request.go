package client

import (
	"context"
	"encoding/hex"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device/home"
)

// A Request asks an administrator to enrol a device. It holds nothing secret.
// It is signed with the device's key, so nobody can alter it, but anyone can make
// one in any name: only its fingerprint tells whose it is.
type Request struct {
	User, Device string

	key       format.PublicKey
	wrapKey   [32]byte
	fs        format.Hash       // that the device has pinned, or zeros
	invited   verify.Invitation // the version of the policy that it has pinned with that
	signature format.Signature
}

const maxLabel = 64

// identity is the part that never changes, and that a home's settings hold.
func (r *Request) identity(c *codec.Coder) {
	c.String(&r.User, maxLabel)
	c.String(&r.Device, maxLabel)
	r.key.Code(c)
	c.Fixed(r.wrapKey[:])
}

// enrolment is what the policy will say of the device, and in which file system.
func (r *Request) enrolment(c *codec.Coder) {
	r.identity(c)
	r.fs.Code(c)
}

// body is what the device signs. The fingerprint pins its key, and so all of this.
func (r *Request) body(c *codec.Coder) {
	r.enrolment(c)
	r.invited.Code(c)
}

func (r *Request) code(c *codec.Coder) {
	r.body(c)
	r.signature.Code(c)
}

func (r *Request) claim() format.Claim {
	digest := format.SumOf(format.DomainRequest, codec.Func(r.body))
	return format.Claim{Domain: format.DomainRequest, FS: r.fs, Digest: digest}
}

// check returns an error unless the names are legal and the device signed it all.
func (r *Request) check() error {
	if err := checkLabel("user", r.User); err != nil {
		return err
	}
	if err := checkLabel("device", r.Device); err != nil {
		return err
	}
	if !r.key.Signed(r.claim(), r.signature) {
		return because(ErrInvalid, "the request of %s/%s was altered: its device did not sign it", r.User, r.Device)
	}
	return nil
}

// String returns the request as one word that survives chat and mail.
func (r Request) String() string { return armor("request", r.code) }

const fingerprintSize = 16

// Fingerprint is short enough to read aloud, to check whose request this is. It
// covers the names, both keys and the file system that the device has pinned.
func (r Request) Fingerprint() string {
	return readable(format.SumOf(format.DomainRequest, codec.Func(r.enrolment)))
}

// readable makes a fingerprint of a hash.
func readable(sum format.Hash) string {
	var groups []string
	for pair := range slices.Chunk(sum[:fingerprintSize], 2) {
		groups = append(groups, hex.EncodeToString(pair))
	}
	return strings.Join(groups, "-")
}

// fingerprint returns that of the request which an enrolled device made.
func fingerprint(fs format.Hash, user string, d *format.Device) string {
	return Request{User: user, Device: d.Name, key: d.Key, wrapKey: d.WrapKey, fs: fs}.Fingerprint()
}

// ParseRequest undoes [Request.String], and checks the signature.
func ParseRequest(text string) (Request, error) {
	var r Request
	if err := unarmor("request", text, r.code); err != nil {
		return Request{}, fail("read", "request", err)
	}
	if err := r.check(); err != nil {
		return Request{}, fail("read", "request", err)
	}
	return r, nil
}

func (r Request) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

func (r *Request) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRequest(string(text))
	return err
}

// requestOf returns a home's request, unsigned.
func requestOf(s *home.Settings) (r Request, err error) {
	r.fs, _ = s.Pinned()
	if codec.Decode(s.Identity, codec.Func(r.identity)) != nil {
		return r, ErrBrokenHome
	}
	invitation, err := invited(s)
	if invitation != nil {
		r.invited = *invitation
	}
	return r, err
}

// SignRequest returns the request of the device in o.Home. After [Accept] it
// names the file system too, and no other will enrol it.
func SignRequest(o Options) (Request, error) {
	settings, key, err := unlock(o)
	if err != nil {
		return Request{}, fail("read", "request", err)
	}
	r, err := requestOf(settings)
	r.signature = key.Sign(r.claim())
	return r, fail("read", "request", err)
}

// ReadRequest is [SignRequest] for a device whose key has no passphrase.
func ReadRequest(dir string) (Request, error) { return SignRequest(Options{Home: dir}) }

// checkInvitations refuses a request whose invitation is from before an
// administrator's key lost its power. With that key the servers could start the
// newcomer on a policy of their own, and an old invitation is easy to pass off as
// the present one.
func (c *Client) checkInvitations(ctx context.Context, now *state.Policy, requests []Request) error {
	const advice = "have it join again with a new invitation"
	var oldest *Request
	for i := range requests {
		r := &requests[i]
		if r.fs == (format.Hash{}) { // it has accepted no invitation yet
			continue
		}
		if !now.HasVersion(r.invited.Number, r.invited.Policy) {
			return because(ErrInvalid, "the invitation of %s/%s was forged, or is from the other side of a fork: %s", r.User, r.Device, advice)
		}
		if oldest == nil || r.invited.Number < oldest.invited.Number {
			oldest = r
		}
	}
	if oldest == nil || oldest.invited.Number == now.Number {
		return nil
	}
	amendments, err := c.device.LocalAmendments(ctx, now)
	if err != nil {
		return err
	}
	if oldest.invited.Number < lastDemotion(amendments) {
		return because(ErrInvalid, "the invitation of %s/%s is from before an administrator or one of their devices was removed: %s",
			oldest.User, oldest.Device, advice)
	}
	return nil
}

// lastDemotion returns the number of the last amendment that took the right to
// amend from some device, or 0 if none did.
func lastDemotion(amendments []format.Amendment) (number uint64) {
	admins := map[format.UserID]bool{}
	var listed []format.PublicKey
	for _, a := range amendments {
		if a.Charter != nil {
			isDropped := func(key format.PublicKey) bool { return !slices.Contains(a.Charter.Admins, key) }
			// Only a bearer's charter takes rights with no other edit.
			if a.Charter.Bearer != (format.PublicKey{}) && slices.ContainsFunc(listed, isDropped) {
				number = a.Number
			}
			listed = a.Charter.Admins
		}
		for _, device := range a.Devices {
			if device.Revoked && admins[device.User] {
				number = a.Number
			}
		}
		for _, user := range a.Users {
			if admins[user.ID] && !user.Admin {
				number = a.Number
			}
			admins[user.ID] = user.Admin
		}
	}
	return number
}
