package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/web"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/ops/monitor"
)

func init() { register(groupTrust, newWeb) }

const shownChanges = 12

func newWeb(a *app) *cobra.Command {
	var port uint16
	cmd := &cobra.Command{
		Use:   "web",
		Short: "Show in a browser whether all is well",
		Long: `Serve one page on this machine until signalled, and print its address: whether
all is well, recent changes, the nodes, the notes compared, and any fork. The
address is secret, since the page shows file names. Other commands keep working.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			release, err := a.keepPort(fmt.Sprintf("127.0.0.1:%d", port))
			if err != nil {
				return err
			}
			defer release()
			return a.stayAndMove(cmd, func(ctx context.Context, c *client.Client) error {
				listener, err := a.listenAtKeptPort()
				if err != nil {
					return err
				}
				home, err := a.homeDir()
				if err != nil {
					return err
				}
				secret, isNew := a.keptSecret()
				server := web.NewServer(listener, secret)
				if isNew {
					fmt.Fprintln(a.stdout, server.URL())
				}
				return server.Serve(ctx, func(ctx context.Context) *web.Page { return gatherPage(ctx, c, home, min(a.timeout, 5*time.Second)) })
			})
		},
	}
	cmd.Flags().Uint16Var(&port, "port", 0, "the `port` on loopback (default any free one)")
	a.monitorFlag(cmd)
	a.peerFlags(cmd)
	return cmd
}

// monitorFlag lets a command that stays with its client serve metrics.
func (a *app) monitorFlag(cmd *cobra.Command) {
	// --monitor lets an alarm page somebody; no gain was measured. It is off because it opens a port with no
	// authentication. Give it, inside your network, on a few clients that are always running. See
	// docs/operating.md and journal/bugs/an-alarm-reached-nobody.md.
	cmd.Flags().StringVar(&a.monitor, "monitor", "", "serve /metrics, /healthz and /readyz at this `address`")
}

// monitored runs do, and meanwhile swaps notes and serves what --monitor asks for.
func (a *app) monitored(ctx context.Context, c *client.Client, do job) error {
	stop, err := a.gossip(ctx, c)
	if err != nil {
		return err
	}
	defer stop()
	if a.monitor != "" {
		l, err := net.Listen("tcp", a.monitor)
		if err != nil {
			return fmt.Errorf("--monitor: %w; give a free HOST:PORT of this machine", err)
		}
		mux := http.NewServeMux()
		monitor.Client(mux, c)
		defer monitor.Serve(l, mux)()
	}
	return do(ctx, c)
}

func gatherPage(ctx context.Context, c *client.Client, home string, limit time.Duration) *web.Page {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	page := &web.Page{At: time.Now()}
	var asking sync.WaitGroup
	asking.Go(func() {
		var rows []statusRow
		for _, s := range c.Nodes(ctx) {
			page.Nodes = append(page.Nodes, web.Node(describeNode(s)))
			rows = append(rows, statusRow{Blocks: newCountRow(s.Blocks)})
		}
		page.Concerns = blockConcerns(latestCount(rows))
	})
	changes, _, err := c.Recent(ctx, 0, shownChanges) // it begins with a fresh read
	for _, r := range changes {
		if r.To != "" {
			r.Path += " → " + r.To
		}
		page.Changes = append(page.Changes, web.Change{What: r.Action, Path: r.Path, Writer: r.User, When: r.Time})
	}
	if err != nil {
		page.Trouble, page.Lie = err.Error(), errors.Is(err, client.ErrTampering)
		page.Silent = unanswered(err)
	}
	asking.Wait()

	s := c.Status()
	page.User, page.Device, page.FS, page.Epoch, page.Pending = s.User, s.Device, s.FS.String(), s.Head.Size, s.Pending
	page.Concerns = append(page.Concerns, deviceConcerns(s, home)...)
	for _, r := range c.Comparisons() {
		page.Peers = append(page.Peers, web.Peer{Name: r.With, Verdict: r.Verdict.String(), When: r.When})
	}
	if last := lastAgreement(c); last != nil {
		page.Agreed = &web.Peer{Name: last.With, When: last.When}
	}
	if s.Alarm != nil {
		page.Alarm = &web.Alarm{Reason: s.Alarm.Reason, Evidence: s.Alarm.Path}
		for _, b := range c.Fork() {
			page.Alarm.Branches = append(page.Alarm.Branches, web.Branch{Size: b.Size, Root: fmt.Sprintf("%x", b.Root), Node: b.Node, With: b.With})
		}
	}
	return page
}

// blockConcerns is given the leader's last count, or nil.
func blockConcerns(latest *countRow) (concerns []string) {
	switch {
	case latest == nil:
		return nil
	case latest.Lost > 0:
		concerns = append(concerns, fmt.Sprintf("The last count found %s that no node could give. 'forkguard cluster lost' names the files.", count(latest.Lost, "block")))
	case latest.Short > 0:
		concerns = append(concerns, fmt.Sprintf("The last count found %s short of copies.", count(latest.Short, "block")))
	}
	if latest.Zones != nil && !latest.Zones.Safe {
		concerns = append(concerns, "The cluster is not safe from the loss of a zone: "+latest.Zones.Risk+".")
	}
	return concerns
}

func deviceConcerns(s client.Status, home string) (concerns []string) {
	if s.BadAnswers > 0 {
		concerns = append(concerns, fmt.Sprintf("Since this page was started, %s from the servers failed a check, and went unused. Tell your administrator.", count(int(s.BadAnswers), "answer")))
	}
	if s.Floors > 0 {
		concerns = append(concerns, fmt.Sprintf("The servers have yet to prove %s from colleagues.", count(s.Floors, "note")))
	}
	if s.LacksCharter {
		concerns = append(concerns, "Warning: "+noRootKeys+".")
	}
	if kept := writeback.Unsaved(home); len(kept) > 0 {
		concerns = append(concerns, "A mount could not save some changes, and has kept them in "+strings.Join(kept, ", ")+".")
	}
	return concerns
}
