//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
)

// patience is how long a call waits, as in the fault campaign.
const (
	patience        = 90 * time.Second
	hostilePatience = 3 * time.Second
)

// A session makes one device's calls, and records them.
type session struct {
	hasAlarm bool // as a sync has said

	Device
	job      *Job
	record   *recorder
	client   *client.Client
	stopping context.Context

	mu     sync.Mutex
	epochs []uint64 // of its saves
	kept   []string // the files that it has written once
}

// outcomes are tried in order, so that nothing milder hides tampering.
var outcomes = []struct {
	err     error
	outcome Outcome
}{
	{client.ErrTampering, Tampering}, {client.ErrMayApply, MayApply}, {client.ErrNotSaved, NotSaved},
	{client.ErrNoAnswer, NoAnswer}, {client.ErrNotExist, NotFound}, {client.ErrExist, Exists},
	{client.ErrConflict, Conflict}, {client.ErrPermission, Denied}, {client.ErrLocked, Locked},
	{client.ErrLockLost, LockLost}, {client.ErrExpired, Expired}, {client.ErrNoSpace, NoSpace},
}

func outcomeOf(err error) Outcome {
	if err == nil {
		return OK
	}
	for _, o := range outcomes {
		if errors.Is(err, o.err) {
			return o.outcome
		}
	}
	return Failed
}

func (s *session) contextFor(op *Op) (context.Context, context.CancelFunc) {
	limit := patience
	switch {
	case s.job.Role == Witness:
		limit = hostilePatience
	case op.Impatient && op.Kind == Update:
		limit = rand.N(10 * time.Millisecond)
	case op.Impatient:
		limit = 200 * time.Millisecond
	}
	return context.WithTimeout(context.Background(), limit)
}

// call records what f does.
func (s *session) call(draft Op, f func(context.Context, *Op) error) *Op {
	draft.Device = s.Name
	op := s.record.begin(draft)
	ctx, cancel := s.contextFor(op)
	defer cancel()
	err := f(ctx, op)
	s.record.finish(op, outcomeOf(err), err)
	return op
}

// beginUpdate gives each write its value, and records the update before it is sent.
func (s *session) beginUpdate(draft Op) *Op {
	draft.Kind, draft.Device = Update, s.Name
	op := s.record.begin(draft)
	for i := range op.Changes {
		if op.Changes[i].Action == Write {
			op.Changes[i].Value = op.ID + uint64(i)
		}
	}
	s.record.write(op)
	return op
}

func (s *session) finishUpdate(op *Op, saved client.Saved, err error) {
	if err == nil {
		op.Epoch, op.Place, op.Version = saved.Epoch, saved.Place, saved.Version(0)
		s.mu.Lock()
		s.epochs = append(s.epochs, saved.Epoch)
		s.mu.Unlock()
	}
	s.record.finish(op, outcomeOf(err), err)
}

// An uploader makes the contents for a write.
type uploader func(context.Context, Change) (*client.Content, error)

func (s *session) upload(ctx context.Context, c Change) (*client.Content, error) {
	return s.client.Upload(ctx, c.Path, bytes.NewReader(extend(nil, c.Value, c.Size)))
}

func (s *session) save(draft Op) *Op { return s.saveWith(draft, s.upload, nil) }

func (s *session) saveWith(draft Op, upload uploader, fence client.Fence) *Op {
	op := s.beginUpdate(draft)
	ctx, cancel := s.contextFor(op)
	defer cancel()
	var saved client.Saved
	changes, err := translate(ctx, op.Changes, upload)
	if err == nil {
		if fence != nil {
			changes[0] = changes[0].Under(fence)
		}
		saved, err = s.client.Apply(ctx, changes...)
	}
	s.finishUpdate(op, saved, err)
	return op
}

// pipeline submits all the updates before it waits for any.
func (s *session) pipeline(drafts []Op) {
	ctx, cancel := s.contextFor(&Op{})
	defer cancel()
	var ops []*Op
	var pending []*client.Pending
	for _, draft := range drafts {
		if len(ops) > 0 {
			draft.Follows = ops[len(ops)-1].ID
		}
		op := s.beginUpdate(draft)
		var p *client.Pending
		changes, err := translate(ctx, op.Changes, s.upload)
		if err == nil {
			p, err = s.client.Submit(ctx, changes...)
		}
		if err != nil {
			s.finishUpdate(op, client.Saved{}, err)
			break
		}
		ops = append(ops, op)
		pending = append(pending, p)
	}
	for i, p := range pending {
		saved, err := p.Wait(ctx)
		s.finishUpdate(ops[i], saved, err)
	}
}

func translate(ctx context.Context, changes []Change, upload uploader) (all []client.Change, err error) {
	for _, c := range changes {
		var change client.Change
		switch c.Action {
		case Write:
			content, err := upload(ctx, c)
			if err != nil {
				return nil, err
			}
			change = client.Write(c.Path, content, client.Attr{ModTime: new(timeOfValue(c.Value))})
		case Remove:
			change = client.Remove(c.Path)
		case Rename:
			change = client.Rename(c.Path, c.To)
		case RenameFree:
			change = client.RenameNoReplace(c.Path, c.To)
		case Link:
			change = client.Link(c.Path, c.To)
		case Check:
			change = client.Check(c.Path)
		}
		if c.IfAbsent {
			change = change.IfAbsent()
		}
		if c.If != nil {
			change = change.IfVersion(c.If.Version)
		}
		all = append(all, change)
	}
	return all, nil
}

// see notes what a read found at a path. Finding nothing is an answer like any other.
func (op *Op) see(path string, found Entry, err error) error {
	switch outcomeOf(err) {
	case OK:
		op.Seen = append(op.Seen, found)
	case NotFound:
		op.Seen = append(op.Seen, Entry{Path: path})
	default:
		return err
	}
	return nil
}

// found returns the entry that a read of one path found, or nil.
func (op *Op) found() *Entry {
	if op.Outcome != OK || op.Seen[0].Value == 0 {
		return nil
	}
	return &op.Seen[0]
}

func (s *session) stat(draft Op, path string) *Op {
	draft.Kind, draft.What = Read, "stat"
	return s.call(draft, func(ctx context.Context, op *Op) error {
		info, err := s.client.Stat(ctx, path)
		return op.see(path, entryOfInfo(path, info), err)
	})
}

func (s *session) read(draft Op, path string) (op *Op, info client.Info, data []byte) {
	draft.Kind = Read
	op = s.call(draft, func(ctx context.Context, op *Op) (err error) {
		data, info, err = s.client.ReadFile(ctx, path)
		return op.see(path, entryOfFile(path, info, data), err)
	})
	return op, info, data
}

// verify reads a file with every block taken from the servers.
func (s *session) verify(draft Op, path string) *Op {
	draft.Kind, draft.What = Read, "verify"
	return s.call(draft, func(ctx context.Context, op *Op) error {
		file, err := s.client.OpenFile(ctx, path)
		if err != nil {
			return op.see(path, Entry{}, err)
		}
		var data bytes.Buffer
		if err := file.Verify(ctx, &data); err != nil {
			return err
		}
		return op.see(path, entryOfFile(path, file.Info(), data.Bytes()), nil)
	})
}

// list records all that dir holds, and which of the expected paths in it are missing.
func (s *session) list(draft Op, dir string, expected []string) *Op {
	draft.Kind, draft.What = Read, "list "+dir
	return s.call(draft, func(ctx context.Context, op *Op) error {
		_, infos, err := s.client.ReadDir(ctx, dir)
		if err != nil {
			return err
		}
		for _, info := range infos {
			op.Seen = append(op.Seen, entryOfInfo(path.Join(dir, info.Name), info))
		}
		for _, p := range expected {
			if path.Dir(p) == dir && !slices.ContainsFunc(op.Seen, func(e Entry) bool { return e.Path == p }) {
				op.Seen = append(op.Seen, Entry{Path: p})
			}
		}
		return nil
	})
}

func (s *session) readAt(b board, path string, epoch uint64) {
	s.call(Op{Kind: ReadAt, Board: b.name, Epoch: epoch}, func(ctx context.Context, op *Op) error {
		view, err := s.client.ViewAt(ctx, epoch)
		if err != nil {
			return err
		}
		data, info, err := view.ReadFile(ctx, path)
		return op.see(path, entryOfFile(path, info, data), err)
	})
}

// log records up to limit of the newest versions of a path.
func (s *session) log(b board, path string, limit int) {
	s.call(Op{Kind: Log, Board: b.name}, func(ctx context.Context, op *Op) error {
		return s.client.Log(path).Each(ctx, func(v client.Version) bool {
			if v.Info == nil {
				return false
			}
			e := entryOfInfo(path, *v.Info)
			if v.Action != "" { // otherwise it is older than the horizon
				e.Epoch = v.Epoch
			}
			op.Seen = append(op.Seen, e)
			return len(op.Seen) < limit
		})
	})
}
