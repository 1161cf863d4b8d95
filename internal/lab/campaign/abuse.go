package campaign

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/abuse"
)

// mostGrowth is how much any node's resident memory may grow under all the attacks at once.
const mostGrowth = 2 << 30

// hostileUser has a new user make every attack at once, until it has been revoked.
func (t *trial) hostileUser() error {
	ctx, cancel := context.WithTimeout(t.ctx, patience)
	defer cancel()
	name := fmt.Sprint("hostile", unique())
	if err := t.enrol(ctx, []string{name}, nil); err != nil {
		return err
	}
	user, err := abuse.NewUser(ctx, t.home(name))
	if err != nil {
		return err
	}
	defer user.Close()
	return t.besiege(user.Attacks(), name, func(ctx context.Context) error { return t.admin.Revoke(ctx, name) })
}

// stranger attacks with keys that nobody has enrolled, while a newcomer joins.
func (t *trial) stranger() error {
	name := fmt.Sprint("newcomer", unique())
	if err := within(patience, func(ctx context.Context) error { return t.enrol(ctx, []string{name}, nil) }); err != nil {
		return err
	}
	return t.besiege(abuse.StrangerAttacks, name, func(ctx context.Context) error {
		a, err := t.open(ctx, name, client.Options{})
		if err != nil {
			return err
		}
		_, err = a.Stat(ctx, workDir)
		return errors.Join(err, a.Close(ctx))
	})
}

// besiege demands progress, and that a task succeeds, while attacks strike a node
// that the invitation of a user names. Then it kills that node, which must start again.
func (t *trial) besiege(attacks []abuse.Attack, user string, task func(context.Context) error) error {
	settings, err := home.Dir(t.home(user)).Settings()
	if err != nil {
		return err
	}
	_, nodes := settings.Pinned()
	nodes = slices.DeleteFunc(nodes, func(n format.Node) bool { return t.cluster.Pids()[n.ID] == 0 })
	if len(nodes) == 0 {
		return errMissed
	}
	node := nodes[t.rand.IntN(len(nodes))]

	ctx, stop := context.WithCancel(t.ctx)
	var running sync.WaitGroup
	var memoryErr error
	running.Go(func() { memoryErr = t.watchMemory(ctx) })
	for _, a := range attacks {
		running.Go(func() { a.Repeat(ctx, node) })
	}
	sleep(t.ctx, 3*time.Second)
	err = errors.Join(t.progress(t.ctx), within(patience, task), t.progress(t.ctx))
	stop()
	running.Wait()
	return errors.Join(err, memoryErr, t.do("kill", int(node.ID)))
}

// watchMemory fails if a node grows by more than mostGrowth before ctx ends.
func (t *trial) watchMemory(ctx context.Context) error {
	pids := t.cluster.Pids()
	before := make([]int, len(pids))
	for n, pid := range pids {
		before[n] = resident(pid)
	}
	most := 0
	for sleep(ctx, 50*time.Millisecond) {
		for n, pid := range pids {
			most = max(most, resident(pid)-before[n])
		}
	}
	t.Logger.Debug("under attack", "most MB that a node grew by", most>>20)
	if most > mostGrowth {
		return fmt.Errorf("a node's memory grew by %d MB", most>>20)
	}
	return nil
}

// resident returns the bytes of a process that are in memory, or 0 if that is not known.
func resident(pid int) int {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	fields := strings.Fields(string(text))
	if len(fields) < 2 {
		return 0
	}
	pages, _ := strconv.Atoi(fields[1])
	return pages * os.Getpagesize()
}
