package fair

import (
	"container/heap"
	"time"
)

const (
	// Saves may fill this part of the time. Debts are paid off more slowly than the node
	// works, so the queue forms here, where it is fair, and not in the log.
	usablePart = 0.5
	// A node that is paused or swapped out seems to take long, so no debt grows beyond this.
	maxDebt = 500 * time.Millisecond
	// While the node has next to nothing to charge, waiting helps nobody, so debts are halved
	// this often. If they ended at once, all that had waited would come in one entry.
	idleHalfLife = 200 * time.Millisecond
	leastWork    = idleHalfLife / 16
)

// A pool shares out the node's time as an ideal processor would, which serves all users who owe it
// anything at the same rate. So it needs only one clock for all of them, as in fair queueing.
type pool struct {
	served  time.Duration // what a user who had always been in debt would have paid
	spare   time.Duration // too little to divide among the debtors yet
	at      time.Time     // when those were true
	debtors debtors

	work time.Duration // charged, and too little to put into busy yet
	busy bucket        // an entry is charged only when it ends, so the next is expected to take as long
}

// A share is one user's part in a pool.
type share struct {
	paidAt time.Duration // the value of served at which its debt ends
	place  int           // among the debtors, while it is one
}

func (p *pool) debt(s *share) time.Duration { return max(s.paidAt-p.served, 0) }

// advance pays off debts for the time that has passed. It must come before any other call.
func (p *pool) advance(now time.Time) {
	if !now.After(p.at) {
		return
	}
	if halvings := now.Sub(p.busy.fullAt) / idleHalfLife; halvings > 0 {
		for _, s := range p.debtors {
			s.paidAt = p.served + p.debt(s)>>halvings
		}
		p.work, p.busy = 0, bucket{now}
	}
	p.spare += time.Duration(usablePart * float64(min(now.Sub(p.at), time.Minute)))
	p.at = now
	for len(p.debtors) > 0 {
		count, least := time.Duration(len(p.debtors)), p.debt(p.debtors[0])
		each := min(p.spare/count, least)
		p.served += each
		p.spare -= each * count
		if each < least {
			return
		}
		heap.Pop(&p.debtors)
	}
	p.spare = 0
}

func (p *pool) charge(s *share, took time.Duration, now time.Time) {
	if took <= 0 {
		return
	}
	if p.work += took; p.work >= leastWork {
		p.work, p.busy = 0, p.busy.plus(p.work, maxDebt, now)
	}
	isDebtor := s.place < len(p.debtors) && p.debtors[s.place] == s
	s.paidAt = p.served + min(p.debt(s)+took, maxDebt)
	if isDebtor {
		heap.Fix(&p.debtors, s.place)
	} else {
		heap.Push(&p.debtors, s)
	}
}

// debtors is a heap, with the least debt first.
type debtors []*share

func (d debtors) Len() int           { return len(d) }
func (d debtors) Less(i, j int) bool { return d[i].paidAt < d[j].paidAt }

func (d debtors) Swap(i, j int) {
	d[i], d[j] = d[j], d[i]
	d[i].place, d[j].place = i, j
}

func (d *debtors) Push(s any) {
	s.(*share).place = len(*d)
	*d = append(*d, s.(*share))
}

func (d *debtors) Pop() any {
	last := (*d)[len(*d)-1]
	*d = (*d)[:len(*d)-1]
	return last
}
