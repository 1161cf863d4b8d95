package cli

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/internal/ops/serve"
)

func init() {
	register(groupServers, newServe, newNode, newFound)
	registerUnder("node", newNodeInit, newNodeInitDisk, newNodeRun, newNodeBegin)
}

func newNode(*app) *cobra.Command {
	return &cobra.Command{Use: "node", Short: "Set up and run one server of a cluster"}
}

const zoneFlagHelp = "the `name` of the rack or data centre whose nodes may be lost together"

func newNodeInit(a *app) *cobra.Command {
	var addr, zone string
	cmd := &cobra.Command{
		Use:   "init DIR --addr HOST:PORT [--zone NAME]",
		Short: "Make a node's key and configuration, and print its name",
		Long: `Make DIR/key and DIR/node.toml unless they exist, and print KEY@HOST:PORT: the
name under which an administrator puts this node into a file system. If the node
has a zone, the name ends with /ZONE.`,
		Example: "  forkguard node init /var/lib/forkguard --addr fg1.example.com:7400",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			_, port, _ := net.SplitHostPort(addr)
			info, err := serve.Init(args[0], addr, ":"+port, zone)
			if err == nil {
				_, err = fmt.Fprintln(a.stdout, serve.FormatNode(info))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&addr, "addr", "", "the `HOST:PORT` at which clients and other nodes will reach it")
	cmd.Flags().StringVar(&zone, "zone", "", zoneFlagHelp)
	cmd.MarkFlagRequired("addr")
	return cmd
}

func newNodeInitDisk(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "init-disk DIR FOLDER",
		Short: "Label a new disk, so that a node keeps blocks there",
		Long: `Label FOLDER, where a disk is mounted, as one of the disks of the node in DIR.
A node writes only to a disk with its label, and so never into an empty mount point.
If 'disks' in DIR/node.toml names FOLDER, a node that runs takes it into use by itself.

Run this as the node's user, and never in a script that runs at each start.`,
		Example: "  forkguard node init-disk /var/lib/forkguard /mnt/a",
		Args:    cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			config, err := a.nodeConfig(args[0], serve.Config{})
			if err != nil {
				return err
			}
			folder, err := a.local(args[1])
			if err != nil {
				return err
			}
			isNamed, err := config.InitDisk(folder)
			if err == nil && !isNamed {
				a.say("Now add it to 'disks' in the node's node.toml, and restart the node.")
			}
			return err
		},
	}
}

func newNodeBegin(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "begin DIR",
		Short: "Tell a node of the genesis that its file system has never run",
		Long: `Let the node in DIR begin an empty file system. 'node init' does that too, but its
word ends when the folder is copied, when the machine restarts, and after a week:
such a node could be from before a history that has been lost.

Never give this where the file system has run, nor in a script that runs at each start.`,
		Example: "  forkguard node begin /var/lib/forkguard",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			dir, err := a.local(args[0])
			if err != nil {
				return err
			}
			if err := serve.Begin(dir); err != nil {
				return err
			}
			a.say("The file system begins once all of its first voters run. If this node runs, it needs no restart.")
			return nil
		},
	}
}

func newNodeRun(a *app) *cobra.Command {
	var given serve.Config
	cmd := &cobra.Command{
		Use:     "run DIR",
		Short:   "Run a node until it is signalled",
		Long:    "Run the node in DIR. Each flag overrides the field of that name in DIR/node.toml.",
		Example: "  forkguard node run /var/lib/forkguard --monitor :7401 --log-format json",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("trust-disk") || cmd.Flags().Changed("lost") {
				return usagef("--lost and --trust-disk are gone: start the nodes that are left without them, " +
					"and run 'forkguard node rebuild' (see ForkguardNoLeader in docs/operating.md)")
			}
			config, err := a.nodeConfig(args[0], given)
			if err != nil {
				return err
			}
			return config.Run(cmd.Context(), a.stderr)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&given.Listen, "listen", "", "the `address` for clients and other nodes")
	folderFlags(cmd, &given)
	flags.StringVar(&given.Zone, "zone", "", zoneFlagHelp)
	flags.StringSliceVar(&given.Join, "join", nil, "for a node added later: all the `nodes`, in order")
	flags.Bool("trust-disk", false, "")
	flags.String("lost", "", "")
	flags.MarkHidden("trust-disk")
	flags.MarkHidden("lost")
	// For why --monitor is off, see serve.Config.
	flags.StringVar(&given.Monitor, "monitor", "", "the `address` for /metrics, /healthz and /readyz")
	flags.StringVar(&given.LogFormat, "log-format", "", "text or json")
	flags.StringVar(&given.LogLevel, "log-level", "", "debug, info, warn or error")
	flags.StringVar(&given.WarmHistory, "warm-history", "", "how long every node keeps history, before only three do (default 5m)")
	return cmd
}

// folderFlags adds the flags that say where a node's files are.
func folderFlags(cmd *cobra.Command, given *serve.Config) {
	cmd.Flags().StringVar(&given.Genesis, "genesis", "", "the `file` that 'forkguard found' wrote (default DIR/genesis)")
	cmd.Flags().StringVar(&given.Data, "data", "", "the `folder` for all that the node stores (default DIR/data)")
	cmd.Flags().StringSliceVar(&given.Disks, "disks", nil, "`folders` on further disks, for the blocks")
}

// nodeConfig reads the configuration in a node's folder, and overrides the fields that flags have given.
func (a *app) nodeConfig(dir string, given serve.Config) (*serve.Config, error) {
	paths := []*string{&dir, &given.Genesis, &given.Data}
	for i := range given.Disks {
		paths = append(paths, &given.Disks[i])
	}
	for _, path := range paths {
		if *path == "" {
			continue
		}
		local, err := a.local(*path)
		if err != nil {
			return nil, err
		}
		*path = local
	}
	config, err := serve.Load(dir)
	if err != nil {
		return nil, err
	}
	config.Override(given)
	return config, nil
}
