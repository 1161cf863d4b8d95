package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device/home"
)

func init() { register(groupTrust, newListen, newSettings) }

// peering is what the flags of a long-running command say about swapping notes.
type peering struct {
	listen string
	peers  []string
	every  time.Duration
}

func (a *app) peerFlags(cmd *cobra.Command) {
	// For the gain of --listen and --peer, and why they are off, see Listen in home.Settings.
	cmd.Flags().StringVar(&a.peering.listen, "listen", "", "swap notes with colleagues who call this `address`")
	cmd.Flags().StringSliceVar(&a.peering.peers, "peer", nil, "swap notes with the colleague at this `address`, and those it knows")
	cmd.Flags().DurationVar(&a.peering.every, "swap-every", 10*time.Second, "how often to swap notes with one colleague")
}

// gossip swaps notes as the flags and the home's settings say, until stop is
// called. A guest leaves the settings to its host.
func (a *app) gossip(ctx context.Context, c *client.Client) (stop func(), err error) {
	s := new(home.Settings)
	if a.hosted == nil {
		if s, err = home.Dir(a.home).Settings(); err != nil {
			return nil, err
		}
	}
	if a.peering.every < 0 {
		return nil, usagef("--swap-every cannot be negative")
	}
	p := client.Peering{Peers: append(s.Peers, a.peering.peers...), Every: a.peering.every}
	if addr := cmp.Or(a.peering.listen, s.Listen); addr != "" {
		switch p.Listener, err = net.Listen("tcp", addr); {
		case err == nil:
			a.move.notesPort.Store(int32(p.Listener.Addr().(*net.TCPAddr).Port))
			a.say("forkguard: swapping notes at %s", p.Listener.Addr())
		case !a.move.hostListensAt(addr):
			return nil, fmt.Errorf("listening for notes: %w", err)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { c.Gossip(ctx, p) })
	return func() { cancel(); running.Wait() }, nil
}

func newListen(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "listen [HOST]:PORT",
		Short: "Swap notes with colleagues' devices until signalled",
		Long: `Answer 'forkguard compare HOST:PORT' from enrolled devices, and swap notes with
those that it learns of. A mount does the same with --listen. Other commands keep
working meanwhile. It exits with code 4 if it is stopped with an alarm standing.

Once 'forkguard listener add' has named this device, all others report to it unasked,
over TCP and UDP on this port. Set on-alarm here, since a fork shows here first.`,
		Example: "  forkguard listen :7070 --peer build7:7070",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			a.peering.listen, a.offline = args[0], true
			return a.stayAndMove(cmd, func(ctx context.Context, c *client.Client) error {
				for c.Status().Alarm == nil {
					select {
					case <-ctx.Done():
						return nil
					case <-time.After(100 * time.Millisecond):
					}
				}
				a.reportTampering(c.Status().Alarm)
				<-ctx.Done() // colleagues will want to learn which side they are on
				return exitCode(exitTampering)
			})
		},
	}
	a.peerFlags(cmd)
	cmd.Flags().MarkHidden("listen")
	a.monitorFlag(cmd)
	return cmd
}

// isAddress reports whether a word is HOST:PORT, and no local file.
func (a *app) isAddress(word string) bool {
	return a.decideOnce("is an address: "+word, func() bool {
		_, err := a.statLocal(word)
		return err != nil && checkAddress(word) == nil
	})
}

func checkAddress(addr string) error {
	_, port, err := net.SplitHostPort(addr)
	if _, bad := strconv.ParseUint(port, 10, 16); err != nil || bad != nil || strings.Contains(addr, "/") {
		return usagef("%q is not HOST:PORT", addr)
	}
	return nil
}

func (a *app) compareWith(cmd *cobra.Command, addr string) error {
	a.offline = true
	return a.withClient(cmd, func(ctx context.Context, c *client.Client) error {
		a.dog.hold(1)
		patience := min(a.timeout, briefTry)
		ctx, cancel := context.WithTimeout(ctx, a.timeout+2*patience+briefTry)
		defer cancel()
		verdict, err := c.CompareWith(ctx, addr, patience)
		return a.pronounce(c, verdict, err)
	})
}

func newSettings(a *app) *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "settings [NAME VALUE]",
		Short: "Show or change how this device guards itself",
		Long: `Show this device's settings, or change one. Every command that starts afterwards
obeys them. An empty VALUE clears one.

  on-alarm   a shell command to start when an alarm is raised, with FORKGUARD_ALARM
             and FORKGUARD_EVIDENCE set; its output goes to on-alarm.log in the home
  vouches    "no" to accept nobody's word, and replay all history on this device
  leases     "no" to ask the servers for every read, and rely on no clock's rate
  seal       by default ("auto") a result takes one round trip, and a note proves any
             fork; "always" also seals each result first, at a second round trip, so
             that notes can show with no server that there was none
  sync       by default ("reads") the head of each read is forced to disk; with "saves"
             and seal "auto", a power cut can forget the last reads, and the servers
             can then serve older versions unnoticed
  listen     the [HOST]:PORT at which long-running commands swap notes
  peers      colleagues' addresses to swap notes with, separated by commas
  moved      OLD=NEW addresses, separated by commas, of nodes that a restore has moved;
             this device calls NEW wherever the policy says OLD
  unattended-tokens
             "yes" to have 'token create' make an unattended token, and not fail,
             if too few listeners are named to countersign jobs`,
		Example: `  forkguard settings on-alarm 'echo "$FORKGUARD_ALARM" | mail -s fork security@example.com'`,
		Args:    cobra.MaximumNArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			if len(args) == 1 {
				return usagef("give a name and a value, or neither")
			}
			dir, err := a.homeDir()
			if err != nil {
				return err
			}
			if len(args) == 2 {
				return home.Dir(dir).ChangeSettings(func(s *home.Settings) error { return changeSetting(s, args[0], args[1]) })
			}
			s, err := home.Dir(dir).Settings()
			if err != nil {
				return err
			}
			vouches := map[bool]string{false: "yes", true: "no"}[s.NoVouches]
			sync := map[bool]string{false: "reads", true: "saves"}[s.SyncSaves && (s.SealLater || s.SealFirst)]
			seal := map[bool]string{false: "auto", true: "always"}[s.SealFirst]
			leases := map[bool]string{false: "yes", true: "no"}[s.NoLeases]
			unattended := map[bool]string{false: "no", true: "yes"}[s.UnattendedTokens]
			var moves []string
			for _, old := range slices.Sorted(maps.Keys(s.Moved)) {
				moves = append(moves, old+"="+s.Moved[old])
			}
			if asJSON {
				return printFields(a.stdout, true, []field{
					{"on-alarm", s.OnAlarm}, {"vouches", vouches}, {"leases", leases}, {"sync", sync}, {"seal", seal},
					{"listen", s.Listen}, {"peers", orEmpty(s.Peers)}, {"moved", orEmpty(moves)}, {"unattended-tokens", unattended},
				})
			}
			_, err = fmt.Fprintf(a.stdout, "on-alarm %s\nvouches %s\nleases %s\nsync %s\nseal %s\nlisten %s\npeers %s\nmoved %s\nunattended-tokens %s\n",
				s.OnAlarm, vouches, leases, sync, seal, s.Listen, strings.Join(s.Peers, ","), strings.Join(moves, ","), unattended)
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "show them as one JSON object")
	return cmd
}

func changeSetting(s *home.Settings, name, value string) (err error) {
	switch name {
	case "on-alarm":
		s.OnAlarm = value
	case "vouches":
		if s.NoVouches = value == "no"; value != "yes" && value != "no" && value != "" {
			return usagef("vouches is yes or no")
		}
	case "leases":
		if value != "yes" && value != "no" && value != "" {
			return usagef("leases is yes or no")
		}
		s.NoLeases = value == "no"
	case "unattended-tokens":
		if value != "yes" && value != "no" && value != "" {
			return usagef("unattended-tokens is yes or no")
		}
		s.UnattendedTokens = value == "yes"
	case "sync":
		s.SyncSaves = value == "saves"
		s.SealLater = !s.SealFirst
		if value != "reads" && value != "saves" && value != "" {
			return usagef("sync is reads or saves")
		}
	case "seal":
		s.SealFirst = value == "always"
		s.SealLater = value == "auto"
		if value != "always" && value != "auto" && value != "" {
			return usagef("seal is auto or always")
		}
	case "listen":
		if s.Listen = value; value != "" {
			return checkAddress(value)
		}
	case "peers":
		s.Peers = strings.Fields(strings.ReplaceAll(value, ",", " "))
		for _, addr := range s.Peers {
			err = cmp.Or(err, checkAddress(addr))
		}
	case "moved":
		s.Moved = map[string]string{}
		for move := range strings.FieldsSeq(strings.ReplaceAll(value, ",", " ")) {
			old, moved, _ := strings.Cut(move, "=")
			if checkAddress(old) != nil || checkAddress(moved) != nil {
				return usagef("%q is not HOST:PORT=HOST:PORT", move)
			}
			s.Moved[old] = moved
		}
	default:
		return usagef("there is no setting %q", name)
	}
	return err
}
