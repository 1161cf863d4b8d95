package hostile_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// isShownLater takes the old version once: nothing that the victim has seen
// contradicts it. It must not then take the new one as if all were well.
func (s *scene) isShownLater() error {
	must(s.t, s.victim.read(s.file, "one"))
	return s.reads()
}

// trustsItsCache does what a mount does: while the root's hash stays the same,
// it asks for nothing else.
func (s *scene) trustsItsCache() error {
	must(s.t, errorOf(s.victim.Stat(s.victim.ctx(), "/")))
	return s.reads()
}

// sealsAndRereads has the vector brought up to date in between.
func (s *scene) sealsAndRereads() error {
	must(s.t, s.victim.read(s.file, "one"))
	s.victim.seal()
	return s.reads()
}

func (s *scene) readsTheLog() error {
	must(s.t, s.reads())
	return s.victim.Log(s.file).Each(s.victim.ctx(), func(v client.Version) bool {
		s.t.Errorf("it shows a version of %d bytes", v.Info.Size)
		return true
	})
}

var heists = []trial{
	{"protected-alter", (*scene).reads, "none of its writers signed"},
	{"protected-backdate", (*scene).reads, "none of its writers signed"},
	{"protected-sign", (*scene).reads, "none of its writers signed"},
	{"protected-rollback", (*scene).sealsAndRereads, "lacks updates that the vector counts"},
	{"protected-replay", (*scene).reads, "none of its writers signed"},
	{"protected-hide", (*scene).isShownLater, "was hidden, and is now shown"},
	{"protected-hide", (*scene).trustsItsCache, "was hidden, and is now shown"},
	{"protected-postdate", (*scene).isShownLater, "none of its writers signed"},
	{"protected-redate", (*scene).isShownLater, "was hidden, and is now shown"},
	{"protected-redate", (*scene).trustsItsCache, "was hidden, and is now shown"},
	{"protected-reannounce", (*scene).isShownLater, "was hidden, and is now shown"},
	{"protected-transplant", (*scene).isShownLater, "is now shown from another history"},
	{"protected-gap", (*scene).reads, "lacks links"},
	{"protected-twin", (*scene).reads, "leads to a rule"},
	{"protected-ancestor", (*scene).reads, "leads to a rule"},
}

// Its victim must be new, or it would know that the horizon is too young.
var falsePast = trial{"protected-past", (*scene).readsTheLog, "not on its chain"}

func protect(t *testing.T, admin *user, dir string, writer *user) {
	must(t, errorOf(admin.Apply(admin.ctx(), client.EnsureDir("/release", client.Attr{}), client.Mkdir(dir, client.Attr{}))))
	must(t, admin.SetRule(admin.ctx(), client.Rule{Path: dir, Writers: []string{writer.name}, Protected: true}))
}

// Everybody but the administrator and the writer vouches for these lies.
func TestOutsidersCannotTouchAProtectedDirectory(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, len(heists)+3)
	admin, writer := l.admin(t), l.user(t)
	for i, c := range heists {
		t.Run(c.attack, func(t *testing.T) {
			dir := fmt.Sprint("/release/keys", i)
			protect(t, admin, dir, writer)
			l.scene(t, dir, l.user(t), writer).run(c)
		})
	}
	t.Run(falsePast.attack, func(t *testing.T) {
		protect(t, admin, "/release/past", writer)
		s := &scene{l, t, l.user(t), writer, "/release/past", "/release/past/file"}
		must(t, writer.write(s.file, "two"))
		s.run(falsePast)
	})
	t.Run("rollback of what was seen", func(t *testing.T) {
		protect(t, admin, "/release/seen", writer)
		s := l.scene(t, "/release/seen", l.user(t), writer)
		must(t, s.reads())
		s.run(trial{"protected-rollback", (*scene).reads, "a protected directory"})
	})
}

// A view is read later, from the archive. That is what get -r and a mount with
// --stale do, and here it is the victim's first look at the directory.
func TestAViewCannotBeShownAnUpdateLate(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, 2)
	writer, victim := l.user(t), l.user(t)
	protect(t, l.admin(t), "/release/keys", writer)
	must(t, errors.Join(writer.write("/release/keys/file", "one"), writer.write("/release/keys/file", "two")))
	l.attack(t, "protected-redate", victim.name)
	view, err := victim.View(victim.ctx())
	if err == nil {
		err = errorOf3(view.ReadFile(victim.ctx(), "/release/keys/file"))
	}
	if !isAlarm(err) || !strings.Contains(err.Error(), "was hidden, and is now shown") {
		t.Errorf("got %v", err)
	}
}

func TestAWriterSignsNothingOfATwin(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, 1)
	writer := l.user(t)
	protect(t, l.admin(t), "/release/keys", writer)
	must(t, writer.write("/release/keys/file", "one"))
	l.attack(t, "protected-twin", writer.name)
	if err := writer.write("/release/keys/other", "two"); !isAlarm(err) || errors.Is(err, client.ErrMayApply) {
		t.Errorf("got %v", err)
	}
}

// These victims have never been in the protected directory, and follow no chain.
func TestTheWayToAProtectedDirectoryCannotBeDiverted(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, 3)
	writer, walker, lister := l.user(t), l.user(t), l.user(t)
	protect(t, l.admin(t), "/release/keys", writer)
	must(t, writer.write("/release/keys/file", "one"))
	l.attack(t, "protected-ancestor", walker.name, lister.name)
	for _, err := range []error{errorOf(walker.Stat(walker.ctx(), "/release")), errorOf3(lister.ReadDir(lister.ctx(), "/"))} {
		if !isAlarm(err) || !strings.Contains(err.Error(), "leads to a rule") {
			t.Errorf("got %v", err)
		}
	}
}

// A client that takes no vouches replays the false epoch instead.
func TestWithoutVouchesCollusionIsProved(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, 2)
	writer, name := l.user(t), l.unused[0]
	protect(t, l.admin(t), "/release/keys", writer)
	s := l.scene(t, "/release/keys", open(t, name, client.Options{Home: l.Home(name), NoVouches: true}), writer)
	s.run(trial{"protected-rollback", (*scene).reads, "fails its replay"})
}

// Speed is judged by the work done: the reader must skip the traffic, not replay it.
func TestProtectedReadSkipsOtherTraffic(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	l := newLab(t, 1, 6)
	admin, writer, reader := l.admin(t), l.user(t), l.user(t)
	protect(t, admin, "/release/keys", writer)
	s := l.scene(t, "/release/keys", reader, writer)
	reader = s.victim
	must(t, errors.Join(admin.Close(admin.ctx()), writer.Close(writer.ctx())))

	updates := 4000
	if testing.Short() {
		updates = 1000
	}
	var traffic errgroup.Group
	for range 4 {
		u := l.user(t)
		traffic.Go(func() (err error) {
			for i := 0; i < updates/4 && err == nil; i++ {
				err = u.write(fmt.Sprintf("/%s-%d", u.name, i%50), "busy")
			}
			return err
		})
	}
	must(t, traffic.Wait())

	before, start := reader.Status(), time.Now()
	_, received, _ := reader.Traffic()
	must(t, s.reads())
	after, took := reader.Status(), time.Since(start)
	_, total, _ := reader.Traffic()
	passed, replayed := after.Head.Size-before.Head.Size, after.Replayed-before.Replayed
	t.Logf("after %d updates in %d epochs: %v, %d bytes, %d epochs replayed", updates, passed, took, total-received, replayed)
	if replayed > passed/4 {
		t.Errorf("the reader replayed %d of %d epochs", replayed, passed)
	}
}
