package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/pasted"
)

// An approval is the requests that one command enrols, and what its flags say.
type approval struct {
	requests  []client.Request
	returning []client.User // as they were, with no device left

	addDevice        bool
	groups           []string
	fingerprints     []string // that the administrator has confirmed
	fingerprintsFile string
}

func newApprove(a *app) *cobra.Command {
	var b approval
	var keys rootFlags
	cmd := &cobra.Command{
		Use:   "approve REQUEST|FILE|-...",
		Short: "Enrol the devices that asked to join",
		Long: `Enrol devices, and their users if they are new. A file may be a mail, wrapped or
quoted, or hold one request a line; thousands are enrolled in one step.

Anyone can make a request in any name, so no key is granted until you confirm its
fingerprint. Get that from the sender by another way than the request came, such
as by phone. At a terminal you are asked; a script gives --fingerprint.

A request in the name of an existing user needs --add-device. If that user is an
administrator, it needs the root key too. The name of a user who was revoked as a
whole needs neither, and starts with no rights.`,
		Example: `  forkguard approve forkguard-request-1:...
  forkguard approve --fingerprint 3f1c-... --group release request.txt
  forkguard approve --fingerprints expected.txt --group builders machines.txt`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := a.readRequests(cmd.Context(), &b, args); err != nil {
				return err
			}
			if err := a.confirmRequests(cmd.Context(), &b); err != nil {
				return err
			}
			return a.withRoot(cmd, &keys, func(ctx context.Context, c *client.Client, root *client.Root) error {
				return a.approve(ctx, c, root, &b)
			})
		},
	}
	keys.addTo(cmd)
	flags := cmd.Flags()
	// --add-device gives a user another device, which is safer than a copy of a home; no gain was measured. It is
	// off because anybody can make a request in that user's name, and would get all her rights. Give it once she
	// has confirmed the fingerprint. No journal entry is about this flag; see docs/people.md.
	flags.BoolVar(&b.addDevice, "add-device", false, "allow more devices for users who have one, with all their rights")
	flags.StringSliceVar(&b.groups, "group", nil, "put the users in these `groups` too")
	flags.StringSliceVar(&b.fingerprints, "fingerprint", nil, "confirm the request that has this `fingerprint`; may be repeated")
	flags.StringVar(&b.fingerprintsFile, "fingerprints", "", "confirm the requests whose fingerprints are in this `file`")
	return cmd
}

func (a *app) readRequests(ctx context.Context, b *approval, args []string) error {
	for _, arg := range args {
		source, text, err := a.readPasted(ctx, arg, "request")
		if err != nil {
			return err
		}
		if err := b.parse(source, text); err != nil {
			return err
		}
	}
	if len(b.requests) == 0 {
		return errors.New(`there is no request to approve: nothing starts with "forkguard-request-"`)
	}
	return nil
}

// commentLine is a line that an administrator has struck from a file of requests.
var commentLine = regexp.MustCompile(`(?m)^[ \t]*#.*`)

func (b *approval) parse(source, text string) error {
	text = commentLine.ReplaceAllString(text, "")
	words, err := pasted.Find(text, "request")
	if err != nil {
		return fmt.Errorf("%s: %w", source, err)
	}
	seen := map[client.Request]bool{} // a reply quotes the mail before it
	for _, word := range words {
		r, err := client.ParseRequest(word.String())
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", source, word.Line, err)
		}
		if strings.ContainsFunc(word.After, unicode.IsLetter) {
			return fmt.Errorf("%s, line %d: nothing may follow a request on its line; only --group puts its user in a group", source, word.Line)
		}
		if !seen[r] {
			b.requests = append(b.requests, r)
		}
		seen[r] = true
	}
	if line := clippedLine(text, words); line > 0 {
		return fmt.Errorf("%s, line %d: it looks like a request that has lost its start", source, line)
	}
	return nil
}

// payloadLine is a line that is no prose, and no header of a mail.
var payloadLine = regexp.MustCompile(`^[>\s]*[\w:-]{60,}([\w-]{40})\s*$`)

// clippedLine returns the number of a line of payload that is part of no request or invitation, or 0.
// Passing over it would leave somebody out in silence.
func clippedLine(text string, requests []pasted.Found) int {
	invitations, _ := pasted.Find(text, "invitation") // a reply may quote one
	known := slices.Concat(requests, invitations)
	for i, line := range strings.Split(text, "\n") {
		if strings.Contains(line, "forkguard-") {
			continue
		}
		match := payloadLine.FindStringSubmatch(line)
		if match != nil && !slices.ContainsFunc(known, func(w pasted.Found) bool { return strings.Contains(w.String(), match[1]) }) {
			return i + 1
		}
	}
	return 0
}

// confirmRequests returns an error unless the administrator has confirmed the
// fingerprint of every request, with a flag or at the terminal.
func (a *app) confirmRequests(ctx context.Context, b *approval) error {
	if b.fingerprintsFile != "" {
		if a.isStream(b.fingerprintsFile) {
			return usagef("--fingerprints takes an ordinary file")
		}
		local, err := a.local(b.fingerprintsFile)
		if err != nil {
			return err
		}
		text, err := os.ReadFile(local)
		if err != nil {
			return err
		}
		b.fingerprints = append(b.fingerprints, strings.Fields(pasted.Text(text))...)
	} else if len(b.fingerprints) == 0 && a.hosted == nil && term.IsTerminal(int(os.Stderr.Fd())) {
		if err := a.askAtTerminal(ctx, b); err != nil {
			return err
		}
	}
	confirmed := map[string]bool{}
	for _, fingerprint := range b.fingerprints {
		confirmed[strings.ToLower(strings.TrimFunc(fingerprint, isPunctuation))] = true
	}
	for _, r := range b.requests {
		if !confirmed[r.Fingerprint()] {
			return fmt.Errorf("nobody was enrolled: %s/%s has the fingerprint %s, which you have not confirmed; "+
				"if the sender sees the same, give it with --fingerprint", r.User, r.Device, r.Fingerprint())
		}
	}
	return nil
}

func isPunctuation(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }

// askAtTerminal does not read standard input, which may be carrying the requests.
func (a *app) askAtTerminal(ctx context.Context, b *approval) error {
	tty, err := openKeyboard()
	if err != nil {
		return fmt.Errorf("without a terminal, give --fingerprint: %w", err)
	}
	defer tty.Close()
	defer context.AfterFunc(ctx, func() { tty.Close() })()
	b.ask(tty, a.stderr)
	// If another process holds the home, it runs the command, and reads the requests again.
	a.args = slices.Insert(a.args, 0, "--fingerprint="+strings.Join(b.fingerprints, ","))
	return nil
}

// ask confirms the requests one by one, up to the first that is declined.
func (b *approval) ask(in io.Reader, out io.Writer) {
	answers := bufio.NewScanner(in)
	for _, r := range b.requests {
		fmt.Fprintf(out, "%s/%s asks to join. Its fingerprint is %s.\n", r.User, r.Device, r.Fingerprint())
		fmt.Fprintf(out, "Have you heard just that from %s? [y/N] ", r.User)
		if !isYes(answers) {
			return
		}
		b.fingerprints = append(b.fingerprints, r.Fingerprint())
	}
}

// refuseImpostors stops a stranger from becoming alice by asking in her name, and a newcomer
// from getting what a leaver had. It notes the users who return after all their devices were revoked.
func (b *approval) refuseImpostors(policy *client.Policy) error {
	users := map[string]client.User{}
	enrolled := map[string]bool{}
	for _, u := range policy.Users {
		users[u.Name] = u
		for _, d := range u.Devices {
			enrolled[d.Fingerprint] = true
		}
	}
	b.returning = nil
	for _, r := range b.requests {
		u, exists := users[r.User]
		switch {
		case !exists, enrolled[r.Fingerprint()]:
		case hasDevice(u) && !b.addDevice:
			return fmt.Errorf("there is a user %q already; if the device %q with fingerprint %s is really theirs, give --add-device",
				r.User, r.Device, r.Fingerprint())
		case hasDevice(u):
		case rightsOf(u) != "" && !b.addDevice:
			return fmt.Errorf("every device of the user %q is revoked, but the name still has rights: %s. If this is another person, first end those with "+
				"'forkguard revoke %s'. Only if it is the same person with a new device, give --add-device", r.User, rightsOf(u), r.User)
		default:
			b.returning = append(b.returning, u)
		}
		u.Devices = append(slices.Clip(u.Devices), client.Device{Name: r.Device})
		users[r.User] = u
		enrolled[r.Fingerprint()] = true
	}
	return nil
}

func hasDevice(u client.User) bool {
	return slices.ContainsFunc(u.Devices, func(d client.Device) bool { return !d.Revoked })
}

// rightsOf says what a user may do that a new one may not, or returns "".
func rightsOf(u client.User) string {
	var rights []string
	if u.Admin {
		rights = append(rights, "administrator")
	}
	for _, group := range u.Groups {
		rights = append(rights, "group "+printable(group))
	}
	if u.Rules > 0 {
		rights = append(rights, fmt.Sprintf("named in %d of the rules", u.Rules))
	}
	return strings.Join(rights, ", ")
}

func (a *app) approve(ctx context.Context, c *client.Client, root *client.Root, b *approval) error {
	if err := root.EnrolIf(ctx, b.refuseImpostors, b.requests...); err != nil {
		return err
	}
	for _, u := range b.returning {
		a.say("Every earlier device of %s was revoked. Rights that the name brings: %s.", printable(u.Name), cmp.Or(rightsOf(u), "none"))
	}
	var users []string
	for _, r := range b.requests {
		fmt.Fprintf(a.stdout, "%s/%s %s\n", r.User, r.Device, r.Fingerprint())
		users = append(users, r.User)
	}
	for _, group := range b.groups {
		a.dog.feed()
		if err := c.AddToGroup(ctx, group, users...); err != nil {
			return fmt.Errorf("the devices are enrolled, but: %w", err)
		}
	}
	return nil
}
