package blocks

import (
	"cmp"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// The roster is a file that lists the further disks which worked when the node last looked. So a start
// knows of one that was lost, replaced or taken out of the settings meanwhile.

func (c Config) rosterPath() string { return c.Dir + ".disks" }

// readRoster takes one that cannot be read for an empty one.
func (s *Store) readRoster() (ids []disks.ID) {
	f, err := s.fs.Open(s.rosterPath())
	if err != nil {
		return nil
	}
	defer f.Close()
	text, _ := io.ReadAll(f)
	for _, id := range strings.Fields(string(text)) {
		ids = append(ids, disks.ID(id))
	}
	return ids
}

func (s *Store) writeRoster(ids []disks.ID) error {
	var text []byte
	for _, id := range ids {
		text = append(append(text, id...), '\n')
	}
	draft := s.rosterPath() + ".new"
	f, err := s.fs.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	if err := cmp.Or(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return cmp.Or(s.fs.Rename(draft, s.rosterPath()), syncDir(s.fs, s.fs.PathDir(s.Dir)))
}

// callRoll acts on the differences from an earlier roster, and returns the new one.
func (s *Store) callRoll(before []disks.ID) (now []disks.ID) {
	for _, d := range s.disk.Disks() {
		if d.Trouble != nil {
			continue
		}
		now = append(now, d.ID)
		if d.Blocks > 0 && !slices.Contains(before, d.ID) {
			s.noteArrival([]pack.Block{{Used: time.Unix(1, 0)}}) // it may have missed sweeps
			s.hasNewDisk.Store(true)
		}
	}
	if slices.ContainsFunc(before, func(id disks.ID) bool { return !slices.Contains(now, id) }) {
		s.refillAsEmptied()
	}
	if !slices.Equal(before, now) {
		if err := s.writeRoster(now); err != nil {
			s.Logger.Warn("cannot record which disks work", "error", err)
		}
	}
	return now
}

// followDisks has the other nodes make up for each disk that is lost, and keeps the rest tidy.
func (s *Store) followDisks(roster []disks.ID) {
	tidyWanted := make(chan struct{}, 1)
	s.running.Go(func() { s.tidyLoop(tidyWanted) })
	for {
		select {
		case <-s.disk.Changes():
		case <-s.ctx.Done():
			return
		}
		roster = s.callRoll(roster)
		s.Refill()
		select {
		case tidyWanted <- struct{}{}:
		default:
		}
	}
}

func (s *Store) tidyLoop(wanted <-chan struct{}) {
	for pause := s.timing.repairGap; s.sleep(pause); {
		if pause = s.timing.repairGap; s.isRefilling() { // which comes first, and may make more to tidy
			continue
		}
		if pause /= 10; !s.tidy() {
			s.awaitUntidiness(wanted)
		}
	}
}

// awaitUntidiness returns early if the further disks have gained room for some of the blocks beside the log.
func (s *Store) awaitUntidiness(wanted <-chan struct{}) {
	review := time.After(s.timing.review)
	for least := s.disk.RoomBesideHome(); ; {
		select {
		case <-time.After(s.timing.repairGap):
		case <-review:
			return
		case <-wanted:
			return
		case <-s.ctx.Done():
			return
		}
		room := s.disk.RoomBesideHome()
		if least = min(least, room); room-least >= format.MaxBlock && s.disk.HomeHasBlocks() {
			return
		}
	}
}

// tidy takes one step, and reports whether more may be left. A sweep or a repair would miss the blocks that it moves.
func (s *Store) tidy() bool {
	const stepBytes = 1 << 30
	defer s.beginFreeing()()
	dropped, err := s.disk.Tidy(s.ctx, stepBytes, s.pace)
	if dropped > 0 {
		s.compact()
	}
	return err == nil && dropped > 0
}
