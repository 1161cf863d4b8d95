package signon

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/client"
)

// An account is a person at a provider, and the user whose name her claims give. Only the
// subject is hers for good: an address can be changed, or be given to the next employee.
type account struct {
	User    string `json:"user"`
	Issuer  string `json:"issuer"`
	Subject string `json:"subject"`
}

// accountsDir is in the file system, so it outlasts the service's disk, and is restored together with the policy.
const accountsDir = "/.signon"

// accounts remembers which account has which name. A user's file is the record, and removing it frees both.
// The file of an account only says which user's to look at.
type accounts struct{ client *client.Client }

func (a account) userFile() string { return accountsDir + "/" + a.User }

func (a account) indexFile() string {
	return fmt.Sprintf("%s/.%x", accountsDir, sha256.Sum256(fmt.Appendf(nil, "%q %q", a.Issuer, a.Subject)))
}

// prepare fails if somebody has put files there before the directory had its rule, or if all may write there.
func (s accounts) prepare(ctx context.Context) error {
	if _, err := s.client.Stat(ctx, accountsDir); errors.Is(err, client.ErrNotExist) {
		if _, err := s.client.Apply(ctx, client.EnsureDir(accountsDir, client.Attr{})); err != nil {
			return err
		}
	}
	me := []string{s.client.Status().User}
	return s.client.ChangeRule(ctx, accountsDir, func(rule *client.Rule, exists bool) error {
		if !exists {
			rule.Readers, rule.Writers = me, me
		}
		if rule.Readers == nil || slices.Contains(rule.Readers, client.Everyone) || !slices.Equal(rule.Writers, me) {
			return fmt.Errorf("it says who is who, so it must be private: run 'forkguard rule set %s --readers %s --writers %[2]s'", accountsDir, me[0])
		}
		return nil
	})
}

// read returns the zero account for a file that is not there.
func (s accounts) read(ctx context.Context, file string) (a account, err error) {
	text, _, err := s.client.ReadFile(ctx, file)
	if errors.Is(err, client.ErrNotExist) {
		return a, nil
	} else if err != nil {
		return a, err
	}
	if json.Unmarshal(text, &a) != nil || a.User == "" {
		return a, fmt.Errorf("%s is damaged", file)
	}
	return a, nil
}

// check returns an error if the name is another account's, or if the account has another name.
func (s accounts) check(ctx context.Context, who account) (isBound bool, err error) {
	const remedy = "an administrator can change that by removing"
	switch holder, err := s.read(ctx, who.userFile()); {
	case err != nil || holder == who:
		return err == nil, err
	case holder != account{}:
		return false, refusef("the name %s belongs to another account at the provider: %s %s", who.User, remedy, who.userFile())
	}
	former, err := s.read(ctx, who.indexFile())
	if err != nil || former.User == "" {
		return false, err
	}
	holder, err := s.read(ctx, former.userFile())
	if err == nil && holder == former {
		err = refusef("your account is that of the user %s, and not %s: %s %s", former.User, who.User, remedy, former.userFile())
	}
	return false, err
}

func (s accounts) bind(ctx context.Context, who account) error {
	if isBound, err := s.check(ctx, who); err != nil || isBound {
		return err
	}
	text, err := json.Marshal(who)
	if err != nil {
		return err
	}
	content, err := s.client.Seal(ctx, who.userFile(), append(text, '\n'))
	if err != nil {
		return err
	}
	_, err = s.client.Apply(ctx, client.Write(who.userFile(), content, client.Attr{}).IfAbsent(), client.Write(who.indexFile(), content, client.Attr{}))
	return err
}
