package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
)

// A Verdict is what two notes show together.
type Verdict = verify.Verdict

const (
	Consistent = verify.Consistent // both devices are on one history
	Forked     = verify.Forked     // the servers have shown them different ones
	Unproven   = verify.Unproven   // nothing contradicts, but only a server can join the two notes
)

// SealFirst returns a context in which every read and save is sealed before it returns, even with a
// refusal, as with "settings seal always". No read in it is answered from the cache under a lease.
//
// A device's note proves a fork in any context. After a seal it can also show, with no server, that there was none. That gain
// was not measured, and costs a second round trip. See journal/pins-on-the-client.md.
func SealFirst(ctx context.Context) context.Context { return device.SealFirst(ctx, true) }

// Note returns this device's signed statement of what it has seen, as text. It
// first seals the device's operations, if the servers answer before ctx ends.
func (c *Client) Note(ctx context.Context) (string, error) {
	var disputed []uint64
	for _, r := range c.keys.home.Comparisons() {
		if Verdict(r.Verdict) == Forked && len(disputed) < 2*maxDisputed {
			disputed = append(disputed, r.Head.Size, cmp.Or(r.ReceiptSize, r.Head.Size))
		}
	}
	return c.device.Note(ctx, disputed...), nil
}

// maxDisputed is to how many of the devices last found on other branches a note has room to show their forks.
const maxDisputed = 7

// Compare checks another device's note against this one's history. It needs no
// server. A fork raises the alarm, which is then returned beside every verdict.
// If a resume has cut off the author's history, and only this device can see that, the verdict is Forked with an error that is no alarm.
func (c *Client) Compare(ctx context.Context, note string) (Verdict, error) {
	verdict, err := c.device.Compare(ctx, note)
	return c.compared(note, verdict, err)
}

// CompareTrusted is [Client.Compare] for a note whose author the caller trusts, and that nobody can have altered on its way.
// It takes the note's root keys on the author's word, for this verdict alone. So it finds a fork whose sides have
// different root keys, where Compare must refuse the note because anybody could have made it up.
func (c *Client) CompareTrusted(ctx context.Context, note string) (Verdict, error) {
	verdict, err := c.device.CompareTrusted(ctx, note)
	return c.compared(note, verdict, err)
}

// IsOwnNote reports whether a note is this device's, or that of a copy of its home.
func (c *Client) IsOwnNote(text string) bool {
	note, err := device.ParseNote(text)
	return err == nil && note.Author == c.key.Public()
}

// compared records the outcome of a comparison, and returns it as callers should see it.
func (c *Client) compared(note string, verdict Verdict, err error) (Verdict, error) {
	if verdict == Consistent && err == nil && c.isBlankOfAStranger(note) {
		return Unproven, fail("compare", "", errBlankNote)
	}
	if err == nil || errors.As(err, new(*Alarm)) {
		c.recordComparison(note, verdict)
	}
	return verdict, fail("compare", "", err)
}

var errBlankNote = fmt.Errorf("%w: its author has seen nothing of the history, so it fits every side of a fork: "+
	"ask for the note of the home that did the work", verify.ErrBadNote)

// isBlankOfAStranger reports whether a note has seen nothing, and is no enrolled device's. Any folder gives such a one under a token.
func (c *Client) isBlankOfAStranger(text string) bool {
	note, err := device.ParseNote(text)
	p := c.device.KnownPolicy()
	return err == nil && note.Head.Size() <= 1 && note.Author != c.key.Public() && (p == nil || deviceWithKey(p, note.Author) == nil)
}

// maxComparisons is how many devices' verdicts are remembered.
const maxComparisons = 1000

// recordComparison is for people to look at, so a failure changes no verdict.
func (c *Client) recordComparison(text string, verdict Verdict) {
	note, err := device.ParseNote(text)
	if err == nil && note.Author != c.key.Public() {
		c.recordVerdict(note.Author, note.Head.Head(), note.ReceiptSize(), verdict)
	}
}

func (c *Client) recordVerdict(author format.PublicKey, head format.Head, receiptSize uint64, verdict Verdict) {
	c.comparing.Lock()
	defer c.comparing.Unlock()
	older := slices.DeleteFunc(c.keys.home.Comparisons(), func(r home.Comparison) bool { return r.Author == author })
	newest := home.Comparison{Author: author, Head: head, ReceiptSize: receiptSize, Verdict: uint8(verdict), Time: time.Now().Unix()}
	all := slices.Insert(older[:min(len(older), maxComparisons-1)], 0, newest)
	if err := c.keys.home.SetComparisons(all); err != nil {
		c.log.Warn("cannot record the comparison", "error", err)
	}
}

// A Comparison is the verdict on the last note of another device.
type Comparison struct {
	With    string // "user on device", or the start of a key that the policy does not name
	Verdict Verdict
	When    time.Time

	head format.Head
}

// Comparisons returns whom this device has compared notes with, newest first.
func (c *Client) Comparisons() (all []Comparison) {
	names := map[format.PublicKey]string{}
	if p := c.device.KnownPolicy(); p != nil {
		for _, d := range p.Devices {
			names[d.Key] = p.Users[d.User].Name + " on " + d.Name
		}
	}
	for _, r := range c.keys.home.Comparisons() {
		name := cmp.Or(names[r.Author], "device "+r.Author.String()[:12])
		all = append(all, Comparison{name, min(Verdict(r.Verdict), Forked), time.Unix(r.Time, 0), r.Head})
	}
	return all
}

// A Branch is one of two signed histories that cannot both be true.
type Branch struct {
	Size uint64
	Root [32]byte
	Node int      // that signed it
	With []string // the other devices whose notes put them there
}

// Fork returns the two branches in the alarm's evidence, this device's first.
// Devices on any third branch are listed on the second. It returns nil if there
// is no alarm, or it is not about a fork or a rollback.
func (c *Client) Fork() []Branch {
	status, comparisons := c.Status(), c.Comparisons()
	if status.Alarm == nil {
		return nil
	}
	own, other := status.Alarm.Evidence.Branches()
	if own == nil {
		return nil
	}
	isColleagues := func(p *format.Checkpoint) bool {
		return p.Head() != status.Head && slices.ContainsFunc(comparisons, func(r Comparison) bool { return r.head == p.Head() })
	}
	// The first head is this device's, unless it is a colleague's that the servers
	// later failed to extend, or a receipt that this device's window ruled out.
	if isColleagues(own) || status.Alarm.Evidence.PinConflict != nil && !isColleagues(other) {
		own, other = other, own
	}
	var branches []Branch
	for _, p := range []*format.Checkpoint{own, other} {
		branches = append(branches, Branch{Size: p.Head().Size, Root: p.Head().Root, Node: int(p.Node)})
	}
	split := min(branches[0].Size, branches[1].Size) // a shorter history may be on both
	for _, r := range comparisons {
		if r.Verdict == Forked || r.head == other.Head() {
			branches[1].With = append(branches[1].With, r.With)
		} else if r.Verdict == Consistent && r.head.Size >= split {
			branches[0].With = append(branches[0].With, r.With)
		}
	}
	return branches
}
