package node

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/catchup"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A ledger that goes out of use is set aside in the data folder, under one of these names, with a number
// if that is taken. All are sources of what any node lacks, since what they give is checked against hashes.
const (
	// ownDamaged is one that this node has run on. The node may go on from its last checkpoint.
	ownDamaged = "ledger.damaged"
	// unused may be of another history, and so hold the only copy of some saves. Only an operator deletes it.
	unused = "ledger.unused"
)

// A shelf has the ledgers that were set aside. It is safe for concurrent use.
type shelf struct {
	dir    string
	logger *slog.Logger
	blocks store.BlockFunc

	inUse sync.RWMutex // held, shared, to read any, and alone to close or to move them
	mu    sync.Mutex
	open  map[string]*ledger.Remains
}

// names returns those that begin with one of some prefixes.
func (s *shelf) names(prefixes ...string) (names []string) {
	entries, _ := os.ReadDir(s.dir)
	for _, prefix := range prefixes {
		for _, e := range entries {
			if strings.HasPrefix(e.Name(), prefix) {
				names = append(names, e.Name())
			}
		}
	}
	return names
}

func (s *shelf) with(name string, use func(*ledger.Remains) error) error {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	remains, err := s.get(name)
	if err != nil {
		return err
	}
	return use(remains)
}

func (s *shelf) get(name string) (_ *ledger.Remains, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if remains := s.open[name]; remains != nil {
		return remains, nil
	}
	remains, err := ledger.OpenRemains(store.Options{Dir: filepath.Join(s.dir, name), Logger: s.logger, Blocks: s.blocks})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnopened, err)
	}
	if s.open == nil {
		s.open = map[string]*ledger.Remains{}
	}
	s.open[name] = remains
	return remains, nil
}

var errUnopened = errors.New("it does not open")

// givers returns one for each ledger. One that does not open has nothing to give.
func (s *shelf) givers() (givers []catchup.GiveFunc) {
	for _, name := range s.names(ownDamaged, unused) {
		givers = append(givers, func(w io.Writer, r *catchup.Request) error {
			err := s.with(name, func(remains *ledger.Remains) error { return remains.Give(w, r) })
			if errors.Is(err, errUnopened) {
				return catchup.GiveNothing(w)
			}
			return err
		})
	}
	return givers
}

// target returns the last checkpoint of one.
func (s *shelf) target(name string) (t *store.Target, err error) {
	err = s.with(name, func(remains *ledger.Remains) error {
		t, err = remains.Target()
		return err
	})
	return t, err
}

// newestOwn returns the last checkpoint that can be read in the node's own damaged ledgers, or nil.
func (s *shelf) newestOwn() (newest *store.Target) {
	for _, name := range s.names(ownDamaged) {
		if t, err := s.target(name); err == nil && (newest == nil || t.Index() > newest.Index()) {
			newest = t
		}
	}
	return newest
}

// whileClosed calls do while none is open.
func (s *shelf) whileClosed(do func() error) error {
	s.inUse.Lock()
	defer s.inUse.Unlock()
	for _, remains := range s.open {
		remains.Close()
	}
	clear(s.open)
	return do()
}

func (s *shelf) close() { s.whileClosed(func() error { return nil }) }

// put sets a ledger aside that is not in use, and returns its new name. It replaces no other.
func (s *shelf) put(name, as string) (string, error) {
	free := as
	err := s.whileClosed(func() error {
		for i := 2; s.has(free); i++ {
			free = fmt.Sprintf("%s.%d", as, i)
		}
		return durable.Rename(filepath.Join(s.dir, name), filepath.Join(s.dir, free))
	})
	return free, err
}

// takeBack makes one the node's ledger again.
func (s *shelf) takeBack(name string) error {
	return s.whileClosed(func() error { return durable.Rename(filepath.Join(s.dir, name), filepath.Join(s.dir, ledgerFolder)) })
}

func (s *shelf) remove(name string) error {
	return s.whileClosed(func() error { return os.RemoveAll(filepath.Join(s.dir, name)) })
}

func (s *shelf) has(name string) bool {
	_, err := os.Stat(filepath.Join(s.dir, name))
	return err == nil
}
