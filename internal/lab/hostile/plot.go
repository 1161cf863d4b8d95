package hostile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// An Order asks for an attack.
type Order struct {
	Name string
	// Users are the victims: everybody, if there are none. Each element is one
	// side of a fork: "bob", a group "bob+carol", or one device "bob/laptop".
	Users []string
	Seed  uint64 // for "random"; 0 has one picked
}

// A Report says what an attack has done so far.
type Report struct {
	ID      int
	Name    string
	Detail  string
	Victims []string
	// Struck are those of the victims who were sent a lie or an answer from a
	// branch, or had something withheld. Strikes is how often.
	Struck  []string
	Strikes int
	// Colluders is how many users vouch for whatever they are asked to, if that
	// is more than one. Then only protected directories are safe.
	Colluders int
}

// ErrNothing means that the history does not yet hold what an attack needs.
var ErrNothing = errors.New("nothing has been saved that this attack could work on")

// A plot is an attack under way.
type plot struct {
	server *Server
	ctx    context.Context // of setting it up
	policy *state.Policy
	sides  [][]format.PublicKey
	seed   uint64
	*tally

	// What an attack sets. The functions return false to swallow the frame.
	branches     map[format.PublicKey]*branch.Branch
	request      func(*link, *wire.Request) bool
	reply        func(*link, *wire.Reply) bool
	spoilsBlocks bool
	withheld     []wire.Kind
}

type tally struct {
	mu     sync.Mutex
	report Report
	users  map[format.PublicKey]string // the victims
	struck map[string]bool
}

func (t *tally) strike(l *link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.report.Strikes++
	t.struck[t.users[l.device]] = true
}

func (t *tally) tell(detail string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.report.Detail = strings.TrimPrefix(t.report.Detail+"; "+fmt.Sprintf(detail, args...), "; ")
}

func (t *tally) colluding(users int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if users > 1 {
		t.report.Colluders = users
	}
}

func (t *tally) read() Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.report
	r.Victims, r.Struck = slices.Compact(slices.Sorted(maps.Values(t.users))), slices.Sorted(maps.Keys(t.struck))
	return r
}

// Start returns once an attack is in force. It adds to any that its victims are
// already under.
func (s *Server) Start(ctx context.Context, o Order) (Report, error) {
	attack, err := Find(o.Name)
	if err != nil {
		return Report{}, err
	}
	s.starting.Lock()
	defer s.starting.Unlock()
	// Most of the copying is done here, before anybody is kept waiting.
	if err := s.catchUp(ctx); err != nil {
		return Report{}, err
	}
	p := &plot{server: s, ctx: ctx, seed: cmp.Or(o.Seed, rand.Uint64()), branches: map[format.PublicKey]*branch.Branch{}}
	p.tally = &tally{report: Report{ID: len(s.plots), Name: o.Name}, users: map[format.PublicKey]string{}, struck: map[string]bool{}}
	s.truth().Use(func(h *branch.History) { p.policy = h.Tip().State.Policy })
	if err := p.choose(o.Users); err != nil {
		return Report{}, err
	}
	// A victim must see no head that is newer than the branch made for it.
	held := make(chan struct{})
	defer close(held)
	s.treat(func(_ format.PublicKey, t *target) { t.held = held }, p.victims()...)
	defer s.treat(func(_ format.PublicKey, t *target) { t.held = nil }, p.victims()...)
	if err := s.catchUp(ctx); err != nil {
		return Report{}, err
	}
	if err := p.launch(attack); err != nil {
		return Report{}, fmt.Errorf("%s: %w", o.Name, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.plots = append(s.plots, p)
	return p.read(), nil
}

// launch sets an attack up and, if that works, puts its victims under it.
func (p *plot) launch(a Attack) error {
	if err := a.plan(p); err != nil {
		return err
	}
	p.server.treat(func(key format.PublicKey, t *target) {
		if t.plots = append(slices.Clip(t.plots), p); p.branches[key] != nil {
			t.branch, t.forker = p.branches[key], p
		}
	}, p.victims()...)
	return nil
}

// Reports returns one for each attack so far.
func (s *Server) Reports() (reports []Report) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.plots {
		reports = append(reports, p.read())
	}
	return reports
}

// choose finds the victims' devices.
func (p *plot) choose(sides []string) error {
	if len(sides) == 0 {
		for _, u := range p.policy.Users {
			sides = append(sides, u.Name)
		}
	}
	devices := map[string][]format.Device{}
	for _, d := range p.policy.Devices {
		for _, name := range []string{p.policy.Users[d.User].Name, p.policy.DeviceName(d.ID)} {
			devices[name] = append(devices[name], d)
		}
	}
	for _, side := range sides {
		var keys []format.PublicKey
		for name := range strings.SplitSeq(strings.ReplaceAll(side, ",", "+"), "+") {
			if len(devices[name]) == 0 {
				return fmt.Errorf("there is no user or device %q", name)
			}
			for _, d := range devices[name] {
				if _, twice := p.users[d.Key]; !twice {
					keys, p.users[d.Key] = append(keys, d.Key), p.policy.Users[d.User].Name
				}
			}
		}
		if len(keys) > 0 {
			p.sides = append(p.sides, keys)
		}
	}
	return nil
}

func (p *plot) victims() []format.PublicKey { return slices.Concat(p.sides...) }

// whole is the size of a fork that leaves nothing out.
const whole = math.MaxUint64

// truth returns the copy of the real history. It must not be changed.
func (s *Server) truth() *branch.Branch {
	s.copying.Lock()
	defer s.copying.Unlock()
	return s.mirror
}

// home returns the history that a device is on. It must not be changed.
func (s *Server) home(device format.PublicKey) *branch.Branch {
	return cmp.Or(s.target(device).branch, s.truth())
}

// fork gives each side a branch of its own, which prepare may replace or change.
func (p *plot) fork(prepare func(*branch.Branch) (*branch.Branch, error)) error {
	for _, side := range p.sides {
		b, err := prepare(p.server.home(side[0]).Fork(whole))
		if err != nil {
			return err
		}
		for _, key := range side {
			p.branches[key] = b
		}
	}
	return nil
}

// forge gives each side a branch, and lets edit add to its history.
func (p *plot) forge(edit func(*branch.Branch, *branch.History) error) error {
	return p.fork(func(b *branch.Branch) (_ *branch.Branch, err error) {
		b.Use(func(h *branch.History) { err = edit(b, h) })
		return b, err
	})
}

// together puts all victims on one side.
func (p *plot) together() { p.sides = [][]format.PublicKey{p.victims()} }

// apart puts each device on a side of its own.
func (p *plot) apart() { p.sides = slices.Collect(slices.Chunk(p.victims(), 1)) }
