package pins

func (m *stepper) begin(s *state, d int) {
	x := &s.devices[d]
	r := 0
	if m.pipelined && x.requests[0].kind != idle {
		r = 1
	}
	if x.requests[r].kind != idle || x.begun == m.ops[d] {
		return
	}
	q := request{kind: read, afterLink: m.chain && s.devices[0].saved}
	for o := range m.ops {
		q.before[o] = s.devices[o].record.saves
	}
	m.send(m.from(s), d, r, q)
	m.step("device %d begins a read", uint8(d))

	lacksTurn := m.chain && s.epoch(x.disk.newest).turn == 0
	if d >= m.savers || x.saved || lacksTurn {
		return
	}
	n := m.from(s)
	m.send(n, d, r, request{kind: save})
	n.devices[d].saved = true
	if m.chain {
		n.linkView = x.disk.newest
	}
	m.step("device %d begins a save", uint8(d))
}

// send lets hostile servers show a request's ticket in any epoch from some size on. That is
// the next one, or even the first if there is nothing that the request could miss.
func (m *stepper) send(n *state, d, r int, q request) {
	switch {
	case !m.hostile:
	case q.before == [maxDevices]group{} && !q.afterLink:
		q.ticket = [2]uint8{1, 1}
	default:
		q.ticket = [2]uint8{n.branches[0].size + 1, n.branches[1].size + 1}
	}
	n.devices[d].begun++
	n.devices[d].requests[r] = q
}

func (m *stepper) useDisk(s *state, d int) {
	x := &s.devices[d]
	if x.ram != x.disk {
		m.sync(m.from(s), d)
		m.step("device %d syncs", uint8(d))
	}
	if x.ram != x.disk || m.cap > 0 { // reads that are merely lost matter only to the cap
		n := &m.from(s).devices[d]
		n.ram = x.disk
		for r, q := range x.requests {
			if q.kind == read {
				n.requests[r] = request{}
			}
		}
		m.step("device %d loses power", uint8(d))
	}
}

func (m *stepper) sync(n *state, d int) {
	n.devices[d].disk = n.devices[d].ram
	m.signViews(n, d, n.devices[d].disk.newest)
}

// signViews lets the servers have a release with any view up to this one.
func (m *stepper) signViews(n *state, d int, view head) {
	x := &n.devices[d]
	for b := range n.branchCount() {
		if m.releases && !(m.jobs | m.passive).has(d) && n.on(view, b) {
			x.signed[b] = max(x.signed[b], view.size())
		}
	}
}

func (m *stepper) signSeal(s *state, d int) {
	x := &s.devices[d]
	if d < m.sealers && x.seal.view == 0 && x.disk.newest != 0 {
		m.from(s).devices[d].seal.view = x.disk.newest
		m.step("device %d signs a seal", uint8(d))
	}
}

// recover takes a device to the start of the new generation.
func (m *stepper) recover(s *state, d, b int) {
	n := m.from(s)
	x, old := &n.devices[d], &s.devices[d]
	*x = device{begun: old.begun, saved: old.saved, signed: old.signed}
	x.record.noted = old.record.noted
	x.record.receipts = old.record.receipts
	x.ram.newest = s.branches[b].last().policy
	if !m.has(recoverForgets) {
		x.ram.receipt = old.ram.receipt
	}
	m.sync(n, d)
	m.step("device %d recovers", uint8(d))
}

// reply gives a device a later head, a vector or a result. One that is lost is one that never comes.
func (m *stepper) reply(s *state, d, b int) {
	x, h := &s.devices[d], &s.branches[b]
	// A head alone matters only to what the device signs next, or to the vector that it takes.
	needsVector := d < m.sealers && !x.seal.acknowledged || !m.hasPins(s.epoch(x.seal.vector))
	headsMatter := m.releases || needsVector || m.chain && d == 0 && !x.saved
	if headsMatter && !m.passive.has(d) && (m.has(capReplies) || !m.isAtCap(s, b, d)) {
		for size := x.ram.newest.size() + 1; size <= h.size; size++ {
			m.takeHead(s, d, s.at(b, size))
		}
	}
	if e := s.epoch(x.disk.newest); needsVector && x.seal.vector != x.disk.newest && !e.madeUp {
		seal := &m.from(s).devices[d].seal
		seal.vector = x.disk.newest
		seal.acknowledged = e.seals.has(d)
		if seal.acknowledged && !m.hasPins(e) {
			seal.oldVector = seal.vector
		}
		m.step("device %d takes the vector of its head", uint8(d))
	}
	for r := range x.requests {
		m.answer(s, d, b, r)
	}
}

func (m *stepper) takeHead(s *state, d int, h head) {
	n := m.from(s)
	n.devices[d].ram.newest = h
	if !m.crashes {
		m.sync(n, d)
	} else if !m.has(viewOnDisk) {
		m.signViews(n, d, h)
	}
	m.step("device %d takes size %d of branch %d", uint8(d), h.size(), uint8(h.branch()))
}
