//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A programmer commits to a SQLite database and a git repository on a mount, and has that cut off.
// Afterwards both must be sound, and as they were at one moment.
type programmer struct {
	*run
	name, area string
	rng        *rand.Rand
	rowBytes   int      // a database of large rows is too large for the device's record
	states     []string // that it has had, in order
}

func newProgrammer(r *run, name string, rowBytes int) *programmer {
	return &programmer{run: r, name: name, area: "/" + name, rng: rand.New(rand.NewPCG(r.rng.Uint64(), 0)), rowBytes: rowBytes}
}

func shell(dir, script string) result {
	const git = `git() { command git -c user.name=p -c user.email=p@example.com -c safe.directory='*' -c gc.auto=0 "$@"; }; `
	return execute("", "bash", "-ec", git+`cd "$0"; `+script, dir)
}

const describeState = `echo $(sqlite3 db 'select count(*) from t') $(git -C repo rev-parse HEAD)`

// onMount runs each script in its directory, and notes the state that it leaves.
func (p *programmer) onMount(scripts ...string) {
	point := p.path(p.name + ".mount")
	check(os.MkdirAll(point, 0o755))
	mount := child(p.program, "--home", p.home(p.name), "mount", point)
	check(mount.Start())
	defer func() {
		execute("", "umount", "--lazy", point)
		check(mount.Wait())
	}()
	for began := time.Now(); execute("", "mountpoint", "-q", point).code != 0; time.Sleep(100 * ms) {
		if time.Since(began) > patience {
			check(errors.Join(errors.New(p.name+" cannot mount"), mount.Process.Kill()))
		}
	}
	check(os.MkdirAll(filepath.Join(point, p.area), 0o755))
	for _, script := range scripts {
		done := shell(filepath.Join(point, p.area), script+"; "+describeState)
		p.demand(ruleNoFailure, p.name+" runs "+script, done.err())
		p.states = append(p.states, strings.TrimSpace(done.out))
	}
}

func (p *programmer) furnish() {
	p.onMount(`sqlite3 db 'create table t(v)'; git init -q --template= repo; git -C repo commit -q --allow-empty -m first`)
}

func (p *programmer) work() {
	var scripts []string
	for range 3 + p.rng.IntN(4) {
		script := fmt.Sprintf(`sqlite3 db 'insert into t values (randomblob(%d))'`, p.rowBytes)
		if p.rng.IntN(2) == 0 {
			script = fmt.Sprintf(`echo %d >repo/f%d; git -C repo add .; git -C repo commit -q -m next`, p.rng.Uint64(), p.rng.IntN(2))
		}
		scripts = append(scripts, script)
	}
	p.onMount(scripts...)
}

func (p *programmer) saveAgainAndJudge() {
	recovered := p.as(p.name, "", "recover", "--save-again")
	p.say("%s recovers: %s", p.name, recovered.complaint)
	leftAny := recovered.code == exitFailed && strings.Contains(recovered.complaint, leftPrefix)
	if !leftAny {
		p.demand(ruleRecovered, p.name+" saves again", recovered.err())
	}
	local := p.path(p.name + ".fetched")
	defer os.RemoveAll(local)
	if !p.demand(ruleNoFailure, colleague+" fetches "+p.area, p.as(colleague, "", "get", "-r", p.area, local).err()) {
		return
	}
	leftovers := shell(local, `find . -name db-journal -o -name '*.lock' -o -name 'tmp_obj_??????'`)
	sound := shell(local, `[ "$(sqlite3 db 'pragma integrity_check')" = ok ]; git -C repo fsck --no-dangling >&2; `+describeState)
	err := sound.err()
	switch state := strings.TrimSpace(sound.out); {
	case leftovers.out != "":
		err = fmt.Errorf("what its programs had removed is back: %s", leftovers.out)
	case err != nil:
	case !slices.Contains(p.states, state):
		err = fmt.Errorf("it never had %s, but only %q", state, p.states)
	case !leftAny && state != p.states[len(p.states)-1]:
		err = fmt.Errorf("nothing was left, but %s is not the last of %q", state, p.states)
	}
	p.demand(ruleSavedAgain, p.area, err)
}
