package report

// A Stage is the time that some part of the work took, in all, and how often it was done.
type Stage struct{ Seconds, Count float64 }

// Stages are those of clients or of nodes, under the names that their metrics have.
type Stages map[string]Stage

// Add adds others, times a factor.
func (s *Stages) Add(others Stages, factor float64) {
	if *s == nil {
		*s = Stages{}
	}
	for name, other := range others {
		own := (*s)[name]
		(*s)[name] = Stage{own.Seconds + factor*other.Seconds, own.Count + factor*other.Count}
	}
}

// A StageTime is a Stage in a report.
type StageTime struct {
	Count int     `json:"count"`
	Mean  float64 `json:"mean_ms"`
}

func (s Stages) times() map[string]StageTime {
	times := map[string]StageTime{}
	for name, stage := range s {
		if stage.Count > 0 {
			times[name] = StageTime{int(stage.Count), per(1000*stage.Seconds, stage.Count)}
		}
	}
	return times
}

// A Timeline has the p99 of the operations that were due in each slice of a run.
type Timeline struct {
	Slice float64   `json:"slice_ms"`
	Read  []float64 `json:"read_p99_ms"`
	Save  []float64 `json:"save_p99_ms"`
}

func (t *Tally) timeline() Timeline {
	return Timeline{float64(t.slice().Milliseconds()), t.Read.p99s(), t.Save.p99s()}
}

func (c *class) p99s() []float64 {
	p99s := make([]float64, len(c.Slices))
	for i, slice := range c.Slices {
		p99s[i] = slice.ms(99)
	}
	return p99s
}
