package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A file system that was founded without root keys got its nodes, and later its first charter, on the word of
// administrators who were themselves appointed by amendments. The other side of a fork may have seen none of those.
// So its notes carry them, and a reader follows their signatures from the administrators whom it has in office.

// Endorsements are the amendments by which a policy's first charter, or else its nodes, go back to the genesis, oldest first.
type Endorsements []format.Amendment

// Limits of the endorsements in a note. An honest policy needs two amendments for each
// administrator in a line of succession, and one for each node.
const (
	maxEndorsements     = 2 * format.MaxNodes
	maxEndorsementBytes = format.MaxNote / 2
)

func (e *Endorsements) Code(c *codec.Coder) { codec.List(c, (*[]format.Amendment)(e), maxEndorsements) }

// A Succession is what a client takes from its own amendments, in order to write and judge endorsements.
type Succession struct {
	Policy       format.Hash // that the amendments lead to
	endorsements Endorsements
	everAdmin    map[string]bool // by the user's name
}

// NewSuccession is given a policy's amendments from the genesis on, which has no charter. The error is an *Alarm.
func NewSuccession(amendments []format.Amendment) (*Succession, error) {
	s := &Succession{Policy: amendments[len(amendments)-1].Hash(), everAdmin: map[string]bool{}}
	for i := range amendments {
		for _, u := range amendments[i].Users {
			s.everAdmin[u.Name] = s.everAdmin[u.Name] || u.Admin
		}
	}
	chosen := endorsementsIn(amendments)
	if len(chosen) > maxEndorsements || len(codec.Encode(&chosen)) > maxEndorsementBytes {
		return s, &Alarm{Reason: "an administrator's key has made the amendments behind the nodes or the root keys too large for a note, which would hide a fork"}
	}
	s.endorsements = chosen
	return s, nil
}

// of returns s if it is p's. Otherwise any user of p may have been dismissed.
func (s *Succession) of(p *state.Policy) *Succession {
	if s.Policy == p.Hash {
		return s
	}
	unknown := &Succession{Policy: p.Hash, everAdmin: map[string]bool{}}
	for _, u := range p.Users {
		unknown.everAdmin[u.Name] = true
	}
	return unknown
}

// endorsementsIn picks the endorsements out of all amendments.
func endorsementsIn(amendments []format.Amendment) (chosen Endorsements) {
	type enrolment struct {
		user   format.UserID
		number int
	}
	var (
		enrolled  = map[format.DeviceID]enrolment{}
		appointed = map[format.UserID]int{}
		restsOn   [][2]int // for each amendment, those that enrolled its signer and put him in office
		needed    = map[int]bool{}
		nodes     int
	)
	for number, a := range amendments {
		signer := enrolled[a.Signer]
		restsOn = append(restsOn, [2]int{signer.number, appointed[signer.user]})
		if a.Charter != nil {
			needed = map[int]bool{number: true} // it lists all the nodes
			break
		}
		for _, u := range a.Users {
			if _, isAdmin := appointed[u.ID]; !u.Admin {
				delete(appointed, u.ID)
			} else if !isAdmin {
				appointed[u.ID] = number
			}
		}
		for _, d := range a.Devices {
			if int(d.ID) == len(enrolled) {
				enrolled[d.ID] = enrolment{d.User, number}
			}
		}
		for _, n := range a.Nodes {
			if int(n.ID) == nodes {
				needed[number] = true
				nodes++
			}
		}
	}
	for number := len(restsOn) - 1; number > 0; number-- {
		if needed[number] {
			needed[restsOn[number][0]] = true
			needed[restsOn[number][1]] = true
			chosen = append(chosen, amendments[number])
		}
	}
	slices.Reverse(chosen)
	return chosen
}

// endorsed is what some endorsements establish for one reader.
type endorsed struct {
	nodes   []format.PublicKey
	charter *format.Charter // the first, or nil
}

// covers reports whether a charter has the endorsed root keys, or their successors.
func (e endorsed) covers(fs format.Hash, h *format.Charter) bool {
	return e.charter != nil && h.Follows(fs, e.charter) == nil
}

// follow returns what p's administrators, and those whom they have appointed, have signed. A stolen key in
// office can sign such things too, so nothing counts once the believed charter has been through a resume. s may be nil.
func (s *Succession) follow(theirs Endorsements, believed *format.Charter, p *state.Policy) (out endorsed) {
	if s == nil || s.Policy != p.Hash || len(theirs) == 0 || believed != nil && believed.Base != (format.Hash{}) {
		return out
	}
	staff := s.staffOf(p)
	for i := range theirs {
		a := &theirs[i]
		if !staff.signed(a) {
			continue
		}
		staff.add(&a.Edits)
		for _, n := range a.Nodes {
			if len(out.nodes) < format.MaxNodes && !slices.Contains(out.nodes, n.Key) {
				out.nodes = append(out.nodes, n.Key)
			}
		}
		// The reader's own first root keys may have been replaced since.
		if a.Charter != nil && (believed == nil || a.Charter.RootsHash(1) != believed.RootsHash(1)) {
			out.charter = a.Charter
		}
	}
	return out
}

// staff is who is who on a branch that is known only by its endorsements. Numbers differ
// between branches, so users go by their names, and devices by their keys.
type staff struct {
	own     *state.Policy
	ownIDs  map[format.PublicKey]format.DeviceID
	names   map[format.UserID]string
	devices map[format.DeviceID]member // that the endorsements enrol
	isAdmin map[string]bool            // false for one whom the reader has seen dismissed: nothing appoints him again
}

// A member is a device, with the name that its user had when it was enrolled.
// A later endorsement may be of another branch, and give that user's number to somebody else.
type member struct {
	key  format.PublicKey
	user string
}

func (s *Succession) staffOf(p *state.Policy) *staff {
	t := &staff{p, map[format.PublicKey]format.DeviceID{}, map[format.UserID]string{}, map[format.DeviceID]member{}, map[string]bool{}}
	for _, u := range p.Users {
		t.names[u.ID] = u.Name
		if s.everAdmin[u.Name] {
			t.isAdmin[u.Name] = u.Admin
		}
	}
	for _, d := range p.Devices {
		t.ownIDs[d.Key] = d.ID
	}
	return t
}

func (t *staff) add(e *format.Edits) {
	for _, u := range e.Users {
		t.names[u.ID] = u.Name
		if _, isKnown := t.isAdmin[u.Name]; u.Admin && !isKnown {
			t.isAdmin[u.Name] = true
		}
	}
	for _, d := range e.Devices {
		t.devices[d.ID] = member{d.Key, t.names[d.User]}
	}
}

// inOffice goes by the reader's own policy for a key that this has.
func (t *staff) inOffice(m member) bool {
	id, isKnown := t.ownIDs[m.key]
	if !isKnown {
		return t.isAdmin[m.user]
	}
	user := &t.own.Users[t.own.Devices[id].User]
	isAppointedElsewhere := !user.Admin && t.isAdmin[user.Name]
	return t.own.Administers(id) || isAppointedElsewhere && t.own.Device(id) != nil
}

// signed reports whether an administrator signed an amendment, under the number that he has on either branch.
func (t *staff) signed(a *format.Amendment) bool {
	isSigner := func(m member) bool { return t.inOffice(m) && m.key.Signed(a.Claim(t.own.FS), a.Signature) }
	elsewhere, isEnrolled := t.devices[a.Signer]
	here := t.own.Device(a.Signer)
	return isEnrolled && isSigner(elsewhere) || here != nil && isSigner(member{key: here.Key})
}
