package report

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"text/tabwriter"
)

func formatMS(ms float64) string {
	switch {
	case ms >= FailedMS:
		return "failed"
	case ms >= 1000:
		return fmt.Sprintf("%.1f s", ms/1000)
	case ms >= 100:
		return fmt.Sprintf("%.0f ms", ms)
	case ms >= 10:
		return fmt.Sprintf("%.1f ms", ms)
	}
	return fmt.Sprintf("%.2f ms", ms)
}

func formatCount[N int | float64](n N) string {
	s := strconv.FormatFloat(float64(n), 'f', 0, 64)
	for i := len(s) - 3; i > 0 && s[i-1] != '-'; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}

const unmeasured = "-"

func measured(n float64, unit string) string {
	if n == 0 {
		return unmeasured
	}
	return formatCount(n) + " " + unit
}

// column returns the names and values of a report's rows.
func (r *Report) column() (rows [][2]string) {
	add := func(name, value string) { rows = append(rows, [2]string{name, value}) }
	wait := func(name string, count int, ms float64) {
		if add(name, formatMS(ms)); count == 0 {
			rows[len(rows)-1][1] = unmeasured
		}
	}
	add("", r.System)
	add("operations", formatCount(r.Ops))
	add("a second", formatCount(per(r.Ops, r.Seconds)))
	add("failed / wrong / lost / alarms", fmt.Sprintf("%d / %d / %d / %d", r.Failed, r.Wrong, r.Lost, r.Alarms))
	add("missing, existing or not empty", formatCount(r.Refused))
	add("not expressible", measured(float64(r.Unsupported), "ops"))
	add("not checkable", measured(float64(r.Unchecked), "ops"))
	for i, name := range []string{"read", "save"} {
		l, large := []Latency{r.Read, r.Save}[i], []Transfer{r.LargeRead, r.LargeSave}[i]
		wait(name+" median", l.Count, l.P50)
		wait(name+" p99", l.Count, l.P99)
		wait(name+" p99.9", l.Count, l.P999)
		wait(name+" slowest", l.Count, l.Max)
		wait(name+" over 64 KB, p99", large.Count, large.P99)
		add(name+" over 64 KB, each", measured(large.Rate, "MB/s"))
	}
	wait("first after 10 s of silence, p99", r.FirstOps, r.FirstOpP99)
	add("longest stall", formatCount(r.LongestStall)+" ms")
	add("overhead per operation", measured(r.OverheadPerOp, "B"))
	add("overhead per save", measured(r.OverheadPerSave, "B"))
	add("reads served by leases", measured(100*r.LeasedShare, "%"))
	add("client CPU per operation", measured(r.ClientCPU, "µs"))
	add("server CPU per operation", measured(r.ServerCPU, "µs"))
	pair := func(name string, a, b float64) {
		value := unmeasured
		if a+b > 0 {
			value = fmt.Sprintf("%.2f / %.2f", a, b)
		}
		add(name, value)
	}
	pair("round trips / syncs, each", r.WorkPerOp.RoundTrips, r.WorkPerOp.Syncs)
	pair("signatures made / checked, each", r.WorkPerOp.Signed, r.WorkPerOp.Checked)
	add("largest node", measured(r.MaxNodeRSS, "MB"))
	add("the tool's own delay, p99", formatMS(r.LatenessP99))
	add("machine busy", measured(100*r.MachineBusy, "%"))
	add("loading the tree", formatMS(1000*r.LoadSeconds))
	return rows
}

// table puts reports side by side, without the rows that none has a value for.
func table(reports []*Report) (rows [][]string) {
	for _, r := range reports {
		for i, cell := range r.column() {
			if i == len(rows) {
				rows = append(rows, []string{cell[0]})
			}
			rows[i] = append(rows[i], cell[1])
		}
	}
	return slices.DeleteFunc(rows, func(row []string) bool {
		return !slices.ContainsFunc(row[1:], func(cell string) bool { return cell != unmeasured })
	})
}

func (r *Report) setting() string {
	s := fmt.Sprintf("%s: %s users, %s files (%s MB), %.1f s", r.Trace, formatCount(r.Users), formatCount(r.Files), formatCount(float64(r.TreeBytes)/1e6), r.Seconds)
	if r.Nodes > 0 {
		s += fmt.Sprintf(", %d nodes", r.Nodes)
	}
	return s
}

// remarks returns every report's problems and notes, each once.
func remarks(reports []*Report) (lines []string) {
	said := map[string]bool{}
	for _, r := range reports {
		for _, line := range slices.Concat(r.Problems, r.Notes) {
			if !said[line] {
				said[line] = true
				lines = append(lines, r.System+": "+line)
			}
		}
	}
	return lines
}

func (w Waits) summary() string {
	return fmt.Sprintf("median and p99: reads %s, %s; saves %s, %s", formatMS(w.Read.P50), formatMS(w.Read.P99), formatMS(w.Save.P50), formatMS(w.Save.P99))
}

// WriteTable prints reports side by side for a terminal.
func WriteTable(w io.Writer, reports []*Report) error {
	columns := tabwriter.NewWriter(w, 0, 0, 3, ' ', tabwriter.AlignRight)
	fmt.Fprintf(columns, "%s\n\n", reports[0].setting())
	for _, row := range table(reports) {
		fmt.Fprintf(columns, "%-32s\t", row[0])
		for _, cell := range row[1:] {
			fmt.Fprintf(columns, "%s\t", cell)
		}
		fmt.Fprintln(columns)
	}
	fmt.Fprintln(columns)
	for _, s := range reports[0].Steps {
		fmt.Fprintf(columns, "×%g, %s\n", s.Scale, Waits{s.Read, s.Save}.summary())
	}
	for _, r := range reports {
		if r.Far != nil {
			fmt.Fprintf(columns, "%s from nearby, %s\n%[1]s from afar, %[3]s\n", r.System, r.Near.summary(), r.Far.summary())
		}
	}
	for _, f := range reports[0].Faults {
		fmt.Fprintf(columns, "at %.1f s: %s\n", f.Seconds, f.What)
	}
	for _, line := range remarks(reports) {
		fmt.Fprintln(columns, line)
	}
	return columns.Flush()
}
