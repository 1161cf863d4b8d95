package campaign

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/history"
	"forkguard.dev/forkguard/internal/lab/hostile"
)

const (
	attacksPerCluster = 25
	// Under attack a call gives up soon, since silence is one of the attacks.
	shortPatience = 1500 * time.Millisecond
)

func (r *run) attacks(ctx context.Context) {
	d := deck[hostile.Attack]{rand: rand.New(rand.NewPCG(r.Seed, 4))}
	for _, a := range hostile.Attacks {
		if r.Only.MatchString(a.Name) {
			d.cards = append(d.cards, a)
		}
		for i := 0; a.Name == "random" && r.Only.MatchString(a.Name) && i < 7; i++ {
			d.cards = append(d.cards, a)
		}
	}
	r.inRounds(ctx, "attacks", r.Attacks, attacksPerCluster, r.report.Attacks, func(_, count int) func(string) *Report {
		hand, seed := d.deal(count), d.rand.Uint64()
		return func(dir string) *Report { return r.siege(ctx, dir, seed, hand) }
	})
}

// siege runs attacks on one hostile cluster, each on victims of its own.
func (r *run) siege(ctx context.Context, dir string, seed uint64, attacks []hostile.Attack) *Report {
	report, dice := newReport(), rand.New(rand.NewPCG(seed, 5))
	servers, c, err := found(ctx, cluster.Options{Dir: dir, Binary: r.Binary, Hostile: true})
	if err != nil {
		report.Failures = append(report.Failures, fmt.Sprintf("%s: %v", dir, err))
		return report
	}
	for i := 0; i < len(attacks) && ctx.Err() == nil; i++ {
		c.log = new(history.Log)
		e := &episode{cast: c, name: fmt.Sprint("e", i), attack: attacks[i], adversary: servers.Adversary(), rand: dice, recovers: i%3 == 2}
		err := e.play(ctx)
		e.judge(report, filepath.Join(dir, e.name+"-"+e.attack.Name+".jsonl"), err)
		r.Logger.Debug("attack", "cluster", filepath.Base(dir), "name", e.attack.Name, "strikes", e.told.Strikes, "detail", e.told.Detail)
	}
	if err := dissolve(servers, c); err != nil {
		report.Failures = append(report.Failures, fmt.Sprintf("%s: %v", dir, err))
	}
	if len(report.Failures) == 0 {
		os.RemoveAll(dir)
	}
	return report
}

// An episode is one attack on four busy devices. The first two are one user's,
// and the last always stays with the honest cluster.
type episode struct {
	cast
	name      string
	attack    hostile.Attack
	adversary hostile.Remote
	rand      *rand.Rand
	recovers  bool // it ends with the procedure for an alarm

	devices []string
	folders []string
	actors  []*actor
	told    hostile.Report // the adversary's own account

	began, ended int64 // the attack
}

func (e *episode) play(ctx context.Context) error {
	defer func() {
		for _, a := range e.actors {
			within(0, a.Close)
		}
	}()
	if err := within(patience, e.setUp); err != nil {
		return err
	}
	strike := e.strike
	if e.attack.Shows == hostile.SpotChecked {
		strike = e.strikeAll
	}
	var err error
	if e.attack.OnHolds() {
		err = e.contestUnderLoad(ctx)
	} else {
		err = e.underLoad(ctx, strike)
	}
	if e.rand.IntN(3) == 0 {
		err = errors.Join(err, e.restart(ctx, e.rand.IntN(3)))
	}
	// If the notes come first they raise most alarms. If not, the return to the
	// honest cluster has to.
	if e.rand.IntN(2) == 0 {
		e.compareAll()
	}
	err = errors.Join(err, e.underLoad(ctx, func(ctx context.Context) error {
		err := e.adversary.Stop(ctx)
		e.ended = now()
		return errors.Join(err, e.hear(ctx))
	}))
	if e.compareAll(); e.recovers && err == nil {
		return within(patience, e.recoverAll)
	}
	return err
}

func (e *episode) setUp(ctx context.Context) error {
	e.devices = numbered(e.name+"d", 4)
	e.folders = []string{"/" + e.name + "/work", "/" + e.name + "/keys/work"}
	accomplices := numbered(e.name+"accomplice", 2) // the adversary takes the newest users
	if err := e.enrol(ctx, slices.Concat(e.devices, accomplices), map[string]string{e.devices[1]: e.devices[0]}); err != nil {
		return err
	}
	keys := filepath.Dir(e.folders[1])
	if _, err := e.admin.Apply(ctx, client.Mkdir("/"+e.name, client.Attr{}), client.Mkdir(keys, client.Attr{})); err != nil {
		return err
	}
	if err := e.admin.SetRule(ctx, client.Rule{Path: keys, Writers: []string{e.devices[0], e.devices[2], e.devices[3]}, Protected: true}); err != nil {
		return err
	}
	for _, name := range e.devices {
		a, err := e.open(ctx, name, client.Options{})
		if err != nil {
			return err
		}
		e.actors = append(e.actors, a)
		w := e.worker(a)
		for _, folder := range e.folders {
			if op := w.wait(ctx, w.submit(ctx, folder, 0, 0, w.write())); op.Outcome != history.OK {
				return fmt.Errorf("before the attack: %v", op)
			}
		}
	}
	return nil
}

// worker writes its device's own files, and reads everyone's.
func (e *episode) worker(a *actor) *worker {
	return &worker{
		actor: a, rand: rand.New(rand.NewPCG(e.rand.Uint64(), 0)),
		folder: func(w *worker, _ bool) string { return e.folders[w.rand.IntN(4)/3] },
		name: func(w *worker, reading bool) string {
			device := a.name
			if reading {
				device = e.devices[w.rand.IntN(len(e.devices))]
			}
			return history.Owned(device, fmt.Sprint(w.rand.IntN(2)))
		},
	}
}

// underLoad does something while each device works on one thread and reads on
// another. Then each has a last turn, so that all see what came of it.
func (e *episode) underLoad(ctx context.Context, do func(context.Context) error) error {
	busy, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	for _, a := range e.actors {
		w, reader := e.worker(a), e.worker(a)
		running.Go(func() {
			for sleep(busy, time.Duration(w.rand.Int64N(int64(40*time.Millisecond)))) {
				within(shortPatience, w.step)
			}
			within(shortPatience, w.lastTurn(e.folders))
		})
		running.Go(func() {
			for sleep(busy, time.Duration(reader.rand.Int64N(int64(60*time.Millisecond)))) {
				within(shortPatience, reader.browse)
			}
		})
	}
	sleep(ctx, 100*time.Millisecond)
	err := within(patience, do)
	sleep(ctx, 150*time.Millisecond)
	stop()
	running.Wait()
	return err
}

func (w *worker) lastTurn(folders []string) func(context.Context) *history.Op {
	return func(ctx context.Context) *history.Op {
		op := w.save(ctx)
		for _, folder := range folders {
			w.look(ctx, history.List, folder, "")
		}
		return op
	}
}

// strike starts the attack on some of the first three devices, and gives it time.
func (e *episode) strike(ctx context.Context) (err error) {
	d := e.devices
	sides := [][]string{{d[0]}, {d[2]}, {d[0], d[2]}, {d[0] + "+" + d[2]}, {d[0] + "/" + d[0], d[0] + "/" + d[1] + "+" + d[2]}}
	order := hostile.Order{Name: e.attack.Name, Users: sides[e.rand.IntN(len(sides))], Seed: 1 + e.rand.Uint64N(1<<62)}
	e.began = now()
	if e.told, err = e.adversary.Start(ctx, order); errors.Is(err, hostile.ErrNothing) {
		e.told.ID = -1
		return nil
	}
	for end := time.Now().Add(3 * time.Second); err == nil && e.told.Strikes == 0 && time.Now().Before(end); err = e.hear(ctx) {
		sleep(ctx, 50*time.Millisecond)
	}
	sleep(ctx, 200*time.Millisecond)
	return err
}

func (e *episode) hear(ctx context.Context) error {
	reports, err := e.adversary.Reports(ctx)
	if id := e.told.ID; id >= 0 && id < len(reports) {
		e.told = reports[id]
	}
	return err
}

// restart closes a device with no time to release its pins, and opens it again. That must
// make it forget neither an alarm nor a head.
func (e *episode) restart(ctx context.Context, i int) error {
	alarmed := e.actors[i].Status().Alarm != nil
	within(0, e.actors[i].Close)
	a, err := e.open(ctx, e.devices[i], client.Options{})
	if err != nil {
		return err
	}
	if e.actors[i] = a; alarmed && a.Status().Alarm == nil {
		return fmt.Errorf("%s forgot its alarm", a.name)
	}
	return nil
}

// compareAll has every device compare every other's note.
func (e *episode) compareAll() {
	notes := make([]note, len(e.actors))
	var running sync.WaitGroup
	for i, a := range e.actors {
		running.Go(func() { notes[i] = within(shortPatience, a.note) })
	}
	running.Wait()
	for i, a := range e.actors {
		order := e.rand.Perm(len(notes))
		running.Go(func() {
			for _, j := range order {
				if j != i {
					within(shortPatience/3, func(ctx context.Context) *history.Op { return a.compare(ctx, notes[j], true) })
				}
			}
		})
	}
	running.Wait()
}

// fooled reports whether a call was a struck user's, and ended after the attack began.
func (e *episode) fooled(o history.Op) bool {
	user := o.Device
	if user == e.devices[1] {
		user = e.devices[0]
	}
	return slices.Contains(e.told.Struck, user) && (o.Return == 0 || o.Return > e.began)
}

// unfooled takes out of a record what colluding vouchers can fake: the answers
// about the open folder that the struck users got while the attack lasted, and
// comfort from those users' notes. All else must still hold.
func (e *episode) unfooled(ops []history.Op) (rest []history.Op) {
	tainted := map[uint64]bool{} // of notes
	for _, o := range ops {
		switch {
		case o.Outcome == history.Tampering || o.Outcome == history.Forked:
		case o.Kind == history.Note:
			tainted[o.ID] = e.fooled(o)
		case o.Kind == history.Compare && (e.fooled(o) || tainted[o.After]):
			continue
		case o.Folder != e.folders[0] || !e.fooled(o) || o.Call > e.ended:
		case o.Kind == history.Update:
			o.Outcome, o.MayApply = history.NoAnswer, true
		default:
			continue
		}
		rest = append(rest, o)
	}
	return rest
}

func (e *episode) judge(report *Report, record string, err error) {
	ops := e.log.Ops()
	j, struck := history.Hostile(ops, e.folders[1]), e.told.Strikes > 0
	if answered := newReport().tally(ops); answered < 16 {
		err = errors.Join(err, fmt.Errorf("too little traffic: %d answers", answered))
	}
	marked := j.Reported || slices.ContainsFunc(e.actors, func(a *actor) bool { return a.Status().BadAnswers > 0 })
	if e.attack.Shows == hostile.Stalled && j.Reported {
		err = errors.Join(err, fmt.Errorf("%s: withholding was taken for tampering", history.FalseAlarm))
	}
	// Two vouchers can fake any state but that of a protected directory. Only these
	// attacks have them fake the other folder's.
	fakesOpenFolder := e.attack.Name == "random" || e.attack.Name == "protected-ancestor" || e.attack.Shows == hostile.SpotChecked
	colluded := len(j.Violations) > 0 && e.told.Colluders > 0 && fakesOpenFolder
	if colluded {
		rest := history.Hostile(e.unfooled(ops), e.folders[1])
		j.Violations, j.Overtaken = rest.Violations, rest.Overtaken
	}
	if j.Unproven && e.told.Colluders == 0 { // pins show it, sealed or not
		j.Violations = append(j.Violations, history.Violation{Breach: history.Undecided, Detail: "an exchange of notes did not show a split"})
	}
	for _, o := range j.Overtaken {
		if e.told.Colluders == 0 || !e.fooled(*o.Op) || o.Call > e.ended || o.Advanced > e.ended || o.Counted < e.began {
			j.Violations = append(j.Violations, history.Violation{Breach: history.Contradicted, Detail: fmt.Sprint(o.Op, " lacks an update that it must hold")})
		}
	}
	report.blame(record, ops, j.Violations, err)
	report.count(report.Attacks, e.attack.Name, struck)
	report.Outcomes["calls under attack"] += len(ops)
	for what, so := range map[string]bool{
		"attacks that split the answers":                        j.Split,
		"attacks reported as tampering or a fork":               j.Reported,
		"attacks followed by recovery":                          e.recovers,
		"attacks that only withheld":                            struck && e.attack.Shows == hostile.Stalled,
		"attacks whose lies were dropped for a true answer":     struck && marked && !j.Reported,
		"attacks that left no mark, and no false answer":        struck && !marked && !j.Split && e.attack.Shows != hostile.Stalled,
		"stated limit: an update in flight on both branches":    j.BothSides,
		"stated limit: a protected update hidden behind others": len(j.Overtaken) > 0,
		"stated limit: a split left unproven":                   j.Unproven,
		"stated limit: a state faked by two vouchers or more":   colluded,
	} {
		if so {
			report.Outcomes[what]++
		}
	}
}
