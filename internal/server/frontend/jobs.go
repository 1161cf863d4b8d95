package frontend

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A node admits a job for as long as its token works, keeps its queries within those of the token's directories that
// its maker can reach, and shows it no epoch or state from before the token. Later ones it cannot withhold: if nobody vouches, a job must replay them.

const errTooManyJobs = wire.Refusal("too many jobs are at work")

// jobTable is what a node knows of the jobs. The front's mutex guards it.
type jobTable struct {
	clock func() time.Time // the calendar, or nil
	tip   *epoch.Epoch

	callers   map[*Caller]struct{}
	checkedAt uint64 // the date at which their tokens were last checked for expiry
	dates     peerDates
	peersDate uint64    // that those agreed on at the last tick
	agreedAt  time.Time // when the state's date was last no later than the node's
	startedAt time.Time
	workedAt  time.Time             // when a job last signed something, or asked to be countersigned
	soughtAt  time.Time             // when idle devices were last looked for
	asked     map[*session]struct{} // to countersign, lately
	slots     []slotUse             // by the slot's distance from format.FirstJob
}

func newJobTable(clock func() time.Time, tip *epoch.Epoch, now time.Time) jobTable {
	return jobTable{clock: clock, tip: tip, callers: map[*Caller]struct{}{}, asked: map[*session]struct{}{}, agreedAt: now, startedAt: now}
}

// calendarGrace is how long right clocks get to set back a calendar that wrong ones have moved.
const calendarGrace = 5 * time.Second

// calendar returns the date by which the node judges tokens: the later of its own and the agreed one, or the state's if that stays later still.
func (j *jobTable) calendar() uint64 {
	if j.clock == nil {
		return j.tip.Header.Date
	}
	own := max(j.ownDate(), j.peersDate)
	if j.tip.Header.Date <= own {
		j.agreedAt = time.Now()
	}
	if time.Since(j.agreedAt) < calendarGrace {
		return own
	}
	return j.tip.Header.Date
}

func (j *jobTable) ownDate() uint64 {
	if j.clock == nil {
		return 0
	}
	return uint64(max(j.clock().Unix(), 0))
}

// checkToken returns why a token does not work, if it does not.
func (j *jobTable) checkToken(t *format.TokenGrant) error {
	const usualSkew = 60 // seconds
	err := j.tip.CheckToken(t, j.calendar())
	if err != state.ErrTokenExpired || j.clock == nil {
		return err
	}
	if j.dates.earliest(j.tip.State.Policy.Nodes, j.ownDate(), time.Now())+usualSkew < t.Expires {
		return wire.ErrClocksDisagree
	}
	return err
}

// admitJob is Admit for a connection that has shown a credential. The node catches up before it refuses, since the token may be new.
func (f *Frontend) admitJob(conn *wire.Conn) (*Caller, error) {
	job, ok := conn.Job()
	if !ok || !job.IsCertified(f.policy().FS) {
		return nil, wire.Refusal(state.ErrUncertified.Error())
	}
	if g, err := f.tryAdmitJob(conn, job); err == nil {
		return g, nil
	}
	if !f.Log.Status().Ready || f.CatchUp() != nil {
		return nil, errNotReady
	}
	return f.tryAdmitJob(conn, job)
}

func (f *Frontend) tryAdmitJob(conn *wire.Conn, job *format.Job) (*Caller, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	err := f.jobs.checkToken(&job.Token)
	if err == nil && f.Clock != nil && job.Token.Expires > f.jobs.calendar()+format.MaxTokenLife {
		err = state.ErrTokenTooLong
	}
	if f.Closed() || f.Ledger.Tree.Halted() {
		return nil, errNotReady
	}
	if err != nil {
		return nil, wire.Refusal(err.Error())
	}
	user := f.tip.State.Policy.Devices[job.Token.Maker].User
	g := &Caller{Device: format.FirstJob, User: user, job: job, front: f, conn: conn, limits: f.limits.User(user)}
	if g.disconnect = g.limits.ConnectJob(); g.disconnect == nil {
		return nil, errTooManyJobs
	}
	g.inbound = g.limits.Inbound(false)
	f.jobs.callers[g] = struct{}{}
	g.trust()
	return g, nil
}

// principal returns the device whose rights the caller has, or has some of.
func (g *Caller) principal() format.DeviceID {
	if g.job != nil {
		return g.job.Token.Maker
	}
	return g.Device
}

// MayUpload is false for a job whose token is read-only.
func (g *Caller) MayUpload() bool { return g.job == nil || !g.job.Token.ReadOnly }

// firstEpoch returns the number of the first that the caller may be shown.
func (g *Caller) firstEpoch() uint64 {
	if g.job != nil {
		return g.job.Token.Since
	}
	return 0
}

// noteEpoch is given each new epoch, and whether it has changed the policy.
func (j *jobTable) noteEpoch(e *epoch.Epoch, amended bool, now time.Time) {
	j.tip = e
	mayEndTokens := amended
	for i := range e.Counted {
		s := &e.Counted[i].Structure
		mayEndTokens = mayEndTokens || s.Update.Token != nil && e.Counted[i].Result.Status == format.OK
		if s.Job != nil {
			*j.slotUse(s.Device) = slotUse{s.Job.Hash(), now}
			j.workedAt = now
		}
	}
	if mayEndTokens {
		j.dismiss(func(*format.TokenGrant) bool { return true })
	}
}

// expire dismisses the jobs whose tokens have run out.
func (j *jobTable) expire() {
	j.peersDate = j.dates.agreed(j.tip.State.Policy.Nodes, j.ownDate(), time.Now())
	date := j.calendar()
	if date != j.checkedAt {
		j.checkedAt = date
		j.dismiss(func(t *format.TokenGrant) bool { return t.Expires <= date })
	}
}

// dismiss checks the tokens that isSuspect picks, and dismisses the jobs of those that no longer work.
func (j *jobTable) dismiss(isSuspect func(*format.TokenGrant) bool) {
	verdicts := map[format.Signature]error{}
	for g := range j.callers {
		t := &g.job.Token
		if !isSuspect(t) {
			continue
		}
		why, isKnown := verdicts[t.Signature]
		if !isKnown {
			why = j.checkToken(t)
			verdicts[t.Signature] = why
		}
		if why != nil {
			g.dismiss(why)
		}
	}
}

// dismiss tells a job why it must go, and closes its connection.
func (g *Caller) dismiss(why error) {
	delete(g.front.jobs.callers, g)
	g.dismissal = wire.Refusal(why.Error())
	if g.session != nil {
		g.session.refuse(wire.NotEnrolled, why.Error())
	}
	time.AfterFunc(lingerOf(g.conn), func() { g.conn.Close() })
}

// checkCall returns why the caller may not make a call to the archive, or nil.
func (g *Caller) checkCall(kind wire.Kind, request []byte) error {
	f := g.front
	isOutside := g.job != nil && !g.tokenAdmitsCall(kind, request)
	f.mu.Lock()
	defer f.mu.Unlock()
	switch _, enrolled := f.tip.State.Policy.Enrolled(g.conn.Peer); {
	case g.job == nil && !enrolled:
		return wire.ErrNotEnrolled
	case g.dismissal != "":
		return g.dismissal
	case isOutside:
		return wire.ErrOutsideToken
	}
	return nil
}

// mayAsk reports whether a caller, which is a device unless job is set, may ask some queries.
func mayAsk(p *state.Policy, job *format.Job, queries []format.Query) bool {
	return job == nil || !slices.ContainsFunc(queries, func(q format.Query) bool { return !p.TokenAdmits(&job.Token, &q) })
}

// tokenAdmitsCall lets a job verify the history, and look at what its token covers as that has been since the token was made.
func (g *Caller) tokenAdmitsCall(kind wire.Kind, request []byte) bool {
	t, p := &g.job.Token, g.front.Ledger.History.Tip().State.Policy
	switch kind {
	case wire.CallWho, wire.CallPolicy, wire.CallConsistency, wire.CallProbe, wire.CallHorizon:
		return true
	case wire.CallRecords:
		var records wire.Records
		return codec.Decode(request, &records) == nil && records.From >= t.Since
	case wire.CallOldState:
		var look wire.OldQuery
		_, err := wire.DecodeRequest(request, &look)
		return err == nil && look.At >= t.Since && mayAsk(p, g.job, look.Queries)
	case wire.CallTrace:
		var trace wire.Trace
		return codec.Decode(request, &trace) == nil && trace.At >= t.Since && p.TokenCovers(t, trace.Path)
	case wire.CallCompare:
		var compare wire.Compare
		return codec.Decode(request, &compare) == nil && min(compare.At[0], compare.At[1]) >= t.Since && p.TokenCovers(t, compare.Dir)
	case wire.CallFind:
		var find wire.Find
		return codec.Decode(request, &find) == nil && (find.At == 0 || find.At >= t.Since) && p.TokenCovers(t, find.Path)
	}
	return false
}

// checkCredential refuses a counted structure that has another credential than its connection, or that no job may sign.
func (s *session) checkCredential(structure *format.Structure) error {
	switch {
	case s.job == nil && structure.Job == nil:
		return nil
	case s.job == nil, structure.Job == nil, structure.Job.Hash() != s.job.Hash():
		return refusal(wire.BadRequest, "the structure has another credential than its connection")
	case structure.Op == format.OpAmend, structure.Declares:
		return refusal(wire.BadRequest, "no job may sign such a structure")
	case structure.Op == format.OpUpdate && s.job.Token.ReadOnly: // apply would refuse it, but its blocks would be stored
		return refusal(wire.BadRequest, "the token is read-only")
	}
	return s.checkSlotsPast(structure.Counter)
}
