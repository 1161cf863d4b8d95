package campaign

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/harm"
	"forkguard.dev/forkguard/internal/lab/history"
)

// A trial is the life of one honest cluster: under load, one fault after another.
type trial struct {
	*Options
	*load
	ctx     context.Context
	rand    *rand.Rand
	report  *Report
	cluster *cluster.Cluster
	disks   map[string]*harm.Disk // by where they are mounted
	holders holders
	// down holds the nodes that a fault has stopped. No other may stop.
	down map[int]bool
	// excused means that saves may be refused: the disks are full, or a partition
	// lasts and hides two nodes, which may hold the only copies of a new file's blocks.
	excused bool
	gate    *gate // nil unless the object store is to fail

	isEnlarged bool
}

// runTrial inflicts the faults on a new cluster in dir, and judges the record.
func runTrial(ctx context.Context, o *Options, dir string, seed uint64, nodes int, faults []fault) *Report {
	t := &trial{Options: o, ctx: ctx, rand: rand.New(rand.NewPCG(seed, 1)), report: newReport(), disks: map[string]*harm.Disk{}, down: map[int]bool{}}
	log := new(history.Log)
	err := t.run(dir, log, seed, nodes, faults)
	for _, d := range t.disks {
		err = errors.Join(err, d.Unmount())
	}
	t.report.judge(dir, log, err)
	return t.report
}

func (t *trial) run(dir string, log *history.Log, seed uint64, nodes int, faults []fault) (err error) {
	for n := range nodes {
		if err := t.addDisk(filepath.Join(dir, "nodes", strconv.Itoa(n), "data")); err != nil {
			return err
		}
	}
	store, err := newBucket(t.ctx, t.S3)
	if err != nil {
		return err
	}
	if t.BreakS3 {
		if t.gate, err = newGate(store); err != nil {
			return err
		}
		defer t.gate.Close()
	}
	var c cast
	if t.cluster, c, err = found(t.ctx, cluster.Options{Dir: dir, Nodes: nodes, Zones: zonesFor(nodes), Binary: t.Binary, S3: store}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, dissolve(t.cluster, c)) }()
	c.log = log
	if t.load, err = startLoad(t.ctx, c, "", t.rand); err != nil {
		return err
	}
	defer t.load.close()
	if err := errors.Join(t.enrolExtras(), t.progress(t.ctx)); err != nil {
		return err
	}
	defer t.holders.close()
	if err := t.startHolders(seed); err != nil {
		return err
	}
	for _, f := range faults {
		if err = t.inflict(f); err != nil {
			err = fmt.Errorf("%s: %w", f.name, err)
			t.cluster.Heal(t.ctx) // the record may still be worth judging
			break
		}
	}
	return errors.Join(err, t.finishHolders(), t.finish(t.ctx), t.unexcused())
}

// found starts a cluster, and opens its administrator's client.
func found(ctx context.Context, o cluster.Options) (*cluster.Cluster, cast, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	o.Users, o.Temporary = []string{"admin"}, true
	c, err := cluster.Up(ctx, o)
	if err != nil {
		return nil, cast{}, err
	}
	admin, err := client.Open(ctx, client.Options{Home: c.Home("admin")})
	if err != nil {
		return nil, cast{}, errors.Join(err, c.Down())
	}
	return c, cast{admin: admin, dir: filepath.Join(c.Dir(), "users")}, nil
}

// dissolve stops a cluster, and fails if any of its nodes ever panicked.
func dissolve(c *cluster.Cluster, people cast) error {
	within(time.Second, people.admin.Close)
	err := c.Down()
	for n := range c.Nodes() {
		log, _ := os.ReadFile(c.NodePath(n, "log"))
		if bytes.Contains(log, []byte("\ngoroutine ")) {
			err = errors.Join(err, fmt.Errorf("node %d panicked: see %s", n, c.NodePath(n, "log")))
		}
	}
	return err
}

// errMissed means that a fault found nothing to strike. It is not counted.
var errMissed = errors.New("the fault did not strike")

func (t *trial) inflict(f fault) error {
	start := time.Now()
	err := f.strike(t)
	if err != nil && err != errMissed {
		return err
	}
	if err := errors.Join(t.heal(), t.unexcused()); err != nil {
		return err
	}
	t.excused = false
	t.report.count(t.report.Faults, f.name, err == nil)
	t.Logger.Debug("fault", "cluster", filepath.Base(t.cluster.Dir()), "name", f.name, "struck", err == nil, "took", time.Since(start).Round(time.Millisecond))
	return nil
}

// unexcused fails if any patient call has failed, but for an excused refusal.
func (t *trial) unexcused() error {
	for _, op := range t.failed() {
		if (!t.excused || op.Outcome != history.NotSaved) && !t.gate.excuses(op) {
			return fmt.Errorf("a call failed: %v", op)
		}
	}
	return nil
}

// heal ends every fault, and demands that all nodes and clients get back to work.
func (t *trial) heal() error {
	pids := t.cluster.Pids()
	for _, n := range t.cluster.Members() {
		if pids[n] == 0 && !t.down[n] {
			return fmt.Errorf("node %d stopped by itself: see %s", n, t.cluster.NodePath(n, "log"))
		}
	}
	clear(t.down)
	if err := t.cluster.Heal(t.ctx); err != nil {
		return err
	}
	if err := within(time.Minute, t.cluster.Wait); err != nil {
		return err
	}
	return t.progress(t.ctx)
}

// do inflicts one of cluster.Faults on some nodes.
func (t *trial) do(op string, nodes ...int) error {
	for _, n := range nodes {
		if t.cluster.Pids()[n] == 0 {
			return fmt.Errorf("node %d is not running: see %s", n, t.cluster.NodePath(n, "log"))
		}
		if _, err := t.cluster.Fault(t.ctx, op, strconv.Itoa(n)); err != nil {
			return err
		}
		t.down[n] = op == "kill"
	}
	return nil
}

// linger waits for a random time up to a limit.
func (t *trial) linger(limit time.Duration) { sleep(t.ctx, time.Duration(t.rand.Int64N(int64(limit)))) }

// voters returns the nodes that say they vote: the leader first, and the rest
// in random order.
func (t *trial) voters() (voters []int) {
	leader := -1
	for _, s := range within(2*time.Second, t.admin.Nodes) {
		if s.Up && s.Leader {
			leader = int(s.ID)
		}
		if s.Up && s.Voter {
			voters = append(voters, int(s.ID))
		}
	}
	t.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	if i := slices.Index(voters, leader); i > 0 {
		voters[0], voters[i] = leader, voters[0]
	}
	return voters
}

// allVoters waits until as many nodes vote as should.
func (t *trial) allVoters() (voters []int, err error) {
	want := min(len(t.cluster.Members()), 5)
	err = await(t.ctx, fmt.Sprint(want, " voters"), func() bool {
		voters = t.voters()
		return len(voters) == want
	})
	return voters, err
}

// large reports whether there are so many learners that they need thinking of.
func (t *trial) large() bool { return t.Nodes > 7 }

// target returns the leader half of the time, and otherwise any node. In a large
// cluster it favours the other voters too, as they relay the log.
func (t *trial) target() int {
	members, voters := t.cluster.Members(), t.voters()
	if t.rand.IntN(2) == 0 && len(voters) > 0 {
		return voters[0]
	}
	if t.large() && t.rand.IntN(2) == 0 && len(voters) > 1 {
		return voters[1]
	}
	return members[t.rand.IntN(len(members))]
}

func (t *trial) except(nodes ...int) []int {
	return slices.DeleteFunc(t.cluster.Members(), func(n int) bool { return slices.Contains(nodes, n) })
}

// metric returns one of a node's figures, as an operator would see it, or -1.
func (t *trial) metric(n int, name string) float64 {
	addr, _ := os.ReadFile(t.cluster.NodePath(n, "pprof"))
	web := http.Client{Timeout: 2 * time.Second}
	resp, err := web.Get("http://" + strings.TrimSpace(string(addr)) + "/metrics")
	if err != nil {
		return -1
	}
	defer resp.Body.Close()
	page, _ := io.ReadAll(resp.Body)
	_, line, _ := strings.Cut(string(page), "\nforkguard_node_"+name+" ")
	line, _, _ = strings.Cut(line, "\n")
	value, err := strconv.ParseFloat(line, 64)
	if err != nil {
		return -1
	}
	return value
}
