package buildcache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"time"

	"forkguard.dev/forkguard/client"
)

const (
	// DefaultMaxSize is the size of a cache that was given none.
	DefaultMaxSize = 10 << 30
	maxSizeXattr   = "user.forkguard.max-size"
	settingsLast   = time.Minute
)

var (
	errReadOnly   = fmt.Errorf("%w: this device may only read the cache", client.ErrPermission)
	errNotCreated = errors.New("'forkguard cache create' did not make it, so check the path, and who may write there")
)

// settings are kept as attributes of the directory of entries, so all jobs go by the same.
type settings struct {
	maxSize int64
	// oldest is the directory's access time: the last use of the entry that will be evicted next.
	oldest   time.Time
	created  bool // it was given a size
	writable bool
	read     time.Time
}

// Create makes a cache in dir, to which only writers can add entries. For administrators.
// An empty directory gets keys of its own, for its present readers, so that a token for the cache opens nothing else.
func Create(ctx context.Context, c *client.Client, dir string, writers []string, maxSize int64) error {
	if err := checkUnused(ctx, c, dir); err != nil {
		return err
	}
	setWriters := func(readers []string, writers ...string) error {
		return c.ChangeRule(ctx, dir, func(rule *client.Rule, _ bool) error {
			if rule.Readers == nil {
				rule.Readers = readers
			}
			rule.Writers = writers
			rule.Scratch = true
			return nil
		})
	}
	if _, err := c.Apply(ctx, ensureDirs(dir)...); err != nil {
		return err
	}
	made, err := c.Stat(ctx, dir)
	var readers []string
	if isEmpty := made.Tree == [32]byte{}; err == nil && isEmpty {
		readers, err = c.Readers(ctx, dir)
	}
	if err != nil {
		return err
	}
	// The administrator is a writer only until the size is set.
	if err := setWriters(readers, append(slices.Clip(writers), c.Status().User)...); err != nil {
		return err
	}
	err = checkUnused(ctx, c, dir) // until now, others could write there
	if err == nil {
		err = SetMaxSize(ctx, c, dir, maxSize)
	}
	return cmp.Or(err, setWriters(nil, writers...))
}

// SetMaxSize makes a cache in dir, unless there is one, and says how many bytes it may hold.
func SetMaxSize(ctx context.Context, c *client.Client, dir string, maxSize int64) error {
	entries := path.Join(dir, entriesDir)
	attr := client.Attr{Xattrs: map[string][]byte{maxSizeXattr: strconv.AppendInt(nil, maxSize, 10)}}
	_, err := c.Apply(ctx, append(ensureDirs(entries), client.SetAttr(entries, attr))...)
	return err
}

// checkUnused is for a directory that is to become a cache. It keeps a slip from taking the
// history of one that is in use, or from passing off entries that anyone could write as the writers'.
func checkUnused(ctx context.Context, c *client.Client, dir string) error {
	_, children, err := c.ReadDir(ctx, dir)
	if errors.Is(err, client.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	// A listing leaves out what its writer has given a false name, but a lookup finds it.
	entries, err := c.Stat(ctx, path.Join(dir, entriesDir))
	if err == nil {
		children = append(children, entries)
	} else if !errors.Is(err, client.ErrNotExist) {
		return err
	}
	if slices.ContainsFunc(children, func(info client.Info) bool { return !info.IsDir() || info.Tree != [32]byte{} }) {
		return fmt.Errorf("%s is not empty: to change a cache, use 'forkguard rule set' or 'forkguard cache trim --max-size'", dir)
	}
	ruled, err := c.HasRuleInside(ctx, dir)
	if ruled {
		return fmt.Errorf("a directory in %s has a rule of its own, whose writers could add entries: see 'forkguard rule list'", dir)
	}
	return err
}

// readSettings gives the defaults if there is no cache yet.
func readSettings(ctx context.Context, c *client.Client, entries string) (settings, error) {
	s := settings{maxSize: DefaultMaxSize, oldest: time.Now(), read: time.Now()}
	dir, err := c.Stat(ctx, entries)
	if errors.Is(err, client.ErrNotExist) {
		return s, nil
	}
	if err != nil {
		return s, err
	}
	s.oldest = dir.AccessTime
	size, err := strconv.ParseInt(string(dir.Xattrs[maxSizeXattr]), 10, 64)
	if err == nil && size > 0 {
		s.maxSize = size
		s.created = true
	}
	return s, nil
}

// writableSettings fails with errReadOnly if the policy does not let this device write.
// That only saves an upload: it is the verified state that refuses the update.
func (s *Store) writableSettings(ctx context.Context) (settings, error) {
	var current settings
	select {
	case current = <-s.settings:
	case <-ctx.Done():
		return current, ctx.Err()
	}
	defer func() { s.settings <- current }()
	if time.Since(current.read) > settingsLast {
		fresh, err := s.freshSettings(ctx)
		if err != nil {
			return current, err
		}
		current = fresh
	}
	if !current.writable {
		return current, errReadOnly
	}
	return current, nil
}

// explainRefusal returns errReadOnly in place of a save's error, if the device has lost only the right to write.
func (s *Store) explainRefusal(ctx context.Context, err error) error {
	if !errors.Is(err, client.ErrPermission) {
		return err
	}
	select {
	case current := <-s.settings:
		current.read = time.Time{}
		s.settings <- current
	case <-ctx.Done():
		return err
	}
	_, why := s.writableSettings(ctx)
	return cmp.Or(why, err)
}

func (s *Store) freshSettings(ctx context.Context) (settings, error) {
	current, err := readSettings(ctx, s.client, s.entries)
	if err != nil {
		return current, err
	}
	err = s.client.MayWrite(ctx, s.entries+"/entry")
	if err != nil && !errors.Is(err, client.ErrPermission) {
		return current, err
	}
	current.writable = err == nil
	if !current.created {
		s.breaker.warnOnce(fmt.Errorf("%s: %w", path.Dir(s.entries), errNotCreated))
	}
	return current, nil
}

// Writable reports whether this device may add entries. It asks the servers about once a minute.
func (s *Store) Writable(ctx context.Context) (bool, error) {
	err := s.breaker.do(ctx, func(ctx context.Context, _ *progress) error {
		_, err := s.writableSettings(ctx)
		return err
	})
	if errors.Is(err, errReadOnly) {
		return false, nil
	}
	return err == nil, err
}
