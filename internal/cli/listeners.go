package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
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
		a.listCommand("listener", "List the listening devices", listenerRows),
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
	User   string `json:"user"`
	Device string `json:"device"`
	Addr   string `json:"addr"`
}

func listenerRows(policy *client.Policy) ([][]string, any) {
	listeners := []listenerRow{}
	rows := [][]string{{"USER", "DEVICE", "ADDRESS"}}
	for _, l := range policy.Listeners {
		rows = append(rows, []string{l.User, l.Device, l.Addr})
		listeners = append(listeners, listenerRow(l))
	}
	return rows, listeners
}
