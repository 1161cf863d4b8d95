// Package buildcache keeps a build cache in a directory of the file system, and
// serves it to build tools. It uses the public client alone, so every hit is
// verified, and the directory's rule says who may add entries.
//
// A cache differs from other files in what it does about trouble. If the servers
// are silent it fails at once, so that the build can go on without it.
package buildcache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/client"
)

// entriesDir holds all entries, each as a file. Nothing outside it is ever evicted.
const entriesDir = "cache-entries"

// smallEntry is the size up to which a file's bytes come with its lookup.
const smallEntry = 64 << 10

var (
	// ErrBadKey means that no entry can have that key.
	ErrBadKey = errors.New("not a valid key")
	// ErrTooLarge means that an entry would push most others out of the cache.
	ErrTooLarge = errors.New("the entry is larger than half of the cache")
	// ErrBrokenUpload means that an entry's bytes could not be read to their end.
	ErrBrokenUpload = errors.New("the upload broke off, so nothing was stored")
	// ErrWrongHash means that an entry's bytes are not those that its key names.
	ErrWrongHash = errors.New("the bytes do not have the SHA-256 hash that names them, so nothing was stored")
)

// Options say how a Store deals with trouble.
type Options struct {
	// Patience is how long the servers may be silent before requests fail.
	Patience time.Duration
	// Warn is told once of each kind of trouble.
	Warn func(error)
	// KeepsCopies means that the caller keeps what it gets, so the home need not keep large entries too.
	KeepsCopies bool
	// Stale is for how long an entry may still be found after another device has replaced or removed it.
	Stale time.Duration
	// Before, if set, comes before each request. It waits for the changes that this device has yet to send.
	Before func(context.Context) error
	// Promises, if set, are kept and added to.
	Promises *Promises
}

// A Store is one cache. It is safe for concurrent use.
type Store struct {
	client             *client.Client
	entries            string
	keepsCopies        bool
	breaker            *breaker
	upkeep             upkeep
	index              *index
	access             *access
	stopWatching       func()              // the client's saves
	uploads, downloads *semaphore.Weighted // see turnBytes
	groups             groups
	promised           *Promises
	settings           chan settings // holds them, except while somebody looks at them
}

// Open asks no server. Work in the background lasts until Close.
func Open(ctx context.Context, c *client.Client, dir string, o Options) *Store {
	s := &Store{client: c, entries: path.Join(dir, entriesDir), keepsCopies: o.KeepsCopies, promised: cmp.Or(o.Promises, new(Promises))}
	s.uploads, s.downloads = semaphore.NewWeighted(turnBytes), semaphore.NewWeighted(turnBytes)
	s.groups.apply = c.Apply
	s.settings = make(chan settings, 1)
	s.settings <- settings{}
	s.breaker = newBreaker(ctx, o, c, s.entries)
	s.access = &access{client: c, dir: s.entries}
	s.index = &index{breaker: s.breaker, client: c, access: s.access, dir: s.entries, stale: o.Stale}
	s.stopWatching = c.OnSave(s.index.forget)
	s.startUpkeep(context.WithoutCancel(ctx)) // a job that is stopped still owes its trim
	return s
}

// Close finishes the upkeep. It fails if the servers were ever caught tampering, or if
// this device was denied the cache from the start.
func (s *Store) Close() error {
	s.finishUpkeep()
	s.breaker.stop()
	s.stopWatching()
	s.index.wait()
	return s.breaker.close()
}

// Silent reports whether the servers have stopped answering.
func (s *Store) Silent() bool { return s.breaker.tripped() != nil }

func (s *Store) pathOf(key string) (string, error) {
	name := url.PathEscape(key)
	if key == "" || key == "." || key == ".." || len(name) > client.MaxName {
		return "", fmt.Errorf("%w: it must have from 1 to %d bytes once it is escaped", ErrBadKey, client.MaxName)
	}
	return s.entries + "/" + name, nil
}

// An Entry describes what is stored under a key.
type Entry struct {
	Size    int64
	Written time.Time
}

// Get calls found, and copies the entry to the writer that it returns, unless that is nil.
// Only verified bytes are written, but after an error they may not be all. A miss
// is [client.ErrNotExist].
func (s *Store) Get(ctx context.Context, key string, found func(Entry) io.Writer) error {
	name, err := s.pathOf(key)
	if err != nil {
		return err
	}
	if promised, isPromised := s.promised.get(name); isPromised {
		if isFreed, err := s.getPromised(ctx, name, promised, found); !isFreed {
			return err
		}
	}
	return s.breaker.do(ctx, func(ctx context.Context, p *progress) error {
		file, err := s.index.open(ctx, name)
		if err != nil {
			return err
		}
		p.report()
		if err := s.promiseOutputs(ctx, key, file, p); err != nil {
			return missIfExpired(err)
		}
		return missIfExpired(s.deliver(ctx, name, file, p, found))
	})
}

func (s *Store) deliver(ctx context.Context, name string, file *client.File, p *progress, found func(Entry) io.Writer) error {
	info := file.Info()
	s.noteUse(name, info.AccessTime)
	w := found(Entry{info.Size, info.ModTime})
	if w == nil {
		return nil
	}
	if info.Size > smallEntry {
		if err := p.takeTurn(ctx, s.downloads, info.Size); err != nil {
			return err
		}
	}
	return s.copy(ctx, progressWriter{w, p}, file)
}

// missIfExpired is for an entry that was evicted long after it was looked up.
func missIfExpired(err error) error {
	if errors.Is(err, client.ErrExpired) {
		return client.ErrNotExist
	}
	return err
}

func (s *Store) copy(ctx context.Context, w io.Writer, file *client.File) error {
	if s.keepsCopies && file.Info().Size > smallEntry {
		return file.Verify(ctx, w)
	}
	_, err := file.WriteTo(ctx, w)
	return err
}

// Put stores all of r or nothing, and returns once it is saved. If this device may
// only read, it fails with [client.ErrPermission] and sends nothing. Under a key that
// ends in cas/HASH, it stores only bytes with that hash.
func (s *Store) Put(ctx context.Context, key string, r io.Reader) error {
	return s.put(ctx, key, r, 0)
}

// put is told the least size that r has, so that it can refuse a large one unread.
func (s *Store) put(ctx context.Context, key string, r io.Reader, minSize int64) error {
	name, err := s.pathOf(key)
	if err != nil {
		return err
	}
	return s.breaker.do(ctx, func(ctx context.Context, p *progress) error {
		current, err := s.writableSettings(ctx)
		if err != nil {
			return err
		}
		body := &entryReader{Reader: r, progress: p, room: current.maxSize / 2, expected: minSize}
		if minSize > body.room {
			return ErrTooLarge
		}
		body.takeTurn = func() error { return p.takeTurn(ctx, s.uploads, minSize) }
		if _, hash, isBlob := cutKind(key, blobKind); isBlob {
			body.Reader = CheckHash(r, hash)
		}
		p.uploading.Store(true)
		content, err := s.client.Upload(ctx, name, body)
		p.uploading.Store(false)
		if body.err != nil {
			return body.err
		}
		if err != nil {
			return err
		}
		p.report()
		began := time.Now()
		// An update that is given up stays in the journal, and the home's next user is warned of it.
		err = s.save(p.untilSilence, name, content)
		if errors.Is(err, client.ErrOverQuota) && s.makeRoom(ctx, began, p) {
			err = s.save(p.untilSilence, name, content)
		}
		if err != nil {
			return s.explainRefusal(ctx, err)
		}
		s.noteGrowth(content.Size(), current.maxSize)
		if _, isPromised := s.promised.get(name); isPromised {
			s.promisePresent(ctx, name) // if that fails, the old promise stands
		}
		return nil
	})
}

func (s *Store) save(ctx context.Context, name string, content *client.Content) error {
	now := time.Now()
	write := client.Write(name, content, client.Attr{AccessTime: &now})
	err := s.groups.save(ctx, write)
	if errors.Is(err, client.ErrNotExist) {
		_, err = s.client.Apply(ctx, append(ensureDirs(s.entries), write)...)
	}
	return err
}

// ensureDirs makes a directory and those above it.
func ensureDirs(dir string) (changes []client.Change) {
	at := ""
	for name := range strings.SplitSeq(strings.TrimPrefix(dir, "/"), "/") {
		at += "/" + name
		changes = append(changes, client.EnsureDir(at, client.Attr{}))
	}
	return changes
}

// Wants reports whether the cache lacks an entry that this device may add. If the
// entry is there, that counts as a use of it.
func (s *Store) Wants(ctx context.Context, key string) bool {
	writable, _ := s.Writable(ctx)
	return writable && errors.Is(s.Get(ctx, key, func(Entry) io.Writer { return nil }), client.ErrNotExist)
}

// Admit fails if the servers were caught tampering, or this device may not read the cache. Their silence is neither.
func (s *Store) Admit(ctx context.Context) error {
	err := s.breaker.do(ctx, func(ctx context.Context, _ *progress) error { return s.access.check(ctx) })
	if errors.Is(err, client.ErrTampering) || IsDenial(err) {
		return err
	}
	return nil
}

// Delete removes an entry.
func (s *Store) Delete(ctx context.Context, key string) error {
	name, err := s.pathOf(key)
	if err != nil {
		return err
	}
	return s.breaker.do(ctx, func(ctx context.Context, _ *progress) error {
		if _, err := s.writableSettings(ctx); err != nil {
			return err
		}
		defer s.promised.forget(name)
		_, err := s.client.Apply(ctx, client.Unlink(name))
		return err
	})
}

// An entryReader keeps its reader's failure apart from the servers'.
type entryReader struct {
	io.Reader
	progress *progress
	room     int64
	expected int64
	read     int64
	takeTurn func() error // until it has proved large
	err      error
}

// Len spares a small entry a buffer that grows.
func (r *entryReader) Len() int { return int(min(r.expected, smallEntry)) }

func (r *entryReader) Read(p []byte) (int, error) {
	if r.read > smallEntry && r.takeTurn != nil {
		if r.err, r.takeTurn = r.takeTurn(), nil; r.err != nil {
			return 0, r.err
		}
	}
	defer r.progress.pause()()
	n, err := r.Reader.Read(p)
	r.read += int64(n)
	switch {
	case r.read > r.room:
		r.err = ErrTooLarge
	case err == ErrWrongHash:
		r.err = err
	case err != nil && err != io.EOF:
		r.err = fmt.Errorf("%w: %v", ErrBrokenUpload, err)
	default:
		return n, err
	}
	return 0, r.err
}

type progressWriter struct {
	io.Writer
	progress *progress
}

func (w progressWriter) Write(p []byte) (int, error) {
	defer w.progress.pause()()
	w.progress.report()
	return w.Writer.Write(p)
}
