package synced

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/access/synced/plan"
)

// Most runs have nothing to do. They find that out from two digests, and neither decode the record's tree nor plan.
// If the digests differ for any reason, the run only takes the long way.

// A digest stands for a set of local entries, in any order. The zero one stands for none that can be compared.
type digest [2]uint64

func (d *digest) add(other digest) { d[0], d[1] = d[0]+other[0], d[1]+other[1] }

// digestOf takes of an entry all that could make a plan have a step for it.
func digestOf(prefix, name string, s plan.State) digest {
	switch {
	case s.Kind == plan.Dir:
		s = plan.State{Kind: plan.Dir}
	case s.Mark.Flag:
		s.Kind = plan.Unknown // which no scan gives
	}
	text := make([]byte, 0, 512) // on the stack, unlike an encoder
	for _, n := range [...]int64{int64(s.Kind), int64(s.Mode), int64(s.Mark.ID), s.Mark.Size, s.Mark.ModTime, s.Mark.ChangeTime} {
		text = binary.AppendVarint(text, n)
	}
	if s.Kind == plan.Symlink {
		text = append(text, s.Sum[:]...)
	}
	text = append(append(text, prefix...), name...)
	sum := sha256.Sum256(text)
	return digest{binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:])}
}

// A summary is what the record says of its whole tree. It is zero unless the saved directory has held just what is agreed.
type summary struct {
	local digest
	saved [32]byte
}

func (r *record) summarize() (s summary) {
	if saved := r.top.Agreed[plan.Saved]; saved.Mark.Flag {
		s.saved, s.local = saved.Sum, digest{1}
		r.addAgreed(&s.local, r.top, "")
	}
	return s
}

// addAgreed makes a digest that no scan has if anything is in doubt.
func (r *record) addAgreed(d *digest, dir *plan.Entry, prefix string) {
	for _, e := range dir.Children {
		agreed := e.Agreed[plan.Local]
		if e.Sent != nil {
			agreed = plan.State{Kind: plan.Unknown}
		}
		if agreed.Kind != plan.None {
			d.add(digestOf(prefix, e.Name, agreed))
		}
		if agreed.Kind == plan.Dir {
			r.addAgreed(d, e, prefix+e.Name+"/")
		}
	}
}

// digestDir leaves out what is never synced, and the directories' own entries.
func (s *scanner) digestDir(prefix string, infos []fs.FileInfo) (d digest) {
	for _, info := range infos {
		name, state := info.Name(), plan.State{Kind: plan.Excluded} // which is never agreed
		switch kind := info.Mode().Type(); {
		case isReserved(name), len(s.Exclude) > 0 && s.Exclude.Match(prefix+name, info.IsDir()):
			continue
		case kind == 0:
			state = fileState(info)
		case kind == fs.ModeDir:
			state = plan.Dirs[plan.Local]
		case kind == fs.ModeSymlink:
			state, _, _ = s.readLink(prefix + name)
		}
		d.add(digestOf(prefix, name, state))
	}
	return d
}

// isCalm reports whether both sides are as the record has them.
func (r *run) isCalm(ctx context.Context, local *scanned) bool {
	known := r.record.summary
	isAsRead := r.record.top == nil && !r.record.isDirty && len(r.record.covered) == 0
	if !isAsRead || known.local == (digest{}) || r.saved.tree == nil || r.saved.tree.Top().Tree != known.saved {
		return false
	}
	now := digest{1}
	var dirs []string
	if !local.collect(&now, &dirs, "") {
		return false
	}
	if now != known.local || r.survey(local, nil) != r.record.surveyed {
		return false
	}
	var checking sync.WaitGroup
	var mustList atomic.Bool
	for share := range slices.Chunk(dirs, len(dirs)/maxScanners+1) {
		checking.Go(func() {
			if slices.ContainsFunc(share, func(prefix string) bool { return r.mustList(ctx, prefix) }) {
				mustList.Store(true)
			}
		})
	}
	checking.Wait()
	return !mustList.Load() && !r.record.isDirty
}

// collect adds up a scan, and lists the prefixes of its directories. It reports whether all of them were read.
func (d *scanned) collect(sum *digest, dirs *[]string, prefix string) bool {
	sum.add(d.digest)
	*dirs = append(*dirs, prefix)
	for i, below := range d.below {
		if below != nil && !below.collect(sum, dirs, prefix+d.infos[i].Name()+"/") {
			return false
		}
	}
	return d.err == nil && !d.isAlien
}
