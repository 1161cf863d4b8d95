package fair

import "time"

const (
	// A fast node takes about this long to log and apply a save.
	timePerSave   = 50 * time.Microsecond
	timePerChange = 6 * time.Microsecond
	timePerByte   = 10 * time.Nanosecond
	// It applies a unit of the meter in this many nanoseconds.
	usualPerCost = 1.4
	maxSlowness  = 32

	// saveCost is the work of a save beyond what the meter counts, in the meter's units.
	saveCost = 32 << 10
	// This much of each entry of the log is free, which is about 20 small saves. The time that so few take is
	// mostly that of the entry itself, or of a wait for a CPU, and holding them back would shorten neither.
	freeCost = 1 << 20
	// An entry that costs more than this is what makes others wait, so its time
	// counts up to maxSurcharge times. That reins in a new flood sooner.
	longCost     = 8 << 20
	maxSurcharge = 4
)

// A tariff turns saves into the node's time.
type tariff struct {
	extra float64 // this node takes 1+extra times as long as a fast one
}

// deposit returns a guess at what a save will take.
func (t *tariff) deposit(v Save) time.Duration {
	usual := timePerSave + time.Duration(v.Changes)*timePerChange + time.Duration(v.Bytes)*timePerByte
	return time.Duration((1 + t.extra) * float64(usual))
}

// timePerCost returns the nanoseconds to charge for each unit of an entry's cost, and learns from the entry.
func (t *tariff) timePerCost(e Entry) float64 {
	cost := 0.0
	for _, v := range e.Saves {
		cost += float64(saveCost + v.Cost)
	}
	if cost <= freeCost {
		return 0
	}
	perCost := float64(e.Took) / cost
	// It rises slowly and falls fast, since an entry that had to wait for a CPU says nothing about the next.
	extra := min(max(perCost/usualPerCost, 1), maxSlowness) - 1
	t.extra = min((t.extra+extra)/2, t.extra+(1+t.extra)/16)

	surcharge := min(max(cost/longCost, 1), maxSurcharge)
	return perCost * surcharge * (cost - freeCost) / cost
}
