package backup_test

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/backup"
)

// The node dies while it sends its ledger, and at first knows of no leader when it is back.
func TestABackupAsksAgainWhenItsDonorDiesHalfway(t *testing.T) {
	faketime.Test(t, testABackupAsksAgainWhenItsDonorDiesHalfway)
}

func testABackupAsksAgainWhenItsDonorDiesHalfway(t *testing.T) {
	team := fixture.NewTeam(0)
	server := team.Server()
	defer server.Close()
	server.Order(nil)
	must(t, server.Saver.Checkpoint(func() error { return nil }))
	var snapshot bytes.Buffer
	must(t, server.Store.Snapshot(&snapshot))

	listener, err := faketime.Listen()
	must(t, err)
	defer listener.Close()
	lengths := []int{snapshot.Len() / 2, 0, snapshot.Len()}
	var calls atomic.Int64
	go wire.NewEndpoint(team.Node, nil).Serve(t.Context(), listener, []wire.Service{backup.Service}, func(conn *wire.Conn) {
		length := lengths[min(int(calls.Add(1)), len(lengths))-1]
		backup.Serve(conn, func(w io.Writer) error {
			_, err := w.Write(snapshot.Bytes()[:length])
			return err
		})
	})

	j := &backup.Job{Dir: t.TempDir(), Key: team.Node, Genesis: &team.Genesis, Progress: func(int64) {}, Patience: time.Minute}
	made, err := j.Make(patient(t), []format.Node{{Key: team.Node.Public(), Addr: listener.Addr().String()}})
	if err != nil || made.Size != server.Size() {
		t.Errorf("after %d calls the backup is %+v: %v", calls.Load(), made, err)
	}
}
