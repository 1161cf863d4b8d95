// Package demo shows Forkguard at work, with real processes, and checks
// everything that it shows.
package demo

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"

	"forkguard.dev/forkguard/internal/lab/cluster"
)

// Each scene has a cluster of its own, since an alarm stops a device for good.
var scenes = []func(*stage){sharing, corrupted, poisonedCache, forkedApart, rolledBack, reordered}

// Run tells the story to out. It fails if anything goes otherwise than told.
func Run(ctx context.Context, out io.Writer) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	for _, scene := range scenes {
		s := &stage{ctx: ctx, out: out, binary: binary}
		if s.dir, err = os.MkdirTemp("", "forkguard-demo-"); err != nil {
			return err
		}
		scene(s)
		if c, err := cluster.Attach(filepath.Join(s.dir, "cluster")); err == nil {
			s.err = errors.Join(s.err, c.Down())
		}
		if err := errors.Join(s.err, os.RemoveAll(s.dir)); err != nil {
			return err
		}
	}
	_, err = io.WriteString(out, "\nEvery lie was caught, and no false data was shown.\nTry it yourself: forkguard dev up --help\n")
	return err
}

func sharing(s *stage) {
	s.tell("Three servers start. Alice and Bob share a file, and trust none of them.")
	s.up(cluster.Options{})
	s.run("alice", "ship on Monday", "put - /plan", done)
	s.run("bob", "", "cat /plan", prints("ship on Monday"))

	s.tell("\nThe leading server is killed. Work goes on, and nothing is lost.")
	s.do(func() error {
		_, err := s.cluster.Fault(s.ctx, "kill", "leader")
		return err
	})
	s.run("bob", "ship on Tuesday", "put - /plan", done)
	s.run("alice", "", "cat /plan", prints("ship on Tuesday"))

	s.tell("\nWith every server stopped, a note shows that they saw one history.")
	s.do(func() error { return s.cluster.Down() })
	s.compare("bob", "alice", prints("consistent"))
}

func corrupted(s *stage) {
	s.tell("\nNow the servers turn hostile. They alter a file.")
	s.up(cluster.Options{Hostile: true})
	s.run("alice", "pay 10 to Bob", "put - /order", done)
	s.attack("corrupt")
	s.run("bob", "", "cat /order", caught)
}

func forkedApart(s *stage) {
	s.tell("\nThey show Alice and Bob different histories. One note gives that away.")
	s.up(cluster.Options{Hostile: true})
	s.run("alice", "version 1 is safe", "put - /advice", done)
	s.attack("fork")
	s.run("alice", "version 1 has a hole", "put - /advice", done)
	s.run("bob", "", "cat /advice", prints("version 1 is safe"))
	s.compare("bob", "alice", forked)
}

func rolledBack(s *stage) {
	s.tell("\nThey undo an update.")
	s.up(cluster.Options{Hostile: true})
	s.run("alice", "Mallory may deploy", "put - /access", done)
	s.run("alice", "Mallory is locked out", "put - /access", done)
	s.attack("rollback")
	s.run("alice", "", "cat /access", caught)
}

func reordered(s *stage) {
	s.tell("\nThey swap two of Alice's updates. Bob has seen neither, and still notices.")
	s.up(cluster.Options{Hostile: true})
	s.run("alice", "open", "put - /door", done)
	s.run("alice", "locked", "put - /door", done)
	s.attack("reorder")
	s.run("bob", "", "cat /door", caught)
}
