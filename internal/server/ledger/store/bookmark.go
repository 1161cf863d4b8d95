package store

import (
	"errors"
	"fmt"
)

// Pebble takes a damaged end of its manifest for a write that a crash cut short. It then drops
// the tables that were listed there, and still replays the later writes from its log. The
// present state may be whole all the same, while checkpoints are missing from the history,
// and a sweep would free the blocks that only they name.
//
// So each checkpoint writes a key of its own, the bookmark, and deletes that of the one before.
// If checkpoints are lost and a later one is not, a deletion is lost too, and two bookmarks are left.

func (b *Batch) moveBookmark(from, to uint64) {
	b.Delete(Key(KeyMeta, from), nil)
	b.Set(Key(KeyMeta, to), nil, nil)
}

// ReadBookmark fails if checkpoints are missing. Earlier versions wrote no
// bookmark and moved none, so there may be none, or an old one.
func (db *DB) ReadBookmark() (bookmark uint64, err error) {
	err = Scan(db.Pebble, Key(KeyMeta), func(size, _ []byte) error {
		switch {
		case len(size) == 0: // meta itself
		case len(size) != 8:
			return errors.New("a malformed bookmark")
		case bookmark != 0:
			return fmt.Errorf("some of the history after size %d is missing", bookmark)
		default:
			bookmark = LastNumber(size)
		}
		return nil
	})
	return bookmark, err
}
