package report

import "time"

// A Step sums up the small operations that were due in one part of a run.
type Step struct {
	Scale float64 `json:"scale"`
	Read  Latency `json:"read"`
	Save  Latency `json:"save"`
	// Answered counts the operations of any size that got their answers during the step, whenever they were due.
	Answered      int `json:"answered"`
	AnsweredSaves int `json:"answered_saves"`
	// AnsweredP99 is the 99th percentile of the reads and saves together, without those that failed.
	AnsweredP99 float64 `json:"answered_p99_ms"`
}

// Divide fills in the steps of a staircase that held each scale for so long.
func (r *Report) Divide(scales []float64, each time.Duration) {
	t := r.tally
	for i, scale := range scales {
		from, to := int(time.Duration(i)*each/t.slice()), int(time.Duration(i+1)*each/t.slice())
		start := time.Duration(i) * each
		reads, saves := t.Read.answeredBetween(start, start+each), t.Save.answeredBetween(start, start+each)
		read, save := t.Read.between(from, to), t.Save.between(from, to)
		r.Steps = append(r.Steps, Step{scale, read.latency(), save.latency(), reads + saves, saves, answeredP99(read, save)})
	}
}

func (c *class) answeredBetween(from, to time.Duration) (n int) {
	for ms := from.Milliseconds(); ms < min(to.Milliseconds(), int64(len(c.Answered))); ms++ {
		n += int(c.Answered[ms])
	}
	return n
}

func (c *class) between(from, to int) histogram {
	sum := newHistogram(2)
	for _, h := range c.Slices[min(from, len(c.Slices)):min(to, len(c.Slices))] {
		sum.merge(h)
	}
	if sum.count() == 0 {
		return histogram{}
	}
	return sum
}

func answeredP99(read, save histogram) float64 {
	all := newHistogram(2)
	all.merge(read)
	all.merge(save)
	var answered int64
	for _, bar := range all.h.Distribution() {
		if bar.To < failedLatency.Microseconds() {
			answered += bar.Count
		}
	}
	if answered == 0 {
		return 0
	}
	return all.ms(99 * float64(answered) / float64(all.count()))
}
