package epoch

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// An Item is what a node proposes for the log.
type Item struct {
	Tickets format.Hash // the root of a list of them, which also names the item
	Entries []Entry
	Limits  *Limits
	Age     *AgeVote
	Node    format.NodeID // where its entries' answers are awaited; only a hint

	Pinned   []format.DeviceID // those whose tickets are in the list
	Releases []format.Release  // whose signatures and views the proposer has checked
	Late     bool              // a read waits for this epoch to be vouched for; only a hint

	Cooling *Cooling

	// BeforePins marks an item that an earlier version wrote. Clients may have seen the header that it made of it.
	BeforePins bool
	// BeforeLists does so for a later version, whose headers had a Lag. Base is the size to which that item raised the base.
	BeforeLists bool
	Base        uint64
}

func (it *Item) Code(c *codec.Coder) {
	it.Tickets.Code(c)
	codec.List(c, &it.Entries, 1<<20)
	// One number for both, since older logs have only the flag.
	both := uint64(it.Node) << 1
	if it.Limits != nil {
		both++
	}
	if codec.Uint(c, &both); c.Reading() {
		if it.Node = format.NodeID(both >> 1); both&1 == 1 {
			it.Limits = new(Limits)
		}
	}
	if it.Limits != nil {
		it.Limits.Code(c)
	}
	codec.Option(c, &it.Age)
	if !c.More(!it.BeforePins) {
		if c.Reading() {
			it.BeforePins = true
		}
		return
	}
	codec.Each(c, &it.Pinned, format.MaxDevices, codec.Uint[format.DeviceID])
	codec.List(c, &it.Releases, format.MaxReleases)
	hasLists := !it.BeforeLists
	if c.Mark(&hasLists); !hasLists {
		it.BeforeLists = true
		codec.Uint(c, &it.Base)
		codec.List(c, new([]format.Vouch), format.MaxVouchers)
	}
	c.Bool(&it.Late)
	if c.More(it.Cooling != nil) {
		codec.Option(c, &it.Cooling)
	}
}

// An Entry is a counted structure whose signature the proposer has checked.
type Entry struct {
	Structure  format.Structure
	Void       bool
	Checked    uint64   // the size of the history before its stored blocks were seen to, or 0
	UnagedFrom uint64   // see state.Epoch; by the proposer's clock
	Blocks     [][]byte // small ones, which the log then makes durable
	Grants     []format.Grant

	// VoidsEarly marks an entry that an earlier version wrote. That version made an update
	// void if it came too early, and clients may have seen the epoch that says so.
	VoidsEarly bool

	hash format.Hash // of the structure, or zeros
}

// Prehash does a part of Apply's work beforehand. The structures must not change after it.
func (it *Item) Prehash() {
	for i := range it.Entries {
		it.Entries[i].hash = it.Entries[i].Structure.Hash()
	}
}

// StructureHash returns that of the structure, which Prehash may have worked out.
func (e *Entry) StructureHash() format.Hash {
	if e.hash == (format.Hash{}) {
		return e.Structure.Hash()
	}
	return e.hash
}

func (e *Entry) Code(c *codec.Coder) {
	e.Structure.Code(c)
	leavesOut := !e.VoidsEarly
	c.Flags(&e.Void, &leavesOut)
	if c.Reading() {
		e.VoidsEarly = !leavesOut
	}
	codec.Uint(c, &e.Checked)
	codec.Uint(c, &e.UnagedFrom)
	codec.Each(c, &e.Blocks, format.MaxChanges, func(c *codec.Coder, b *[]byte) { c.Bytes(b, format.MaxBlock) })
	codec.List(c, &e.Grants, format.MaxDevices)
}

// LacksGrants reports whether an entry is an administrator's amendment that has come
// without the very grants that it signed. It would announce keys that nobody has.
func (e *Entry) LacksGrants(p *state.Policy) bool {
	s := &e.Structure
	if s.Op != format.OpAmend || s.Amendment.Delivery == nil || !p.Administers(s.Device) && p.Bearer(s.Amendment) == nil {
		return false
	}
	return s.Amendment.Delivery.Grants != format.HashGrants(e.Grants)
}
