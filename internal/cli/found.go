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

func newFound(a *app) *cobra.Command {
	var user, out string
	var keys firstKeysFlags
	cmd := &cobra.Command{
		Use:   "found NODE...",
		Short: "Start a new file system, with this device as its administrator",
		Long: `Start a new file system on the given nodes, each named as 'forkguard node init'
printed it. This writes the genesis, which holds no secret: copy it into each
node's folder and run them. It also makes this device if the home has none.

` + firstKeysHelp,
		Example: "  forkguard found $(cat fg1.name fg2.name fg3.name)\n  scp genesis fg1:/var/lib/forkguard/",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			nodes := make([]client.NodeInfo, len(args))
			for i, text := range args {
				if nodes[i], err = serve.ParseNode(text); err != nil {
					return err
				}
			}
			if err = a.found(cmd.Context(), user, nodes, out, &keys); err == nil {
				var founders []client.Node
				for _, info := range nodes {
					founders = append(founders, client.Node{NodeInfo: info})
				}
				a.warnOfZones(founders)
				a.say("Copy %s into each node's folder, and start them with 'forkguard node run'.", out)
			}
			return err
		},
	}
	cmd.Flags().StringVar(&user, "user", cmp.Or(os.Getenv("USER"), "admin"), "the administrator's `name`, if the device is new")
	cmd.Flags().StringVarP(&out, "out", "o", "genesis", "the `file` to write")
	keys.addTo(cmd)
	return cmd
}

func (a *app) found(ctx context.Context, user string, nodes []client.NodeInfo, genesisPath string, keys *firstKeysFlags) error {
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
	o.RootKeys.First = a.firstKeys(keys)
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
	var keys firstKeysFlags
	cmd := &cobra.Command{
		Use:   "serve DIR",
		Short: "Run a whole file system as one process",
		Long: `Run a file system on one node, in DIR, until signalled. The first time, this
founds it with this device as its administrator. More nodes can be added later.

` + firstKeysHelp,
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
				info, err := serve.Init(args[0], addr, addr, "")
				if err != nil {
					return err
				}
				if err := a.found(cmd.Context(), user, []client.NodeInfo{info}, genesis, &keys); err != nil {
					return err
				}
				if err := serve.Begin(args[0]); err != nil { // the key may be older than this genesis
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
	keys.addTo(cmd)
	return cmd
}
