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
	// Vouchers take up to about this many times as long as a node over an update with many changes. For small
	// saves their lag counts for nothing, since it is then more likely a wait for a CPU, which no throttle shortens.
	maxReplayFactor = 4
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

// A price is in nanoseconds for a unit of the meter.
type price struct{ small, bulk float64 }

func (p price) of(v Applied) time.Duration {
	small := min(v.Cost, saveCost)
	return time.Duration(p.small*float64(saveCost+small) + p.bulk*float64(v.Cost-small))
}

// priceOf returns what to charge for an entry's saves, and learns from the entry.
func (t *tariff) priceOf(e Entry) price {
	cost := 0.0
	for _, v := range e.Saves {
		cost += float64(saveCost + v.Cost)
	}
	if cost <= freeCost || e.Took <= 0 {
		return price{}
	}
	perCost := float64(e.Took) / cost
	// It rises slowly and falls fast, since an entry that had to wait for a CPU says nothing about the next.
	extra := min(max(perCost/usualPerCost, 1), maxSlowness) - 1
	t.extra = min((t.extra+extra)/2, t.extra+(1+t.extra)/16)

	surcharge := min(max(cost/longCost, 1), maxSurcharge)
	replayFactor := min(max(float64(e.VouchLag)/float64(e.Took), 1), maxReplayFactor)
	charged := perCost * (cost - freeCost) / cost
	return price{small: charged * surcharge, bulk: charged * max(surcharge, replayFactor)}
}
