package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	backups "forkguard.dev/forkguard/internal/server/backup"
	"forkguard.dev/forkguard/internal/server/raftlog"
	"forkguard.dev/forkguard/internal/server/rebuild"
)

// nodesAt returns one node for each address.
func nodesAt(addrs ...string) (nodes []format.Node) {
	for i, addr := range addrs {
		nodes = append(nodes, format.Node{ID: format.NodeID(i), Key: format.PublicKey{byte(i)}, Addr: addr})
	}
	return nodes
}

func TestTheNewestListOfNodesOutlivesTheData(t *testing.T) {
	dir := t.TempDir()
	genesis := new(format.Genesis)
	genesis.Amendment.Nodes = nodesAt("a")
	var m *membership
	restart := func(join ...string) {
		t.Helper()
		var err error
		m, err = openMembership(dir, genesis, nodesAt(join...))
		if err != nil {
			t.Fatal(err)
		}
	}
	apply := func(number uint64, caughtUp bool, addrs ...string) {
		t.Helper()
		if err := m.update(&state.Policy{Number: number, Nodes: nodesAt(addrs...)}, caughtUp); err != nil {
			t.Fatal(err)
		}
	}
	want := func(when string, addrs ...string) {
		t.Helper()
		if got := m.nodes(); !slices.Equal(got, nodesAt(addrs...)) {
			t.Fatalf("%s the nodes are %v, want those at %v", when, got, addrs)
		}
	}
	restart("a", "b")
	apply(0, false, "a")
	apply(1, true, "a", "b")
	apply(2, true, "a", "moved", "c")

	restart("a", "b")
	apply(0, false, "a")
	apply(1, false, "a", "b")
	want("during a replay, with an old join line,", "a", "moved", "c")

	restart("a", "moved again", "c", "d")
	apply(2, false, "a", "moved", "c")
	want("with an edited join line", "a", "moved again", "c", "d")

	apply(3, false, "a", "moved", "c", "d", "e")
	want("with a newer policy, before the node has caught up,", "a", "moved again", "c", "d", "e")

	apply(1, true, "a", "b")
	want("after a rollback", "a", "b")
	restart()
	want("after a rollback and a restart", "a", "b")

	apply(5, false, "a", "c")
	restart()
	apply(1, true, "a", "c")
	restart()
	apply(2, false, "a", "d")
	want("after a rollback that left the nodes as they were", "a", "d")

	if err := m.saveVoters([]format.NodeID{1}); err != nil {
		t.Fatal(err)
	}
	restart()
	if got := m.lastVoters(); !slices.Equal(got, []format.NodeID{1}) {
		t.Errorf("after a restart the voters are %v", got)
	}

	other := new(format.Genesis)
	other.Amendment.Nodes = nodesAt("elsewhere")
	if _, err := openMembership(dir, other, nil); err == nil {
		t.Error("another genesis was accepted")
	}
	for at := range seal(&m.saved) {
		data := seal(&m.saved)
		data[at] ^= 1
		if err := os.WriteFile(filepath.Join(dir, membershipName), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := openMembership(dir, genesis, nil); err == nil {
			t.Errorf("a file with damage in byte %d was accepted", at)
		}
	}
}

func TestAnOldOrWrongJoinLineMovesNoNode(t *testing.T) {
	genesis := new(format.Genesis)
	genesis.Amendment.Nodes = nodesAt("a")
	join := nodesAt("old")
	m, err := openMembership(t.TempDir(), genesis, join)
	if err != nil {
		t.Fatal(err)
	}
	if err := m.update(&state.Policy{Number: 1, Nodes: nodesAt("new")}, false); err != nil {
		t.Fatal(err)
	}
	if got := m.nodes(); !slices.Equal(got, nodesAt("new")) {
		t.Errorf("a line that is older than the ledger gives %v", got)
	}

	join = nodesAt("elsewhere")
	join[0].Key = format.PublicKey{9}
	m, err = openMembership(t.TempDir(), genesis, join)
	if err != nil {
		t.Fatal(err)
	}
	if got := m.nodes(); !slices.Equal(got, nodesAt("a")) {
		t.Errorf("a line with another node's key gives %v", got)
	}
}

func TestAMembershipThatCouldNotBeWrittenIsWrittenLater(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "absent")
	m, err := openMembership(dir, new(format.Genesis), nil)
	if err != nil {
		t.Fatal(err)
	}
	if m.saveVoters([]format.NodeID{1}) == nil {
		t.Fatal("the write did not fail")
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	m.retry()
	m, err = openMembership(dir, new(format.Genesis), nil)
	if err != nil || len(m.lastVoters()) != 1 {
		t.Errorf("the voters were not written: %v", err)
	}
}

func TestAMembershipFileThatIsCutShortIsRefused(t *testing.T) {
	whole := seal(new(membershipRecord))
	for size := range whole {
		if unseal(whole[:size:size], new(membershipRecord)) == nil {
			t.Errorf("its first %d bytes were accepted", size)
		}
	}
}

func TestAJoinLineWinsUntilTheNodeHasCaughtUpWithIt(t *testing.T) {
	dir := t.TempDir()
	genesis := new(format.Genesis)
	genesis.Amendment.Nodes = nodesAt("a")
	for i, caughtUp := range []bool{false, true} {
		m, err := openMembership(dir, genesis, nodesAt("moved"))
		if err != nil {
			t.Fatal(err)
		}
		if err := m.update(&state.Policy{Nodes: nodesAt("a")}, caughtUp); err != nil {
			t.Fatal(err)
		}
		if wins := m.nodes()[0].Addr == "moved"; wins == caughtUp {
			t.Errorf("in run %d the nodes are %v", i, m.nodes())
		}
	}
	m, err := openMembership(dir, genesis, nodesAt("moved"))
	if err != nil {
		t.Fatal(err)
	}
	if got := m.nodes(); !slices.Equal(got, nodesAt("a")) {
		t.Errorf("after a restart with the same line the nodes are %v", got)
	}
}

// Or the policies that follow the rollback would be taken for old ones that are being replayed.
func TestARollbackThatKeepsTheNodesIsWrittenDown(t *testing.T) {
	dir := t.TempDir()
	for _, policy := range []state.Policy{{Number: 5, Nodes: nodesAt("a")}, {Number: 1, Nodes: nodesAt("a")}} {
		m, err := openMembership(dir, new(format.Genesis), nil)
		if err != nil {
			t.Fatal(err)
		}
		if err := m.update(&policy, true); err != nil {
			t.Fatal(err)
		}
	}
	m, err := openMembership(dir, new(format.Genesis), nil)
	if err != nil {
		t.Fatal(err)
	}
	if m.saved.policy != 1 {
		t.Errorf("the file is of policy %d", m.saved.policy)
	}
}

func TestARestoreMovesNoNode(t *testing.T) {
	genesis := new(format.Genesis)
	genesis.Amendment.Nodes = nodesAt("a", "first b")
	backup := &state.Policy{Number: 2, Nodes: nodesAt("a", "b")}
	amendments := []format.Amendment{genesis.Amendment, {}, {Edits: format.Edits{Nodes: backup.Nodes[1:]}}}
	for name, c := range map[string]struct {
		file                  *state.Policy // that the node had last seen, if it still has that file
		joinBefore, joinAfter []format.Node // the line at the restore, and at the start
		want                  []format.Node
	}{
		"moved since":       {file: &state.Policy{Number: 3, Nodes: nodesAt("a", "new", "c")}, want: nodesAt("a", "new")},
		"moved back since":  {file: &state.Policy{Number: 3, Nodes: nodesAt("a", "first b")}, want: nodesAt("a", "first b")},
		"an old file":       {file: &state.Policy{Number: 1, Nodes: nodesAt("a", "first b")}, want: nodesAt("a", "b")},
		"an old line":       {joinBefore: nodesAt("a", "first b"), joinAfter: nodesAt("a", "first b"), want: nodesAt("a", "b")},
		"a new line":        {joinBefore: nodesAt("x", "y"), joinAfter: nodesAt("x", "y"), want: nodesAt("x", "y")},
		"a line afterwards": {joinAfter: nodesAt("x", "y"), want: nodesAt("x", "y")},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			start := func(policy *state.Policy, join []format.Node) []format.Node {
				m, err := openMembership(dir, genesis, join)
				if err != nil {
					t.Fatal(err)
				}
				for _, caughtUp := range []bool{false, true} {
					if err := m.update(policy, caughtUp); err != nil {
						t.Fatal(err)
					}
				}
				return m.nodes()
			}
			if c.file != nil {
				start(backup, nil)
				start(c.file, nil)
			}
			folder := fx.Must(OpenFolder(Config{KeyFile: filepath.Join(dir, "key"), DataDir: dir, Join: c.joinBefore}, genesis))
			fx.Must(0, folder.Enter(rebuild.PlanAlone(folder.Restored(backups.Contents{Policy: backup, Amendments: amendments}))))
			for _, policy := range []*state.Policy{backup, backup, {Number: 3, Nodes: backup.Nodes}} {
				if got := start(policy, c.joinAfter); !slices.Equal(got, c.want) {
					t.Fatalf("under policy %d the nodes are %v, want %v", policy.Number, got, c.want)
				}
			}
			for i, nodes := range [][]format.Node{nodesAt("p", "q"), backup.Nodes} {
				if got := start(&state.Policy{Number: uint64(4 + i), Nodes: nodes}, c.joinAfter); !slices.Equal(got, nodes) {
					t.Fatalf("after an administrator has moved them to %v, the nodes are %v", nodes, got)
				}
			}
		})
	}
}

// A restore has taken back the last two nodes, and only the second is added again.
func TestANodeThatIsAddedAgainUnderAnotherIDIsToldToDropItsMembership(t *testing.T) {
	keyDir := t.TempDir()
	genesis := new(format.Genesis)
	before := nodesAt("a", "b", "c")
	before[2].Key = fx.Must(Init(keyDir))
	genesis.Amendment.Nodes = before[:1]
	m := fx.Must(openMembership(keyDir, genesis, before))
	fx.Must(0, m.update(&state.Policy{Number: 2, Nodes: before}, true))
	identify := func(join []format.Node) error {
		n := &Node{config: Config{KeyFile: filepath.Join(keyDir, "key"), Genesis: codec.Encode(genesis), Join: join}}
		return n.identify()
	}
	fx.Must(0, identify(before))
	after := []format.Node{before[0], before[2]}
	after[1].ID = 1
	if err := identify(after); err == nil || !strings.Contains(err.Error(), m.path) {
		t.Fatalf("with its old membership: %v", err)
	}
	fx.Must(0, os.Remove(m.path))
	fx.Must(0, identify(after))
}

// Version 2 could end in a list of retired nodes.
func TestAMembershipFileOfVersion2IsOfTheFirstCluster(t *testing.T) {
	nodes := nodesAt("a", "b")
	for _, retired := range [][]format.NodeID{nil, {1}} {
		file := seal(codec.Func(func(c *codec.Coder) {
			codec.Uint(c, new(uint8(2)))
			new(format.Hash).Code(c)
			codec.Uint(c, new(uint64(7)))
			codec.List(c, &nodes, format.MaxNodes)
			codec.Each(c, &[]format.NodeID{0}, format.MaxNodes, codec.Uint)
			codec.List(c, new([]format.Node), format.MaxNodes)
			codec.List(c, &nodes, format.MaxNodes)
			if c.More(retired != nil) {
				codec.Each(c, &retired, format.MaxNodes, codec.Uint)
			}
		}))
		var r membershipRecord
		err := unseal(file, &r)
		if err != nil || r.policy != 7 || !slices.Equal(r.nodes, nodes) || !slices.Equal(r.listed, nodes) || r.lastWorking.ID != 0 || !slices.Equal(r.retired, retired) {
			t.Errorf("with retired nodes %v it is read as %+v: %v", retired, r, err)
		}
	}
}

// restoreOnto has the node in dir enter the cluster of a backup of the founding nodes.
func restoreOnto(dir string, genesis *format.Genesis, join []format.Node) (known []format.Node) {
	folder := fx.Must(OpenFolder(Config{KeyFile: filepath.Join(dir, "key"), DataDir: dir, Join: join}, genesis))
	known = folder.WithRetirements()
	backup := backups.Contents{Policy: &state.Policy{Nodes: genesis.Amendment.Nodes}, Amendments: []format.Amendment{genesis.Amendment}}
	fx.Must(0, folder.Enter(rebuild.PlanAlone(folder.Restored(backup))))
	return known
}

// A node that takes only its own share must also take that of the retired ones, each time.
func TestARetirementIsKnownAtASecondRestore(t *testing.T) {
	dir := t.TempDir()
	genesis := new(format.Genesis)
	genesis.Amendment.Nodes = nodesAt("a", "b")
	later := &state.Policy{Number: 1, Nodes: nodesAt("a", "b")}
	later.Nodes[1].State = format.NodeRemoved
	for i, ranUnder := range []*state.Policy{later, {Nodes: genesis.Amendment.Nodes}} {
		fx.Must(0, fx.Must(openMembership(dir, genesis, nil)).update(ranUnder, true))
		if known := restoreOnto(dir, genesis, nil); known[1].State != format.NodeRemoved {
			t.Fatalf("at restore %d the nodes are %v", i+1, known)
		}
	}
}

// It would tell them that they were left behind.
func TestARehearsedRestoreDoesNotLookForTheLiveNodes(t *testing.T) {
	dir := t.TempDir()
	genesis := new(format.Genesis)
	genesis.Amendment.Nodes = nodesAt("live a", "live b")
	join := nodesAt("copy a", "copy b")
	restoreOnto(dir, genesis, join)
	for _, caughtUp := range []bool{false, true, false} {
		m := fx.Must(openMembership(dir, genesis, join))
		before := m.nodes()
		fx.Must(0, m.update(&state.Policy{Nodes: genesis.Amendment.Nodes}, caughtUp))
		if after := m.nodes(); !slices.Equal(before, join) || !slices.Equal(after, join) {
			t.Fatalf("it would call %v, and then %v", before, after)
		}
	}
}

func TestAPeersNewerAddressesWin(t *testing.T) {
	genesis := new(format.Genesis)
	genesis.Amendment.Nodes = nodesAt("a", "b")
	for name, c := range map[string]struct {
		join  []format.Node
		heard raftlog.Roster
		want  []format.Node
	}{
		"a newer policy":                {nil, raftlog.Roster{Policy: 3, Nodes: nodesAt("a", "moved")}, nodesAt("a", "moved")},
		"no newer policy":               {nil, raftlog.Roster{Nodes: nodesAt("a", "moved")}, nodesAt("a", "b")},
		"a line, and a peer that waits": {nodesAt("a", "line"), raftlog.Roster{Policy: 3, Nodes: nodesAt("a", "moved")}, nodesAt("a", "line")},
		"a line, and a peer that works": {nodesAt("a", "b", "c"), raftlog.Roster{Policy: 3, Nodes: nodesAt("a", "x", "y"), Current: true}, nodesAt("a", "x", "y")},
	} {
		m := fx.Must(openMembership(t.TempDir(), genesis, c.join))
		m.hear(c.heard)
		if got := m.nodes(); !slices.Equal(got, c.want) {
			t.Errorf("%s: the nodes are %v", name, got)
		}
	}
}

func TestOnlyANewKeyProvesThatANodeNeverRan(t *testing.T) {
	dir := t.TempDir()
	open := func() *membership {
		fx.Must(Init(dir))
		return fx.Must(openMembership(dir, new(format.Genesis), nil))
	}
	m := open()
	if m.mayHaveRun() {
		t.Fatal("a new node may have run")
	}
	fx.Must(0, m.saveVoters([]format.NodeID{0}))
	fx.Must(0, os.Remove(m.path))
	if !open().mayHaveRun() {
		t.Error("a node that has lost its membership takes itself for new")
	}
}
