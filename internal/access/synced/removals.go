package synced

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/sys/durable"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// The first half of the removal of a whole folder looks like any deletion, and no pause proves that a removal has ended.
// So deletions are sent, and the home lists the latest. If the record then vanishes, they are put back from the history.

// listedFor is how long after a deletion a run must find the record for the deletion to count as meant.
const listedFor = 15 * time.Minute

// A removalList is the deletions of one round. It has a file in the home, which is sealed, and named by its time.
type removalList struct {
	top        string
	id         uint64
	generation uint32
	disk       uint64 // the folder's
	epoch      uint64 // which has all the entries
	names      map[string]bool
}

var removalContext = []byte("synced folder's removals")

func (r *run) removalsDir() string { return r.memos().ofDir(r.dir) + ".removals" }

// sendRemovals lists those that are not one half of a move, and then carries all out.
func (r *round) sendRemovals(ctx context.Context, steps []*plan.Step) {
	steps = slices.DeleteFunc(steps, isRemoved)
	list := removalList{top: r.top, id: r.record.id, generation: r.record.generation, epoch: r.saved.tree.Top().Epoch, names: map[string]bool{}}
	holdsMoved := map[string]bool{}
	for _, s := range steps {
		if r.moves.hasMoved(s) || holdsMoved[s.Path] {
			holdsMoved[path.Dir(s.Path)] = true
		} else {
			list.names[s.Path] = true
		}
	}
	if len(list.names) > 0 && r.Home != "" && ctx.Err() == nil {
		if err := r.onDisk(func() error { return r.saveList(list) }); err != nil {
			r.leaveOut(Corner, fmt.Errorf("all deletions, since they cannot be listed in the home: %w", err))
			return
		}
	}
	r.send(ctx, steps)
}

func (r *run) saveList(list removalList) error {
	info, err := r.root.Stat(".")
	if err != nil {
		return err
	}
	var e encoder
	e.text(list.top)
	for _, n := range []uint64{list.id, uint64(list.generation), fileid.StatOf(info).Device, list.epoch} {
		e.number(n)
	}
	e.set(list.names)
	if err := durable.MkdirAll(r.removalsDir(), 0o700); err != nil {
		return err
	}
	name := fmt.Sprintf("%020d-%020d", time.Now().Unix(), r.record.origin.writes)
	return durable.WriteFile(filepath.Join(r.removalsDir(), name), r.record.box.Seal(nil, nil, e, removalContext))
}

// readList returns nil for a file that is torn or foreign.
func (r *run) readList(file string) (*removalList, error) {
	box, err := r.client.HomeCipher()
	if err != nil {
		return nil, err
	}
	sealed, err := os.ReadFile(file)
	if err != nil {
		return nil, ignoreMissing(err)
	}
	plain, err := box.Open(nil, nil, sealed, removalContext)
	if err != nil {
		return nil, nil
	}
	d := decoder{plain}
	list := &removalList{top: d.text(), id: d.number(), generation: uint32(d.number()), disk: d.number(), epoch: d.number(), names: map[string]bool{}}
	d.set(list.names)
	return list, nil
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// settleRemovals puts the listed deletions back if the record has vanished. Otherwise it drops the lists that are old.
func (r *run) settleRemovals(ctx context.Context) error {
	if r.Home == "" || r.DryRun {
		return nil
	}
	files, err := os.ReadDir(r.removalsDir())
	if err != nil {
		return ignoreMissing(err)
	}
	disk, hasVanished := r.whereVanished()
	for _, f := range slices.Backward(files) { // so that the latest version of a name comes back
		file := filepath.Join(r.removalsDir(), f.Name())
		made, _ := strconv.ParseInt(f.Name()[:min(20, len(f.Name()))], 10, 64)
		isOld := time.Since(time.Unix(made, 0)).Abs() > listedFor
		switch {
		case isOld && !hasVanished:
		case !hasVanished:
			continue
		default:
			list, err := r.readList(file)
			if list != nil && list.disk != disk { // It has only been unmounted.
				continue
			}
			if list != nil {
				err = r.putBack(ctx, list)
			}
			if err != nil {
				return err
			}
		}
		if err := os.Remove(file); ignoreMissing(err) != nil {
			return err
		}
	}
	os.Remove(r.removalsDir()) // if it is empty
	return nil
}

// whereVanished reports whether the record or its lock is gone, and on which disk their path ends.
func (r *run) whereVanished() (disk uint64, hasVanished bool) {
	r.onDisk(func() error {
		for _, name := range []string{recordFile, lockFile} {
			_, err := os.Lstat(r.local(name))
			hasVanished = hasVanished || errors.Is(err, fs.ErrNotExist)
		}
		for dir := filepath.Clean(r.dir); hasVanished; dir = filepath.Dir(dir) {
			if info, err := os.Stat(dir); err == nil {
				disk = fileid.StatOf(info).Device
				break
			} else if dir == filepath.Dir(dir) {
				break
			}
		}
		return nil
	})
	return disk, hasVanished
}

// A comeback is the change that puts one entry back.
type comeback struct {
	name   string
	change client.Change
}

// putBack leaves a name alone that has been taken since. It fails only if it is worth trying again.
func (r *run) putBack(ctx context.Context, list *removalList) error {
	top, err := r.client.Stat(client.SettleFirst(ctx), list.top)
	if err != nil && !transfer.ConcernsOneEntry(err) {
		return err
	}
	if err != nil || top.ID != list.id || r.client.Status().Generation != list.generation {
		return nil
	}
	p := putterBack{run: r, list: list}
	comebacks, err := p.read(ctx)
	for batch := range slices.Chunk(comebacks, maxSent) {
		if err == nil {
			err = p.save(ctx, batch)
		}
	}
	if p.count > 0 {
		r.Say(fmt.Sprintf("%s has gone soon after some of its files, so that may have been one removal: %d of its files are back in %s", r.dir, p.count, list.top))
	}
	return err
}

// A putterBack puts back the entries of one list.
type putterBack struct {
	*run
	list  *removalList
	infos sync.Map // of client.Info, by name
	count int
}

// read returns the entries as they were, with the directories above them, each of which comes before its entries.
func (p *putterBack) read(ctx context.Context) (all []comeback, _ error) {
	view, err := p.client.ViewAt(ctx, p.list.epoch)
	if err != nil {
		return nil, p.passOver(p.list.top, err)
	}
	for _, name := range slices.Collect(maps.Keys(p.list.names)) {
		for dir := path.Dir(name); dir != "." && !p.list.names[dir]; dir = path.Dir(dir) {
			p.list.names[dir] = true
		}
	}
	walk := transfer.NewWalk(ctx, p.Observer)
	for name := range p.list.names {
		walk.File(0, func() error {
			info, err := view.Stat(walk.Context(), path.Join(p.list.top, name))
			if err == nil {
				p.infos.Store(name, info)
			}
			return p.passOver(name, err)
		})
	}
	walk.Wait()
	for _, name := range slices.Sorted(maps.Keys(p.list.names)) {
		if found, has := p.infos.Load(name); has {
			info, at := found.(client.Info), path.Join(p.list.top, name)
			change := client.Recreate(at, info).IfAbsent()
			if info.IsDir() {
				change = client.EnsureDir(at, client.Attr{Mode: new(info.Mode.Perm())})
			}
			all = append(all, comeback{name, change.FromZone(info.Zone)})
		}
	}
	return all, walk.Result()
}

// save halves a batch that is refused.
func (p *putterBack) save(ctx context.Context, batch []comeback) error {
	changes := inSameTop(p.list.top, p.list.id)
	for _, c := range batch {
		changes = append(changes, c.change)
	}
	_, err := p.client.Apply(ctx, changes...)
	p.Observer.Advanced(0)
	if half := len(batch) / 2; err != nil && transfer.ConcernsOneEntry(err) && half > 0 {
		if err := p.save(ctx, batch[:half]); err != nil {
			return err
		}
		return p.save(ctx, batch[half:])
	}
	if err != nil {
		return p.passOver(batch[0].name, err)
	}
	for _, c := range batch {
		found, _ := p.infos.Load(c.name)
		if info := found.(client.Info); !info.IsDir() {
			p.Report(changeOf(transfer.Create, plan.Saved, c.name, savedState(&info)))
			p.count++
		}
	}
	return nil
}

// passOver names an entry that cannot come back, unless its name is taken. It returns an error that concerns more.
func (p *putterBack) passOver(name string, err error) error {
	if err == nil || !transfer.ConcernsOneEntry(err) {
		return err
	}
	if !errors.Is(err, client.ErrConflict) && !errors.Is(err, client.ErrExist) {
		p.Say(fmt.Sprintf("%s was deleted with the folder, and cannot be put back: %v", name, err))
	}
	return nil
}
