//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
)

// The program's exit codes.
const (
	exitFailed    = 1
	exitNoAnswer  = 3
	exitTampering = 4
)

// A result is what a command came to.
type result struct {
	out, complaint string
	code           int
}

// child returns a command that cannot outlive this process.
func child(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(name, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func execute(input, name string, args ...string) result {
	var out, complaint bytes.Buffer
	cmd := child(name, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = strings.NewReader(input), &out, &complaint
	if err := cmd.Run(); cmd.ProcessState == nil {
		check(err)
	}
	return result{out.String(), strings.TrimSpace(complaint.String()), cmd.ProcessState.ExitCode()}
}

func (r result) err() error {
	if r.code == 0 {
		return nil
	}
	return fmt.Errorf("exit code %d: %.600s", r.code, r.complaint)
}

// mustRun is for a command that sets the run up.
func mustRun(name string, args ...string) string {
	r := execute("", name, args...)
	if r.code != 0 {
		check(fmt.Errorf("%s %s: %w", name, strings.Join(args, " "), r.err()))
	}
	return strings.TrimSpace(r.out)
}

// outcome reads a command's result as a person would.
func (r result) outcome(kind Kind) Outcome {
	says := func(words string) bool { return r.code == exitFailed && strings.Contains(r.complaint, words) }
	switch {
	case r.code == 0:
		return OK
	case r.code == exitTampering:
		return Tampering
	case r.code == exitNoAnswer && kind == Update:
		return MayApply
	case r.code == exitNoAnswer:
		return NoAnswer
	case says("no such file"):
		return NotFound
	case says("disks are full"), says("no space left"):
		return NoSpace
	case says("not saved"):
		return NotSaved
	case says("expired"):
		return Expired
	}
	return Failed
}

func (s *session) command(args ...string) result {
	limit := patience
	if s.job.Role == CommandWitness || s.job.Role == FolderWitness {
		limit = hostilePatience
	}
	return execute("", s.job.Program, append([]string{"--home", s.Home, "--timeout", limit.String()}, args...)...)
}

// put saves a file with the command, which keeps the local file's time.
func (s *session) put(draft Op, path string, size int) {
	draft.What, draft.Changes = "put", []Change{{Action: Write, Path: path, Size: size}}
	op := s.beginUpdate(draft)
	local := filepath.Join(s.job.Dir, s.Name+".local")
	check(errors.Join(
		os.WriteFile(local, extend(nil, op.ID, size), 0o644),
		os.Chtimes(local, timeOfValue(op.ID), timeOfValue(op.ID))))
	r := s.command("put", local, path)
	s.record.finish(op, r.outcome(Update), r.err())
}

func (s *session) cat(draft Op, path string) {
	draft.Kind, draft.Device, draft.What = Read, s.Name, "cat"
	op := s.record.begin(draft)
	r := s.command("cat", path)
	outcome := r.outcome(Read)
	switch outcome {
	case OK:
		op.Seen = []Entry{entryOfBytes(path, []byte(r.out))}
	case NotFound:
		op.Seen = []Entry{{Path: path}}
		outcome = OK
	}
	s.record.finish(op, outcome, r.err())
}

// move renames with the command.
func (s *session) move(b board, from, to string) {
	op := s.beginUpdate(Op{What: "mv", Board: b.name, Changes: []Change{{Action: Rename, Path: from, To: to}}})
	r := s.command("mv", from, to)
	s.record.finish(op, r.outcome(Update), r.err())
}

func (t *thread) useCommands() {
	b := pick(t.rng, []board{nameBoards[0], nameBoards[1], protectedBoard, privateBoard})
	path, other := b.pair(t.rng)
	switch n := t.rng.IntN(10); {
	case n < 3:
		t.put(Op{Board: b.name}, path, anySize(t.rng))
	case n < 4:
		t.put(Op{}, t.newKeptPath(), anySize(t.rng))
	case n < 5:
		t.move(b, path, other)
	default:
		t.cat(Op{Board: b.name}, path)
	}
}
