package state_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

var presentTeam = fx.NewPresentTeam(0, 1, 2)

func newPresentWorld(t *testing.T) *world {
	return &world{&state.State{Policy: presentTeam.Policy}, t, state.Genesis(presentTeam.Policy)}
}

const expiry = 1000

func tokenFor(name, dir string) format.TokenGrant {
	return format.TokenGrant{Maker: 1, Name: name, Dirs: []format.Path{fx.Path(dir)}, Expires: expiry}
}

// tokenWorld returns a world in which user 1 has made a token for build/out, and a job of that token.
func tokenWorld(t *testing.T) (*world, *format.Job) {
	w := newPresentWorld(t)
	w.expect(format.OK, w.update(0, mkdir("build"), mkdir("build/out"), fx.Write("build/source", 1)))
	return w, w.jobOf(tokenFor("ci", "build/out"))
}

func (w *world) creation(grant format.TokenGrant) order {
	return order{Structure: fx.CreateToken(w.Policy, presentTeam.Token(grant))}
}

func (w *world) jobOf(grant format.TokenGrant) *format.Job {
	w.t.Helper()
	w.expect(format.OK, w.creation(grant))
	return presentTeam.Job(presentTeam.Token(grant), "job")
}

func (w *world) revocation(by format.DeviceID, job *format.Job) order {
	o := w.update(by)
	o.Update.Token = &format.TokenChange{User: 1, ID: job.Token.ID()}
	return o
}

func (w *world) amendPresent(e format.Edits) {
	w.t.Helper()
	w.expect(format.OK, order{Structure: format.Structure{Op: format.OpAmend, Amendment: presentTeam.Amendment(w.Policy, 0, e)}})
}

func (w *world) dated(by format.DeviceID, date int64) order {
	o := w.seal(by, 0)
	o.SealedAt = date * int64(time.Second)
	return o
}

func as(job *format.Job, o order) order {
	o.Job = job
	o.Device = format.FirstJob
	return o
}

// wantNoPlace offers o as the next structure of its slot.
func (w *world) wantNoPlace(want error, o order) {
	w.t.Helper()
	walk := new(merkle.Walk)
	o.Counter = w.Counter(walk, o.Device) + 1
	o.Prev = w.Device(walk, o.Device).Last
	e := w.Begin(walk, &w.header, noHistory)
	if _, err := e.Apply(&o.Structure, o.Hash(), false); !errors.Is(err, want) || e.Registry != w.Registry {
		w.t.Fatalf("got %v, want %v and no change", err, want)
	}
}

func TestAJobWritesOnlyInsideItsDirectories(t *testing.T) {
	w, job := tokenWorld(t)
	w.expect(format.OK, as(job, w.update(0, fx.Do(format.EnsureDir, "build"), fx.Write("build/out/f", 1), mkdir("build/out/d"))))
	w.expect(format.OK, as(job, w.update(0, fx.Move("build/out/f", "build/out/d/f"), fx.Do(format.SetAttr, "build/out"))))
	w.expect(format.OK, w.update(1, fx.HardLink("build/source", "build/out/linked")))
	for name, c := range map[string]format.Change{
		"a write beside it":           fx.Write("build/f", 1),
		"a look beside it":            fx.Do(format.Check, "build/missing"),
		"a move out":                  fx.Move("build/out/d", "build/d"),
		"a move in":                   fx.Move("build/source", "build/out/source"),
		"a link in":                   fx.HardLink("build/source", "build/out/source"),
		"a link out":                  fx.HardLink("build/out/d/f", "build/f"),
		"a write through a link":      fx.Write("build/out/linked", 2),
		"removing the directory":      fx.Do(format.RemoveTree, "build/out"),
		"attributes on the way to it": fx.Do(format.SetAttr, "build"),
	} {
		if got := w.epoch(as(job, w.update(0, c)))[0].Status; got != format.Denied {
			t.Errorf("%s: %v", name, got)
		}
	}
	w.expect(format.OK, w.update(1, fx.Do(format.RemoveTree, "build")))
	w.expect(format.Denied, as(job, w.update(0, fx.Do(format.EnsureDir, "build"))))
}

func TestAJobHasNoRightThatItsMakerOrItsTokenLacks(t *testing.T) {
	w, job := tokenWorld(t)
	readOnly := tokenFor("reader", "build/out")
	readOnly.ReadOnly = true
	reader := w.jobOf(readOnly)
	w.expect(format.Denied, as(reader, w.update(0, fx.Write("build/out/f", 1))))
	w.expect(format.Denied, as(reader, w.renewal(0, lease(1, format.ExclusiveLease, "build/out"))))
	w.expect(format.Denied, as(job, w.renewal(0, lease(1, format.SharedLease, "build"))))
	w.expect(format.Denied, as(job, w.creation(tokenFor("wider", ""))))
	w.expect(format.Denied, as(job, w.revocation(0, reader)))

	everything := tokenFor("administrator's", "")
	everything.Maker = 0
	admins := w.jobOf(everything)
	w.wantNoPlace(state.ErrNotEnrolled, as(admins, w.amendment(0, format.Edits{})))
	w.amendPresent(fx.Protect("build/out", 0))
	w.expect(format.Denied, as(admins, w.update(0, fx.Write("build/out/f", 1))))
	w.expect(format.Denied, as(admins, order{Structure: fx.Announce(w.Policy, 0, 9)}))

	wide := w.jobOf(tokenFor("wide", "build"))
	w.expect(format.OK, as(wide, w.update(0, fx.Write("build/f", 1))))
	w.amendPresent(rules(format.Rule{ID: 2, Path: fx.Path("build")}))
	w.expect(format.Denied, as(wide, w.update(0, fx.Write("build/f", 2))))
}

func TestOnlyASignedAndListedTokenWorks(t *testing.T) {
	w, job := tokenWorld(t)
	widened := *job
	widened.Token.Dirs = []format.Path{nil}
	w.wantNoPlace(state.ErrTokenRevoked, as(presentTeam.Job(&widened.Token, "job"), w.seal(0, 0)))
	w.expect(format.OK, as(job, w.seal(0, 0)))
	stranger := *job
	stranger.Key = fx.Key("stranger").Public()
	w.wantNoPlace(state.ErrUncertified, as(&stranger, w.seal(0, 0)))

	w.expect(format.Exists, w.creation(job.Token))
	anothers := w.creation(tokenFor("new", ""))
	anothers.Device = 2
	w.expect(format.Denied, anothers)
	anothers.Update.Token.User = 2
	w.expect(format.Invalid, anothers)
	unsigned := w.creation(tokenFor("new", ""))
	unsigned.Update.Token.Create.Expires++
	w.expect(format.Invalid, unsigned)

	old := newWorld(t)
	old.expect(format.Invalid, order{Structure: fx.CreateToken(old.Policy, team.Token(tokenFor("early", "")))})
}

func TestATokenEndsWithItsRevocationItsMakerOrItsGeneration(t *testing.T) {
	for _, revoker := range []format.DeviceID{0, 1} {
		w, job := tokenWorld(t)
		w.expect(format.Denied, w.revocation(2, job))
		w.expect(format.OK, as(job, w.seal(0, 0)))
		w.expect(format.OK, w.revocation(revoker, job))
		w.expect(format.NotFound, w.revocation(revoker, job))
		w.wantNoPlace(state.ErrTokenRevoked, as(job, w.seal(0, 0)))
	}

	w, job := tokenWorld(t)
	settings := w.Policy.Settings
	settings.Generation++
	w.amendPresent(presentTeam.Chartered(w.Policy, format.Edits{Settings: &settings}))
	w.wantNoPlace(state.ErrTokenOutdated, as(job, w.seal(0, 0)))

	w, job = tokenWorld(t)
	maker := w.Policy.Devices[1]
	maker.Revoked = true
	w.amendPresent(format.Edits{Devices: []format.Device{maker}})
	w.wantNoPlace(state.ErrMakerRevoked, as(job, w.seal(0, 0)))
}

func TestAnAdministratorGivesATokenKeysThatEndWithIt(t *testing.T) {
	w, job := tokenWorld(t)
	rekey := func(by format.DeviceID) order {
		o := w.revocation(by, job)
		o.Update.Token.Keys = format.WrappedKeys{{Key: 1}}
		return o
	}
	query := format.Query{Kind: format.TokenKeys, User: 1, Token: job.Token.ID()}
	w.expect(format.Denied, rekey(1))
	w.expect(format.OK, rekey(0))
	given := w.look(query).TokenKeys
	w.expect(format.OK, w.revocation(1, job))
	w.expect(format.NotFound, rekey(0))
	if left := w.look(query).TokenKeys; len(given) != 1 || len(left) != 0 {
		t.Fatalf("it had %v, and %v are left", given, left)
	}
}

func TestTokensExpireByTheUsersClocksAndNotByOne(t *testing.T) {
	w, job := tokenWorld(t)
	heldBack := []order{w.dated(0, 1), w.dated(1, 1)}
	w.epoch(w.dated(2, 2*expiry), w.dated(2, 2*expiry), as(job, w.dated(0, 2*expiry)))
	w.expect(format.OK, as(job, w.seal(0, 0)))
	w.epoch(w.dated(0, expiry-1))
	w.expect(format.OK, as(job, w.seal(0, 0)))

	w.epoch(w.dated(0, expiry), w.dated(1, expiry))
	w.wantNoPlace(state.ErrTokenExpired, as(job, w.dated(0, 1)))
	w.epoch(heldBack...)
	w.wantNoPlace(state.ErrTokenExpired, as(job, w.dated(0, 1)))

	w.epoch(w.dated(0, expiry/2), w.dated(1, expiry/2)) // their clocks have been put right
	w.expect(format.OK, as(job, w.seal(0, 0)))
}

func TestAUsersTokensAreListedBoundedAndSwept(t *testing.T) {
	w, job := tokenWorld(t)
	var more []order
	for i := range format.MaxTokens - 1 {
		more = append(more, w.creation(tokenFor(fmt.Sprint(i), "")))
	}
	w.epoch(more...)
	last := w.creation(tokenFor("last", ""))
	w.expect(format.TooLarge, last)
	page := w.look(format.Query{Kind: format.Tokens, User: 1, Limit: 2})
	if len(page.Tokens) != 2 || !page.More || page.Tokens[0].ID() != job.Token.ID() {
		t.Fatalf("the first page is %v", page.Tokens)
	}
	last.Update.Time = expiry * int64(time.Second)
	w.expect(format.OK, last)
	w.wantNoPlace(state.ErrTokenRevoked, as(job, w.seal(0, 0)))
}

func TestTheNextJobInASlotCannotTouchTheLastOnesHolds(t *testing.T) {
	w, first := tokenWorld(t)
	next := presentTeam.Job(&first.Token, "next")
	w.expect(format.OK, as(first, w.renewal(0, lease(7, format.ExclusiveLease, "build/out"))))
	write := as(next, w.update(0, fx.Write("build/out/f", 1)))
	for range 2 {
		w.expect(format.Void, by(1, write))
		w.expect(format.Void, as(next, w.renewal(0, nil)))
	}
	w.expect(format.Leased, by(2, write))
	w.wantClock(1, 0, 0)
}

func TestJobsLeaveNothingButTheirSlot(t *testing.T) {
	w, job := tokenWorld(t)
	w.expect(format.OK, as(job, w.seal(0, 0)))
	before, records := w.header, w.records()
	for i := range 100 {
		w.expect(format.OK, as(presentTeam.Job(&job.Token, fmt.Sprint(i)), w.after(0, w.update(0, fx.Write("build/out/f", 1)))))
	}
	after := w.header
	if after.Policy != before.Policy || after.Vector != before.Vector || after.Seen != before.Seen || w.records() != records {
		t.Fatalf("the header was %+v with %d records, and is %+v with %d", before, records, after, w.records())
	}
}

func TestAJobsTakeClearsWhatKilledJobsLeftInItsSlot(t *testing.T) {
	w, job := tokenWorld(t)
	take := as(job, w.renewal(0, lease(7, format.SharedLease, "build/out")))
	w.expect(format.OK, by(1, take))
	renewed := w.size()
	w.expect(format.OK, by(2, take))
	w.wantClock(2, 0, 0)
	w.expect(format.OK, w.seal(0, renewed))
	w.expect(format.OK, w.seal(1, renewed))
	w.expect(format.OK, by(3, take))
	w.wantClock(2, renewed, 0)
}

func (w *world) setZone(id format.RuleID, dir string, readers format.UserSet) {
	w.t.Helper()
	e := rules(format.Rule{ID: id, Path: fx.Path(dir), Writers: format.UserSet{Everyone: true}, Readers: &readers})
	key := format.KeyID(len(w.Policy.Keys))
	e.Keys = []format.ZoneKey{{ID: key, Zone: id, Check: format.Hash{byte(key)}}}
	w.amendPresent(e)
}

func TestAJobStopsAtAnInnerZoneThatItsTokenDoesNotName(t *testing.T) {
	w := newPresentWorld(t)
	all := format.UserSet{Everyone: true}
	grant := tokenFor("lent", "out")
	grant.Dirs, grant.NoInnerZones = append(grant.Dirs, fx.Path("out/keys/way/named")), true
	job, plain := w.jobOf(grant), w.jobOf(tokenFor("plain", "out"))
	for i, dir := range []string{"out", "out/keys", "out/keys/way/named"} {
		if i == 2 {
			w.expect(format.OK, w.update(0, mkdir("out/keys/way")))
		}
		w.expect(format.OK, w.update(0, mkdir(dir)))
		w.setZone(format.RuleID(i+1), dir, all)
	}
	w.expect(format.OK, as(plain, w.update(0, fx.Write("out/keys/f", 1))))
	w.expect(format.OK, as(job, w.update(0, fx.Write("out/f", 1), fx.Do(format.EnsureDir, "out/keys/way"))))
	w.expect(format.OK, as(job, w.update(0, fx.Write("out/keys/way/named/f", 1), fx.Do(format.SetAttr, "out/keys/way/named"))))
	for name, c := range map[string]format.Change{
		"a write":                  fx.Write("out/keys/f", 2),
		"a removal":                fx.Do(format.Remove, "out/keys/f"),
		"a look":                   fx.Do(format.Check, "out/keys/f"),
		"a move out":               fx.Move("out/keys/f", "out/g"),
		"attributes along the way": fx.Do(format.SetAttr, "out/keys/way"),
	} {
		if got := w.epoch(as(job, w.update(0, c)))[0].Status; got != format.Denied {
			t.Errorf("%s: %v", name, got)
		}
	}
	w.expect(format.Denied, as(job, w.renewal(0, lease(1, format.SharedLease, "out/keys"))))
}

func TestAJobStopsWhereItsMakerIsShutOutOnTheWay(t *testing.T) {
	w, _ := tokenWorld(t)
	all := format.UserSet{Everyone: true}
	w.expect(format.OK, w.update(0, mkdir("team")))
	w.setZone(1, "team", all)
	w.expect(format.OK, w.update(0, mkdir("team/out")))
	w.setZone(2, "team/out", all)
	job := w.jobOf(tokenFor("inner", "team/out"))
	w.expect(format.OK, as(job, w.update(0, fx.Write("team/out/f", 1))))
	w.setZone(1, "team", format.UserSet{Users: []format.UserID{0}})
	w.expect(format.Denied, as(job, w.update(0, fx.Write("team/out/f", 2))))
	w.expect(format.Denied, as(job, w.update(0, fx.Do(format.Check, "team/out/f"))))
	w.expect(format.Denied, as(job, w.renewal(0, lease(1, format.SharedLease, "team/out"))))
}

func TestAJobMovesNoDirectoryOfItsTokenThatAnotherContains(t *testing.T) {
	w, _ := tokenWorld(t)
	w.expect(format.OK, w.update(0, mkdir("build/out/inner"), mkdir("build/empty")))
	grant := tokenFor("nested", "build")
	grant.Dirs = append(grant.Dirs, fx.Path("build/out/inner"))
	job := w.jobOf(grant)
	w.expect(format.Denied, as(job, w.update(0, fx.Do(format.RemoveDir, "build/out/inner"))))
	w.expect(format.Denied, as(job, w.update(0, fx.Move("build/out", "build/aside"))))
	w.expect(format.Denied, as(job, w.update(0, fx.Move("build/empty", "build/out/inner"))))
	w.expect(format.OK, as(job, w.update(0, fx.Move("build/empty", "build/out/inner/d"), fx.Do(format.SetAttr, "build/out"))))
}

func TestATokenLastsAYearAtMost(t *testing.T) {
	w, _ := tokenWorld(t)
	grant := tokenFor("long", "build")
	grant.Expires = 368 * 24 * 3600
	w.expect(format.Invalid, w.creation(grant))
	grant.Expires = 366 * 24 * 3600
	w.expect(format.OK, w.creation(grant))
}

func TestATokensKeysComeInPagesThatEndWithIt(t *testing.T) {
	w, job := tokenWorld(t)
	give := func(want format.Status, page uint8, keys, total int) {
		t.Helper()
		o := w.revocation(0, job)
		o.Update.Token.Page, o.Update.Token.Keys = page, make(format.WrappedKeys, keys)
		w.expect(want, o)
		if got := len(w.look(format.Query{Kind: format.TokenKeys, User: 1, Token: job.Token.ID()}).TokenKeys); got != total {
			t.Errorf("it has %d keys, and not %d", got, total)
		}
	}
	const full = format.TokenKeysPerPage
	give(format.Conflict, 1, 1, 0)
	give(format.OK, 0, full, full)
	give(format.OK, 1, full, 2*full)
	give(format.OK, 2, 1, 2*full+1)
	give(format.OK, 0, 1, 1)
	give(format.OK, 0, full, full)
	give(format.OK, 1, 1, full+1)
	w.expect(format.OK, w.revocation(1, job))
	w.expect(format.OK, w.creation(job.Token))
	give(format.OK, 0, full, full)
}

func TestEarlierRulesTakeNoTokenWithNoInnerZones(t *testing.T) {
	w := newPresentWorld(t)
	older := *w.Policy
	older.Settings.Apply = format.ApplySegments
	w.Policy = &older
	grant := tokenFor("lent", "out")
	w.expect(format.OK, w.creation(grant))
	grant.NoInnerZones = true
	w.expect(format.Invalid, w.creation(grant))
}
