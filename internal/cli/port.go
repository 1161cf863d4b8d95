package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"forkguard.dev/forkguard/internal/access/localhttp"
)

// A guardedPort is the flags of a command that serves HTTP to its own account.
type guardedPort struct{ listen, secretFile, secret string }

func (p *guardedPort) addTo(cmd *cobra.Command) {
	cmd.Flags().StringVar(&p.listen, "listen", "127.0.0.1:0", "the `HOST:PORT` to serve on; another account can take a fixed port first")
	cmd.Flags().StringVar(&p.secretFile, "secret-file", "", "admit other accounts and machines that send the secret in this `file`")
}

// keep reads the secret and takes the port, before the command waits for the home.
func (p *guardedPort) keep(a *app, purpose string) (release func(), err error) {
	if a.guest != nil && a.guest.foreign {
		return nil, errors.New("the process that holds this home would " + purpose + ", and that is in another account or container: use a home of its own")
	}
	secret, err := a.findOnce("the secret", func() ([]byte, error) {
		secret, err := a.readSecret(p.secretFile)
		return []byte(secret), err
	})
	if err != nil {
		return nil, err
	}
	p.secret = string(secret)
	if release, err = a.keepPort(p.listen); err != nil {
		return nil, fmt.Errorf("--listen: %w; give a free HOST:PORT of this machine", err)
	}
	return release, nil
}

// server prints its address, unless the command has moved.
func (p *guardedPort) server(a *app) (*localhttp.Server, error) {
	listener, err := a.listenAtKeptPort()
	if err != nil {
		return nil, err
	}
	random, isNew := a.keptSecret()
	server := localhttp.NewServer(listener, p.secret, random)
	server.Group = &a.servers
	if isNew {
		fmt.Fprintln(a.stdout, server.URL())
	}
	return server, nil
}
