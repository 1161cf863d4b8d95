package signon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/client"
)

// Group has the users who may sign on. The service adds only new users to it. Revoking a user takes
// him out in the same signed step, which is how the service tells a leaver from one who has lost all devices.
const Group = "signon"

const (
	// maxSessionAge is how long ago a person may last have proved who she is. The provider is asked for a third of that.
	maxSessionAge = 15 * time.Minute
	// Each device makes the policy longer, and each revocation changes keys. Past these counts an administrator must approve.
	maxDevices     = 10
	maxDevicesEver = 100
)

// people answers [Login] and [Revoke].
type people struct {
	*PeopleConfig
	client   *client.Client
	accounts accounts
	issuer   issuer
	address  Address
	log      *slog.Logger
	turn     *semaphore.Weighted // see admit
	// revocations takes a channel for the result of finishing all that are written down by then.
	revocations chan chan error
}

func newPeople(ctx context.Context, c *client.Client, config *PeopleConfig, address Address, log *slog.Logger) (*people, error) {
	isAdmin, err := isAdministrator(ctx, c)
	if err != nil {
		return nil, err
	}
	if !isAdmin {
		return nil, fmt.Errorf("to enrol people this device must be an administrator's: have one run 'forkguard user admin %s yes'", c.Status().User)
	}
	p := &people{PeopleConfig: config, client: c, accounts: accounts{c}, issuer: issuer{url: config.Issuer}, address: address, log: log, turn: semaphore.NewWeighted(1)}
	p.revocations = make(chan chan error)
	log.Info("the provider must allow", "redirect", address.redirect(p.Port))
	if err := p.accounts.prepare(ctx); err != nil {
		return nil, err
	}
	if err := c.AddToGroup(ctx, Group); err != nil {
		return nil, err
	}
	return p, p.finishJoining(ctx)
}

func isAdministrator(ctx context.Context, c *client.Client) (bool, error) {
	policy, err := c.Policy(ctx)
	if err != nil {
		return false, err
	}
	return userOf(policy, c.Status().User, "").Admin, nil
}

// userOf returns a user with no name if there is none. Names count as one if they differ only in case, or in the home domain.
func userOf(policy *client.Policy, name, homeDomain string) (found client.User) {
	for _, u := range policy.Users {
		if u.Name == name {
			return u
		}
		if folded, _ := UserName(u.Name, homeDomain); strings.EqualFold(folded, name) {
			found = u
		}
	}
	return found
}

func (p *people) start(ctx context.Context, _ struct{}) (directions, error) {
	provider, err := p.issuer.discover(ctx)
	if err != nil {
		return directions{}, err
	}
	return directions{AuthURL: provider.Endpoint().AuthURL, ClientID: p.ClientID, Scopes: p.Scopes, Port: p.Port}, nil
}

// identify redeems a code itself, so no caller ever hands it a person's identity token.
func (p *people) identify(ctx context.Context, proof proof, purpose string) (account, error) {
	provider, err := p.issuer.discover(ctx)
	if err != nil {
		return account{}, err
	}
	config := oauth2.Config{ClientID: p.ClientID, ClientSecret: p.ClientSecret, RedirectURL: p.address.redirect(p.Port).String()}
	tokens, err := p.issuer.redeem(ctx, provider, config, proof)
	if err != nil {
		return account{}, err
	}
	raw, _ := tokens.Extra("id_token").(string)
	token, err := p.issuer.verify(ctx, raw, p.ClientID)
	if err != nil {
		return account{}, err
	}
	if len(token.Audience) > 1 && token.claims["azp"] != p.ClientID {
		return account{}, refusef("the identity token is for other audiences too, and its azp does not say that it was issued to this service")
	}
	if token.Nonce != nonce(purpose) {
		return account{}, refusef("that sign-on was made for another device, or another purpose")
	}
	wanted := append(slices.Collect(maps.Keys(p.Claims)), p.UserClaim)
	if p.UserClaim == "email" {
		wanted = append(wanted, "email_verified")
	}
	if err := p.issuer.addUserInfo(ctx, provider, tokens, token, wanted); err != nil {
		return account{}, err
	}
	if err := errors.Join(p.checkAge(token), p.Claims.check(token)); err != nil {
		return account{}, err
	}
	name, err := p.nameOf(token)
	return account{User: name, Issuer: token.Issuer, Subject: token.Subject}, err
}

func (p *people) checkAge(token *identity) error {
	number, _ := token.claims["auth_time"].(json.Number)
	seconds, err := number.Float64()
	switch since := time.Unix(int64(seconds), 0); {
	case p.OldSessions:
		return nil
	case err != nil || seconds == 0:
		return refusef("the provider does not say when you last proved who you are: an administrator must have it send auth_time, or set old-sessions")
	case time.Since(since) > maxSessionAge:
		return refusef("your session at the provider, from %s, is too old: sign out there, and try again", since.UTC().Format(time.RFC3339))
	}
	return nil
}

func (p *people) nameOf(token *identity) (string, error) {
	login, _ := token.claims[p.UserClaim].(string)
	isVerified := Values{"true"}.accept(token.claims["email_verified"])
	whole, isPlain := UserName(login, "")
	_, domain, _ := strings.Cut(whole, "@")
	switch {
	case login == "":
		return "", refusef("the claim %s is missing", p.UserClaim)
	case p.UserClaim == "email" && !isVerified:
		return "", refusef("the provider has not verified the address %q", login)
	case !isPlain:
		return "", refusef("%q cannot name a user: an administrator must approve your device", login)
	case len(p.Domains) == 0:
		return whole, nil
	case !slices.Contains(p.Domains, domain):
		return "", refusef("%q is in no domain that is admitted", login)
	}
	name, _ := UserName(login, p.homeDomain())
	return name, nil
}

// checkStanding returns an error unless a sign-on may act as the user who has a name, or make that user.
func checkStanding(u client.User, name string) error {
	switch {
	case u.Name == "":
		return nil
	case u.Name != name:
		return refusef("your name would be %s, and there is a user %s already", name, u.Name)
	case u.Admin:
		return refusef("%s is an administrator, and no sign-on can act for one", name)
	case !slices.Contains(u.Groups, Group):
		return refusef("the user %s was revoked, or did not join by signing on. If you are to have that name, ask an administrator for 'forkguard group add %s %s'", name, Group, name)
	}
	return nil
}

// admit gives do the user whose name an account has, or may take. No other account is admitted meanwhile.
func (p *people) admit(ctx context.Context, who account, do func(client.User) error) error {
	if err := p.turn.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("%w: others are being enrolled", client.ErrNoAnswer)
	}
	defer p.turn.Release(1)
	if err := p.finishJoining(ctx); err != nil {
		return err
	}
	policy, err := p.client.Policy(client.SealFirst(ctx)) // The seal gives an invitation its date.
	if err != nil {
		return err
	}
	u := userOf(policy, who.User, p.homeDomain())
	if err := checkStanding(u, who.User); err != nil {
		return err
	}
	if _, err := p.accounts.check(ctx, who); err != nil {
		return err
	}
	return do(u)
}

// joiningFile has the fingerprint of a newcomer's device, from before it is enrolled until she is in the group.
// Those are two steps, and outside the group no roster would find that she has left.
const joiningFile = accountsDir + "/.joining"

func (p *people) finishJoining(ctx context.Context) error {
	fingerprint, _, err := p.client.ReadFile(client.SettleFirst(ctx), joiningFile)
	if errors.Is(err, client.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	policy, err := p.client.Policy(ctx)
	if err != nil {
		return err
	}
	if err := p.addNewcomer(ctx, policy, string(fingerprint)); err != nil {
		return err
	}
	_, err = p.client.Apply(ctx, client.Unlink(joiningFile))
	return err
}

var errRevokedMeanwhile = errors.New("the newcomer has been revoked")

// addNewcomer puts the user whose first device has a fingerprint in the group, unless that has been revoked, even since policy.
func (p *people) addNewcomer(ctx context.Context, policy *client.Policy, fingerprint string) error {
	isNewcomer := func(u client.User) bool {
		return len(u.Devices) > 0 && u.Devices[0].Fingerprint == fingerprint && !u.Devices[0].Revoked
	}
	isStillThere := func(latest *client.Policy) error {
		if !slices.ContainsFunc(latest.Users, isNewcomer) {
			return errRevokedMeanwhile
		}
		return nil
	}
	i := slices.IndexFunc(policy.Users, isNewcomer)
	if i < 0 {
		return nil
	}
	if err := p.client.AddToGroupIf(ctx, isStillThere, Group, policy.Users[i].Name); !errors.Is(err, errRevokedMeanwhile) {
		return err
	}
	return nil
}

func devicesOf(u client.User) (working []string) {
	for _, d := range u.Devices {
		if !d.Revoked {
			working = append(working, d.Name)
		}
	}
	return working
}

func (p *people) greet(ctx context.Context, in proof) (Greeting, error) {
	who, err := p.identify(ctx, in, toGreet)
	if err != nil {
		return Greeting{}, err
	}
	var greeting Greeting
	err = p.admit(ctx, who, func(u client.User) error {
		greeting = Greeting{User: who.User, Devices: devicesOf(u), Invitation: p.client.Invitation()}
		return nil
	})
	return greeting, err
}

func (p *people) enrol(ctx context.Context, in enrolment) (done struct{}, err error) {
	request := in.Request
	who, err := p.identify(ctx, in.proof, toEnrol(request))
	if err != nil {
		return done, err
	}
	if request.User != who.User {
		return done, refusef("you have signed on as %s, but this device is one of %s's: give another --home", who.User, request.User)
	}
	err = p.admit(ctx, who, func(u client.User) error {
		if err := p.accounts.bind(ctx, who); err != nil {
			return err
		}
		if isNew := u.Name == ""; isNew {
			if _, err := p.client.WriteFile(ctx, joiningFile, []byte(request.Fingerprint())); err != nil {
				return err
			}
		}
		check := func(policy *client.Policy) error {
			u := userOf(policy, who.User, p.homeDomain())
			return errors.Join(checkStanding(u, who.User), checkRoom(u, request))
		}
		if err := p.client.EnrolIf(ctx, check, request); err != nil {
			return err
		}
		return p.finishJoining(ctx)
	})
	if errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrExist) {
		err = refusal{err}
	}
	if err == nil {
		p.log.Info("enrolled", "user", who.User, "device", request.Device, "fingerprint", request.Fingerprint(), "subject", who.Subject)
	}
	return done, err
}

func checkRoom(u client.User, request client.Request) error {
	fingerprint := request.Fingerprint()
	switch {
	case slices.ContainsFunc(u.Devices, func(d client.Device) bool { return d.Fingerprint == fingerprint }):
		return nil
	case len(devicesOf(u)) >= maxDevices:
		return refusef("%s has %d devices: revoke one first", u.Name, maxDevices)
	case len(u.Devices) >= maxDevicesEver:
		return refusef("%s has had %d devices, so an administrator must approve the next", u.Name, maxDevicesEver)
	}
	return nil
}
