//go:build linux

package mount_test

import (
	"bufio"
	"fmt"
	"os/exec"
	"testing"

	"forkguard.dev/forkguard/internal/access/mount"
)

// connect starts sqlite3. The first function that it returns runs statements that
// print one line, and the second closes the connection.
func connect(t *testing.T, database string) (ask func(string) string, end func()) {
	cmd := exec.CommandContext(t.Context(), "sqlite3", "-bail", "-cmd", ".timeout 60000", database)
	cmd.Stderr = t.Output()
	in, err := cmd.StdinPipe()
	check(t, err)
	out, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() { cmd.Wait() })
	lines := bufio.NewScanner(out)
	ask = func(statements string) string {
		fmt.Fprintln(in, statements)
		lines.Scan()
		return lines.Text()
	}
	return ask, func() { in.Close(); cmd.Wait() }
}

// Bob connects while Alice goes on committing. He may wait or fail, but neither may lose a row.
func TestSQLiteInWALModeLosesNoCommittedRow(t *testing.T) {
	needTools(t, "sqlite3")
	const insert = `INSERT INTO rows VALUES (randomblob(1500)); SELECT 'committed';`
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, a, `sqlite3 db 'PRAGMA journal_mode=WAL; CREATE TABLE rows (filler)'`)
	commit := func(ask func(string) string, rows int) (committed int) {
		for range rows {
			if ask(insert) == "committed" {
				committed++
			}
		}
		return committed
	}
	alice, endAlice := connect(t, a+"/db")
	neighbour, endNeighbour := connect(t, a+"/db")
	total := commit(alice, 1) + commit(neighbour, 1)
	bob, endBob := connect(t, b+"/db")
	byBob := make(chan int)
	go func() { byBob <- commit(bob, 5) }()
	total += commit(alice, 5) + commit(neighbour, 5)
	if total != 12 {
		t.Errorf("of 12 rows on one machine, %d were committed", total)
	}
	endAlice()
	endNeighbour()
	total += <-byBob
	endBob()
	got := run(t, b, `sqlite3 db 'INSERT INTO rows VALUES (0); SELECT count(*) FROM rows; PRAGMA integrity_check'`)
	if want := fmt.Sprint(total+1, "\nok"); got != want {
		t.Errorf("the count and the check are %q, want %q", got, want)
	}
}

// One connection opened the database before another machine changed it, and one after.
func TestSQLiteConnectionsWithDifferentVersionsLoseNoRow(t *testing.T) {
	needTools(t, "sqlite3")
	const rows = 10
	const insert = `INSERT INTO rows VALUES (randomblob(1500)); PRAGMA wal_checkpoint(TRUNCATE);`
	a, b := twoMounts(t, mount.Options{}, mount.Options{})
	run(t, b, `sqlite3 db 'PRAGMA journal_mode=WAL; CREATE TABLE rows (filler)'`)
	early, endEarly := connect(t, a+"/db")
	early(`SELECT 1;`)
	run(t, b, `sqlite3 db 'CREATE TABLE other (filler)'`)
	late, endLate := connect(t, a+"/db")
	commit := func(ask func(string) string, rows int) (committed int) {
		for range rows {
			if ask(insert) != "" {
				committed++
			}
		}
		return committed
	}
	total := commit(late, 1)
	byEarly := make(chan int)
	go func() { byEarly <- commit(early, rows) }()
	total += commit(late, rows)
	endLate()
	total += <-byEarly
	endEarly()
	got := run(t, b, `sqlite3 db 'SELECT count(*) FROM rows; PRAGMA integrity_check'`)
	if want := fmt.Sprint(total, "\nok"); got != want || total <= rows {
		t.Errorf("the count and the check are %q, want %q", got, want)
	}
}
