package device

import (
	"context"
	"errors"
	"fmt"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Protection and the past meet under two invariants:
//
//   - A chain is consulted only while its rule stands. Afterwards, each of its states needs the signature of a writer of that time.
//   - What a directory held before it became protected is hidden, unless a present writer signed it, and hides nothing else.

// ErrUnprotected means that an old state has something where a protected directory
// is now. None of its writers signed that.
var ErrUnprotected = errors.New("that state is from before the directory was protected, so its writers have not signed it")

// errChainEnded means that an administrator has removed a chain's rule.
var errChainEnded = errors.New("the directory is no longer protected")

// readOldState answers a read of an earlier state.
func (hi *history) readOldState(ctx context.Context, r ReadRequest) (*ReadResult, error) {
	head := hi.head()
	if r.At > head.Size {
		return nil, fmt.Errorf("this device has seen only %d epochs", head.Size)
	}
	reading := &ReadResult{Size: r.At}
	_, err := callArchive(ctx, hi, wire.CallOldState, &wire.OldQuery{At: r.At, Head: head.Size, Queries: r.Queries}, func(a *proof.OldState) (err error) {
		if reading.Policy, err = hi.policyOf(ctx, &a.Header); err == nil {
			reading.Found, err = verify.OldState(a, head, r.At, reading.Policy, r.Queries)
		}
		return err
	})
	for i := 0; err == nil && i < len(r.Queries); i++ {
		query, found := &r.Queries[i], &reading.Found[i]
		if !r.ShowsUnprotected && !verify.SignedByPresentWriter(reading.Policy, hi.KnownPolicy(), query.Path, found) {
			err = hi.hideUnprotected(ctx, reading, query, *found, r.MarksHidden)
		}
		if rule := reading.Policy.Rule(query.Path); err == nil && rule.Chain > 0 {
			err = hi.checkOnChain(ctx, reading, rule, found)
		}
	}
	if err != nil {
		return nil, err
	}
	return reading, nil
}

// hideUnprotected is refuseUnprotected for an answer. With mayMark, it only marks the hidden entries of a directory that is not hidden itself.
func (hi *history) hideUnprotected(ctx context.Context, reading *ReadResult, query *format.Query, found state.Answer, mayMark bool) error {
	all := found.Children
	refuseWith := func(children []state.DirEntry) error {
		found.Children = children
		return hi.refuseUnprotected(ctx, reading.Policy, func(now *state.Policy, paths verify.OldPaths) bool {
			return verify.BeforeProtection(reading.Policy, now, paths, query, &found)
		})
	}
	if err := refuseWith(all); err != ErrUnprotected || !mayMark {
		return err
	}
	if err := refuseWith(nil); err != nil {
		return err
	}
	for i := range all {
		if err := refuseWith(all[i : i+1]); err == ErrUnprotected {
			reading.Hidden = append(reading.Hidden, all[i].Tag)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// refuseUnprotected fails with ErrUnprotected if an answer under an old policy is hidden. Only
// then does it ask what tags the protected directories had, which can narrow what is hidden.
func (hi *history) refuseUnprotected(ctx context.Context, then *state.Policy, isHidden func(now *state.Policy, _ verify.OldPaths) bool) error {
	now := hi.KnownPolicy()
	if !isHidden(now, nil) {
		return nil
	}
	if hi.config.OldPath == nil {
		return ErrUnprotected
	}
	paths := verify.OldPaths{}
	for _, rule := range verify.Retagged(then, now) {
		path, err := hi.config.OldPath(ctx, then, rule)
		if err != nil {
			return err
		}
		paths[rule.ID] = path
	}
	if isHidden(now, paths) {
		return ErrUnprotected
	}
	return nil
}

// refuseUnprotectedRevisions is refuseUnprotected for a step of a path's history.
func (hi *history) refuseUnprotectedRevisions(ctx context.Context, then *state.Policy, path format.Path, step *TraceStep) error {
	refusal := hi.refuseUnprotected(ctx, then, func(now *state.Policy, paths verify.OldPaths) bool {
		return verify.RevisedBeforeProtection(then, now, paths, path, step.Revisions)
	})
	if refusal != ErrUnprotected || then.Rule(path).Chain == 0 {
		return refusal
	}
	stat := []format.Query{{Kind: format.Stat, Path: path}}
	after, err := hi.readOldState(ctx, ReadRequest{At: step.UnchangedSince, Queries: stat, ShowsUnprotected: true})
	if err != nil || verify.SignedByPresentWriter(after.Policy, hi.KnownPolicy(), path, &after.Found[0]) {
		return err
	}
	return refusal
}

func (hi *history) checkOnChain(ctx context.Context, reading *ReadResult, rule *format.Rule, then *state.Answer) error {
	var since uint32
	if then.Tip != nil {
		since = then.Tip.Length
	}
	links, err := hi.linksSince(ctx, rule, since)
	hasEnded := err == errChainEnded
	if err != nil && !hasEnded {
		return err
	}
	reading.Outdated = reading.Outdated || hasEnded || len(links.Links) > 0
	hi.mu.Lock()
	defer hi.mu.Unlock()
	if hasEnded {
		return hi.raiseIfAlarm(hi.verifier.CheckEndedChainState(reading.Policy, rule, reading.Size, then))
	}
	return hi.raiseIfAlarm(hi.verifier.CheckOldChainState(reading.Policy, rule, reading.Size, then, links))
}

// linksSince reads a protected directory's links after the first since, up to a fresh tip, or fails with errChainEnded.
func (hi *history) linksSince(ctx context.Context, rule *format.Rule, since uint32) (*state.Answer, error) {
	var links []format.PlacedLink
	for !hi.KnownPolicy().Rules[rule.ID].Removed {
		q := format.Query{Kind: format.ChainLinks, Path: rule.Path, Since: since + uint32(len(links)), Limit: format.MaxPage}
		r, err := hi.reader.readFresh(ctx, ReadRequest{Queries: []format.Query{q}})
		if err != nil {
			return nil, err
		}
		if r.Policy.Rules[rule.ID].Removed {
			break
		}
		f := &r.Found[0]
		if links = append(links, f.Links...); !f.More {
			f.Links = links
			return f, nil
		}
	}
	return nil, errChainEnded
}
