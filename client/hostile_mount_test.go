//go:build linux

package client_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// The fuzzer of the mount is here because only this package's tests can forge an entry.

// A hostileEntry is what a writer with a client of his own may store.
type hostileEntry struct {
	name   string
	kind   uint8 // a file, a directory or a symlink
	mode   uint16
	owner  uint32
	time   int64
	links  uint8
	shape  []byte // see sharedTree
	size   uint64 // unless 0, it is claimed in place of the true one
	levels uint8  // the same
	secret []byte // a symlink's target, or the value of each attribute that mounts read; "twin" is the neighbour's inode number
}

// sharedTree returns the blocks of a file in which each index repeats one child. The
// first byte of shape is the size of the leaf, and each further one how often an index repeats.
func sharedTree(shape []byte) (content format.Content, key secret.BlockKey, blocks [][]byte) {
	if len(shape) == 0 {
		return content, key, nil
	}
	key = secret.NewBlockKey()
	blocks = [][]byte{key.Encrypt(make([]byte, shape[0]))}
	content = format.Content{Size: uint64(shape[0]), Levels: 1, Root: format.BlockHash(blocks[0])}
	for _, count := range shape[1:min(len(shape), 10)] {
		hidden := codec.Encode(codec.Func(func(c *codec.Coder) {
			for range count {
				c.Fixed(key[:])
				c.Fixed(new(secret.Digest)[:])
				codec.Uint(c, &content.Size)
			}
		}))
		key = secret.NewBlockKey()
		block := codec.Encode(&format.Index{Children: slices.Repeat([]format.Hash{content.Root}, int(count)), Secret: key.Encrypt(hidden)})
		blocks = append(blocks, block)
		content = format.Content{Size: content.Size * uint64(count), Levels: content.Levels + 1, Root: format.BlockHash(block)}
	}
	return content, key, blocks
}

// store saves the entry in a directory, as far as the servers take it. It fails
// only if they miss blocks of a sound tree, with which the fuzzer would test little.
func (e hostileEntry) store(bob user, dir string) error {
	content, key, blocks := sharedTree(e.shape)
	if e.size != 0 {
		content.Size = e.size
	}
	if e.levels != 0 {
		content.Levels = e.levels
	}
	attr := client.Attr{UID: &e.owner, GID: &e.owner, ModTime: new(time.Unix(0, e.time)), ChangeTime: new(time.Unix(0, ^e.time))}
	attr.Xattrs = map[string][]byte{
		client.InodeXattr:          e.secret,
		"forkguard.special":        e.secret,
		"forkguard.holes":          slices.Concat(content.Root[:], e.secret),
		"user." + string(e.secret): e.secret,
	}
	at := dir + "/entry"
	replaced, err := bob.Seal(bob.ctx, at, []byte("replaced"))
	if err != nil {
		return err
	}
	change := []client.Change{client.Write(at, replaced, attr), client.Mkdir(at, attr), client.Symlink(at, "target", attr)}[e.kind%3]
	if client.MaxXattrs < 6*len(e.secret) {
		change = client.Symlink(at, "target", none)
	}
	if err := bob.PutBlocks(bob.ctx, blocks); err != nil {
		return err
	}
	err = bob.Forge(bob.ctx, change, func(z *secret.Zone, c *format.Change) {
		tag := z.Tag(e.name)
		c.Path[len(c.Path)-1] = tag
		c.Name = z.EncryptName(e.name, tag)
		c.Fields |= format.FieldMode
		c.Attr.Mode = e.mode
		if c.Action == format.WriteSymlink {
			c.Content = format.Content{Size: e.size, Secret: z.Encrypt(secret.Target, e.secret)}
		} else if c.Action == format.WriteFile {
			c.Content = content
			c.Content.Secret = z.WrapKey(key, &content)
		}
	})
	if errors.Is(err, client.ErrNotSaved) && e.levels == 0 {
		return err
	}
	for i := range e.links % 4 {
		_ = bob.try(client.Link(path.Join(dir, e.name), fmt.Sprint(dir, "/link", i)))
	}
	return nil
}

// tryEveryCall makes the usual calls on a path. Any of them may fail.
func tryEveryCall(name string) {
	buffer := make([]byte, 1<<16)
	var stat unix.Stat_t
	_ = unix.Lstat(name, &stat)
	_, _ = unix.Readlink(name, buffer)
	_, _ = unix.Llistxattr(name, buffer)
	_ = unix.Lsetxattr(name, "user.mark", []byte("value"), 0)
	_ = unix.Lchown(name, 0, 0)
	if stat.Mode&unix.S_IFMT == unix.S_IFDIR {
		_, _ = os.ReadDir(name)
		_ = os.WriteFile(name+"/inside", []byte("text"), 0o644)
	}
	for _, flags := range []int{unix.O_RDWR, unix.O_RDWR | unix.O_APPEND} {
		fd, err := unix.Open(name, flags|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if err != nil {
			continue
		}
		_ = unix.Flock(fd, unix.LOCK_EX)
		for _, offset := range []int64{0, stat.Size / 2, max(stat.Size-1, 0)} {
			_, _ = unix.Pread(fd, buffer[:1], offset)
		}
		_, _ = unix.Write(fd, []byte("text"))
		_ = unix.Fsync(fd)
		_ = unix.Ftruncate(fd, stat.Size/2)
		_ = unix.Close(fd)
	}
	_ = unix.Link(name, name+"-link")
	_ = unix.Rename(name, name+"-moved")
}

// meet has a mount come across an entry, and fails if that harms the file beside it.
func (e hostileEntry) meet(bob user, root, dir string) error {
	const text = "the neighbour's"
	if err := os.Mkdir(root+dir, 0o755); err != nil {
		return err
	}
	neighbour := root + dir + "/" + strings.Repeat("n", 1+len(e.name)%2)
	if neighbour == path.Join(root+dir, e.name) {
		neighbour += "nn"
	}
	if err := os.WriteFile(neighbour, []byte(text), 0o644); err != nil {
		return err
	}
	// The entry may replace a log that is open.
	log := -1
	if !strings.ContainsAny(e.name, "/\x00") && e.kind%6 == 0 {
		log, _ = unix.Open(root+dir+"/"+e.name, unix.O_WRONLY|unix.O_APPEND|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o644)
	}
	var stat unix.Stat_t
	if string(e.secret) == "twin" && unix.Stat(neighbour, &stat) == nil {
		e.secret = binary.BigEndian.AppendUint64(nil, stat.Ino)
	}
	err := e.store(bob, dir)
	_, _ = unix.Write(log, []byte("line"))
	_ = unix.Close(log)
	if err != nil {
		return err
	}

	entries, err := os.ReadDir(root + dir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := root + dir + "/" + entry.Name(); name != neighbour {
			tryEveryCall(name)
		}
	}
	if got, err := os.ReadFile(neighbour); string(got) != text {
		return fmt.Errorf("the neighbour holds %q: %v", got, err)
	}
	entries, err = os.ReadDir(root + dir)
	for i := 0; i < len(entries) && err == nil; i++ {
		err = os.RemoveAll(root + dir + "/" + entries[i].Name())
	}
	return err
}

func FuzzAMountWithHostileEntries(f *testing.F) {
	huge := []byte{1, 255, 255, 255, 255, 255}
	for _, e := range []hostileEntry{
		{name: "plain", mode: 0o644, links: 2, shape: []byte{7, 3}},
		{name: "..", kind: 1},
		{name: "a/b\x00", mode: math.MaxUint16},
		{name: "dir", kind: 1, mode: 0o7000, owner: math.MaxUint32, time: math.MinInt64, secret: make([]byte, 8)},
		{name: "symlink", kind: 2, secret: []byte("a\x00b")},
		{name: "long symlink", kind: 2, secret: make([]byte, 4100)},
		{name: "fifo", kind: 3, shape: []byte{5}, secret: binary.BigEndian.AppendUint64(nil, unix.S_IFIFO<<32)},
		{name: "holes", shape: []byte{5}, secret: binary.BigEndian.AppendUint64(make([]byte, 8), math.MaxInt64)},
		{name: "twin", kind: 3, links: 1, shape: []byte{5}, secret: []byte("twin")},
		{name: "largest size", shape: []byte{5, 2}, size: math.MaxUint64},
		{name: "false levels", shape: []byte{5, 2}, levels: 1},
		{name: "tiny leaves", shape: huge},
	} {
		f.Add(e.name, e.kind, e.mode, e.owner, e.time, e.links, e.shape, e.size, e.levels, e.secret)
	}
	cluster := inproc.Start(f, 1)
	root := f.TempDir()
	m, err := mount.Start(cluster.Client("alice"), root, mount.Options{TempDir: f.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		skip.Loudly(f, "the mount", err)
	}
	f.Cleanup(func() { m.Close(context.Background()) })
	writer := cluster.Client("bob")
	count := 0
	f.Fuzz(func(t *testing.T, name string, kind uint8, mode uint16, owner uint32, when int64, links uint8, shape []byte, size uint64, levels uint8, secret []byte) {
		if len(name) > 2*client.MaxName || len(secret) > format.MaxSecret {
			return
		}
		e := hostileEntry{name, kind, mode, owner, when, links, shape, size, levels, secret}
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		bob := user{writer, t, ctx}
		count++
		dir := fmt.Sprint("/", count)
		done := make(chan error, 1)
		go func() { done <- e.meet(bob, root, dir) }()
		select {
		case err := <-done:
			bob.ok(err)
		case <-bob.ctx.Done():
			t.Fatal("a call hangs")
		}
	})
}
