package device

import (
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// Servers that are caught will not help to make the case. So a device keeps
// what that takes as it goes by: every amendment, the last vouches, and when a
// few epochs were made.
const (
	amendmentsFile  = "amendments"
	vouchesFile     = "vouches"
	keptVouches     = 128
	datedEpochsFile = "sightings"
)

// keepEvidence is given each reply with the amendments that it brought, and the verdict
// on it. d.mu is held.
func (d *Device) keepEvidence(r *proof.Reply, amendments []format.Amendment, verdict error) {
	if verdict != nil && !errors.As(verdict, new(*verify.Alarm)) {
		return
	}
	for i := range r.Vouches {
		if len(d.vouches) == 2*keptVouches {
			d.vouches = slices.Delete(d.vouches, 0, keptVouches)
		}
		d.vouches = append(d.vouches, r.Vouches[i].Vouch)
	}
	if len(amendments) > 0 {
		d.keepAmendments(amendments...)
	}
}

func (d *Device) keepAmendments(amendments ...format.Amendment) {
	d.unsavedAmendments = appendRecord(d.unsavedAmendments, (*wire.Amendments)(&amendments))
	d.flushAmendments()
}

// flushAmendments adds to the file what it lacks. The journal waits for that, since
// amendments are sent only once. d.mu is held.
func (d *Device) flushAmendments() error {
	if len(d.unsavedAmendments) == 0 {
		return nil
	}
	f, err := os.OpenFile(filepath.Join(d.config.Dir, amendmentsFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	if d.keptSize == 0 {
		data, err := io.ReadAll(f)
		if err != nil {
			return err
		}
		d.keptSize = int64(wholeRecords(data))
	}
	// This writes over any torn record, which would hide all later ones.
	_, err = f.WriteAt(d.unsavedAmendments, d.keptSize)
	if err := cmp.Or(err, f.Sync()); err != nil {
		return err
	}
	d.keptSize += int64(len(d.unsavedAmendments))
	d.unsavedAmendments = nil
	return nil
}

// wholeRecords returns the length of those that data starts with.
func wholeRecords(data []byte) (size int) {
	for {
		body, rest := cutRecord(data[size:])
		if body == nil {
			return size
		}
		size = len(data) - len(rest)
	}
}

// allAmendments returns what the file holds. After a recovery, that can include some of the history that was left.
func (d *Device) allAmendments() (all []format.Amendment) {
	data, _ := os.ReadFile(filepath.Join(d.config.Dir, amendmentsFile))
	for len(data) > 0 {
		var body []byte
		var some wire.Amendments
		body, data = cutRecord(data)
		if codec.Decode(body, &some) == nil {
			all = append(all, some...)
		}
	}
	return all
}

// readAmendments returns the longest chain from the genesis on that the file holds.
func (d *Device) readAmendments() (chain []format.Amendment) {
	var last format.Hash
	for _, a := range d.allAmendments() {
		if a.Number == uint64(len(chain)) && (a.Number == 0 || a.Prev == last) {
			chain = append(chain, a)
			last = a.Hash()
		}
	}
	return chain
}

// keptAmendments returns the longest good chain from the genesis on.
func (d *Device) keptAmendments() []format.Amendment {
	chain := d.readAmendments()
	// Those of the reply that raised the alarm were never accepted.
	bad := func(last int) bool {
		_, err := verify.OldPolicy(chain[:last+1], d.config.FS, chain[last].Hash())
		return err != nil
	}
	if len(chain) > 0 && bad(len(chain)-1) {
		chain = chain[:sort.Search(len(chain), bad)]
	}
	return chain
}

// lastVouches returns those of earlier runs and of this one. d.mu is held.
func (d *Device) lastVouches() wire.Vouches {
	var all wire.Vouches
	data, _ := os.ReadFile(filepath.Join(d.config.Dir, vouchesFile))
	if codec.Decode(data, &all) != nil {
		all = nil
	}
	all = append(all, d.vouches...)
	return all[max(len(all)-keptVouches, 0):]
}

// saveVouches can fail at no cost but that an audit names fewer users.
func (d *Device) saveVouches() {
	if len(d.vouches) > 0 {
		all := d.lastVouches()
		os.WriteFile(filepath.Join(d.config.Dir, vouchesFile), codec.Encode(&all), 0o600)
	}
}

func readSightings(dir string) (s verify.DatedEpochs) {
	if data, _ := os.ReadFile(filepath.Join(dir, datedEpochsFile)); codec.Decode(data, &s) != nil {
		return nil
	}
	return s
}

// sight notes the date of an acknowledged structure's epoch. Few are kept, so the
// file is rarely written. d.mu is held.
//
// The date is held against the node's as of when it was signed. That is unknown if an earlier run signed it.
func (d *Device) sight(r *verify.SaveResult, f *signedOp) {
	if f.signed.IsZero() {
		return
	}
	signed, dated := r.Op.Time()
	retention := d.verifier.Policy.Retention()
	nodeDateThen := d.nodeDate.Add(-time.Since(f.signed))
	ahead := time.Unix(0, signed).Sub(nodeDateThen)
	if d.nodeDate.IsZero() || ahead <= min(retention/4, time.Minute) { // the retention may be shortened later
		ahead = 0
	}
	if !dated || retention == 0 || !d.datedEpochs.Add(verify.DatedEpoch{Time: signed, Epoch: r.Epoch, Ahead: ahead}, retention) {
		return
	}
	d.running.Go(func() {
		d.savingDatedEpochs.Lock()
		defer d.savingDatedEpochs.Unlock()
		d.mu.Lock()
		data := codec.Encode(&d.datedEpochs)
		d.mu.Unlock()
		if err := durable.WriteFile(filepath.Join(d.config.Dir, datedEpochsFile), data); err != nil {
			d.config.Logger.Warn("cannot keep the dates by which an audit judges a horizon", "error", err)
		}
	})
}
