// Package serve runs a node as a service: its folder, its configuration, its
// log, and the address at which it can be watched.
package serve

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/BurntSushi/toml"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/node"
	"forkguard.dev/forkguard/internal/sys/durable"
)

const configName = "node.toml"

// A Config is what DIR/node.toml holds. Relative paths start at DIR.
type Config struct {
	Listen  string   `toml:"listen"`
	Genesis string   `toml:"genesis"`
	Data    string   `toml:"data"`
	Join    []string `toml:"join"`
	// Disks are folders on further disks, which take the blocks. Each needs InitDisk first.
	Disks []string `toml:"disks"`
	// Zone is the failure zone that the node's name gives to the policy. The node reports it if the policy has another.
	Zone string `toml:"zone"`
	// Monitor serves the metrics and health checks that alerts need, and profiles; no gain was measured. It is off
	// because that port has no authentication. Set it on every real node, to an address inside your network. No
	// journal entry is about this; see docs/operating.md.
	Monitor   string `toml:"monitor"`
	LogFormat string `toml:"log_format"`
	LogLevel  string `toml:"log_level"`
	// WarmHistory is how long history stays on every node, before it moves to the block store.
	WarmHistory string `toml:"warm_history"`
	// TreeCacheBytes holds the tree to less memory than its part of the node's budget. It gains only memory, and
	// is off because what does not fit is read from disk. Set it on a machine that the node
	// shares, and has no control group on. See journal/paging-the-tree.md.
	TreeCacheBytes int `toml:"tree_cache_bytes"`
	// S3 lets the contents outgrow the nodes' disks. No gain in speed was measured: small files are slower. It is
	// off for that reason, and because it needs a store, and there is no way back to disks. Set it if the data is
	// mostly large files or outgrows the nodes, and somebody already runs a store. See
	// journal/uploading-small-blocks.md, and "Which to choose" in docs/storage.md.
	S3 *S3 `toml:"s3"`

	dir string
}

// S3 names an object store for the blocks. Its keys come from the environment.
type S3 struct {
	Endpoint   string `toml:"endpoint"`
	Region     string `toml:"region"`
	Bucket     string `toml:"bucket"`
	Prefix     string `toml:"prefix"`
	CacheBytes int64  `toml:"cache_bytes"`
}

const template = `# Where clients and the other nodes connect.
listen = %q
# The rack or data centre whose nodes may be lost together, if the cluster has zones.
zone = %q

# genesis = "genesis"         # the file that "forkguard found" wrote
# data = "data"               # all that this node stores
# disks = ["/mnt/a"]          # further disks for the blocks; give each "forkguard node init-disk"
# join = ["KEY@HOST:PORT"]    # for a node added later: every node, in order
# monitor = "127.0.0.1:7401"  # serves /metrics, /healthz and /readyz
# log_format = "text"         # or "json"
# log_level = "info"          # or "debug", "warn", "error"
# warm_history = "5m"         # how long every node keeps history, before only three do
# tree_cache_bytes = 0        # memory for the tree, if it is to have less than its part

# To keep blocks in an object store, the same on all nodes. Turn the bucket's versioning on.
# The keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
# [s3]
# endpoint = "https://s3.example.com"
# region = ""
# bucket = "forkguard"
# prefix = ""
# cache_bytes = 10_000_000_000
`

// Init prepares a node's folder, and keeps whatever is there. addr is where
// others will reach the node.
func Init(dir, addr, listen, zone string) (client.NodeInfo, error) {
	if err := checkSystem(); err != nil {
		return client.NodeInfo{}, err
	}
	if host, _, _ := net.SplitHostPort(addr); host == "" || checkAddr("addr", addr) != nil {
		return client.NodeInfo{}, badField("addr", "%q is not an address", addr, "give the HOST:PORT at which others will reach this node, such as fg1.example.com:7400")
	}
	if err := checkZone(zone); err != nil {
		return client.NodeInfo{}, err
	}
	key, err := node.Init(dir)
	if err != nil {
		return client.NodeInfo{}, err
	}
	path := filepath.Join(dir, configName)
	if _, err = os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		err = durable.WriteFile(path, fmt.Appendf(nil, template, listen, zone))
	}
	if err != nil {
		return client.NodeInfo{}, err
	}
	kept, err := Load(dir)
	if err != nil {
		return client.NodeInfo{}, err
	}
	if zone != "" && zone != kept.Zone {
		return client.NodeInfo{}, fmt.Errorf("zone: %s exists, and does not say zone = %q; write that there first", path, zone)
	}
	return client.NodeInfo{Key: key, Addr: addr, FailureZone: kept.Zone}, checkZone(kept.Zone)
}

// Begin lets the node in dir found its file system: see node.Begin.
func Begin(dir string) error { return node.Begin(dir) }

// FormatNode returns the one word by which people name a node to each other.
func FormatNode(n client.NodeInfo) string {
	return strings.TrimSuffix(hex.EncodeToString(n.Key[:])+"@"+n.Addr+"/"+n.FailureZone, "/")
}

// ParseNode undoes FormatNode.
func ParseNode(text string) (n client.NodeInfo, err error) {
	digits, place, _ := strings.Cut(text, "@")
	addr, zone, hasZone := strings.Cut(place, "/")
	key, err := hex.DecodeString(digits)
	if err != nil || len(key) != len(n.Key) || checkAddr("", addr) != nil {
		return n, fmt.Errorf("%q is not a node: give KEY@HOST:PORT, as 'forkguard node init' prints it", text)
	}
	if err := format.FailureZone(zone).Check(); hasZone && err != nil {
		return n, fmt.Errorf("the node at %s: %w", addr, err)
	}
	return client.NodeInfo{Key: [32]byte(key), Addr: addr, FailureZone: zone}, nil
}

// Load reads the configuration in a node's folder. It need not have one.
func Load(dir string) (*Config, error) {
	if err := checkSystem(); err != nil {
		return nil, err
	}
	c := &Config{Genesis: "genesis", Data: "data", LogFormat: "text", LogLevel: "info", dir: dir}
	path := c.path(configName)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return c, nil
	}
	if err != nil {
		return nil, err
	}
	meta, err := toml.Decode(string(text), c)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; %s", path, err, adviceOn(text, err))
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return nil, fmt.Errorf("%s: %s: no such field; correct or remove it (docs/operating.md lists them)", path, unknown[0])
	}
	return c, nil
}

// Override replaces the fields that are set in given.
func (c *Config) Override(given Config) {
	c.Listen = cmp.Or(given.Listen, c.Listen)
	c.Genesis = cmp.Or(given.Genesis, c.Genesis)
	c.Data = cmp.Or(given.Data, c.Data)
	c.Zone = cmp.Or(given.Zone, c.Zone)
	c.Monitor = cmp.Or(given.Monitor, c.Monitor)
	c.LogFormat = cmp.Or(given.LogFormat, c.LogFormat)
	c.LogLevel = cmp.Or(given.LogLevel, c.LogLevel)
	c.WarmHistory = cmp.Or(given.WarmHistory, c.WarmHistory)
	if given.Disks != nil {
		c.Disks = given.Disks
	}
	if given.Join != nil {
		c.Join = given.Join
	}
}

func (c *Config) path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(c.dir, name)
}
