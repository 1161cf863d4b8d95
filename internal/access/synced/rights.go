package synced

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"path"
	"strings"
	"sync"

	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/sys/fileid"
	"forkguard.dev/forkguard/internal/sys/renames"
)

// changeIn does something to the names in a directory. If that is read-only, it lends its owner the right to write meanwhile.
func (r *run) changeIn(dir string, change func() error) error {
	err := change()
	if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	r.lending.Lock()
	defer r.lending.Unlock()
	info, unseen := r.root.Lstat(dir)
	if unseen != nil || !info.IsDir() || info.Mode()&0o200 != 0 || r.root.Chmod(dir, info.Mode()|0o200) != nil {
		return err
	}
	err = change()
	return cmp.Or(err, r.root.Chmod(dir, info.Mode()))
}

// moveIn gives a file a free name in the folder.
func (r *run) moveIn(file, name string) error {
	return r.changeIn(path.Dir(name), func() error { return renames.NoReplace(r.root, file, name) })
}

// A new entry gets its group and its ACL from the directory that it is made in, and keeps them when it is moved. So what is fetched for
// a directory that gives others than the corner does is made in a workshop: a directory that was made there, and then moved into the corner.

// workshopPrefix begins the name that a workshop has for a moment.
const workshopPrefix = transfer.PartialPrefix + "workshop-"

// workshopFor returns the slot of the workshop for an entry, or "" if the corner will do.
func (r *round) workshopFor(name string) (string, error) {
	dir := path.Dir(name)
	find, isKnown := r.workshops.Load(dir)
	if !isKnown {
		find, _ = r.workshops.LoadOrStore(dir, sync.OnceValues(func() (slot string, err error) {
			err = r.onDisk(func() error { slot, err = r.makeWorkshop(dir); return err })
			return slot, err
		}))
	}
	slot, err := find.(func() (string, error))()
	return slot, r.ifTaken(name, err)
}

func (r *round) makeWorkshop(dir string) (string, error) {
	if info, err := r.root.Lstat(dir); dir != "." && (err != nil || !info.IsDir()) { // It is about to be made, and will hand on what it gets.
		return r.workshopFor(dir)
	}
	if heritage := r.heritageOf(dir); heritage != "" && heritage == r.heritageOf(workDir) {
		return "", nil
	}
	if err := r.checkAlarm(); err != nil {
		return "", err
	}
	slot, first := rand.Text()+parcelSuffix, path.Join(dir, workshopPrefix+rand.Text())
	if err := r.changeIn(dir, func() error { return r.root.Mkdir(first, 0o700) }); err != nil {
		return "", err
	}
	err := r.changeIn(dir, func() error { return r.root.Rename(first, workDir+"/"+slot) })
	if err != nil {
		r.dropWorkshop(first)
	}
	return slot, err
}

func (r *run) heritageOf(name string) string {
	dir, err := r.root.Open(name)
	if err != nil {
		return ""
	}
	defer dir.Close()
	return fileid.Heritage(dir)
}

// dropWorkshop reports whether it has removed one that a killed run has left in the folder.
func (r *run) dropWorkshop(name string) bool {
	isWorkshop := strings.HasPrefix(path.Base(name), workshopPrefix)
	return isWorkshop && !r.DryRun && r.changeIn(path.Dir(name), func() error { return r.root.Remove(name + "/") }) == nil
}
