package client

import (
	"context"
	"io/fs"
	"math"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/content"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/device/secret"
)

// Info describes one version of a file, directory or symlink.
type Info struct {
	Name string
	// ID stays the same through writes and renames, and is never reused.
	// Version is new after every change to the entry.
	ID, Version uint64
	// Chain numbers the protected directory that holds the entry, or is 0. Entries are one file
	// only if this is the same too: colluding users can give any ID to an entry outside that directory.
	Chain uint32
	// Zone numbers the directory with its own readers whose keys encrypt the entry, and is 0 for the root. An entry with
	// the same ID in another zone is a stranger's, and must be given none of this one's data: see [Info.InSameZone].
	Zone uint32
	Mode fs.FileMode
	Size int64
	// Links is how many names a file or a symlink has, and for a directory 2 and its
	// subdirectories. Like ChangeTime it can change while Version stays.
	Links int
	// AccessTime is ModTime unless it was set. Reading does not change it.
	ModTime, AccessTime, ChangeTime time.Time
	UID, GID                        uint32
	Writer                          string // the user who changed it last
	Target                          string // of a symlink
	Xattrs                          map[string][]byte
	// If Tree is the same for two directories, so is everything below them. If
	// it is for two files, they hold the same bytes. That of a directory above a
	// protected one is proof against colluding users only in a [Client.View].
	Tree [32]byte
	// Scratch means that the contents go within hours once the file is replaced or removed. See [Rule].
	Scratch bool
	// Epoch is the size of the history at which this was read. Other paths may have been saved later, even before
	// the read began. [Client.View] gives an epoch that has them all.
	Epoch uint64
	// Lease, if not nil, keeps other devices from changing this for a while. It also
	// comes with ErrNotExist and ErrNotDir from Stat and Probe.
	Lease *Lease `json:"-"`

	// ref lacks its key for as long as locked is set: see unlocked.
	ref          content.Ref
	unsent       *unsentBlocks // of an own edit
	keyIsWrapped bool
	wrapped      secret.WrappedKey
	generation   *secret.KeySet  // that ref's key was under
	formerZones  []format.RuleID // which the entry may have been in, before a directory around it was made private
	holdsLinks   bool            // a directory has a file with several names somewhere inside

	// These tell why a block is absent: see absent.go.
	origin      origin
	uploadedFor origin
	isOwnWrite  bool // its contents are those of WithContent, and of no entry that was read
}

// withKey returns i with the key of its contents. If its writer wrapped that
// wrongly it gets a random one, so that no block opens.
func (i Info) withKey() Info {
	if !i.keyIsWrapped {
		return i
	}
	i.keyIsWrapped = false
	key, err := i.wrapped.Unwrap(&format.Content{Size: i.ref.Size, Levels: i.ref.Levels, Root: i.ref.Root})
	if err != nil {
		i.ref.Key = secret.NewBlockKey()
		return i
	}
	i.ref.Key = key
	i.generation = i.wrapped.Generation
	return i
}

// plain returns what a task needs of i.
func (i *Info) plain() plain.Entry {
	return plain.Entry{
		Name: i.Name, ID: i.ID, Version: i.Version, Mode: i.Mode, Size: i.Size, Links: i.Links, ModTime: i.ModTime, ChangeTime: i.ChangeTime,
		UID: i.UID, GID: i.GID, Writer: i.Writer, Target: i.Target, Xattrs: i.Xattrs, Tree: i.Tree, Scratch: i.Scratch, Epoch: i.Epoch,
		Ref: i.withKey().ref, HoldsLinks: i.holdsLinks, Dir: i.origin.dir, Tag: i.origin.tag,
	}
}

// chainAt returns the Chain of the entry at a path.
func chainAt(p *state.Policy, path format.Path) uint32 {
	if len(path) == 0 {
		return 0
	}
	return p.Rule(path[:len(path)-1]).Chain
}

// ChainOf returns the [Info.Chain] that an entry at path has, by the policy that the device holds.
func (c *Client) ChainOf(ctx context.Context, path string) (uint32, error) {
	at, err := c.locate(ctx, path)
	if err != nil {
		return 0, fail("stat", path, err)
	}
	return chainAt(c.device.KnownPolicy(), at.tags), nil
}

// zoneAt returns the Zone of the entry at a path.
func zoneAt(p *state.Policy, path format.Path) uint32 {
	if len(path) == 0 {
		return 0
	}
	return uint32(p.Zone(path[:len(path)-1]).ID)
}

// placeAt sets what follows from an entry's path.
func (i *Info) placeAt(p *state.Policy, path format.Path) {
	i.Chain = chainAt(p, path)
	i.setZone(p, path[:max(len(path)-1, 0)])
	i.origin = originAt(path)
}

// setZone sets the Zone of an entry in a directory.
func (i *Info) setZone(p *state.Policy, dir format.Path) {
	zone := p.Zone(dir)
	i.Zone = uint32(zone.ID)
	i.formerZones = p.FormerZones(zone)
}

// InSameZone reports whether two readings can be of one entry, as far as their zones tell. An entry
// changes its Zone only when [Client.MakePrivate] gives a directory around it readers of its own.
func (i *Info) InSameZone(other *Info) bool {
	if other.Epoch > i.Epoch {
		i, other = other, i
	}
	return i.wasIn(other.Zone)
}

func (i *Info) wasIn(zone uint32) bool {
	return i.Zone == zone || slices.Contains(i.formerZones, format.RuleID(zone))
}

// ZoneOf returns the [Info.Zone] that an entry at path has, by the policy that the device holds.
func (c *Client) ZoneOf(ctx context.Context, path string) (uint32, error) {
	at, err := c.locate(ctx, path)
	if err != nil {
		return 0, fail("stat", path, err)
	}
	return zoneAt(c.device.KnownPolicy(), at.tags), nil
}

// IsDir reports whether i describes a directory.
func (i Info) IsDir() bool { return i.Mode.IsDir() }

// IsLinked reports whether i describes a file or a symlink with several names.
func (i Info) IsLinked() bool { return i.Links > 1 && !i.IsDir() }

// A decoder turns the entries of one answer and one zone into Infos.
type decoder struct {
	client *Client
	policy *state.Policy
	zone   *secret.Zone
	epoch  uint64
	lease  *Lease
}

// info does not fail on a part that its writer garbled, or nobody could list
// the directory or remove the entry. Reading such a file does fail.
func (d decoder) info(name string, e *format.Entry, tree format.Hash) Info {
	info := Info{
		Name: name, ID: uint64(e.ID), Version: uint64(e.Version), Mode: plain.FileMode(e.Mode),
		Size:    int64(min(e.Content.Size, math.MaxInt64)),
		ModTime: time.Unix(0, e.Mtime), AccessTime: time.Unix(0, e.Mtime), ChangeTime: time.Unix(0, e.Ctime),
		UID: e.UID, GID: e.GID, Tree: e.Content.Root, Epoch: d.epoch, Lease: d.lease,
	}
	if e.Atime == plain.AtimeZero {
		info.AccessTime = time.Unix(0, 0)
	} else if e.Atime != 0 {
		info.AccessTime = time.Unix(0, e.Atime)
	}
	if writer := int(e.Writer()); writer < len(d.policy.Devices) {
		info.Writer = d.policy.Users[d.policy.Devices[writer].User].Name
	}
	if name == "/" { // it has no entry of its own
		info.Mode, info.Writer = 0o755, ""
	}
	info.Links = max(int(e.Names), 1)
	var err error
	switch e.Kind {
	case format.Dir:
		info.Links = 2 + int(e.Subdirs)
		info.holdsLinks = e.Linked > 0
		info.Mode, info.Tree = info.Mode|fs.ModeDir, tree
	case format.Symlink:
		var target []byte
		target, err = d.zone.Decrypt(secret.Target, e.Content.Secret)
		info.Mode, info.Target, info.Size = info.Mode|fs.ModeSymlink, string(target), int64(len(target))
	default:
		info.ref = content.Ref{Size: e.Content.Size, Levels: e.Content.Levels, Root: e.Content.Root}
		info.keyIsWrapped = e.Content.Levels > 0
		info.Scratch = e.Content.Scratch
		info.wrapped = d.zone.ParseKey(e.Content.Secret)
	}
	if len(e.Xattrs) > 0 && err == nil && d.zone != secret.Keyless() {
		info.Xattrs, err = openXattrs(d.zone, e.Xattrs)
		info.Xattrs = hideLastingChain(d.policy, info.Xattrs)
	}
	if err != nil {
		d.client.log.Warn("part of an entry is unreadable", "name", name, "writer", info.Writer, "error", err)
	}
	return info
}

func openXattrs(zone *secret.Zone, sealed []byte) (map[string][]byte, error) {
	encoded, err := zone.Decrypt(secret.Xattrs, sealed)
	if err != nil {
		return nil, ErrGarbled
	}
	return plain.DecodeXattrs(encoded)
}
