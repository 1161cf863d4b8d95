package serve

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/backup"
	"forkguard.dev/forkguard/internal/server/node"
	"forkguard.dev/forkguard/internal/server/rebuild"
)

// A Rebuild is what an operator asks for.
type Rebuild struct {
	// Left names the nodes that are left, each by its number or as KEY@HOST:PORT.
	Left []string
	// From, unless nil, is the node whose history is kept even if another's has more.
	From *format.NodeID
	// Backup, unless empty, is the folder whose history is kept. It is restored onto this node, which must be stopped.
	Backup string
	// Apply has the plan carried out, and not only shown.
	Apply bool

	// Show is given what was found, and the plan if one could be made, before any node is changed.
	Show     func(*rebuild.Survey) error
	Progress func(bytes int64)
}

// Rebuild makes a new cluster. The summary is that of the restore, if there is one.
func (c *Config) Rebuild(ctx context.Context, r Rebuild) (backup.Summary, error) {
	t, err := c.task(r.Backup, r.Progress)
	if err != nil {
		return backup.Summary{}, err
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	if r.Backup != "" {
		return t.rebuildFromBackup(ctx, r)
	}
	return backup.Summary{}, t.rebuildFromSurvivors(ctx, r)
}

// restartPatience gives nodes time to restart, if a rebuild has just been cut short.
const restartPatience = 5 * time.Second

func (t *task) rebuildFromSurvivors(ctx context.Context, r Rebuild) error {
	mayRetry, err := t.trySurvivors(ctx, r)
	for end := time.Now().Add(restartPatience); mayRetry && time.Now().Before(end) && ctx.Err() == nil; {
		time.Sleep(time.Second)
		mayRetry, err = t.trySurvivors(ctx, r)
	}
	return err
}

// trySurvivors also reports whether a node has failed before anything was shown or changed.
func (t *task) trySurvivors(ctx context.Context, r Rebuild) (mayRetry bool, err error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	endpoint := wire.NewEndpoint(t.Key, nil)
	known := t.folder.Nodes()
	named, err := findNamed(ctx, endpoint, r.Left, known)
	if err != nil {
		return false, err
	}
	survey, err := rebuild.Visit(ctx, endpoint, named, known)
	if err != nil {
		return isNodeError(err), err
	}
	planErr := survey.PlanFromSurvivors(r.From)
	if planErr == nil && r.Apply { // Only now are the nodes disturbed. They may have gone on meanwhile.
		if err := survey.Freeze(); err != nil {
			return true, err
		}
		planErr = survey.PlanFromSurvivors(r.From)
	}
	if isNodeError(planErr) {
		return true, planErr
	}
	if err := errors.Join(r.Show(survey), planErr); err != nil || !r.Apply {
		return false, err
	}
	return false, survey.Apply()
}

func isNodeError(err error) bool {
	_, is := errors.AsType[*rebuild.NodeError](err)
	return is
}

var errOnlyShown = errors.New("the plan was only to be shown")

func (t *task) rebuildFromBackup(ctx context.Context, r Rebuild) (backup.Summary, error) {
	var survey *rebuild.Survey
	t.Restoring = func(b backup.Contents) (seeding backup.Seeding, err error) {
		survey, err = t.planFromBackup(ctx, r.Left, t.folder.Restored(b))
		if err != nil {
			return seeding, err
		}
		if err := r.Show(survey); err != nil {
			return seeding, err
		}
		if !r.Apply {
			return seeding, errOnlyShown
		}
		return t.seeding(survey.Plan), nil
	}
	summary, err := t.Restore(ctx, t.data)
	if errors.Is(err, errOnlyShown) {
		return summary, nil
	}
	if err != nil {
		return summary, err
	}
	err = survey.Freeze()
	if err == nil {
		err = survey.Apply()
	}
	if err != nil {
		err = fmt.Errorf("%w; this node is restored, so start it, and leave out --backup", err)
	}
	return summary, err
}

func (t *task) planFromBackup(ctx context.Context, left []string, restored rebuild.Report) (*rebuild.Survey, error) {
	endpoint := wire.NewEndpoint(t.Key, nil)
	known := rebuild.PlanAlone(restored).Nodes
	named, err := findNamed(ctx, endpoint, left, known)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(named, func(n format.Node) bool { return n.Key == t.Key.Public() })
	if i < 0 {
		return nil, errors.New("the backup is restored onto this node, so name it too")
	}
	self := named[i]
	survey, err := rebuild.Visit(ctx, endpoint, slices.Delete(named, i, i+1), slices.Concat(known, restored.Known), self.ID)
	if err != nil {
		return nil, err
	}
	return survey, survey.PlanFromBackup(self, restored)
}

// findNamed returns the nodes that the operator has named. One that was added while this node was away is asked for its number.
func findNamed(ctx context.Context, e *wire.Endpoint, names []string, known []format.Node) (named []format.Node, err error) {
	for _, name := range names {
		n, err := findOne(ctx, e, name, known)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(named, func(m format.Node) bool { return m.Key == n.Key }) {
			return nil, fmt.Errorf("node %d is named twice", n.ID)
		}
		named = append(named, n)
	}
	return named, nil
}

func findOne(ctx context.Context, e *wire.Endpoint, name string, known []format.Node) (format.Node, error) {
	if id, err := strconv.ParseUint(name, 10, 32); err == nil {
		if id >= uint64(len(known)) {
			return format.Node{}, fmt.Errorf("this node knows of no node %d; if that was added while this one was away, name it as KEY@HOST:PORT", id)
		}
		return known[id], nil
	}
	info, err := ParseNode(name)
	if err != nil {
		return format.Node{}, err
	}
	hasKey := func(n format.Node) bool { return n.Key == info.Key }
	if !slices.ContainsFunc(known, hasKey) {
		for _, site := range rebuild.Answering(ctx, e, []format.Node{{Key: info.Key, Addr: info.Addr}}) {
			known = site.Known
		}
	}
	i := slices.IndexFunc(known, hasKey)
	if i < 0 {
		return format.Node{}, fmt.Errorf("%s is not known here, and does not answer", name)
	}
	n := known[i]
	n.Addr = info.Addr
	return n, nil
}

// Rejoin has this node set its ledger and its log aside at its next start, and join the cluster that works.
// It fails if none does, since this node's may then be the history to keep.
func (c *Config) Rejoin(ctx context.Context) error {
	t, err := c.task("", nil)
	if err != nil {
		return err
	}
	if !t.awaitWorkingCluster(ctx) {
		return errors.New("no cluster that works answers this node, so it keeps its ledger and its log: start that cluster, " +
			"and give this node a join line if that has moved; if there is none, run 'forkguard node rebuild'; a node that was removed cannot rejoin")
	}
	return node.Rejoin(t.data)
}

// rejoinPatience gives a cluster time to start, or to elect a leader.
const rejoinPatience = 15 * time.Second

func (t *task) awaitWorkingCluster(ctx context.Context) bool {
	ctx, hangUp := context.WithTimeout(ctx, rejoinPatience)
	defer hangUp()
	endpoint := wire.NewEndpoint(t.Key, nil)
	others := slices.DeleteFunc(withoutRemoved(t.folder.Nodes()), func(n format.Node) bool { return n.Key == t.Key.Public() })
	isReady := func(site *rebuild.Site) bool { return site.Ready }
	for !slices.ContainsFunc(rebuild.Answering(ctx, endpoint, others), isReady) {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(time.Second):
		}
	}
	return true
}
