//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"forkguard.dev/forkguard/client"
)

const ms = time.Millisecond

func (s *session) tasks() []task {
	switch s.job.Role {
	case Commands:
		return []task{{(*thread).useCommands, 100 * ms}}
	case Builder:
		return buildTasks()
	case Holder:
		return []task{{(*thread).readBetweenBursts, 8 * ms}, {(*thread).count, time.Second}}
	case Crowd:
		return []task{{(*thread).joinCrowd, 500 * ms}}
	case Surge:
		return []task{{(*thread).surge, 10 * ms}}
	case Flood:
		return []task{{(*thread).flood, 0}, {(*thread).flood, 0}, {(*thread).flood, 0}, {(*thread).flood, 0}}
	case Witness, CommandWitness, FolderWitness:
		return []task{{(*thread).witness, 10 * ms}}
	}
	return []task{
		{(*thread).useRegisters, 40 * ms},
		{(*thread).useNames, 40 * ms},
		{(*thread).useGuarded, 200 * ms},
		{(*thread).readLeased, 8 * ms},
		{(*thread).writeLeased, 200 * ms},
		{(*thread).usePipeline, 400 * ms},
		{(*thread).append, 300 * ms},
		{(*thread).useLock, 300 * ms},
		{(*thread).keep, 200 * ms},
		{(*thread).usePast, time.Second},
		{(*thread).compareNotes, 3 * time.Second},
		{(*thread).count, time.Second},
	}
}

// saveOn makes an update on a board. One caller in 25 gives up almost at once.
func (t *thread) saveOn(b board, changes ...Change) {
	t.save(Op{Board: b.name, Changes: changes, Impatient: t.rng.IntN(25) == 0})
}

func (t *thread) smallWrite(path string) Change {
	return Change{Action: Write, Path: path, Size: smallSize(t.rng)}
}

func (t *thread) useRegisters() {
	b := pickUneven(t.rng, registerBoards)
	path := pickUneven(t.rng, b.paths)
	write := Change{Action: Write, Path: path, Size: anySize(t.rng)}
	switch n := t.rng.IntN(100); {
	case n < 25:
		t.saveOn(b, write)
	case n < 40:
		write.If = t.stat(Op{Board: b.name}, path).found()
		write.IfAbsent = write.If == nil
		t.saveOn(b, write)
	case n < 45:
		first, second := b.pair(t.rng)
		t.saveOn(b, t.smallWrite(first), t.smallWrite(second))
	default:
		t.look(Op{Board: b.name}, b)
	}
}

// look makes one read of any kind.
func (t *thread) look(draft Op, b board) {
	switch t.rng.IntN(4) {
	case 0:
		t.list(draft, pick(t.rng, b.dirs()), b.paths)
	case 1:
		t.stat(draft, pickUneven(t.rng, b.paths))
	default:
		t.read(draft, pickUneven(t.rng, b.paths))
	}
}

func (t *thread) useNames() { t.lookOrChange(pickUneven(t.rng, nameBoards)) }

func (t *thread) lookOrChange(b board) {
	if t.rng.IntN(2) == 0 {
		t.look(Op{Board: b.name}, b)
	} else {
		t.change(b)
	}
}

// change makes an update of one step, or sometimes of two or three.
func (t *thread) change(b board) {
	changes := []Change{t.anyChange(b)}
	for len(changes) < 3 && t.rng.IntN(4) == 0 {
		changes = append(changes, t.anyChange(b))
	}
	t.saveOn(b, changes...)
}

func (t *thread) anyChange(b board) Change {
	path, other := b.pair(t.rng)
	c := t.smallWrite(path)
	switch n := t.rng.IntN(100); {
	case n < 30:
	case n < 40:
		c.IfAbsent = true
	case n < 48:
		c.If = t.stat(Op{Board: b.name}, path).found()
	case n < 58:
		c = Change{Action: Remove, Path: path}
	case n < 63:
		c = Change{Action: Remove, Path: path, If: t.stat(Op{Board: b.name}, path).found()}
	case n < 75:
		c = Change{Action: Rename, Path: path, To: other}
	case n < 82:
		c = Change{Action: RenameFree, Path: path, To: other}
	case n < 96:
		c = Change{Action: Link, Path: path, To: other}
	default:
		c = Change{Action: Check, Path: path, If: t.stat(Op{Board: b.name}, path).found()}
		c.IfAbsent = c.If == nil
	}
	return c
}

// useGuarded works in the directories that have rules.
func (t *thread) useGuarded() {
	switch {
	case !t.Outsider:
		t.lookOrChange(pick(t.rng, []board{protectedBoard, privateBoard}))
	case t.rng.IntN(4) > 0:
		t.look(Op{Board: protectedBoard.name}, protectedBoard)
	case t.rng.IntN(2) == 0:
		t.call(Op{Kind: Trespass, What: "write in /protected"}, func(ctx context.Context, _ *Op) error {
			_, err := t.client.WriteFile(ctx, pick(t.rng, protectedBoard.paths), []byte("trespass"))
			return err
		})
	default:
		t.call(Op{Kind: Trespass, What: "list in /private"}, func(ctx context.Context, _ *Op) error {
			_, _, err := t.client.ReadDir(ctx, privateBoard.name)
			return err
		})
	}
}

// readLeased gives up soon, or a read that needs the servers would keep a device
// that is cut off from asking its cache.
func (t *thread) readLeased() { t.look(Op{Board: leasedBoard.name, Impatient: true}, leasedBoard) }

// readBetweenBursts rests for long enough before each burst to be sealed. Then only
// the term of its lease keeps it from answering, if it is cut off.
func (t *thread) readBetweenBursts() {
	if phase := t.record.now() % burstPeriod; phase > 2500*ms && phase < burstPeriod-2200*ms {
		t.readLeased()
	}
}

func (t *thread) writeLeased() {
	if t.record.now()%burstPeriod < burstLength {
		t.change(leasedBoard)
	}
}

// usePipeline puts some of its writes where they meet leases.
func (t *thread) usePipeline() {
	var drafts []Op
	for range 2 + t.rng.IntN(6) {
		b := pipelineBoard
		if t.record.now()%burstPeriod < burstLength && t.rng.IntN(4) == 0 {
			b = leasedBoard
		}
		drafts = append(drafts, Op{Board: b.name, Changes: []Change{t.smallWrite(pick(t.rng, b.paths))}})
	}
	t.pipeline(drafts)
}

// append adds to a log as the mount does: it rewrites the end, if the version is
// still the one that it read. The second log has several blocks, and is used less.
func (t *thread) append() {
	path, startSize := appendBoard.paths[0], smallSize(t.rng)
	if t.rng.IntN(40) == 0 {
		path, startSize = appendBoard.paths[1], 2<<20
	}
	read, info, old := t.read(Op{Board: appendBoard.name}, path)
	if read.Outcome != OK {
		return
	}
	write := Change{Action: Write, Path: path, If: read.found(), IfAbsent: read.found() == nil}
	if len(old) == 0 || len(old) > startSize+16<<10 {
		write.Size = startSize
		t.saveOn(appendBoard, write)
		return
	}
	added := smallSize(t.rng)
	write.Size = len(old) + added
	rewrite := func(ctx context.Context, c Change) (*client.Content, error) {
		kept, size := int64(len(old)), int64(c.Size)
		return t.client.OpenInfo(info).Rewrite(ctx, path, client.Edit{
			Size: size, Kept: kept, Written: []client.Extent{{Start: kept, End: size}},
			Bytes: bytes.NewReader(extend(old, c.Value, added)),
		})
	}
	t.saveWith(Op{What: "append", Board: appendBoard.name, Changes: []Change{write}}, rewrite, nil)
}

// useLock takes a range of the lock file. Byte i guards the i-th counter.
func (t *thread) useLock() {
	i := t.rng.IntN(len(counterBoard.paths))
	want := Range{uint64(i), uint64(i + 1), true}
	if t.rng.IntN(5) == 0 {
		want = Range{0, uint64(len(counterBoard.paths)), false}
	}
	var lock *client.Lock
	taken := t.call(Op{Kind: Call, What: "lock"}, func(ctx context.Context, _ *Op) error {
		info, err := t.client.Stat(ctx, lockFile)
		if err != nil {
			return err
		}
		lock = t.client.NewLock(lockFile, info.ID, client.RangeLock)
		return lock.TryLock(ctx, client.Range(want))
	})
	if taken.Outcome != OK {
		return
	}
	hold := t.record.begin(Op{Kind: Hold, Device: t.Name, Range: &want, Outcome: OK})
	noteHeld := func() {
		hold.End = t.record.now()
		if lock.Held() {
			t.record.write(hold)
		}
	}
	noteHeld()
	read, _, _ := t.read(Op{Board: counterBoard.name}, counterBoard.paths[i])
	for range t.rng.IntN(6) {
		time.Sleep(20 * ms)
		noteHeld()
	}
	if want.Exclusive && read.found() != nil {
		write := t.smallWrite(counterBoard.paths[i])
		write.Increments = read.found().Value
		t.saveWith(Op{What: "increment", Board: counterBoard.name, Changes: []Change{write}}, t.upload, lock)
	}
	noteHeld()
	t.call(Op{Kind: Call, What: "unlock"}, func(ctx context.Context, _ *Op) error {
		return lock.Unlock(ctx, client.Range(want))
	})
}

// keep writes a file that nobody touches again, or fetches such a file.
func (t *thread) keep() {
	if len(t.kept) > 0 && t.rng.IntN(3) == 0 {
		t.verify(Op{}, pick(t.rng, t.kept))
		return
	}
	path := t.newKeptPath()
	if t.save(Op{Changes: []Change{{Action: Write, Path: path, Size: anySize(t.rng), IfAbsent: true}}}).saved() {
		t.kept = append(t.kept, path)
	}
}

func (t *thread) joinCrowd() {
	if t.rng.IntN(2000) == 0 {
		t.list(Op{}, crowdDir, nil)
	}
	t.save(Op{Changes: []Change{{Action: Write, Path: t.newKeptPath(), Size: smallSize(t.rng), IfAbsent: true}}})
}

func (t *thread) usePast() {
	b := pick(t.rng, registerBoards)
	t.mu.Lock()
	epochs := t.epochs
	t.mu.Unlock()
	if len(epochs) > 0 && t.rng.IntN(3) > 0 {
		t.readAt(b, pick(t.rng, b.paths), pick(t.rng, epochs))
	} else {
		t.log(b, pick(t.rng, b.paths), 8)
	}
}

// compareNotes leaves the device's note in a folder, and compares another from there.
func (t *thread) compareNotes() {
	dir := filepath.Join(t.job.Dir, "notes")
	t.call(Op{Kind: Call, What: "compare"}, func(ctx context.Context, _ *Op) error {
		note, err := t.client.Note(ctx)
		if err != nil {
			return err
		}
		name := filepath.Join(dir, t.Name)
		check(os.WriteFile(name+".new", []byte(note), 0o644))
		check(os.Rename(name+".new", name+".note"))
		theirs := must(os.ReadFile(pick(t.rng, must(filepath.Glob(dir+"/*.note")))))
		verdict, err := t.client.Compare(ctx, string(theirs))
		if err == nil && verdict == client.Forked {
			err = errors.Join(client.ErrTampering, errors.New("the verdict is forked"))
		}
		return err
	})
}

// flood is an enrolled user who asks for all that the limits allow. It is not judged.
func (t *thread) flood() {
	dir := fmt.Sprintf("%s/%d", floodDir, t.rng.IntN(8))
	changes := []client.Change{client.EnsureDir(dir, client.Attr{})}
	for len(changes) < client.MaxChanges {
		name := fmt.Sprintf("%s/%d%s", dir, rand.IntN(5000), strings.Repeat("x", 100))
		changes = append(changes, client.Write(name, nil, client.Attr{}))
	}
	t.client.Apply(t.stopping, changes...)
}
