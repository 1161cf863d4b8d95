package signon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"forkguard.dev/forkguard/client"
)

// A revocation has several steps, and the policy shows only the first. So the service writes each one down before it begins,
// and removes that once it has ended. Revoking a device again would also finish it, but lets anybody change all keys at will.

// revokingDir has a file for each revocation that is under way, named by the device's fingerprint.
const revokingDir = accountsDir + "/.revoking"

// A lostDevice is the contents of such a file.
type lostDevice struct {
	User        string `json:"user"`
	Device      string `json:"device"`
	Fingerprint string `json:"fingerprint"`
}

func (d lostDevice) file() string { return revokingDir + "/" + d.Fingerprint }

func (p *people) revoke(ctx context.Context, in revocation) (user string, err error) {
	who, err := p.identify(ctx, in.proof, toRevoke(in.Device))
	if err != nil {
		return "", err
	}
	err = p.admit(ctx, who, func(u client.User) error {
		if !slices.ContainsFunc(u.Devices, func(d client.Device) bool { return d.Name == in.Device }) {
			return refusef("%s has no device %q, but has: %s", who.User, in.Device, strings.Join(devicesOf(u), ", "))
		}
		if err := p.accounts.bind(ctx, who); err != nil {
			return err
		}
		i := slices.IndexFunc(u.Devices, func(d client.Device) bool { return d.Name == in.Device && !d.Revoked })
		if i < 0 {
			return nil
		}
		p.log.Info("revoking", "user", who.User, "device", in.Device, "subject", who.Subject)
		return p.noteLoss(ctx, lostDevice{who.User, in.Device, u.Devices[i].Fingerprint})
	})
	if err != nil {
		return "", err
	}
	ended := make(chan error, 1)
	select {
	case p.revocations <- ended:
		select {
		case err = <-ended:
			return who.User, err
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
	return "", fmt.Errorf("%w in time: the revocation goes on, so repeat this to learn when it has ended", client.ErrNoAnswer)
}

func (p *people) noteLoss(ctx context.Context, d lostDevice) error {
	text, err := json.Marshal(d)
	if err != nil {
		return err
	}
	content, err := p.client.Seal(ctx, d.file(), text)
	if err != nil {
		return err
	}
	_, err = p.client.Apply(ctx, client.EnsureDir(revokingDir, client.Attr{}), client.Write(d.file(), content, client.Attr{}))
	return err
}

// keepRevoking finishes what is written down: at once, and then for each caller. Only the service's end limits
// how long that takes, since it grows with the number of devices and directories.
func (p *people) keepRevoking(ctx context.Context) {
	for ended := make(chan error, 1); ; {
		err := p.finishRevocations(ctx)
		if err != nil && ctx.Err() == nil {
			p.log.Warn("a revocation is unfinished", "why", err)
		}
		ended <- err
		select {
		case <-ctx.Done():
			return
		case ended = <-p.revocations:
		}
	}
}

func (p *people) finishRevocations(ctx context.Context) error {
	_, entries, err := p.client.ReadDir(client.SettleFirst(ctx), revokingDir)
	if errors.Is(err, client.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, p.finishRevocation(ctx, revokingDir+"/"+entry.Name))
	}
	return err
}

func (p *people) finishRevocation(ctx context.Context, file string) error {
	text, _, err := p.client.ReadFile(ctx, file)
	if err != nil {
		return err
	}
	var lost lostDevice
	if err := json.Unmarshal(text, &lost); err != nil {
		return fmt.Errorf("%s is damaged: %w", file, err)
	}
	policy, err := p.client.Policy(ctx)
	if err != nil {
		return err
	}
	hasSuccessor := slices.ContainsFunc(userOf(policy, lost.User, "").Devices, func(d client.Device) bool {
		return d.Name == lost.Device && !d.Revoked && d.Fingerprint != lost.Fingerprint
	})
	if hasSuccessor { // so only the keys can be left to do
		err = p.client.ReplaceKeys(ctx)
	} else {
		err = p.client.Revoke(ctx, lost.User, lost.Device)
	}
	if err != nil {
		return err
	}
	p.log.Info("revoked", "user", lost.User, "device", lost.Device)
	_, err = p.client.Apply(ctx, client.Unlink(file))
	return err
}
