package device

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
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

// evidence keeps what an alarm or an audit may need later, and the servers would then withhold.
type evidence struct {
	*core

	vouches           []format.Vouch // the last that were accepted
	datedEpochs       verify.DatedEpochs
	unsavedAmendments []byte // records of amendments that the disk has yet to take
	keptSize          int64  // of the whole records in their file, or 0 until that has been read

	savingDatedEpochs sync.Mutex // held while they are written to disk
}

// keepEvidence is given each reply with the amendments that it brought, and the verdict
// on it. The mutex is held.
func (ev *evidence) keepEvidence(r *proof.Reply, amendments []format.Amendment, verdict error) {
	if verdict != nil && !errors.As(verdict, new(*verify.Alarm)) {
		return
	}
	for i := range r.Vouches {
		if len(ev.vouches) == 2*keptVouches {
			ev.vouches = slices.Delete(ev.vouches, 0, keptVouches)
		}
		ev.vouches = append(ev.vouches, r.Vouches[i].Vouch)
	}
	if len(amendments) > 0 {
		ev.keepAmendments(amendments...)
	}
}

func (ev *evidence) keepAmendments(amendments ...format.Amendment) {
	ev.unsavedAmendments = appendRecord(ev.unsavedAmendments, (*wire.Amendments)(&amendments))
	ev.flushAmendments()
}

// flushAmendments adds to the file what it lacks. The journal waits for that, since
// amendments are sent only once. The mutex is held.
func (ev *evidence) flushAmendments() error {
	if len(ev.unsavedAmendments) == 0 {
		return nil
	}
	f, err := os.OpenFile(filepath.Join(ev.config.Dir, amendmentsFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer f.Close()
	if ev.keptSize == 0 {
		data, err := io.ReadAll(f)
		if err != nil {
			return err
		}
		ev.keptSize = int64(wholeRecords(data))
	}
	// This writes over any torn record, which would hide all later ones.
	_, err = f.WriteAt(ev.unsavedAmendments, ev.keptSize)
	if err := cmp.Or(err, f.Sync()); err != nil {
		return err
	}
	ev.keptSize += int64(len(ev.unsavedAmendments))
	ev.unsavedAmendments = nil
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
func (ev *evidence) allAmendments() []format.Amendment { return slices.Collect(ev.eachAmendment) }

// eachAmendment yields the same, and reads no more of the file than that takes.
func (ev *evidence) eachAmendment(yield func(format.Amendment) bool) {
	EachKeptAmendment(ev.config.Dir, yield)
}

// EachKeptAmendment yields those in a device's folder, or in another that has a copy of their file. Nothing checks them.
func EachKeptAmendment(dir string, yield func(format.Amendment) bool) {
	f, err := os.Open(filepath.Join(dir, amendmentsFile))
	if err != nil {
		return
	}
	defer f.Close()
	r := bufio.NewReader(f)
	for body := readRecord(r); body != nil; body = readRecord(r) {
		var some wire.Amendments
		if codec.Decode(body, &some) != nil {
			continue
		}
		for _, a := range some {
			if !yield(a) {
				return
			}
		}
	}
}

// readAmendments returns the longest chain from the genesis on that the file holds.
func (ev *evidence) readAmendments() (chain []format.Amendment) {
	var last format.Hash
	for _, a := range ev.allAmendments() {
		if a.Number == uint64(len(chain)) && (a.Number == 0 || a.Prev == last) {
			chain = append(chain, a)
			last = a.Hash()
		}
	}
	return chain
}

// keptAmendments returns the longest good chain from the genesis on.
func (ev *evidence) keptAmendments() []format.Amendment {
	accepted := 0 // those of the reply that raised the alarm never were
	if p := ev.knownPolicy.Load(); p != nil {
		accepted = int(p.Number) + 1
	}
	return verify.GoodChain(ev.readAmendments(), ev.config.FS, accepted)
}

// lastVouches returns those of earlier runs and of this one. The mutex is held.
func (ev *evidence) lastVouches() wire.Vouches {
	var all wire.Vouches
	data, _ := os.ReadFile(filepath.Join(ev.config.Dir, vouchesFile))
	if codec.Decode(data, &all) != nil {
		all = nil
	}
	all = append(all, ev.vouches...)
	return all[max(len(all)-keptVouches, 0):]
}

// saveVouches can fail at no cost but that an audit names fewer users.
func (ev *evidence) saveVouches() {
	if len(ev.vouches) > 0 {
		all := ev.lastVouches()
		os.WriteFile(filepath.Join(ev.config.Dir, vouchesFile), codec.Encode(&all), 0o600)
	}
}

func readSightings(dir string) (s verify.DatedEpochs) {
	if data, _ := os.ReadFile(filepath.Join(dir, datedEpochsFile)); codec.Decode(data, &s) != nil {
		return nil
	}
	return s
}

// sight notes the date of an acknowledged structure's epoch. Few are kept, so the
// file is rarely written. The mutex is held.
//
// The date is held against the node's as of when it was signed. That is unknown if an earlier run signed it.
func (ev *evidence) sight(r *verify.SaveResult, f *signedOp) {
	if f.signed.IsZero() {
		return
	}
	signed, dated := r.Op.Time()
	retention := ev.verifier.Policy.Retention()
	nodeDateThen := ev.session.nodeDate.Add(-time.Since(f.signed))
	ahead := time.Unix(0, signed).Sub(nodeDateThen)
	if ev.session.nodeDate.IsZero() || ahead <= min(retention/4, time.Minute) { // the retention may be shortened later
		ahead = 0
	}
	if !dated || retention == 0 || !ev.datedEpochs.Add(verify.DatedEpoch{Time: signed, Epoch: r.Epoch, Ahead: ahead}, retention) {
		return
	}
	ev.running.Go(func() {
		ev.savingDatedEpochs.Lock()
		defer ev.savingDatedEpochs.Unlock()
		ev.mu.Lock()
		data := codec.Encode(&ev.datedEpochs)
		ev.mu.Unlock()
		if err := durable.WriteFile(filepath.Join(ev.config.Dir, datedEpochsFile), data); err != nil {
			ev.config.Logger.Warn("cannot keep the dates by which an audit judges a horizon", "error", err)
		}
	})
}
