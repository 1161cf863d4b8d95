package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/ops/serve"
)

func init() {
	register(groupServers, newServe, newNode, newFound)
	registerUnder("node", newNodeInit, newNodeRun)
}

func newNode(*app) *cobra.Command {
	return &cobra.Command{Use: "node", Short: "Set up and run one server of a cluster"}
}

func newNodeInit(a *app) *cobra.Command {
	var addr string
	cmd := &cobra.Command{
		Use:   "init DIR --addr HOST:PORT",
		Short: "Make a node's key and configuration, and print its name",
		Long: `Make DIR/key and DIR/node.toml unless they exist, and print KEY@HOST:PORT: the
name under which an administrator puts this node into a file system.`,
		Example: "  forkguard node init /var/lib/forkguard --addr fg1.example.com:7400",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			_, port, _ := net.SplitHostPort(addr)
			info, err := serve.Init(args[0], addr, ":"+port)
			if err == nil {
				_, err = fmt.Fprintln(a.stdout, serve.FormatNode(info))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&addr, "addr", "", "the `HOST:PORT` at which clients and other nodes will reach it")
	cmd.MarkFlagRequired("addr")
	return cmd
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
			config, err := serve.Load(args[0])
			if err != nil {
				return err
			}
			for _, path := range []*string{&given.Genesis, &given.Data} {
				if *path == "" {
					continue
				}
				if *path, err = a.local(*path); err != nil {
					return err
				}
			}
			config.Override(given)
			return config.Run(cmd.Context(), a.stderr)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&given.Listen, "listen", "", "the `address` for clients and other nodes")
	flags.StringVar(&given.Genesis, "genesis", "", "the `file` that 'forkguard found' wrote (default DIR/genesis)")
	flags.StringVar(&given.Data, "data", "", "the `folder` for all that the node stores (default DIR/data)")
	flags.StringSliceVar(&given.Join, "join", nil, "for a node added later: all the `nodes`, in order")
	// For the gains of --trust-disk and --lost, and why they are off, see order.Config. For --monitor, see
	// serve.Config.
	flags.BoolVar(&given.TrustDisk, "trust-disk", false, "vote without asking the others; this can lose updates, see docs/operating.md")
	flags.UintSliceVar(&given.Lost, "lost", nil, "go on without the nodes with these `numbers`, which must never start again; see docs/operating.md")
	flags.StringVar(&given.Monitor, "monitor", "", "the `address` for /metrics, /healthz and /readyz")
	flags.StringVar(&given.LogFormat, "log-format", "", "text or json")
	flags.StringVar(&given.LogLevel, "log-level", "", "debug, info, warn or error")
	return cmd
}

func newFound(a *app) *cobra.Command {
	var user, out string
	cmd := &cobra.Command{
		Use:   "found NODE...",
		Short: "Start a new file system, with this device as its administrator",
		Long: `Start a new file system on the given nodes, each named as 'forkguard node init'
printed it. This writes the genesis, which holds no secret: copy it into each
node's folder and run them. It also makes this device if the home has none.`,
		Example: "  forkguard found $(cat fg1.name fg2.name fg3.name)\n  scp genesis fg1:/var/lib/forkguard/",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			nodes := make([]client.NodeInfo, len(args))
			for i, text := range args {
				if nodes[i], err = serve.ParseNode(text); err != nil {
					return err
				}
			}
			if err = a.found(cmd.Context(), user, nodes, out); err == nil {
				a.say("Copy %s into each node's folder, and start them with 'forkguard node run'.", out)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&user, "user", cmp.Or(os.Getenv("USER"), "admin"), "the administrator's `name`, if the device is new")
	cmd.Flags().StringVarP(&out, "out", "o", "genesis", "the `file` to write")
	return cmd
}

func (a *app) found(ctx context.Context, user string, nodes []client.NodeInfo, genesisPath string) error {
	home, err := a.homeDir()
	if err != nil {
		return err
	}
	// A device founds only once, so see first that the result can be kept.
	out, err := os.OpenFile(genesisPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	defer out.Close()
	o := client.Options{Home: home, Passphrase: sync.OnceValues(a.passphrase)}
	_, err = client.SignRequest(o)
	if errors.Is(err, client.ErrNoDevice) {
		machine, _ := os.Hostname()
		_, err = client.NewDevice(home, user, cmp.Or(machine, "first"), []byte(os.Getenv("FORKGUARD_PASSPHRASE")))
	}
	if err == nil {
		err = client.FoundKeeping(ctx, o, nodes, func(genesis []byte) error {
			_, err := out.Write(genesis)
			return cmp.Or(err, out.Sync())
		})
	}
	if errors.Is(err, client.ErrExist) {
		err = fmt.Errorf("the device in %s already belongs to a file system: give another --home", home)
	}
	if err != nil {
		os.Remove(genesisPath)
	}
	return err
}

func newServe(a *app) *cobra.Command {
	var user, addr string
	cmd := &cobra.Command{
		Use:   "serve DIR",
		Short: "Run a whole file system as one process",
		Long: `Run a file system on one node, in DIR, until signalled. The first time, this
founds it with this device as its administrator. More nodes can be added later.`,
		Example: "  forkguard serve ~/forkguard-server\n  forkguard put notes.txt /notes.txt   # in another terminal",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			genesis := filepath.Join(args[0], "genesis")
			if _, err := os.Stat(genesis); errors.Is(err, fs.ErrNotExist) {
				l, err := net.Listen("tcp", addr) // the genesis fixes it, so try it first
				if err != nil {
					return fmt.Errorf("addr: %w; choose a free port of this machine", err)
				}
				l.Close()
				info, err := serve.Init(args[0], addr, addr)
				if err != nil {
					return err
				}
				if err := a.found(cmd.Context(), user, []client.NodeInfo{info}, genesis); err != nil {
					return err
				}
			}
			config, err := serve.Load(args[0])
			if err != nil {
				return err
			}
			return config.Run(cmd.Context(), a.stderr)
		},
	}
	cmd.Flags().StringVar(&addr, "addr", "127.0.0.1:7400", "the first time: the `HOST:PORT` at which clients will reach it")
	cmd.Flags().StringVar(&user, "user", cmp.Or(os.Getenv("USER"), "admin"), "the first time: the administrator's `name`")
	return cmd
}
