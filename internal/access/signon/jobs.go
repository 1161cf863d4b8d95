package signon

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/durable"
)

type trade struct {
	Rule     string `json:"rule"`
	Identity string `json:"identity"`
}

// A Loan is a token that a service has made.
type Loan struct {
	Token   string    `json:"token"`
	ID      string    `json:"id"`
	Expires time.Time `json:"expires"`
}

// Trade gives a job's identity token for a token of the rule that has a name.
func Trade(ctx context.Context, c Caller, rule, identity string) (Loan, error) {
	return call[Loan](ctx, c, tradePath, trade{rule, identity})
}

// jobs answers [Trade].
type jobs struct {
	audience string
	lenders  map[string]*lender
	spent    *spent
	log      *slog.Logger
}

func newJobs(ctx context.Context, c *client.Client, rules []*JobRule, address Address, options Options) (*jobs, error) {
	j := &jobs{audience: address.String(), lenders: map[string]*lender{}, spent: &spent{dir: filepath.Join(options.Home, "signon-spent")}, log: options.Log}
	for _, rule := range rules {
		l := &lender{JobRule: rule, client: c, issuer: issuer{url: rule.Issuer, keysFile: rule.KeysFile}}
		if err := l.try(ctx); err != nil {
			return nil, fmt.Errorf("job %q: %w", rule.Name, err)
		}
		j.lenders[rule.Name] = l
	}
	return j, nil
}

func (j *jobs) trade(ctx context.Context, in trade) (Loan, error) {
	l := j.lenders[in.Rule]
	if l == nil {
		return Loan{}, refusef("there is no rule %.100q", in.Rule)
	}
	token, err := l.issuer.verify(ctx, in.Identity, j.audience)
	if err != nil {
		return Loan{}, err
	}
	if len(token.Audience) > 1 {
		return Loan{}, refusef("the identity token is for other audiences too, who could have sent it")
	}
	if err := l.Claims.check(token); err != nil {
		return Loan{}, err
	}
	loan, err := l.lend(ctx)
	if err != nil {
		return Loan{}, err
	}
	if err := j.spent.add(token); err != nil { // last, so that a job can try again after a failure
		return Loan{}, err
	}
	j.log.Info("traded", "rule", in.Rule, "subject", token.Subject, "token", loan.ID)
	return loan, nil
}

// A lender makes one rule's tokens. A user can have only so many, so jobs that start at about the same time share one.
type lender struct {
	*JobRule
	client *client.Client
	issuer issuer

	asking singleflight.Group // guards latest
	latest datedLoan
}

// A datedLoan was made under a policy of at least some number.
type datedLoan struct {
	Loan
	policy uint64
}

// try finds at the start what would fail every job.
func (l *lender) try(ctx context.Context) error {
	if l.KeysFile != "" {
		if _, err := readKeys(l.KeysFile); err != nil {
			return err
		}
	}
	if _, err := l.lend(ctx); err != nil { // first, so that MayWrite has a fresh policy
		return err
	}
	for _, dir := range l.Paths {
		if err := l.client.MayWrite(ctx, dir+"/file"); l.Write && err != nil {
			return fmt.Errorf("%s must be among the writers of %s: %w", l.client.Status().User, dir, err)
		}
	}
	return nil
}

// lend returns a token that lasts for the rule's time, and up to a quarter more. It is none from before the
// policy's latest change, since a token keeps the keys and the past of a directory that becomes private.
func (l *lender) lend(ctx context.Context) (Loan, error) {
	policy, err := l.client.Policy(ctx)
	if err != nil {
		return Loan{}, err
	}
	// An administrator reads every directory: taking her out of a directory's readers would stop no job.
	if maker := userOf(policy, l.client.Status().User, ""); maker.Admin {
		return Loan{}, fmt.Errorf("%s is an administrator, whom no directory can shut out: run the service for jobs as another user", maker.Name)
	}
	for {
		shared, err, _ := l.asking.Do("", func() (any, error) {
			err := l.renew(ctx, policy.Number)
			return l.latest, err
		})
		if loan := shared.(datedLoan); err != nil || loan.policy >= policy.Number { // or else it was an earlier job's call
			return loan.Loan, err
		}
	}
}

func (l *lender) renew(ctx context.Context, policy uint64) error {
	if l.latest.policy >= policy && time.Until(l.latest.Expires) >= l.TTL {
		working, err := l.client.Tokens(ctx, "")
		if err != nil || slices.ContainsFunc(working, func(t client.TokenInfo) bool { return t.ID == l.latest.ID }) {
			return err
		}
	}
	spec := client.TokenSpec{Name: l.Name, Dirs: l.Paths, ReadOnly: !l.Write, TTL: l.TTL + l.TTL/4, NoInnerZones: true}
	token, info, err := l.client.CreateToken(ctx, spec)
	l.latest = datedLoan{Loan{token, info.ID, info.Expires}, policy}
	return err
}

// spent remembers the identity tokens that have been traded, across restarts too. Each is an empty file, in a folder for the hour in which it expires.
type spent struct {
	dir   string
	swept atomic.Int64 // the hour
}

func hourOf(t time.Time) int64 { return t.Unix() / 3600 }

// add goes by the payload, since anybody can make another encoding of a signature.
func (s *spent) add(token *identity) error {
	s.sweep(hourOf(time.Now()))
	dir := filepath.Join(s.dir, fmt.Sprint(hourOf(token.Expiry)))
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	name := fmt.Sprintf("%x", sha256.Sum256(token.payload))
	f, err := os.OpenFile(filepath.Join(dir, name), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return refusef("this identity token has been traded already: if that was not your job, it has leaked")
	} else if err != nil {
		return err
	}
	return errors.Join(f.Close(), durable.SyncDir(dir))
}

func (s *spent) sweep(now int64) {
	if s.swept.Swap(now) == now {
		return
	}
	entries, _ := os.ReadDir(s.dir)
	for _, entry := range entries {
		if hour, err := strconv.ParseInt(entry.Name(), 10, 64); err == nil && hour < now-1 {
			os.RemoveAll(filepath.Join(s.dir, entry.Name()))
		}
	}
}
