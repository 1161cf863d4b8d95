package verify

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A note's reader may never hear of the node that signed its heads, if that was admitted on
// the other side of a fork. To drop such a note would hide the fork, and to take it on its
// author's word would let anybody stop a colleague. So a note carries admissions: the
// amendment that admitted the node, those that gave its signer her device and her office,
// and so on back to the genesis. The reader follows them from the administrators that it knows.

// AdmissionsOfNode picks a node's admissions from a chain of amendments that starts at the
// genesis, and reports whether the chain admits it. A founding node needs none.
func AdmissionsOfNode(chain []format.Amendment, id format.NodeID) ([]format.Amendment, bool) {
	at := slices.IndexFunc(chain, func(a format.Amendment) bool {
		return slices.ContainsFunc(a.Nodes, func(n format.Node) bool { return n.ID == id })
	})
	return withSigners(chain, at), at >= 0
}

// AdmissionsOfNote is AdmissionsOfNode for all that signed a note's heads and endorsements.
func AdmissionsOfNote(chain []format.Amendment, n *Note) (all []format.Amendment) {
	for _, signer := range n.Signers() {
		admissions, _ := AdmissionsOfNode(chain, signer)
		all = JoinAdmissions(all, admissions)
	}
	return all
}

// Signers returns the numbers of the nodes that signed a note's heads and endorsements.
func (n *Note) Signers() []format.NodeID {
	signers := []format.NodeID{n.Head.Node, n.VectorCheckpoint.Node}
	for _, e := range n.Endorsements {
		signers = append(signers, e.Node)
	}
	return signers
}

// AdmissionsOfDevice is AdmissionsOfNode for a device's enrolment.
func AdmissionsOfDevice(chain []format.Amendment, id format.DeviceID) []format.Amendment {
	at, _ := enrolment(chain, id)
	return withSigners(chain, at)
}

// AdmissionsOfGeneration is AdmissionsOfNode for the amendment that began a generation.
func AdmissionsOfGeneration(chain []format.Amendment, generation uint32) []format.Amendment {
	at := slices.IndexFunc(chain, func(a format.Amendment) bool { return a.Settings != nil && a.Settings.Generation == generation })
	return withSigners(chain, at)
}

// Introduces reports whether admissions show that an administrator who is still in
// office has enrolled a key on another branch, or later on this one.
func (c *Client) Introduces(key format.PublicKey, admissions []format.Amendment) bool {
	e := c.admitted(nobody, admissions)
	for _, d := range e.devices {
		if d.Key == key && !d.Revoked {
			return e.ownDevice(key) == nil
		}
	}
	return false
}

// withSigners returns one amendment of a chain, after those that its signer's right rests on.
func withSigners(chain []format.Amendment, at int) (picked []format.Amendment) {
	needed := map[int]bool{at: true}
	for ; at > 0; at-- {
		if !needed[at] {
			continue
		}
		picked = append(picked, chain[at])
		enrolled, user := enrolment(chain, chain[at].Signer)
		needed[enrolled] = true
		needed[appointment(chain[:at], user)] = true
	}
	slices.Reverse(picked)
	return picked
}

// enrolment returns the index of the amendment that enrolled a device, or -1, and the device's user.
func enrolment(chain []format.Amendment, id format.DeviceID) (int, format.UserID) {
	for i := range chain {
		for _, d := range chain[i].Devices {
			if d.ID == id {
				return i, d.User
			}
		}
	}
	return -1, 0
}

// appointment returns the index of the amendment since which a user has been an administrator, or -1.
func appointment(chain []format.Amendment, id format.UserID) int {
	since := -1
	for i := range chain {
		for _, u := range chain[i].Users {
			switch {
			case u.ID != id:
			case !u.Admin:
				since = -1
			case since < 0:
				since = i
			}
		}
	}
	return since
}

// JoinAdmissions returns those of two lists, in order and once each.
func JoinAdmissions(a, b []format.Amendment) []format.Amendment {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(x, y format.Amendment) int { return cmp.Compare(x.Number, y.Number) })
	return slices.CompactFunc(all, func(x, y format.Amendment) bool { return x.Number == y.Number })
}

// An elsewhere is what administrators have signed that the reader's own history lacks.
type elsewhere struct {
	own    *state.Policy
	author format.PublicKey
	former map[format.UserID]bool // users who were administrators at some time in the reader's history
	// dismissed has the number of the amendment by which each of them last left office there.
	dismissed map[format.UserID]uint64
	// anyAuthor lets keys that have lost their office count in anybody's note: see believesFormerKeys.
	anyAuthor bool

	admins  map[format.UserID]bool
	devices map[format.DeviceID]format.Device
	nodes   []format.Node

	generation uint32 // the newest
	followed   int    // how many of the admissions were believed
}

// nobody is the author for whom only administrators in office count.
var nobody format.PublicKey

// admitted follows the admissions that a device has shown, up to one that is out of order
// or whose signer does not count. So no list can cost more work than administrators have signed.
func (c *Client) admitted(author format.PublicKey, admissions []format.Amendment) *elsewhere {
	return c.admittedWith(author, author != nobody && c.believesFormerKeys(), admissions)
}

// admittedWith is admitted for a caller who says whether keys that have lost their office count.
func (c *Client) admittedWith(author format.PublicKey, formerKeys bool, admissions []format.Amendment) *elsewhere {
	e := &elsewhere{
		own: c.Policy, author: author, former: map[format.UserID]bool{}, anyAuthor: formerKeys,
		admins: map[format.UserID]bool{}, devices: map[format.DeviceID]format.Device{}, dismissed: map[format.UserID]uint64{},
	}
	if c.Policy == nil || c.Invited != nil || len(admissions) == 0 {
		return e // a policy from before the invitation may name keys that were revoked since
	}
	if c.Amendments != nil {
		inOffice := map[format.UserID]bool{}
		for _, a := range c.Amendments() {
			for _, u := range a.Users {
				if inOffice[u.ID] && !u.Admin {
					e.dismissed[u.ID] = a.Number
				}
				inOffice[u.ID] = u.Admin
				e.former[u.ID] = e.former[u.ID] || u.Admin
			}
		}
	}
	for i := range admissions {
		a := &admissions[i]
		if i > 0 && a.Number <= admissions[i-1].Number || !e.follow(a) {
			break
		}
		e.followed++
		if a.Settings != nil {
			e.generation = max(e.generation, a.Settings.Generation)
		}
	}
	return e
}

// follow takes in an amendment, and reports whether it is believed.
func (e *elsewhere) follow(a *format.Amendment) bool {
	if e.own.HasVersion(a.Number, a.Hash()) {
		return true
	}
	signer, known := e.devices[a.Signer]
	if !known && int(a.Signer) < len(e.own.Devices) {
		signer = e.own.Devices[a.Signer]
		known = true
	}
	if !known || !e.counts(&signer) || !signer.Key.Signed(a.Claim(e.own.FS), a.Signature) {
		return false
	}
	for _, u := range a.Users {
		e.admins[u.ID] = u.Admin
		if u.Admin && a.Number > e.dismissed[u.ID] {
			e.former[u.ID] = false // this is no replay of an appointment that the reader has seen ended
		}
	}
	for _, d := range a.Devices {
		e.devices[d.ID] = d
	}
	e.nodes = append(e.nodes, a.Nodes...)
	return true
}

// counts reports whether a device's amendments are believed.
//
// A key that the reader knows to have lost its office may still rule on a branch that the
// servers keep from that news, and a colleague there must be able to show the fork. But the
// key's holder could make such a note up. So it counts only in the note of a device that is
// enrolled here, and whose user is not the one who was removed from office. Even then it only
// has the reader look at the note's endorsements.
func (e *elsewhere) counts(d *format.Device) bool {
	isAdmin, edited := e.admins[d.User]
	if !edited && int(d.User) < len(e.own.Users) {
		isAdmin = e.own.Users[d.User].Admin || e.former[d.User]
	}
	holder := d.User
	revoked := false
	if own := e.ownDevice(d.Key); own != nil {
		holder = own.User
		revoked = own.Revoked
	}
	demoted := e.former[holder] && !e.own.Users[holder].Admin
	if !revoked && !demoted || e.anyAuthor {
		return isAdmin
	}
	author := e.ownDevice(e.author)
	return isAdmin && e.author != nobody && author != nil && !author.Revoked && (author.User != holder || !demoted)
}

func (e *elsewhere) ownDevice(key format.PublicKey) *format.Device {
	i := slices.IndexFunc(e.own.Devices, func(d format.Device) bool { return d.Key == key })
	if i < 0 {
		return nil
	}
	return &e.own.Devices[i]
}
