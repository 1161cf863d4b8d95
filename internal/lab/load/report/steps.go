package report

import "time"

// A Step sums up the small operations that were due in one part of a run.
type Step struct {
	Scale float64 `json:"scale"`
	Read  Latency `json:"read"`
	Save  Latency `json:"save"`
}

// Divide fills in the steps of a staircase that held each scale for so long.
func (r *Report) Divide(scales []float64, each time.Duration) {
	t := r.tally
	for i, scale := range scales {
		from, to := int(time.Duration(i)*each/t.slice()), int(time.Duration(i+1)*each/t.slice())
		r.Steps = append(r.Steps, Step{scale, t.Read.between(from, to), t.Save.between(from, to)})
	}
}

func (c *class) between(from, to int) Latency {
	sum := newHistogram(2)
	for _, h := range c.Slices[min(from, len(c.Slices)):min(to, len(c.Slices))] {
		sum.merge(h)
	}
	if sum.count() == 0 {
		return Latency{}
	}
	return sum.latency()
}
