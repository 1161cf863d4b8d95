// Package gocache is a GOCACHEPROG: a program that the go command starts, and asks
// for its build cache over standard input and output.
//
// It has two halves. The front, [Serve], answers the go command from a local folder.
// The back, [ServeBackend], copies entries between that folder and the shared cache.
// Only one process at a time holds a device's home, so the back may run in another
// process. If that ends, the front starts a new back, and the build goes on.
//
// These stay true:
//
//   - An output leaves the local folder, for the go command or the shared cache, only if it has the hash that names it.
//   - A device that has an alarm, or may not read the cache, gives the go command only what that has just stored.
//   - A job's go command succeeds only once all results of its home are confirmed, for the
//     folder may hold entries that an earlier or a concurrent command has fetched.
package gocache

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"
)

// maxUploads is how many entries are sent at once.
const maxUploads = 32

// A request and a response are those of 'go doc cmd/go/internal/cacheprog'.
type request struct {
	ID                 int64
	Command            string
	ActionID, OutputID []byte
	BodySize           int64
}

type response struct {
	ID            int64
	Err           string     `json:",omitempty"`
	KnownCommands []string   `json:",omitempty"`
	Miss          bool       `json:",omitempty"`
	OutputID      []byte     `json:",omitempty"`
	Size          int64      `json:",omitempty"`
	Time          *time.Time `json:",omitempty"`
	DiskPath      string     `json:",omitempty"`
}

type server struct {
	disk    Disk
	backend *Backend
	in      *bufio.Reader
	working sync.WaitGroup
	uploads chan struct{}
	isUsed  bool // there has been a get or a put
	// isRefused reports whether earlier entries may not be used. The first call asks the back.
	isRefused func() bool
	stored    sync.Map // the actions of this go command's puts

	mu  sync.Mutex
	out *json.Encoder
}

// Serve answers the go command until it closes the cache, and then closes backend.
// If that fails, so does the go command.
func Serve(in io.Reader, out io.Writer, disk Disk, backend *Backend) error {
	if err := os.MkdirAll(string(disk), 0o700); err != nil {
		return err
	}
	s := &server{disk: disk, backend: backend, in: bufio.NewReaderSize(in, 1<<16), out: json.NewEncoder(out), uploads: make(chan struct{}, maxUploads)}
	s.isRefused = sync.OnceValue(func() bool { return backend.call(refusesMethod, ID{}) || backend.failed() != nil })
	s.send(response{KnownCommands: []string{"get", "put", "close"}})
	last, err := s.serveUntilClose()
	s.working.Wait()
	disk.Trim(keepUnused)
	closeErr := backend.Close()
	if closeErr == nil && s.isUsed && backend.Confirm != nil {
		closeErr = backend.Confirm()
	}
	if last.Command == "close" {
		s.send(response{ID: last.ID, Err: textOf(closeErr)})
	}
	if err == io.EOF { // the go command was killed
		return closeErr
	}
	return errors.Join(err, closeErr)
}

func textOf(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()
}

func (s *server) send(r response) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.out.Encode(r)
}

func (s *server) serveUntilClose() (request, error) {
	for {
		r, err := s.readRequest()
		switch {
		case err != nil || r.Command == "close":
			return r, err
		case len(r.ActionID) != len(ID{}):
			return r, fmt.Errorf("malformed request: the ActionID of a %q has %d bytes", r.Command, len(r.ActionID))
		case r.BodySize < 0:
			return r, fmt.Errorf("malformed request: a body cannot have %d bytes", r.BodySize)
		case r.Command == "get":
			s.working.Go(func() { s.get(r) })
		case r.Command == "put":
			err = s.put(r)
		default:
			err = fmt.Errorf("malformed request: unknown command %q", r.Command)
		}
		if err != nil {
			return r, err
		}
		s.isUsed = true
	}
}

func (s *server) readRequest() (r request, err error) {
	if err := s.skipBlanks(); err != nil {
		return r, err
	}
	line, err := s.in.ReadSlice('\n')
	if err == nil || err == io.EOF {
		err = json.Unmarshal(line, &r)
	}
	if err != nil {
		return request{}, fmt.Errorf("malformed request: %w", err)
	}
	return r, nil
}

func (s *server) skipBlanks() error {
	for {
		b, err := s.in.ReadByte()
		if err != nil {
			return err
		}
		if !strings.ContainsRune(" \t\r\n", rune(b)) {
			return s.in.UnreadByte()
		}
	}
}

func (s *server) get(r request) {
	action := ID(r.ActionID)
	entry, found := s.disk.getIntact(action)
	if !found {
		s.backend.call(fetchMethod, action)
		entry, found = s.disk.getIntact(action)
	} else if _, isOwn := s.stored.Load(action); !isOwn && s.isRefused() {
		found = false
	}
	if !found {
		s.send(response{ID: r.ID, Miss: true})
		return
	}
	// The shared cache does not see local hits, and would evict what is used most.
	if entry.rested && entry.Origin == built {
		s.upload(ensureMethod, action)
	} else if entry.rested {
		s.upload(useMethod, action)
	}
	s.send(response{ID: r.ID, OutputID: entry.Output[:], Size: entry.Size, Time: &entry.Written, DiskPath: s.disk.outputPath(entry.Output)})
}

// put answers once the entry is on the local disk, and uploads it in the background.
func (s *server) put(r request) error {
	action := ID(r.ActionID)
	before, had := s.disk.getIntact(action)
	entry, err := s.disk.put(action, r.OutputID, built, func(w io.Writer) (time.Time, error) { return time.Now(), s.copyBody(w, r.BodySize) })
	if err != nil {
		s.send(response{ID: r.ID, Err: err.Error()})
		return err
	}
	s.stored.Store(action, nil)
	s.send(response{ID: r.ID, DiskPath: s.disk.outputPath(entry.Output)})
	if !had || before.rested || before.Output != entry.Output {
		s.upload(publishMethod, action)
	}
	return nil
}

func (s *server) upload(method string, action ID) {
	s.working.Go(func() {
		s.uploads <- struct{}{}
		s.backend.call(method, action)
		<-s.uploads
	})
}

// copyBody decodes a JSON string of base64 without holding it in memory.
func (s *server) copyBody(w io.Writer, size int64) error {
	if size == 0 {
		return nil
	}
	s.skipBlanks()
	if !s.readQuote() {
		return errors.New("malformed request: a put has no body")
	}
	text := io.LimitReader(s.in, int64(base64.StdEncoding.EncodedLen(int(size))))
	buffered := bufio.NewWriterSize(w, 1<<16) // the decoder gives less than 1 KB at a time
	n, err := io.Copy(struct{ io.Writer }{buffered}, base64.NewDecoder(base64.StdEncoding, text))
	if err != nil {
		return fmt.Errorf("the body of a put: %w", err)
	}
	if n != size || !s.readQuote() {
		return fmt.Errorf("malformed request: the body of a put does not have %d bytes", size)
	}
	return buffered.Flush()
}

func (s *server) readQuote() bool {
	b, err := s.in.ReadByte()
	return err == nil && b == '"'
}
