package pins

import "fmt"

// A stepper lists the states that can follow one.
type stepper struct {
	*config
	emit  func(*state)
	tells bool   // whether to put each step in words
	story string // those words
	next  state
}

// from begins a step, and returns the state to change.
func (m *stepper) from(s *state) *state {
	m.next = *s
	return &m.next
}

// step ends one.
func (m *stepper) step(format string, args ...uint8) {
	if m.tells {
		values := make([]any, len(args))
		for i, a := range args {
			values[i] = a
		}
		m.story = fmt.Sprintf(format, values...)
	}
	m.emit(&m.next)
}

func (m *stepper) all(s *state) {
	for d := range m.ops {
		m.begin(s, d)
		m.useDisk(s, d)
		m.signSeal(s, d)
	}
	for b := range s.branchCount() {
		if s.branches[b].size < m.epochs {
			m.order(s, b)
		}
		for d := range m.ops {
			if s.on(s.devices[d].ram.newest, b) {
				m.reply(s, d, b)
			} else if m.generation(s.branches[b].last()) > m.generation(s.epoch(s.devices[d].ram.newest)) {
				m.recover(s, d, b)
			}
		}
	}
	m.fork(s)
	if !m.has(pinsInLog) {
		m.from(s).branches[0].pinned = [maxDevices]sizes{}
		m.step("the leader changes, and the new one knows no pins")
	}
}
