package cli

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/dial"
)

func init() { register(groupTrust, newListener) }

func newListener(a *app) *cobra.Command {
	cmd := &cobra.Command{Use: "listener", Short: "Name the devices with which all others look for forks"}
	add := a.policyCommand("add USER[/DEVICE] HOST:PORT", "Name a listening device, or give it a new address",
		"listener add watch1 watch1.example.com:7070", cobra.ExactArgs(2),
		func(ctx context.Context, c *client.Client, args []string) error {
			user, device, _ := strings.Cut(args[0], "/")
			return c.AddListener(ctx, client.Listener{User: user, Device: device, Addr: args[1]})
		})
	add.Long = `Name one of your own machines, which runs 'forkguard listen' at that address. Every
device and job then shows it where it stands, unasked and without waiting, so a fork
is found although nobody compares notes. Name two or three, on a network that the
servers' operator does not run, and open the port for both TCP and UDP.`
	cmd.AddCommand(
		a.listerCommand("listener", "List the listening devices, and whether each takes a connection", a.listListeners),
		add,
		a.policyCommand("remove USER[/DEVICE]", "Stop calling a device", "listener remove watch1", cobra.ExactArgs(1),
			func(ctx context.Context, c *client.Client, args []string) error {
				user, device, _ := strings.Cut(args[0], "/")
				return c.RemoveListener(ctx, user, device)
			}),
	)
	return cmd
}

type listenerRow struct {
	User      string `json:"user"`
	Device    string `json:"device"`
	Addr      string `json:"addr"`
	Reachable bool   `json:"reachable"`
}

// listenerPatience is how long a listener has to take a connection.
const listenerPatience = 2 * time.Second

func (a *app) listListeners(ctx context.Context, c *client.Client, asJSON bool) error {
	policy, err := c.Policy(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), listenerPatience)
	defer cancel()
	listeners := make([]listenerRow, len(policy.Listeners))
	var calling sync.WaitGroup
	for i, l := range policy.Listeners {
		calling.Go(func() {
			conn, err := dial.TCP(ctx, l.Addr)
			if listeners[i] = (listenerRow{l.User, l.Device, l.Addr, err == nil}); err == nil {
				conn.Close()
			}
		})
	}
	calling.Wait()
	if asJSON {
		return printJSON(a.stdout, listeners)
	}
	rows := [][]string{{"USER", "DEVICE", "ADDRESS", "REACHABLE"}}
	for _, l := range listeners {
		rows = append(rows, []string{l.User, l.Device, l.Addr, cmp.Or(when(l.Reachable, "yes"), "NO")})
	}
	return printTable(a.stdout, rows)
}
