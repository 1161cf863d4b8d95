package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
)

func init() {
	register(groupPeople, newUser, newRevoke, newGroup, newRule, newVouchers)
}

// A policyJob is the body of a command that is one call of the client.
type policyJob func(ctx context.Context, c *client.Client, args []string) error

func (a *app) policyCommand(use, short, example string, args cobra.PositionalArgs, do policyJob) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Example: "  forkguard " + example, Args: args,
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.withClient(cmd, func(ctx context.Context, c *client.Client) error { return do(ctx, c, args) })
		},
	}
}

// listCommand prints a part of the policy. list returns it as a table, and as a value for --json.
func (a *app) listCommand(parent, short string, list func(*client.Policy) ([][]string, any)) *cobra.Command {
	return a.listerCommand(parent, short, func(ctx context.Context, c *client.Client, asJSON bool) error {
		policy, err := c.Policy(ctx)
		if err != nil {
			return err
		}
		rows, value := list(policy)
		if asJSON {
			return printJSON(a.stdout, value)
		}
		return printTable(a.stdout, rows)
	})
}

func printTable(w io.Writer, rows [][]string) error {
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		for i := range row {
			row[i] = cmp.Or(printable(row[i]), "-")
		}
		fmt.Fprintln(out, strings.Join(row, "\t"))
	}
	return out.Flush()
}

func when(condition bool, word string) string {
	if condition {
		return word
	}
	return ""
}

func newUser(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "user", Short: "List users and their devices, or change a user's standing"}
	var appointees appointeesFlag
	admin := a.rootCommand("admin USER yes|no", "Say whether a user is an administrator, who can also read everything",
		"user admin bob yes", checkYesOrNo,
		func(ctx context.Context, _ *client.Client, root *client.Root, args []string) error {
			return appointees.run(ctx, func(ctx context.Context) error { return root.SetAdmin(ctx, args[0], args[1] == "yes") })
		})
	appointees.addTo(admin)
	cmd.AddCommand(
		a.listCommand("user", "List every user's devices", userRows),
		admin,
		a.policyCommand("vouch USER yes|no", "Say whether a user's vouches count", "user vouch bob yes", checkYesOrNo,
			func(ctx context.Context, c *client.Client, args []string) error {
				return c.SetVouching(ctx, args[0], args[1] == "yes")
			}),
	)
	return cmd
}

func checkYesOrNo(cmd *cobra.Command, args []string) error {
	if len(args) == 2 && args[1] != "yes" && args[1] != "no" {
		return usagef("say yes or no, not %q", args[1])
	}
	return cobra.ExactArgs(2)(cmd, args)
}

type deviceRow struct {
	User        string   `json:"user"`
	Device      string   `json:"device"`
	Fingerprint string   `json:"fingerprint"`
	Admin       bool     `json:"admin"`
	Vouches     bool     `json:"vouches"`
	Revoked     bool     `json:"revoked"`
	Groups      []string `json:"groups"`
}

func userRows(policy *client.Policy) ([][]string, any) {
	rows := [][]string{{"USER", "DEVICE", "FINGERPRINT", "STANDING", "GROUPS"}}
	devices := []deviceRow{}
	for _, u := range policy.Users {
		for _, d := range u.Devices {
			standing := strings.Trim(when(d.Administers, "admin")+when(!u.Vouches, ",no-vouch"), ",")
			rows = append(rows, []string{u.Name, d.Name, d.Fingerprint, cmp.Or(when(d.Revoked, "revoked"), standing), strings.Join(u.Groups, ",")})
			devices = append(devices, deviceRow{u.Name, d.Name, d.Fingerprint, d.Administers, u.Vouches && !d.Revoked, d.Revoked, orEmpty(u.Groups)})
		}
	}
	return rows, devices
}

// appointeesFlag says what becomes of those whom a revoked or demoted key had enrolled or appointed.
type appointeesFlag string

func (f *appointeesFlag) addTo(cmd *cobra.Command) {
	// For the gain of each value, and why neither is the default, see client.KeepAppointees and
	// client.RevokeAppointees.
	cmd.Flags().StringVar((*string)(f), "appointees", "", "`keep|revoke` the devices and administrators that owe their rights to it")
}

func (f *appointeesFlag) run(ctx context.Context, dismiss func(context.Context) error) error {
	switch *f {
	case "keep":
		ctx = client.KeepAppointees(ctx)
	case "revoke":
		ctx = client.RevokeAppointees(ctx)
	case "":
	default:
		return usagef("--appointees is keep or revoke, not %q", string(*f))
	}
	err := dismiss(ctx)
	if errors.Is(err, client.ErrAppointees) {
		return fmt.Errorf("%w. Shut out any that you do not know, and run this again with --appointees keep. "+
			"Or shut out all with --appointees revoke; 'forkguard revoke --stolen-since NUMBER' spares those of earlier changes", err)
	}
	return err
}

func newRevoke(a *app) *cobra.Command {
	var appointees appointeesFlag
	var since uint64
	cmd := a.policyCommand("revoke USER[/DEVICE]", "Shut out a device, or a user with all rights, and change the keys",
		"revoke bob/laptop", cobra.ExactArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			names := strings.SplitN(args[0], "/", 2)
			err := appointees.run(ctx, func(ctx context.Context) error { return c.RevokeStolen(ctx, since, names[0], names[1:]...) })
			if err != nil {
				return err
			}
			a.sayAppointees(c.Appointees(ctx, names[0], names[1:]...))
			if len(names) > 1 {
				a.sayKeptRights(ctx, c, names[0])
			}
			return nil
		})
	cmd.Long = `Shut out a device for good, or all the devices of a user. Others write under new
keys once they have heard, which any fresh read brings about. The device can still decrypt
what was written before, if it gets hold of it: change any secrets that it could read,
here or on a device that has made such a read since.

A user who is named without a device also loses all groups, places in rules, the office
of administrator and any quota. Whoever gets the name next starts with none of them.

If it has enrolled devices or appointed administrators, they may be a thief's. It is
then revoked all the same, but the command fails and names them, each with the number of
the change that gave its rights. If you know that the key was safe before one of those
changes, give its number to --stolen-since.`
	// --stolen-since spares the colleagues whom the key's owner enrolled; no gain was measured. It is off because only
	// a person can know when a key was stolen. Give it once you do. See journal/when-a-key-was-stolen.md.
	cmd.Flags().Uint64Var(&since, "stolen-since", 0, "doubt only whom it enrolled or appointed in the change of this `number`, or later")
	appointees.addTo(cmd)
	return cmd
}

// sayKeptRights tells an administrator who has revoked a user's last device that the user is still there.
func (a *app) sayKeptRights(ctx context.Context, c *client.Client, name string) {
	policy, err := c.Policy(ctx)
	if err != nil { // the revocation has been made, and "approve" checks this too
		return
	}
	for _, u := range policy.Users {
		if u.Name == name && !hasDevice(u) && rightsOf(u) != "" {
			a.say("%s has no device left, and keeps these rights for the next: %s. To end them, run 'forkguard revoke %s'.", printable(name), rightsOf(u), printable(name))
		}
	}
}

// sayAppointees does not fail, since the revocation has been made.
func (a *app) sayAppointees(names []string, err error) {
	if err != nil {
		a.say("forkguard: cannot tell whom it had enrolled, so check 'forkguard user list': %v", err)
	}
	if len(names) > 0 {
		a.say("These owe their rights to what was revoked, and get the new keys. If it was stolen, shut out any that the thief added:")
	}
	for _, name := range names {
		a.say("  %s", printable(name))
	}
}

func newGroup(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "group", Short: "List groups, or change their members"}
	cmd.AddCommand(
		a.listCommand("group", "List the groups and their members", groupRows),
		a.policyCommand("add GROUP [USER...]", "Put users in a group, and make it if need be",
			"group add release alice bob", cobra.MinimumNArgs(1),
			func(ctx context.Context, c *client.Client, args []string) error {
				return c.AddToGroup(ctx, args[0], args[1:]...)
			}),
		a.policyCommand("remove GROUP USER...", "Take users out of a group, and change the keys that they lose",
			"group remove release bob", cobra.MinimumNArgs(2),
			func(ctx context.Context, c *client.Client, args []string) error {
				return c.RemoveFromGroup(ctx, args[0], args[1:]...)
			}),
	)
	return cmd
}

type groupRow struct {
	Group   string   `json:"group"`
	Members []string `json:"members"`
}

func groupRows(policy *client.Policy) ([][]string, any) {
	groups := []groupRow{}
	rows := [][]string{{"GROUP", "MEMBERS"}}
	for _, group := range policy.Groups {
		var members []string
		for _, u := range policy.Users {
			if slices.Contains(u.Groups, group) {
				members = append(members, u.Name)
			}
		}
		rows = append(rows, []string{group, strings.Join(members, ",")})
		groups = append(groups, groupRow{group, orEmpty(members)})
	}
	return rows, groups
}

func newRule(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "rule", Short: "Say who may read and write in a directory"}
	cmd.AddCommand(
		a.listerCommand("rule", "List the directories that have rules", a.listRules),
		newRuleSet(a),
		a.policyCommand("remove PATH", "Put a directory back under the rule above it", "rule remove /docs", cobra.ExactArgs(1),
			func(ctx context.Context, c *client.Client, args []string) error {
				return c.RemoveRule(ctx, remote(args[0]))
			}),
	)
	return cmd
}

type ruleRow struct {
	jsonPath
	Writers   []string `json:"writers"`
	Readers   []string `json:"readers"` // null if they are those of the directory above
	Protected bool     `json:"protected"`
	Scratch   bool     `json:"scratch"`
}

func (a *app) listRules(ctx context.Context, c *client.Client, asJSON bool) error {
	rules, err := c.Rules(ctx)
	if err != nil {
		return err
	}
	if asJSON {
		list := []ruleRow{}
		for _, r := range rules {
			list = append(list, ruleRow{pathInJSON(r.Path), orEmpty(r.Writers), r.Readers, r.Protected, r.Scratch})
		}
		return printJSON(a.stdout, list)
	}
	rows := [][]string{{"PATH", "WRITERS", "READERS", "PROTECTED", "SCRATCH"}}
	anyScratch := false
	for _, r := range rules {
		readers := cmp.Or(strings.Join(r.Readers, ","), when(r.Readers == nil, "(as above)"))
		rows = append(rows, []string{r.Path, strings.Join(r.Writers, ","), readers, when(r.Protected, "yes"), when(r.Scratch, "yes")})
		anyScratch = anyScratch || r.Scratch
	}
	if !anyScratch {
		for i, row := range rows {
			rows[i] = row[:len(row)-1]
		}
	}
	return printTable(a.stdout, rows)
}

func newRuleSet(a *app) *cobra.Command {
	var given client.Rule
	var cmd *cobra.Command
	cmd = a.policyCommand("set PATH", "Set a directory's writers, readers or protection",
		"rule set /docs --writers @editors,bob\n  forkguard rule set /keys --readers @release --protected", cobra.ExactArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			flags := cmd.Flags()
			dir := remote(args[0])
			hidden, err := c.MakePrivate(ctx, dir, func(rule *client.Rule, exists bool) error {
				if !exists && !flags.Changed("writers") && !flags.Changed("readers") {
					return usagef("a new rule needs --writers or --readers")
				}
				if flags.Changed("writers") {
					rule.Writers = given.Writers
				} else if !exists {
					rule.Writers = given.Readers
				}
				if flags.Changed("readers") {
					rule.Readers = append([]string{}, given.Readers...)
				}
				if flags.Changed("protected") {
					rule.Protected = given.Protected
				}
				if flags.Changed("scratch") {
					rule.Scratch = given.Scratch
				}
				return nil
			})
			a.sayHiddenPast(dir, hidden)
			return err
		})
	cmd.Long = `Set the rule for all that is inside a directory, down to the next rule. Lists hold
users, @groups and "everyone". What is left out stays as it was; in a new rule the
writers are the readers, unless given. Whoever is taken out of the readers is taken
out of the writers too, here and in the rules inside.

If a directory that has or had files gets readers of its own, its past is hidden from
every device that is enrolled later, but for administrators'. So is all other past that
had the same keys, and each entry under those keys is encrypted again, with no upload.
Others go on working meanwhile. If that is interrupted, repeat the command.

A directory must be empty to become protected. It cannot be moved or removed while it
has a rule, nor can those above it.`
	cmd.Flags().StringSliceVar(&given.Writers, "writers", nil, "`who` may change what is inside")
	cmd.Flags().StringSliceVar(&given.Readers, "readers", nil, "`who`, beside the administrators, gets its keys")
	// For its gain, and why it is off, see Protected in client.Rule.
	cmd.Flags().BoolVar(&given.Protected, "protected", false, "accept what is inside only on its writers' word, never on vouches")
	// For its gain, and why it is off, see Scratch in client.Rule.
	cmd.Flags().BoolVar(&given.Scratch, "scratch", false, "free the contents of removed and replaced files within hours, as suits a cache")
	return cmd
}

func newVouchers(a *app) *cobra.Command {
	var group string
	cmd := a.policyCommand("vouchers [N]", "Show or set how many users must vouch for a state, and who may", "vouchers 3 --group release", cobra.MaximumNArgs(1),
		func(ctx context.Context, c *client.Client, args []string) error {
			if len(args) == 0 && group == "" {
				return a.printVouchers(ctx, c)
			}
			return setVouchers(ctx, c, args, strings.TrimPrefix(group, "@"))
		})
	cmd.Long = `Show or set how many users must vouch for a state before others accept it without
replaying. With --group, only that group's vouches count. Keep enough of its members
at work, or every device has to replay every update itself.`
	// For its gain, and why it is off, see Client.SetVoucherGroup.
	cmd.Flags().StringVar(&group, "group", "", "count only the vouches of this `group`, or of \"everyone\"")
	return cmd
}

func (a *app) printVouchers(ctx context.Context, c *client.Client) error {
	policy, err := c.Policy(ctx)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(a.stdout, "%d%s\n", policy.Vouchers, when(policy.VoucherGroup != "", " of group "+policy.VoucherGroup))
	return err
}

func setVouchers(ctx context.Context, c *client.Client, args []string, group string) error {
	if len(args) > 0 {
		n, err := strconv.Atoi(args[0])
		if err != nil {
			return usagef("%q is not a number", args[0])
		}
		if err := c.SetVouchers(ctx, n); err != nil {
			return err
		}
	}
	if group == "" {
		return nil
	}
	return c.SetVoucherGroup(ctx, group)
}
