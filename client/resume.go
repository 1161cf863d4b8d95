package client

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/task/purge"
)

// A Head names one history.
type Head format.Head

func (h Head) String() string { return fmt.Sprintf("%d:%s", h.Size, h.Root) }

// ParseHead undoes [Head.String].
func ParseHead(text string) (Head, error) {
	size, root, _ := strings.Cut(text, ":")
	n, err := strconv.ParseUint(size, 10, 56)
	hash, badHex := hex.DecodeString(root)
	if err != nil || badHex != nil || len(hash) != len(format.Hash{}) {
		return Head{}, because(ErrInvalid, "%q is not a head, which is a number, a colon and 64 hex digits", text)
	}
	return Head{Size: n, Root: format.Hash(hash)}, nil
}

// A Survey describes the history that the servers show now, audited. If no device
// can get past what they have lost, nothing is audited, and From is the size of Head.
type Survey struct {
	Audited
	// Own reports whether it extends the one that this device has accepted.
	Own bool
	// Differences are where its policy is not as this device last saw it. Even
	// if nothing was cut off, they may hold an amendment that had failed.
	Differences []string
}

// Survey is what an administrator looks at before [Client.Resume]. It works under an alarm, and changes no
// file. It changes the policy only if the servers' history lacks this device, which must then be enrolled
// there, with the root keys. progress is called now and then.
func (c *Client) Survey(ctx context.Context, progress func()) (*Survey, error) {
	return c.root().Survey(ctx, progress)
}

// Survey is [Client.Survey].
func (r *Root) Survey(ctx context.Context, progress func()) (s *Survey, err error) {
	c := r.client
	err = r.onServersHistory(ctx, Head{}, progress, func(on *Client, auditor *Auditor, audited Audited) (err error) {
		s = &Survey{Audited: audited}
		if s.Differences, err = c.differences(ctx, on); err != nil {
			return err
		}
		if err := c.checkAudit(ctx, on, auditor.audit); errors.Is(err, ErrUnaudited) {
			s.Differences = slices.Insert(s.Differences, 0, "WARNING: "+err.Error())
		} else if err != nil {
			return err
		}
		s.Own, err = on.device.HistoryContains(ctx, c.device.Head())
		return err
	})
	if errors.Is(err, device.ErrStranded) {
		s, err = c.glance(ctx)
	}
	return s, fail("survey", "", err)
}

// glance describes the servers' history without joining it. A successor that took it on trust would
// vouch for it, and its seals would date it, before the administrator had chosen.
func (c *Client) glance(ctx context.Context) (*Survey, error) {
	g, err := c.device.Glance(ctx)
	if err != nil {
		return nil, err
	}
	branch, err := verify.CompareBranch(c.device.KnownPolicy(), c.device.KeptAmendments(), g.Amendments)
	if err != nil {
		return nil, err
	}
	differences := slices.Insert(describeBranch(branch), 0, "WARNING: "+errOnlyOnTrust.Error())
	return &Survey{Audited: Audited{From: g.Head.Size, Head: Head(g.Head)}, Own: g.HoldsOwn, Differences: differences}, nil
}

var errOnlyOnTrust = because(ErrUnaudited, "the servers say that they have lost epochs which this device would have to replay, so their head can only be taken on trust")

// onServersHistory audits what the servers show, and calls do with a client
// that is on it: c itself, or its successor if c has stopped. trusted is as for successor.
func (r *Root) onServersHistory(ctx context.Context, trusted Head, progress func(), do func(*Client, *Auditor, Audited) error) error {
	c := r.client
	if isStopped, err := c.isStopped(ctx); err != nil && !isStopped && !errors.Is(err, ErrNotEnrolled) {
		return err
	}
	if !r.isInOffice() {
		return errNotAdministrator
	}
	on, err := r.reachServers(ctx, trusted, r.mayStay)
	if err != nil {
		return err
	}
	if on != c {
		defer on.device.Close(ctx)
		on.bulk = blockrpc.NewClient(on.endpoint, on.nodes) // a purge reads the indexes of large files
		on.bulk.Pool().OnTransfer = c.activity.NoteApparent
		defer on.bulk.Close()
	}
	auditor := &Auditor{on.device, on.device.AuditRest(c.device)}
	audited, err := auditor.advancePastGaps(ctx, progress)
	if err != nil {
		return err
	}
	return do(on, auditor, audited)
}

// advancePastGaps is Advance that leaves the gaps to its caller.
func (a *Auditor) advancePastGaps(ctx context.Context, progress func()) (Audited, error) {
	audited, err := a.Advance(ctx, progress)
	if errors.Is(err, ErrLostHistory) && !errors.Is(err, ErrTampering) {
		err = nil
	}
	return audited, err
}

// isCompleteAfter reports whether every epoch after a head has been replayed.
func (a *Audited) isCompleteAfter(head Head) bool {
	return a.From <= head.Size && !slices.ContainsFunc(a.Gaps, func(g Gap) bool { return g.Last >= head.Size })
}

// checkAudit returns an error that wraps ErrUnaudited if an audit of next's history has had to take on trust a state that c cannot believe.
func (c *Client) checkAudit(ctx context.Context, next *Client, audit *device.Audit) error {
	if len(audit.Gaps) > 0 {
		return because(ErrUnaudited, "the servers say that they have lost epochs %v, so those were not audited", audit.Gaps)
	}
	return c.checkHorizon(ctx, next, audit.From)
}

// mayStay reports whether a device of the servers' history has not lost an administrator's rights, as far as this one knows.
func (r *Root) mayStay(d *format.Device) bool {
	had := r.client.device.KnownPolicy()
	known := deviceWithKey(had, d.Key)
	return known == nil || had.Administers(known.ID)
}

// Resume has the root keys sign a head of the servers' history as the one to go on from, after
// an audit. That starts a generation, and lets devices with an alarm
// [Client.Recover]. If this device had one, it recovers too, under the same
// conditions of use; otherwise the Recovery is nil.
//
// It first takes away again what this device knew to be taken away:
// devices, administrators' rights, places in groups and rules, and the right to vouch.
// If a revoked administrator has amended that history, before the head or after it,
// it also shuts out every device that this device does not know. If he has changed
// more than people and settings, or may have overturned what a true administrator
// did there, it fails with [ErrInvalid]. It replaces every zone's key,
// since nobody can say who got the old ones on the other side.
//
// It fails with [ErrUnaudited] if the audit had to start at a horizon that may be forged,
// with [ErrLostRule] if a directory would cease to be private or protected, and
// with [ErrLostPurge] if a purge would be undone.
func (c *Client) Resume(ctx context.Context, head Head, progress func()) (*Recovery, error) {
	return c.root().Resume(ctx, Resumption{Head: head, AcceptLostRules: acceptsLostRules(ctx)}, progress)
}

// ErrLostRule means that a history lacks the rule of a private or protected directory, or of one that has ceased to be scratch,
// and that the rule cannot be set again there, because the directory holds files or is gone.
var ErrLostRule = fault.ErrLostRule

type acceptLostRulesKey struct{}

// AcceptLostRules lets [Client.Resume] go on in spite of [ErrLostRule]. Such a directory is
// left with no writers until it gets a rule again. If it is gone, any writer of its parent
// can make an ordinary one of that name.
//
// With it no user can block a recovery for ever; no gain was measured. It is off because colleagues may go on
// taking that directory for private or protected. Use it once they have been told, and then set the rule again.
// See journal/bugs/resume-left-a-private-directory-open.md.
func AcceptLostRules(ctx context.Context) context.Context {
	return context.WithValue(ctx, acceptLostRulesKey{}, true)
}

func acceptsLostRules(ctx context.Context) bool { return ctx.Value(acceptLostRulesKey{}) != nil }

// ErrUnaudited means that the servers say the early history has expired, and that this
// device has reason to doubt those who dated it; or they say that they have lost some epochs. The files may be forged.
var ErrUnaudited = fault.ErrUnaudited

// ResumeUnaudited is [Client.Resume] that accepts such a horizon. It is for a
// history that the administrator trusts for another reason, such as her own backup.
// It lets a team go on from there at all; no gain was measured. It is not the default because keys that have lost
// their rights may have forged the part that has expired, and all who recover would accept that. See "Resuming and
// recovering" in journal/attacking-the-changes.md.
func (c *Client) ResumeUnaudited(ctx context.Context, head Head, progress func()) (*Recovery, error) {
	return c.root().Resume(ctx, Resumption{Head: head, AcceptUnaudited: true, AcceptLostRules: acceptsLostRules(ctx)}, progress)
}

// A Resumption is an administrator's choice of a history.
type Resumption struct {
	Head            Head
	AcceptUnaudited bool // see [Client.ResumeUnaudited]
	AcceptLostRules bool // see [AcceptLostRules]
	LostPurges      PurgeChoice
}

// Resume is [Client.Resume]. If the root keys are elsewhere, it takes rights away at once, and
// asks them for the generation. Their signature holds until the policy is next amended.
func (r *Root) Resume(ctx context.Context, choice Resumption, progress func()) (recovery *Recovery, err error) {
	c := r.client
	var trusted Head
	if choice.AcceptUnaudited {
		trusted = choice.Head
	}
	err = r.onServersHistory(ctx, trusted, progress, func(on *Client, auditor *Auditor, audited Audited) error {
		holds, err := on.device.HistoryContains(ctx, format.Head(choice.Head))
		if err != nil {
			return err
		}
		if !holds {
			return because(ErrInvalid, "the history that the servers show does not go through that head")
		}
		if !audited.isCompleteAfter(choice.Head) {
			return errExpiredAfterHead
		}
		if !choice.AcceptUnaudited {
			if err := c.checkAudit(ctx, on, auditor.audit); err != nil {
				return err
			}
		}
		if !r.isPrepared(on.device.KnownPolicy(), choice.Head) {
			if err := r.prepareGeneration(ctx, on, choice); err != nil {
				return err
			}
		}
		var unpurged []string
		if on != c && choice.LostPurges == RepeatLostPurges {
			if unpurged, err = purge.Holders(ctx, taskClient{on}, lostPurges(c.device.KnownPolicy(), on.device.KnownPolicy())); err != nil {
				return err
			}
		}
		if err := r.startGeneration(ctx, on, choice.Head, auditor, progress); err != nil || on == c {
			return err
		}
		if recovery, err = c.succeed(ctx, on); err == nil {
			recovery.Unpurged = unpurged
		}
		return err
	})
	switch {
	case !errors.Is(err, device.ErrStranded):
	case choice.AcceptUnaudited:
		err = because(ErrInvalid, "that head is not on the servers' history, or they have lost epochs after it: look at the history again")
	default:
		err = errOnlyOnTrust
	}
	return recovery, fail("resume", "", err)
}

// isPrepared reports whether a charter that begins a generation on this very policy has come back, or has been signed here.
func (r *Root) isPrepared(p *state.Policy, head Head) bool {
	begins := func(h *format.Charter) bool { return h != nil && h.Base == p.Hash && h.Start == format.Head(head) }
	isBack := slices.ContainsFunc(r.keys.Signed, func(back *RootRequest) bool { return begins(&back.body.Charter) })
	return isBack || begins(r.client.device.Charter())
}

// prepareGeneration gets the device its office and its keys on the servers' history, and takes rights back there.
// It always ends with a new amendment, whose place pins the history that the generation's charter then names.
func (r *Root) prepareGeneration(ctx context.Context, on *Client, choice Resumption) error {
	c := r.client
	purges := lostPurges(c.device.KnownPolicy(), on.device.KnownPolicy())
	if len(purges) > 0 && choice.LostPurges == RefuseLostPurges {
		return ErrLostPurge
	}
	if on.device.KnownPolicy().Charter == nil && c.device.Charter() == nil && isFile(r.keys.First.File) {
		return errUnknownCharter
	}
	if on != c {
		if err := r.takeOffice(ctx, on); err != nil {
			return err
		}
	}
	if on.device.KnownPolicy().Charter != nil {
		// The older root keys may be gone for good, and Claim has said what that costs.
		if err := r.recoverKeys(ctx, on); err != nil && err != errNewerRootKey {
			return err
		}
	}
	// The servers can apply a failed amendment until this device has amended the policy, so each attempt looks for one.
	err := on.editAsAdmin(ctx, "resume", "", func(d *draft) error {
		d.evenIfSame = true
		if on == c {
			return nil
		}
		return c.takeBack(ctx, on, d, choice.AcceptLostRules)
	})
	if err != nil {
		return err
	}
	if err := r.firstCharter(ctx, on); err != nil || len(purges) == 0 || choice.LostPurges != RepeatLostPurges {
		return err
	}
	return on.repeatPurges(ctx, purges)
}

// One key does not say which others stood beside it, and new keys would shut out every device that knows the true ones.
var errUnknownCharter = because(ErrInvalid, `a root key was given, but this history and this device are both from before "root init": `+
	"let an administrator whose device has worked since then resume")

func isFile(name string) bool {
	_, err := os.Stat(name)
	return err == nil
}

// takeOffice is for a history that lacks a charter by which the device, or another, came into office or left it.
func (r *Root) takeOffice(ctx context.Context, on *Client) error {
	return on.amend(ctx, "resume", "", func(d *draft) error {
		branch, err := r.client.branchOf(ctx, on, d.before)
		if err != nil {
			return err
		}
		wasDismissed := func(device format.Device) bool {
			return d.Administers(device.ID) && device.Key != on.key.Public() && branch.IsUnlisted(&device)
		}
		lostDismissal := d.before.Charter != nil && (slices.ContainsFunc(d.Devices, wasDismissed) || r.wasOutOfOfficeSince(d.before.Charter))
		if isAdministrator(d.before, on.key.Public()) && !lostDismissal {
			return nil
		}
		if err := checkResumable(branch); err != nil {
			return err
		}
		return r.bear(d, r.mayStay)
	})
}

// wasOutOfOfficeSince reports whether a later charter of the device's own history lacks it. Colleagues may know only that one.
func (r *Root) wasOutOfOfficeSince(h *format.Charter) bool {
	return slices.ContainsFunc(r.client.device.KeptAmendments(), func(a format.Amendment) bool {
		return a.Charter != nil && a.Charter.Number > h.Number && !slices.Contains(a.Charter.Admins, r.client.key.Public())
	})
}

var (
	errExpiredAfterHead = because(ErrInvalid, "the servers say that the history after that head has expired or is lost, so it cannot be audited: look at the history again")
	errAmendedSince     = errors.New("the policy was amended after the audit")
)

// startGeneration amends only a policy that the audit has reached. Until the last
// amendment applied, keys that it shut out could forge a state. The new one signs the
// place of that one, so whoever recovers is on a state that has been replayed. It replaces
// the keys even if takeBack has, since a thief whom c does not know may have left in between.
func (r *Root) startGeneration(ctx context.Context, on *Client, head Head, auditor *Auditor, progress func()) error {
	for {
		audited, err := auditor.advancePastGaps(ctx, progress)
		if err != nil {
			return err
		}
		if !audited.isCompleteAfter(head) {
			return errExpiredAfterHead
		}
		err = on.editAsAdmin(ctx, "resume", "", func(d *draft) error {
			if d.before.LastAmendedIn() >= audited.Head.Size {
				return errAmendedSince
			}
			r.beginGeneration(d, head)
			d.rotate = true
			d.repeatable = true
			return nil
		})
		if !errors.Is(err, errAmendedSince) {
			return err
		}
	}
}

// beginGeneration drafts the charter of a generation later than any that the device knows.
func (r *Root) beginGeneration(d *draft, head Head) {
	h := r.charter(d)
	h.Generation = max(h.Generation, r.client.device.KnownPolicy().Settings.Generation)
	if known := r.client.device.Charter(); known != nil {
		h.Generation = max(h.Generation, known.Generation)
	}
	h.Generation++
	h.Start = format.Head(head)
	h.Base = d.before.Hash
	h.Nodes = nil
	for _, n := range d.Nodes {
		if n.State != format.NodeRemoved {
			h.Nodes = append(h.Nodes, n.Key)
		}
	}
}

// lostAmendments reports whether next's history lacks an amendment that c knows.
func (c *Client) lostAmendments(next *Client) bool {
	return next != c && !next.device.Follows(c.device.KnownPolicy())
}

// takeBack edits a policy of next's history, to take away what c knows to be taken away, or never to have been given.
func (c *Client) takeBack(ctx context.Context, next *Client, d *draft, acceptLostRules bool) error {
	branch, err := c.branchOf(ctx, next, d.before)
	if err != nil {
		return err
	}
	failed, err := c.failedAmendment(ctx, next, branch)
	if err != nil || failed == nil && !c.lostAmendments(next) {
		return err
	}
	d.rotate = true
	d.repeatable = true
	d.interim = true
	return next.carryOver(ctx, d, branch, failed, acceptLostRules)
}

// failedAmendment returns the first amendment of next's branch, if it may have failed on c's history.
// The servers can apply one that they had called not saved. No later one can be such, as each names
// the place of the one before.
func (c *Client) failedAmendment(ctx context.Context, next *Client, branch *verify.Branch) (*format.Amendment, error) {
	first := branch.First
	if first == nil || branch.Current.Devices[first.Signer].Key == c.key.Public() {
		return first, nil
	}
	var counter uint32
	epoch := first.Position.Epoch
	err := next.device.Records(ctx, epoch, epoch+1, func(r *proof.Record) error {
		for _, n := range r.Counted {
			if n.Structure.Op == format.OpAmend && n.Result.Status == format.OK && n.Structure.Amendment.Number == first.Number {
				counter = n.Structure.Counter
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, ErrLostHistory) {
		return nil, err
	}
	// If c's history has used up that counter and lacks the amendment, then it failed there.
	// The counter of one that has expired or is lost is unknown, and stays 0.
	if counter > c.device.Vector().At(first.Signer.Slot()) {
		return nil, nil
	}
	lostNothing, err := next.device.HistoryContains(ctx, c.device.Head())
	if lostNothing || err != nil {
		return nil, err
	}
	return first, nil
}

// checkHorizon returns an error that wraps ErrUnaudited if next's audit began at a
// horizon that c cannot believe. Nothing can show such a horizon to be true, for the
// servers need not have c's history any more.
func (c *Client) checkHorizon(ctx context.Context, next *Client, horizon *device.Horizon) error {
	if horizon.Size() <= 1 || next == c {
		return nil
	}
	branch, err := c.branchOf(ctx, next, next.device.KnownPolicy())
	if err != nil {
		return err
	}
	// The place of the last amendment that both histories have pins all before it.
	isPinned := horizon.Size() <= branch.Common.LastAmendedIn()
	var doubt string
	switch {
	case branch.Cleared > 0 && !isPinned:
		doubt = "It lacked a withdrawal of rights, so their former holders could have forged it"
	case c.device.Refutes(horizon):
		doubt = "This device saw such an epoch made too lately for it to have expired"
	default:
		return nil
	}
	daters, _ := horizon.Attesters(branch.Current)
	return because(ErrUnaudited, "the history before epoch %d was not audited, on the word of %s. %s",
		horizon.Size(), strings.Join(daters, " and "), doubt)
}

// branchOf holds a policy of next's history against the one that this client has.
func (c *Client) branchOf(ctx context.Context, next *Client, now *state.Policy) (*verify.Branch, error) {
	amendments, err := next.device.Amendments(ctx, now)
	if err != nil {
		return nil, err
	}
	return verify.CompareBranch(c.device.KnownPolicy(), c.device.KeptAmendments(), amendments)
}

func groupNames(p *state.Policy, u *format.User) (names []string) {
	for _, g := range u.Groups {
		if int(g) < len(p.Groups) {
			names = append(names, p.Groups[g].Name)
		}
	}
	return names
}

// differences lists what holds under only one of two clients' policies.
func (c *Client) differences(ctx context.Context, next *Client) ([]string, error) {
	if next == c {
		return nil, nil
	}
	branch, err := c.branchOf(ctx, next, next.device.KnownPolicy())
	if err != nil {
		return nil, err
	}
	return describeBranch(branch), nil
}

func describeBranch(branch *verify.Branch) (lines []string) {
	for _, id := range branch.UnauthorizedAdmins {
		lines = append(lines, fmt.Sprintf("WARNING: it was amended by %s, whom this device knows as no administrator: check the files too", branch.Current.DeviceName(id)))
	}
	if branch.Damage != "" {
		lines = append(lines, "WARNING: it cannot be resumed, because "+branch.Damage)
	}
	before, after := facts(branch.Known), facts(branch.Current)
	for fact := range before {
		if !after[fact] {
			lines = append(lines, "no longer: "+fact)
		}
	}
	for fact := range after {
		if !before[fact] {
			lines = append(lines, "now: "+fact)
		}
	}
	slices.Sort(lines)
	return lines
}

func facts(p *state.Policy) map[string]bool {
	all := map[string]bool{}
	say := func(holds bool, text string, args ...any) {
		if holds {
			all[fmt.Sprintf(text, args...)] = true
		}
	}
	say(true, "%d users must vouch", p.Settings.Vouchers)
	say(true, "history is kept for %v (0s is for ever)", p.Retention())
	if p.Charter != nil {
		roots := p.Charter.CurrentRoots()
		say(true, "%d of the root keys must sign", roots.Threshold)
		for _, k := range roots.Keys {
			say(true, "%s (%s) is a root key", k.Name, rootFingerprint(&k))
		}
	}
	for _, d := range p.Devices {
		say(!d.Revoked, "device %s (%s) is admitted", p.DeviceName(d.ID), fingerprint(p.FS, p.Users[d.User].Name, &d))
		say(!d.Revoked && p.Users[d.User].Admin && !p.Administers(d.ID), "device %s is left out of the charter", p.DeviceName(d.ID))
	}
	for _, u := range p.Users {
		say(u.Admin, "%s is an administrator", u.Name)
		say(!p.MayVouch(u.ID), "%s may not vouch", u.Name)
		for _, group := range groupNames(p, &u) {
			say(true, "%s is in group %s", u.Name, group)
		}
	}
	for _, n := range p.Nodes {
		say(true, "node %d at %s is %v", n.ID, n.Addr, NodeState(n.State))
	}
	for _, s := range p.Snapshots {
		say(s.Name != "", "snapshot %s is epoch %d", s.Name, s.Size)
	}
	for _, q := range p.Quotas {
		subject := fmt.Sprintf("path %.8s (%d deep)", format.SumOf(format.DomainRecord, &q.Path), len(q.Path))
		if q.OfUser {
			subject = p.Users[q.User].Name
		}
		say(q.InForce(), "%s has a quota of %d bytes and %d files (0 is no limit)", subject, q.MaxBytes, q.MaxFiles)
	}
	for _, block := range p.Purged {
		say(true, "contents %.8s are purged", block)
	}
	for _, r := range p.Rules {
		// A directory that was cut off has no name left to look up.
		rule := fmt.Sprintf("rule %d (path %.8s, %d deep)", r.ID, format.SumOf(format.DomainRecord, &r.Path), len(r.Path))
		say(!r.Removed, "%s has writers %v", rule, namesOf(p, &r.Writers))
		say(!r.Removed && r.Chain > 0, "%s is protected", rule)
		say(!r.Removed && r.Scratch, "%s is scratch", rule)
		if r.Readers != nil {
			say(!r.Removed, "%s has readers %v", rule, namesOf(p, r.Readers))
		}
	}
	return all
}
