//go:build linux

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// A hostile run is a series of trials. Each starts a new cluster with `dev up --hostile`,
// and aims one attack at some of these users. Each has one device and one thread.
var (
	authors   = []string{"alice", "carol"} // each writes files of her own, and reads all
	witnesses = []string{"alice", "bob", "carol"}
)

// attacks are those of `dev attack` that need no user's key. A "+" joins two.
var attacks = []string{
	"withhold-seals+fork", "fork", "rollback", "reorder", "quick-hide", "corrupt", "drop", "freeze", "merge",
	"stale-read", "stale-file", "fork+withhold-seals", "pad", "copy", "straddle", "replay", "fake-ack", "absent",
	"alter-block", "alter-entry", "refuse", "void", "quick-rejoin", "quick-unsigned", "fork-node-crash",
	"fork-client-crash", "withhold-seals+quick-hide", "withhold-seals+pin-drop", "withhold-seals+pad", "list-ignored",
	"list-withheld", "list-cut", "list-false", "state-false", "leaf-gap", "receipt-other", "early-ack", "pin-false", "seen-false", "release-forged", "release-foreign",
}

// These strike only a victim who writes.
var attacksOnAuthors = []string{"copy", "drop", "fake-ack", "refuse", "void", "reorder", "replay", "fork-client-crash", "early-ack", "list-false"}

func witnessBoard(author string) board { return newBoard("/"+author, 2) }

// witness is one step of a device that meets hostile servers. The authors rest for
// most of each period, so that an attack often finds everybody up to date.
func (t *thread) witness() {
	byCommand := t.job.Role == CommandWitness
	writingTime := t.record.now()%(600*ms) < 200*ms
	if slices.Contains(authors, t.Name) && writingTime && t.rng.IntN(2) == 0 {
		b, size := witnessBoard(t.Name), pick(t.rng, []int{trailerSize, 500, 500, 2 * maxCarried})
		if path := pick(t.rng, b.paths); byCommand {
			t.put(Op{Board: b.name}, path, size)
		} else if t.job.Role == FolderWitness {
			t.saveInFolder(Op{Board: b.name}, path, size)
		} else {
			t.save(Op{Board: b.name, Changes: []Change{{Action: Write, Path: path, Size: size}}})
		}
		return
	}
	b := witnessBoard(pick(t.rng, authors))
	switch {
	case t.job.Role == FolderWitness:
		t.readInFolder(b)
	case byCommand:
		t.cat(Op{Board: b.name}, pick(t.rng, b.paths))
	case t.rng.IntN(10) == 0:
		t.log(b, pick(t.rng, b.paths), 8)
	default:
		t.look(Op{Board: b.name}, b)
	}
}

// recordHostile tries each attack on long-running clients, on commands and on synced folders, until the time is up.
func recordHostile(o options, dir string, length time.Duration) {
	rng := rand.New(rand.NewPCG(o.seed, 2))
	names := o.profile.scenarios
	if names == nil { // A run of two minutes has time for only a few.
		names = slices.Clone(attacks)
		rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	}
	// The nodes of `dev up` would outlive this process, so a signal lets the trial end first.
	interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if o.profile.warmHistory > 0 {
		check(os.Setenv("FORKGUARD_DEV_WARM_HISTORY", o.profile.warmHistory.String()))
	}
	end := time.Now().Add(length)
	for i := 0; time.Now().Before(end); i++ {
		check(interrupted.Err())
		attack, role := names[i/3%len(names)], []Role{Witness, CommandWitness, FolderWitness}[i%3]
		victims := pick(rng, [][]string{{"bob"}, {"bob"}, {"carol"}, {"bob", "carol"}})
		if slices.Contains(attacksOnAuthors, attack) {
			victims = []string{"carol"}
		}
		r := newRun(o, filepath.Join(dir, fmt.Sprintf("trial-%03d-%s-%s", i, attack, role)))
		r.rng = rng
		r.trial(attack, victims, role)
	}
}

func (r *run) trial(attack string, victims []string, role Role) {
	cluster := r.path("cluster")
	defer func() {
		execute("", r.program, "dev", "down", cluster)
		for _, disk := range must(filepath.Glob(cluster + "/nodes/*/data")) {
			check(os.RemoveAll(disk))
		}
	}()
	mustRun(r.program, "dev", "up", cluster, "--hostile", "--users", "admin,"+strings.Join(witnesses, ","))
	check(os.Symlink("cluster/users", r.path("users")))
	for _, author := range authors {
		check(r.admin("mkdir", witnessBoard(author).name).err())
	}
	var workers []*worker
	for _, name := range witnesses {
		w := &worker{name: name, job: Job{Role: role, Devices: []Device{{Name: name, Home: r.home(name)}}}}
		workers = append(workers, w)
		r.startWorker(w)
	}
	time.Sleep(between(r.rng, 700*ms, 1500*ms))
	for name := range strings.SplitSeq(attack, "+") {
		r.say("attack %s on %v", name, victims)
		mustRun(r.program, append([]string{"dev", "attack", cluster, name}, victims...)...)
	}
	time.Sleep(between(r.rng, time.Second, 2*time.Second))
	r.stopWorkers(workers)
	r.say("struck: %s", strings.Join(strings.Fields(mustRun(r.program, "dev", "attack", cluster)), " "))
	r.exchangeNotes(cluster)
}

// exchangeNotes has each pair swap notes once. The servers may seal the notes if
// they like, but are gone for the comparisons: the exchange is to be a direct one.
func (r *run) exchangeNotes(cluster string) {
	notes := map[string]string{}
	for _, name := range witnesses {
		notes[name] = r.as(name, "", "--timeout", "1s", "note").out
	}
	mustRun(r.program, "dev", "down", cluster)
	var devices sync.WaitGroup
	for _, name := range witnesses {
		devices.Go(func() {
			for _, peer := range witnesses {
				if peer != name {
					r.compare(name, peer, notes[peer])
				}
			}
		})
	}
	devices.Wait()
}

func (r *run) compare(name, peer, note string) {
	op := r.record.begin(Op{Kind: Exchange, Device: name, Peer: peer})
	compared := r.as(name, note, "--timeout", "500ms", "compare", "-")
	op.What = strings.TrimSpace(compared.out)
	r.record.finish(op, compared.outcome(Exchange), compared.err())
}
