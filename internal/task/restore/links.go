package restore

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/task"
)

// A diff does not show which names are one file. So among the names that it passes over, a restore
// picks one present file for each of the view's, and makes anew those that belong to another.

// A keptName is one that stays as it is, and to which its file's other names are linked.
type keptName struct {
	path string
	id   uint64
	dir  format.Path
}

func (p *plan) addLinks(ctx context.Context) error {
	if differ, err := p.linksDiffer(ctx); !differ {
		return err
	}
	names, err := p.linkedAndAlike(ctx, path.Clean(p.name))
	if err != nil {
		return err
	}
	inside := map[uint64]int{}       // how many names of a present file are among those
	standsFor := map[uint64]uint64{} // the view's file, by the present one
	for _, s := range names {
		if inside[s.before.ID]++; s.before.ID == s.after.ID {
			standsFor[s.before.ID] = s.after.ID
			p.kept[p.fileIn(s.before.Dir, s.after.ID)] = keptName{s.path, s.before.ID, s.before.Dir}
		}
	}
	for _, s := range names {
		_, hasFile := p.kept[p.fileIn(s.before.Dir, s.after.ID)]
		switch file := standsFor[s.before.ID]; {
		case file == s.after.ID && hasFile:
		case file == s.after.ID, file == 0 && !hasFile && (!s.after.IsLinked() || inside[s.before.ID] == s.before.Links):
			standsFor[s.before.ID] = s.after.ID
			p.kept[p.fileIn(s.before.Dir, s.after.ID)] = keptName{s.path, s.before.ID, s.before.Dir}
		default:
			if _, err := p.add(ctx, s); err != nil {
				return err
			}
		}
	}
	return nil
}

// A linkedFile is the names of one of the view's files that are now under one rule. No link can be made across rules.
type linkedFile struct {
	id   uint64
	rule format.RuleID
}

func (p *plan) fileIn(dir format.Path, id uint64) linkedFile {
	return linkedFile{id, p.client.Device().KnownPolicy().Rule(dir).ID}
}

var errEnough = errors.New("the rest of the diff is not needed")

// linksDiffer reports whether any entry that differs at all has, or may hold, a further name. Only then are the links listed.
func (p *plan) linksDiffer(ctx context.Context) (bool, error) {
	differ := false
	err := p.now.Diff(ctx, p.view, p.name, true, func(d task.Difference) error {
		p.progress(0)
		hasLinks := slices.ContainsFunc([]*plain.Entry{d.Before, d.After}, func(i *plain.Entry) bool { return i != nil && (i.IsLinked() || i.HoldsLinks) })
		isEntered := d.Before != nil && d.After != nil && d.Before.IsDir() && d.After.IsDir()
		isTop := d.Path == path.Clean(p.name) && d.Path != "/" // the root has no entry to count its links
		if isTop && !(hasLinks && isEntered) {
			return errEnough
		}
		if differ = hasLinks && !isEntered; differ {
			return errEnough
		}
		return nil
	})
	if err == errEnough {
		err = nil
	}
	return differ, err
}

// linkedAndAlike returns a step for each name below a directory that is alike in both states, and linked in either.
func (p *plan) linkedAndAlike(ctx context.Context, dir string) (steps []step, _ error) {
	present, err := p.now.ReadDir(ctx, dir)
	var old []plain.Entry
	if err == nil {
		old, err = p.view.ReadDir(ctx, dir)
	}
	if p.progress(0); err != nil {
		return nil, fault.UnlessBarred(err) // the diff reports it, if anything there differs
	}
	for _, before := range present {
		i, wasThere := slices.BinarySearchFunc(old, before.Name, func(i plain.Entry, name string) int { return strings.Compare(i.Name, name) })
		if !wasThere || old[i].Tag != before.Tag {
			continue
		}
		switch name, after := path.Join(dir, before.Name), old[i]; {
		case before.IsDir() && after.IsDir() && (before.HoldsLinks || after.HoldsLinks):
			below, err := p.linkedAndAlike(ctx, name)
			if err != nil {
				return nil, err
			}
			steps = append(steps, below...)
		case (before.IsLinked() || after.IsLinked()) && plain.Alike(&before, &after):
			steps = append(steps, step{path: name, from: name, before: &before, after: &after, isUnrelated: true})
		}
	}
	return steps, nil
}
