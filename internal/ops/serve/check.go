package serve

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/blocks"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
	"forkguard.dev/forkguard/internal/server/node"
)

func badField(field, problem string, value any, fix string) error {
	return fmt.Errorf("%s: %s; %s", field, fmt.Sprintf(problem, value), fix)
}

func checkAddr(field, addr string) error {
	_, port, _ := net.SplitHostPort(addr)
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return badField(field, "%q is not an address", addr, `write HOST:PORT, or ":7400" for every interface`)
	}
	return nil
}

func checkZone(zone string) error {
	if err := format.FailureZone(zone).Check(); err != nil && zone != "" {
		return badField("zone", "%v", err, "write one such as eu-west-1a, or none")
	}
	return nil
}

// writable looks at dir, or else at the folder that it would be made in.
func writable(dir string) error {
	err := mayWrite(dir)
	if parent := filepath.Dir(dir); os.IsNotExist(err) && parent != dir {
		return writable(parent)
	} else if err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	return nil
}

const maxWarmHistory = 365 * 24 * time.Hour

// check returns what a node needs, or all that is wrong. It writes nothing.
func (c *Config) check() (n node.Config, level slog.Level, err error) {
	n = node.Config{KeyFile: c.path("key"), DataDir: c.path(c.Data), FailureZone: format.FailureZone(c.Zone)}
	problems := []error{checkAddr("listen", c.Listen), checkZone(c.Zone), c.checkMembership(&n), c.checkS3(&n), c.checkDisks(&n)}
	if info, err := os.Stat(n.DataDir); c.Data == "" || err == nil && !info.IsDir() {
		problems = append(problems, badField("data", "%q is not a folder", c.Data, "name one, or leave the field out"))
	} else if err := writable(n.DataDir); err != nil {
		problems = append(problems, badField("data", "%v", err, "name a folder that this user may write to"))
	}
	n.TreeCache = c.TreeCacheBytes
	if c.TreeCacheBytes < 0 {
		problems = append(problems, badField("tree_cache_bytes", "%d is negative", c.TreeCacheBytes, "leave it out, and the tree gets its part of the memory"))
	}
	if c.Monitor != "" {
		problems = append(problems, checkAddr("monitor", c.Monitor))
	}
	if c.LogFormat != "text" && c.LogFormat != "json" {
		problems = append(problems, badField("log_format", "%q is unknown", c.LogFormat, "use text or json"))
	}
	if level.UnmarshalText([]byte(c.LogLevel)) != nil {
		problems = append(problems, badField("log_level", "%q is unknown", c.LogLevel, "use debug, info, warn or error"))
	}
	if c.WarmHistory != "" {
		n.WarmFor, err = time.ParseDuration(c.WarmHistory)
		if err != nil || n.WarmFor < time.Second || n.WarmFor > maxWarmHistory {
			problems = append(problems, badField("warm_history", "%q is not a time from 1s to 8760h", c.WarmHistory, "give one such as 30s, 5m or 24h"))
		}
	}
	return n, level, errors.Join(problems...)
}

func (c *Config) checkMembership(n *node.Config) error {
	key, err := node.ReadKey(n.KeyFile)
	if err != nil {
		return badField("key", "%v", err, "put the key back, or make a new node with 'forkguard node init'")
	}
	var genesis format.Genesis
	if n.Genesis, err = os.ReadFile(c.path(c.Genesis)); err != nil {
		return badField("genesis", "%v", err, "copy there the file that 'forkguard found' wrote")
	}
	if codec.Decode(n.Genesis, &genesis) != nil {
		if isEarlyGenesis(n.Genesis) {
			return badField("genesis", "%s is from an early Forkguard (0cdb90b)", c.path(c.Genesis), "copy the files out with that program, as docs/upgrading.md says")
		}
		return badField("genesis", "%s is damaged", c.path(c.Genesis), "copy it again from any other node")
	}
	founders := genesis.Amendment.Nodes
	for id, text := range c.Join {
		peer, err := ParseNode(text)
		if err != nil {
			return fmt.Errorf("join: %w", err)
		}
		if id < len(founders) && founders[id].Key != peer.Key {
			return badField("join", "its node %d is not the one in the genesis", id, "list every node, in the order of their numbers")
		}
		n.Join = append(n.Join, format.Node{ID: format.NodeID(id), Key: peer.Key, Addr: peer.Addr})
	}
	if !slices.ContainsFunc(slices.Concat(founders, n.Join), func(m format.Node) bool { return m.Key == key.Public() }) {
		return badField("join", "this node (%v) is not in the genesis", key.Public(),
			"have an administrator run 'forkguard node add', and copy the join line from there into node.toml")
	}
	return nil
}

func (c *Config) checkS3(n *node.Config) error {
	if c.S3 == nil {
		return nil
	}
	n.S3 = &blocks.S3Config{CacheBytes: c.S3.CacheBytes, Config: bucket.Config{
		Endpoint: c.S3.Endpoint, Region: c.S3.Region, Bucket: c.S3.Bucket, Prefix: c.S3.Prefix,
		AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
		SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
	}}
	if c.S3.CacheBytes < 0 {
		return badField("s3.cache_bytes", "%d is negative", c.S3.CacheBytes, "leave it out for 10 GiB")
	}
	b, err := bucket.New(n.S3.Config)
	if err != nil {
		return badField("s3", "%v", err, "correct that, or remove the section")
	}
	// Small files would be saved all the same, and hide the mistake.
	switch err := b.Check(context.Background()); {
	case errors.Is(err, bucket.ErrNoBucket):
		return badField("s3.bucket", "%v", err, "make it there first, or correct the name")
	case errors.Is(err, bucket.ErrCertificate):
		return badField("s3.endpoint", "%v", err, "correct the host's name, or name the file of its authority in SSL_CERT_FILE")
	case errors.Is(err, bucket.ErrKeys):
		return badField("s3", "%v", err, "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to keys that may list, read, write and delete in the bucket, "+
			"and AWS_SESSION_TOKEN if they are temporary")
	case err != nil:
		return badField("s3", "%v", err, "correct the region or the endpoint")
	}
	return nil
}
