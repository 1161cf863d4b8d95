// Package report turns the records of a replay into figures, a table and a
// page of charts.
package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// FailedMS is the latency given to an operation that failed or never finished.
const FailedMS = float64(failedLatency / time.Millisecond)

// A Report is the result of replaying one trace on one system.
// lab/load/README.md defines the figures.
type Report struct {
	System      string  `json:"system"`
	Trace       string  `json:"trace"`
	Users       int     `json:"users"`
	Nodes       int     `json:"nodes"`
	Files       int     `json:"files"`
	TreeBytes   int64   `json:"tree_bytes"`
	LoadSeconds float64 `json:"load_seconds"`
	Seconds     float64 `json:"seconds"`
	Counts
	Kinds map[string]int `json:"wrong_kinds,omitempty"` // of the wrong and the lost

	Read      Latency  `json:"read"`
	Save      Latency  `json:"save"`
	LargeRead Transfer `json:"large_read"`
	LargeSave Transfer `json:"large_save"`
	// Both are nil unless only some users were far away.
	Near *Waits `json:"near,omitempty"`
	Far  *Waits `json:"far,omitempty"`

	FirstOps        int     `json:"first_ops"`
	FirstOpP99      float64 `json:"first_op_p99_ms"`
	LongestStall    int     `json:"longest_stall_ms"`
	OverheadPerOp   float64 `json:"overhead_bytes_per_op"`
	OverheadPerSave float64 `json:"overhead_bytes_per_save"`
	LeasedShare     float64 `json:"leased_read_share"`
	ClientCPU       float64 `json:"client_cpu_us_per_op"`
	ServerCPU       float64 `json:"server_cpu_us_per_op"`
	MaxNodeRSS      float64 `json:"max_node_rss_mb"`

	WorkPerOp    Work[float64]        `json:"client_work_per_op"`
	ClientStages map[string]StageTime `json:"client_stages,omitempty"`
	NodeStages   map[string]StageTime `json:"node_stages,omitempty"`
	Timeline     Timeline             `json:"timeline"`
	Slowest      Slowest              `json:"slowest"`
	Shares       []Share              `json:"shares"`

	LatenessP99 float64 `json:"issue_delay_p99_ms"`
	MachineBusy float64 `json:"machine_busy"`
	ToolLimited bool    `json:"tool_was_bottleneck"`
	ClockDoubt  float64 `json:"clock_doubt_ms,omitempty"`
	ClockDrift  float64 `json:"clock_drift_ms,omitempty"`

	Steps    []Step    `json:"steps,omitempty"`
	Faults   []Fault   `json:"faults,omitempty"`
	Notes    []string  `json:"notes,omitempty"`
	Problems []string  `json:"problems,omitempty"`
	Peers    []*Report `json:"peers,omitempty"`

	tally *Tally // for the charts
}

// Work is what clients did, in units that a busy machine does not distort.
type Work[N int64 | float64] struct {
	RoundTrips N `json:"round_trips"` // without those for blocks
	Syncs      N `json:"syncs"`
	Signed     N `json:"signatures_made"`
	Checked    N `json:"signatures_checked"`
}

// Counts says what became of the operations.
type Counts struct {
	Ops         int `json:"ops"`
	Failed      int `json:"failed"`
	Wrong       int `json:"wrong"`
	Lost        int `json:"lost"`
	Alarms      int `json:"alarms"`
	Refused     int `json:"refused"`     // no such file, exists, not empty
	Unsupported int `json:"unsupported"` // by a peer
	Unchecked   int `json:"unchecked"`   // as a failed update may explain them
	Inspected   int `json:"inspected"`   // files and directories, in the end
}

// Clean reports whether everything was answered, and rightly.
func (c Counts) Clean() bool { return c.Failed+c.Wrong+c.Lost+c.Alarms == 0 }

// A Latency sums up the waits of some operations.
type Latency struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// Waits are those of some of the users.
type Waits struct {
	Read Latency `json:"read"`
	Save Latency `json:"save"`
}

// A Transfer sums up the reads or writes of large files.
type Transfer struct {
	Latency
	Rate      float64 `json:"mb_per_s"`       // of one while it lasts
	TotalRate float64 `json:"total_mb_per_s"` // of all, over the run
}

// A Fault is a fault line as it was carried out.
type Fault struct {
	Seconds float64 `json:"seconds"`
	What    string  `json:"what"`
	Error   string  `json:"error,omitempty"`
}

// Sum makes a report of one or more tallies, which it uses up.
func Sum(tallies []*Tally) *Report {
	t := tallies[0]
	for _, other := range tallies[1:] {
		t.merge(other)
	}
	r := &Report{
		Seconds: per(t.Length.Seconds(), 1), Counts: t.Counts, Kinds: t.Kinds,
		Read: t.Read.Small.latency(), LargeRead: t.Read.transfer(t.Length),
		Save: t.Save.Small.latency(), LargeSave: t.Save.transfer(t.Length),

		FirstOps:        t.FirstOp.count(),
		FirstOpP99:      t.FirstOp.ms(99),
		LongestStall:    max(t.Read.longestStall(), t.Save.longestStall()),
		OverheadPerOp:   per(t.Overhead, t.Ops),
		OverheadPerSave: per(t.SaveOverhead, t.Save.Small.count()+t.Save.Large.count()),
		LeasedShare:     per(t.LeasedReads, t.Reads),
		ClientCPU:       per(t.ClientCPU.Microseconds(), t.Ops),
		ServerCPU:       per(t.ServerCPU.Microseconds(), t.Ops),
		WorkPerOp:       Work[float64]{per(t.Work.RoundTrips, t.Ops), per(t.Work.Syncs, t.Ops), per(t.Work.Signed, t.Ops), per(t.Work.Checked, t.Ops)},
		ClientStages:    t.ClientStages.times(),
		NodeStages:      t.NodeStages.times(),
		Timeline:        t.timeline(),
		Slowest:         Slowest{t.Read.groups(), t.Save.groups()},
		Shares:          t.Shares,
		MaxNodeRSS:      per(t.MaxNodeRSS, 1<<20),
		LatenessP99:     t.Lateness.ms(99),
		MachineBusy:     per(t.MachineBusy, 1),
		ClockDoubt:      per(t.ClockDoubt.Microseconds(), 1000),
		ClockDrift:      per(t.ClockDrift.Microseconds(), 1000),

		Faults: t.Faults, Problems: t.Problems[:min(len(t.Problems), 200)], tally: t,
	}
	near, far := Waits{t.Read.Near.latency(), t.Save.Near.latency()}, Waits{t.Read.Far.latency(), t.Save.Far.latency()}
	if near != (Waits{}) && far != (Waits{}) {
		r.Near, r.Far = &near, &far
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Kinds)) {
		r.Note("%s times, a %s.", formatCount(r.Kinds[kind]), kind)
	}
	r.judgeTool()
	for _, f := range r.Faults {
		if f.Error != "" {
			r.Note("The fault at %.1f s could not be carried out: %s.", f.Seconds, f.Error)
		}
	}
	return r
}

// judgeTool says so if the tool's own delay is a large part of what it measured.
func (r *Report) judgeTool() {
	measured := r.Read.P99
	if r.Read.Count == 0 {
		measured = r.Save.P99
	}
	if r.ToolLimited = r.LatenessP99 > max(1, min(measured/4, 1000)); r.ToolLimited {
		r.Note("The load process was itself a bottleneck: it issued 1%% of the operations %s or more late, which counts in their latency.", formatMS(r.LatenessP99))
	}
	if r.MachineBusy > 0.85 {
		r.Note("The machine that made the load was %.0f%% busy, so operations also waited for a CPU.", 100*r.MachineBusy)
	}
}

// Note adds a remark for the reader.
func (r *Report) Note(format string, args ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
}

// per divides to three decimals, and gives 0 for nothing.
func per[A, B int | int64 | float64](a A, b B) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(1000*float64(a)/float64(b)) / 1000
}

func (h histogram) latency() Latency {
	return Latency{h.count(), h.ms(50), h.ms(99), h.ms(99.9), h.ms(100)}
}

func (c *class) transfer(length time.Duration) Transfer {
	return Transfer{c.Large.latency(), per(c.LargeBytes, c.LargeTime.Microseconds()), per(c.LargeBytes, length.Microseconds())}
}
