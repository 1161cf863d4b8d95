package synced

import (
	"os"
	"testing"
)

// downgrade writes a folder's record as format 2 had it.
func (m *machine) downgrade() {
	r := &run{Options: m.Options.withDefaults(), client: m.client, dir: m.dir, top: m.top}
	var err error
	r.root, err = os.OpenRoot(m.dir)
	must(m.t, err)
	defer r.root.Close()
	must(m.t, r.readRecord())
	known := r.record
	known.load()
	var old encoder
	old.number(2)
	old.text(known.path)
	old.number(known.id)
	old.number(uint64(known.generation))
	old.text(known.origin.name)
	old.number(known.origin.writes)
	old.text(known.origin.lock)
	old.number(uint64(known.origin.lockTime))
	old.number(0) // swaps
	old.set(known.private)
	old.number(known.summary.local[0])
	old.number(known.summary.local[1])
	old = append(old, known.summary.saved[:]...)
	old.entry(known.top)
	must(m.t, known.replaceFile(known.seal(old)))
}

func TestARecordOfFormat2Opens(t *testing.T) {
	cases(t, []string{"edited", "removed"}, map[string]func(*testing.T, *machine, *machine){
		"old": func(t *testing.T, alice, _ *machine) {
			alice.makePrivate(alice.top+"/keys", "alice")
			alice.write("keys/release", "secret")
			alice.sync()
			alice.downgrade()
			alice.write("edited", "new")
			alice.remove("removed")
			alice.write("keys/release", "another secret")
			alice.move("keys/release", "out")
			alice.fails()
			alice.move("out", "keys/release")
			alice.syncs("saved delete removed", "saved replace edited", "saved replace keys/release")
		},
	})
}
