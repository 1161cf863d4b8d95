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
	// stuckPause is added to the pause between looks at a folder for each that still hangs, since those keep a thread each.
	stuckPause = 2 * time.Second
)

var errReplaced = errors.New("another disk has been mounted there")

func (s *Set) open(place int) (*member, error) {
	m := &member{place: place, disk: newGuard(s.config.FS)}
	m.disk.onHang = func() { s.lose(m, errHangs) }
	folder := s.config.Folders[place]
	var err error
	if m.id, err = s.look(place); err != nil {
		return nil, err
	}
	if err := s.reserve(m); err != nil {
		return nil, err
	}
	dir := m.disk.PathJoin(folder, packsFolder)
	if err = writeSynced(m.disk, m.disk.PathJoin(dir, "probe"), []byte{0}); err == nil || isFull(err) {
		err = s.config.claim(m.disk, folder)
	}
	if err == nil {
		err = s.check(m)
	}
	if err == nil {
		m.Store, err = pack.Open(m.disk, dir)
	}
	if err != nil {
		s.release(m)
		return nil, err
	}
	return m, nil
}

// look reads the label of whatever is at a folder now.
func (s *Set) look(place int) (ID, error) {
	disk := newGuard(s.config.FS)
	id, err := readLabel(disk, s.config.Folders[place], s.config.Owner)
	if disk.hasEnded() {
		s.stuckLooks[place].Add(1)
		go func() {
			disk.calls.Wait()
			s.stuckLooks[place].Add(-1)
		}()
	}
	return id, err
}

// reserve keeps two stores from writing one folder under two names, which their locks do not within a process.
func (s *Set) reserve(m *member) error {
	// If the folder is the home, that shows this label too.
	if id, _ := readLabelIn(s.config.FS, s.config.Home, s.config.Owner); id == m.id {
		return errors.New("it is the node's data folder: take it out of the settings")
	}
	other, isTaken := s.inUse.LoadOrStore(m.id, m)
	switch other := other.(*member); {
	case !isTaken:
		return nil
	case other.isLost():
		return errHangs
	default:
		return fmt.Errorf("it is the same disk as %s, or a copy of it: mount another there, or take it out of the settings", s.config.Folders[other.place])
	}
}

// release closes a disk that has been lost, which lets it be unmounted. It can be opened again once no call to it is left.
func (s *Set) release(m *member) {
	m.disk.end()
	go func() {
		if m.Store != nil {
			m.Close()
		}
		m.disk.calls.Wait()
		s.inUse.Delete(m.id)
	}()
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func lacksDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// check goes by the disk's path, since its open files outlast a lazy unmount or a deletion. It also notes the free space.
func (s *Set) check(m *member) error {
	folder := s.config.Folders[m.place]
	id, err := readLabel(m.disk, folder, s.config.Owner)
	if lacksDescriptors(err) {
		return nil
	}
	if err != nil {
		return err
	}
	if id != m.id {
		return errReplaced
	}
	free, size := spaceOf(m.disk, folder)
	m.free.Store(free)
	m.size.Store(size)
	return nil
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
	for end := time.Now().Add(retry); s.sleep(firstRetry + stuckPause*time.Duration(s.stuckLooks[place].Load())); {
		id, err := s.look(place)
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

func (m *member) isLost() bool { return m.disk != nil && m.disk.hasEnded() }

// lose also takes a disk that has yet to be admitted.
func (s *Set) lose(m *member, why error) {
	isNews := false
	s.change(func(v *view) {
		m.disk.end()
		if isNews = slices.Contains(v.working, m); !isNews {
			return
		}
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

// on does work that writes to one disk. Any failure but a lack of room or descriptors costs that disk its place, unless it is the home.
func (s *Set) on(m *member, work func(*member) error) error {
	if m == s.home {
		return work(m)
	}
	done := make(chan error, 1)
	go func() { done <- work(m) }() // its advice to the kernel passes no guard
	var err error
	select {
	case err = <-done:
	case <-m.disk.ended:
	}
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
