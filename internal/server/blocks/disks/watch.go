package disks

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

const (
	checkEvery = 250 * time.Millisecond
	// A disk that is out is tried again after firstRetry. Each relapse doubles that, since it costs a refill.
	firstRetry, lastRetry = time.Second, time.Hour
	hangLimit             = 30 * time.Second
)

var (
	errHangs    = errors.New("it hangs")
	errReplaced = errors.New("another disk has been mounted there")
)

func (s *Set) open(place int) (*member, error) {
	fs, folder := s.config.FS, s.config.Folders[place]
	m := &member{place: place, lost: make(chan struct{})}
	dir := fs.PathJoin(folder, packsFolder)
	err := unlessHung(func() (err error) {
		if m.id, err = readLabel(fs, folder, s.config.Owner); err != nil {
			return err
		}
		if err := writeSynced(fs, fs.PathJoin(dir, "probe"), []byte{0}); err != nil && !isFull(err) {
			return err
		}
		return s.config.claim(folder)
	})
	if err == nil {
		err = s.check(m)
	}
	if err == nil {
		err = s.reserve(m)
	}
	if err != nil {
		return nil, err
	}
	if m.Store, err = pack.Open(fs, dir); err != nil {
		s.inUse.Delete(m.id)
		return nil, err
	}
	return m, nil
}

// reserve keeps two stores from writing one folder under two names, which their locks do not within a process.
func (s *Set) reserve(m *member) error {
	// If the folder is the home, that shows this label too.
	if id, _ := readLabelIn(s.config.FS, s.config.Home, s.config.Owner); id == m.id {
		return errors.New("it is the node's data folder: take it out of the settings")
	}
	if other, isTaken := s.inUse.LoadOrStore(m.id, s.config.Folders[m.place]); isTaken {
		return fmt.Errorf("it is the same disk as %s, or a copy of it: mount another there, or take it out of the settings", other)
	}
	return nil
}

// release closes a disk that has been lost, which lets it be unmounted or opened again.
func (s *Set) release(m *member) {
	m.Close()
	s.inUse.Delete(m.id)
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func lacksDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// check goes by the disk's path, since its open files outlast a lazy unmount or a deletion. It also notes the free space.
func (s *Set) check(m *member) error {
	return unlessHung(func() error {
		folder := s.config.Folders[m.place]
		id, err := readLabel(s.config.FS, folder, s.config.Owner)
		if lacksDescriptors(err) {
			return nil
		}
		if err != nil {
			return err
		}
		if id != m.id {
			return errReplaced
		}
		free, size := spaceOf(s.config.FS, folder)
		m.free.Store(free)
		m.size.Store(size)
		return nil
	})
}

// watch follows one folder until Close. m is nil while that is out.
func (s *Set) watch(place int, m *member) {
	var formerID ID
	for retry := firstRetry; ; {
		if m != nil {
			if !s.awaitLoss(m) {
				return
			}
			s.release(m)
			if time.Since(m.Opened()) > lastRetry || m.id != formerID {
				retry = firstRetry
			} else {
				retry = min(2*retry, lastRetry)
			}
			formerID = m.id
		}
		if !s.awaitRetry(place, formerID, retry) {
			return
		}
		var err error
		if m, err = s.open(place); err != nil {
			s.change(func(v *view) { v.troubles[place] = err })
		} else {
			s.admit(m)
		}
	}
}

// awaitLoss returns false if the set is closed first.
func (s *Set) awaitLoss(m *member) bool {
	for s.sleep(checkEvery) {
		if err := s.check(m); err != nil {
			s.lose(m, err)
		}
		if m.isLost() {
			return true
		}
	}
	if m.isLost() {
		s.release(m)
	}
	return false
}

// awaitRetry returns early for a new disk, and false if the set is closed first.
func (s *Set) awaitRetry(place int, formerID ID, retry time.Duration) bool {
	for end := time.Now().Add(retry); s.sleep(firstRetry); {
		id, err := readLabel(s.config.FS, s.config.Folders[place], s.config.Owner)
		if err == nil && id != formerID || !time.Now().Before(end) {
			return true
		}
	}
	return false
}

func (s *Set) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-s.ctx.Done():
		return false
	}
}

func (m *member) isLost() bool {
	select {
	case <-m.lost:
		return true
	default:
		return false
	}
}

func (s *Set) lose(m *member, why error) {
	isNews := false
	s.change(func(v *view) {
		if isNews = !m.isLost(); !isNews {
			return
		}
		close(m.lost)
		v.working = slices.DeleteFunc(v.working, func(other *member) bool { return other == m })
		v.troubles[m.place] = why
		v.losses++
		v.damaged += m.Damaged()
		v.skipped += m.Skipped()
	})
	if isNews {
		s.warn(m.place, why)
		s.announce()
	}
}

func (s *Set) warn(place int, why error) {
	s.config.Logger.Error("going on without a disk; the other nodes replace its blocks", "disk", s.config.Folders[place], "error", why)
}

func (s *Set) admit(m *member) {
	if m.Count() > 0 {
		m.cameBack = time.Now()
	}
	s.change(func(v *view) {
		v.working = append(v.working, m)
		slices.SortFunc(v.working, func(a, b *member) int { return a.place - b.place })
		v.troubles[m.place] = nil
	})
	s.config.Logger.Info("a disk works again", "disk", s.config.Folders[m.place], "blocks", m.Count())
	s.announce()
}

func (s *Set) change(edit func(*view)) {
	s.changing.Lock()
	defer s.changing.Unlock()
	v := *s.now.Load()
	v.working, v.troubles = slices.Clone(v.working), slices.Clone(v.troubles)
	edit(&v)
	s.now.Store(&v)
}

func (s *Set) announce() {
	select {
	case s.changes <- struct{}{}:
	default:
	}
}

// unlessHung gives up on work after hangLimit, and leaves it running.
func unlessHung(work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-time.After(hangLimit):
		return errHangs
	}
}

// errLost is the outcome of work on a disk that has been lost.
var errLost = errors.New("the disk is out")

// on does work that writes to one disk. Any failure but a lack of room or descriptors costs that disk its place, unless it is the home.
func (s *Set) on(m *member, work func(*member) error) error {
	if m == s.home {
		return work(m)
	}
	err := unlessHung(func() error { return work(m) })
	if err != nil && !isFull(err) && !lacksDescriptors(err) && s.ctx.Err() == nil {
		s.lose(m, err)
	}
	if m.isLost() {
		return errLost
	}
	return err
}

// onAll does that on several at once, and returns the errors of those that are not lost.
func (s *Set) onAll(members []*member, work func(*member) error) error {
	errs := make([]error, len(members))
	var working sync.WaitGroup
	for i, m := range members {
		working.Go(func() { errs[i] = s.on(m, work) })
	}
	working.Wait()
	return errors.Join(slices.DeleteFunc(errs, func(err error) bool { return err == errLost })...)
}
