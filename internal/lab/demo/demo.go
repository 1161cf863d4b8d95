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
var scenes = []func(*stage){sharing, restoredDisks}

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

func restoredDisks(s *stage) {
	s.tell("\nThe operators quietly put back yesterday's disks.")
	nodes, backup := filepath.Join(s.dir, "cluster", "nodes"), filepath.Join(s.dir, "backup")
	s.up(cluster.Options{Nodes: 1})
	s.run("alice", "Mallory may deploy", "put - /access", done)
	s.do(func() error { return errors.Join(s.cluster.Down(), os.CopyFS(backup, os.DirFS(nodes))) })
	s.up(cluster.Options{})
	s.run("alice", "Mallory is locked out", "put - /access", done)
	s.do(func() error { return errors.Join(s.cluster.Down(), os.RemoveAll(nodes), os.Rename(backup, nodes)) })
	s.up(cluster.Options{})
	s.tell("  (the old disks are back)")
	s.run("alice", "", "cat /access", caught)

	s.tell("\nBob never saw the newer version, so he is fooled, until they swap one note.")
	s.run("bob", "", "cat /access", prints("Mallory may deploy"))
	s.compare("bob", "alice", forked)
}
