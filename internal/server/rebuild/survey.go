package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/raftlog"
)

// A Survey is what the nodes that are left have, and what is to be made of that.
type Survey struct {
	Sites []*Site // the nodes that were named
	// Source has the ledger that is kept. It is nil if that is a backup's.
	Source *Site
	// Tail are the entries that follow that ledger, from the log of TailFrom.
	Tail     [][]byte
	TailFrom format.NodeID
	Plan     Plan

	unnamed []*Site // members that answer all the same
}

// Visit asks the named nodes what they have, and fails unless all answer and none is in a working cluster.
// It also looks for the other nodes that known or any of them lists, leaving out those in absent.
// The connections last until ctx ends.
func Visit(ctx context.Context, e *wire.Endpoint, named, known []format.Node, absent ...format.NodeID) (*Survey, error) {
	s := new(Survey)
	sites, errs := visitAll(ctx, e, named)
	for i, err := range errs {
		if err != nil {
			return nil, &NodeError{fmt.Errorf("node %d does not answer at %s; every node that you name must run, "+
				"and know the node on which you run this, so choose the one with the lowest number: %w", named[i].ID, named[i].Addr, err)}
		}
		known = slices.Concat(known, sites[i].Known)
	}
	s.Sites = sites
	var others []format.Node
	for _, n := range known {
		isNamed := slices.ContainsFunc(named, func(m format.Node) bool { return m.Key == n.Key })
		if !isNamed && n.State != format.NodeRemoved && !slices.Contains(absent, n.ID) && !slices.Contains(others, n) {
			others = append(others, n)
		}
	}
	s.unnamed = Answering(ctx, e, others)
	for _, site := range slices.Concat(s.Sites, s.unnamed) {
		if site.Ready {
			return nil, fmt.Errorf("node %d is in a cluster that works, which needs no rebuild; to give that cluster up, stop its nodes first", site.Node.ID)
		}
	}
	return s, nil
}

// Answering returns those of the nodes that give a report.
func Answering(ctx context.Context, e *wire.Endpoint, nodes []format.Node) (answering []*Site) {
	sites, errs := visitAll(ctx, e, nodes)
	for i, err := range errs {
		if err == nil {
			answering = append(answering, sites[i])
		}
	}
	return answering
}

func visitAll(ctx context.Context, e *wire.Endpoint, nodes []format.Node) ([]*Site, []error) {
	sites := make([]*Site, len(nodes))
	errs := make([]error, len(nodes))
	var visits sync.WaitGroup
	for i, n := range nodes {
		visits.Go(func() { sites[i], errs[i] = visit(ctx, e, n) })
	}
	visits.Wait()
	return sites, errs
}

// Freeze stops the logs of the named nodes, so that nothing is saved which a plan would miss.
// A node that is given no plan goes on as before when its connection ends.
func (s *Survey) Freeze() error {
	for _, site := range s.Sites {
		if err := site.freeze(); err != nil {
			return err
		}
	}
	return nil
}

// PlanFromSurvivors keeps the history of the node from, or if that is nil, the one that holds all the others.
func (s *Survey) PlanFromSurvivors(from *format.NodeID) error {
	s.Plan = Plan{}
	s.Source = slices.MaxFunc(s.Sites, compareProgress)
	if from != nil {
		i := slices.IndexFunc(s.Sites, func(site *Site) bool { return site.Node.ID == *from })
		if i < 0 {
			return fmt.Errorf("node %d is not among those that you have named", *from)
		}
		s.Source = s.Sites[i]
	}
	for _, site := range s.Sites {
		if err := s.judge(site); err != nil {
			return err
		}
		switch source := s.Source.Node.ID; {
		case from != nil:
		case s.Source.Partial:
			return fmt.Errorf("node %d has the longest history, but stopped while it was catching up, so no log can be added to that: choose with --from", source)
		case site.Fate == SetAside:
			return fmt.Errorf("the histories of nodes %d and %d have parted, and only one can go on: choose with --from", source, site.Node.ID)
		case site.LastWorking.Replaces(s.Source.Cluster.ID):
			return fmt.Errorf("node %d has the longest history, but a restore or a rebuild has left it behind: choose with --from", source)
		}
	}
	if err := s.findTail(); err != nil {
		return err
	}
	if s.Source.Head.Size <= 1 && len(s.Tail) == 0 {
		return errors.New("none of these nodes has any history: mount their disks, or give --backup")
	}
	for _, site := range s.unnamed {
		if !s.Source.Cluster.Replaces(site.Cluster.ID) {
			return fmt.Errorf("node %d runs, and may have what the others lack: name it too, or stop it", site.Node.ID)
		}
	}
	return s.makePlan(s.Source.Node, s.Source.Report)
}

// compareProgress orders nodes by their ledgers. Of two that are alike, that of the later cluster has the log that counts.
func compareProgress(a, b *Site) int {
	switch {
	case a.Head.Size != b.Head.Size:
		return cmp.Compare(a.Head.Size, b.Head.Size)
	case a.Partial && !b.Partial:
		return -1
	case b.Partial && !a.Partial:
		return 1
	case a.Cluster.Replaces(b.Cluster.ID):
		return 1
	case b.Cluster.Replaces(a.Cluster.ID):
		return -1
	}
	return cmp.Compare(a.Index, b.Index)
}

func (s *Survey) judge(site *Site) error {
	held, err := s.Source.holds(site.Head)
	sameEntry := site.Cluster.ID == s.Source.Cluster.ID && site.Index == s.Source.Index && !site.Partial && !s.Source.Partial
	switch {
	case !held:
		site.Fate = SetAside
	case site == s.Source || sameEntry && site.Head == s.Source.Head:
		site.Fate = Kept
	default:
		site.Fate = Behind
	}
	return err
}

// findTail looks for the best log that goes on from the source's ledger. Indexes mean nothing in another cluster.
func (s *Survey) findTail() error {
	var best raftlog.Tail
	for _, site := range s.Sites {
		if s.Source.Partial || site.Fate == SetAside || site.Cluster.ID != s.Source.Cluster.ID {
			continue
		}
		tail, err := site.tail(s.Source.Index, s.Source.Term)
		if err != nil {
			return err
		}
		site.AheadInVain = tail.Unreachable
		if tail.Outranks(best) {
			best = tail
			s.TailFrom = site.Node.ID
		}
	}
	s.Tail = best.Entries
	return nil
}

// PlanFromBackup keeps the history that is being restored onto a node which does not run, and sets all others aside.
func (s *Survey) PlanFromBackup(onto format.Node, backup Report) error {
	for _, site := range s.Sites {
		site.Fate = SetAside
	}
	return s.makePlan(onto, backup)
}

// PlanAlone returns the plan that each of a backup's nodes comes to by itself, when it restores that backup.
func PlanAlone(backup Report) Plan {
	cluster := RestoredCluster(backup.Head, backup.LastWorking)
	return Plan{cluster, backup.Head, backup.Policy, backup.Listed, backup.present(), raftlog.FirstVoters(backup.Listed), nil}
}

// present returns the policy's nodes, at the addresses at which the reporting node calls them.
func (r Report) present() []format.Node {
	nodes := slices.Clone(r.Listed)
	for i, n := range r.Known[:min(len(r.Known), len(nodes))] {
		if n.Key == nodes[i].Key {
			nodes[i].Addr = n.Addr
		}
	}
	return nodes
}

func (s *Survey) makePlan(source format.Node, has Report) error {
	nodes := has.present()
	if s.Source != nil && int(source.ID) >= len(nodes) { // it was catching up, and votes until another node has its ledger
		nodes = append(nodes, has.Known[min(len(nodes), len(has.Known)):]...)
	}
	left := []format.Node{source}
	replaced := []Cluster{has.LastWorking}
	for _, site := range s.Sites {
		left = append(left, site.Node)
	}
	for _, site := range slices.Concat(s.Sites, s.unnamed) {
		replaced = append(replaced, site.LastWorking, site.Cluster)
	}
	voters := []format.NodeID{source.ID} // which alone may have the ledger to lead with
	for _, n := range left {
		if int(n.ID) >= len(nodes) || nodes[n.ID].Key != n.Key || nodes[n.ID].State == format.NodeRemoved {
			return fmt.Errorf("node %d is no member in the history that would be kept: stop it, leave it out, and add it again afterwards", n.ID)
		}
		nodes[n.ID].Addr = n.Addr
		if nodes[n.ID].State == format.NodeActive && n.ID != source.ID && len(voters) < raftlog.MaxVoters {
			voters = append(voters, n.ID)
		}
	}
	slices.Sort(voters)
	var leftOut []format.NodeID
	for _, n := range nodes {
		isNamed := slices.ContainsFunc(s.Sites, func(site *Site) bool { return site.Node.ID == n.ID })
		if n.State != format.NodeRemoved && !isNamed && !slices.Contains(voters, n.ID) {
			leftOut = append(leftOut, n.ID)
		}
	}
	cluster := NewCluster(replaced...)
	if cluster.Origin = has.Cluster.Origin; s.Source == nil {
		cluster = cluster.FromBackup()
	}
	s.Plan = Plan{cluster, has.Head, has.Policy, has.Listed, nodes, voters, leftOut}
	return nil
}

// Apply gives the plan to the frozen nodes. The source comes first: if this is cut short, it has
// the whole of what is kept, and a second rebuild finds it there.
func (s *Survey) Apply() error {
	rest := slices.DeleteFunc(slices.Clone(s.Sites), func(site *Site) bool { return site == s.Source })
	if s.Source != nil {
		rest = slices.Insert(rest, 0, s.Source)
	}
	for _, site := range rest {
		if err := site.accept(s.Plan, s.Tail); err != nil {
			return fmt.Errorf("%w; nothing is lost, but not all nodes may have the plan: see that all run, and rebuild again", err)
		}
	}
	return nil
}
