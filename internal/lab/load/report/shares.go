package report

import "time"

// A Share is what one of the load's processes did by itself.
type Share struct {
	Host   string  `json:"host"`
	Ops    int     `json:"ops"`
	Phases []Phase `json:"phases"`
}

// A Phase is a step of a run, by the clock of the machine that took it.
type Phase struct {
	Name  string    `json:"name"`
	Began time.Time `json:"began"`
	Ended time.Time `json:"ended"`
}
