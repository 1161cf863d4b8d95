package campaign

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/history"
	"forkguard.dev/forkguard/internal/lab/hostile"
)

// Device c is denied a protected update of d's, and then reads two later ones in the open folder.
// Colluders can fake that. Honest servers can give such answers only if the fork has been merged.
func TestAnOvertakenAnswerExcusesNoMergeAfterTheAttack(t *testing.T) {
	const open, protected = "/open", "/protected"
	log := new(history.Log)
	var clock int64
	add := func(op history.Op) int64 {
		clock += 10
		op.ID, op.Call, op.Return = uint64(clock), clock, clock+1
		log.Put(op)
		return clock + 2
	}
	file := func(label uint64) history.File { return history.File{Label: label, Size: 1, Sum: label} }
	write := func(folder string, label uint64) int64 {
		changes := []history.Change{{Action: history.Write, Name: "d.f", File: file(label)}}
		return add(history.Op{Device: "d", Kind: history.Update, Folder: folder, Changes: changes, Outcome: history.OK})
	}
	read := func(folder string, label uint64) int64 {
		files := map[string]history.File{"d.f": file(label)}
		return add(history.Op{Device: "c", Kind: history.Read, Folder: folder, Name: "d.f", Files: files, Outcome: history.OK})
	}
	for label := range uint64(16) {
		write(protected, 1+label)
	}
	began := write(protected, 17)
	denied := read(protected, 16)
	write(open, 18)
	overtakenOnce := read(open, 18)
	write(open, 19)
	overtakenTwice := read(open, 19)
	add(history.Op{Device: "c", Kind: history.List, Folder: protected, Outcome: history.Tampering})

	for _, name := range []string{"protected-reannounce", "random"} {
		for ended, isMerge := range map[int64]bool{denied: true, overtakenOnce: true, overtakenTwice: false} {
			e := &episode{
				cast: cast{log: log}, attack: hostile.Attack{Name: name, Shows: hostile.Alarmed},
				devices: []string{"a", "b", "c", "d"}, folders: []string{open, protected},
				told: hostile.Report{Strikes: 1, Colluders: 2, Struck: []string{"c"}}, began: began, ended: ended,
			}
			report := newReport()
			e.judge(report, filepath.Join(t.TempDir(), "record"), nil)
			failures := fmt.Sprint(report.Failures)
			if isMerge && !strings.Contains(failures, "lacks an update") || !isMerge && len(report.Failures) > 0 {
				t.Errorf("%s until %d: the failures are %s", name, ended, failures)
			}
		}
	}
}
