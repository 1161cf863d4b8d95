package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"forkguard.dev/forkguard/internal/lab/load/report"
)

type machine struct {
	name    string
	samples []sample
}

func (m machine) isNode() bool {
	return slices.ContainsFunc(m.samples, func(s sample) bool { return s.Counters["apply count"] > 0 })
}

// A usage is what one machine, or several, counted over some time.
type usage map[string]float64

// between takes the samples that lie nearest to two times.
func (m machine) between(from, to time.Time) usage {
	nearest := func(at time.Time) sample {
		return slices.MinFunc(m.samples, func(a, b sample) int { return cmp.Compare(a.At.Sub(at).Abs(), b.At.Sub(at).Abs()) })
	}
	first, last := nearest(from), nearest(to)
	u := usage{"seconds": last.At.Sub(first.At).Seconds()}
	for name, count := range last.Counters {
		u[name] = count - first.Counters[name]
	}
	return u
}

func (u usage) add(other usage) {
	for name, count := range other {
		u[name] += count
	}
}

var coreStates = []string{"user", "kernel", "packets", "disk", "stolen", "idle"}

const usageHeading = "computing | kernel | packets | waiting for disk | taken by the host | idle | a thread waited for a core | for the disk | MB/s sent by each"

// cells gives each state's part of the cores' time, and each stall's part of the clock's.
func (u usage) cells() string {
	var all float64
	for _, state := range coreStates {
		all += u[state]
	}
	var cells []string
	for _, state := range coreStates {
		cells = append(cells, percent(u[state], all))
	}
	cells = append(cells, percent(u["stalled for cpu"], u["seconds"]), percent(u["stalled for io"], u["seconds"]))
	return strings.Join(append(cells, fmt.Sprintf("%.1f", u["sent"]/u["seconds"]/1e6)), " | ")
}

func (u usage) meanMS(stage string) float64 { return 1000 * u[stage+" seconds"] / u[stage+" count"] }

func percent(part, whole float64) string { return fmt.Sprintf("%.0f%%", 100*part/whole) }

func readMachine(file string) (machine, error) {
	m := machine{name: strings.TrimSuffix(filepath.Base(file), ".samples")}
	f, err := os.Open(file)
	if err != nil {
		return m, err
	}
	defer f.Close()
	for lines := json.NewDecoder(f); ; {
		var s sample
		if err := lines.Decode(&s); err != nil && len(m.samples) == 0 {
			return m, fmt.Errorf("%s: %w", file, err)
		} else if err != nil { // the sampler was killed, perhaps within a line
			return m, nil
		}
		m.samples = append(m.samples, s)
	}
}

func printTables(w io.Writer, reportFile string, sampleFiles []string) error {
	text, err := os.ReadFile(reportFile)
	if err != nil {
		return err
	}
	var r report.Report
	if err := json.Unmarshal(text, &r); err != nil {
		return fmt.Errorf("%s: %w", reportFile, err)
	}
	if len(r.Shares) == 0 {
		return fmt.Errorf("%s has no phases", reportFile)
	}
	var nodes, clients []machine
	for _, file := range sampleFiles {
		switch m, err := readMachine(file); {
		case err != nil:
			return err
		case m.isNode():
			nodes = append(nodes, m)
		default:
			clients = append(clients, m)
		}
	}
	printPhases(w, r.Shares, nodes, clients)
	for _, phase := range r.Shares[0].Phases {
		if phase.Name == "replaying" && len(nodes) > 0 {
			printNodes(w, nodes, phase)
			printClients(w, clients, phase)
		}
	}
	printSlowest(w, r)
	return nil
}

func heading(w io.Writer, cells string) {
	fmt.Fprintf(w, "\n| %s |\n|%s\n", cells, strings.Repeat(" --- |", 1+strings.Count(cells, "|")))
}

// printPhases says when the shares finished each phase, and what the machines did until 90% had.
func printPhases(w io.Writer, shares []report.Share, nodes, clients []machine) {
	heading(w, "phase | half, s | 90% | last | the last was | machines | "+usageHeading)
	for i, phase := range shares[0].Phases {
		began := slices.MinFunc(shares, func(a, b report.Share) int { return a.Phases[i].Began.Compare(b.Phases[i].Began) }).Phases[i].Began
		inOrder := slices.SortedFunc(slices.Values(shares), func(a, b report.Share) int { return a.Phases[i].Ended.Compare(b.Phases[i].Ended) })
		endOf := func(percent int) time.Time { return inOrder[(len(inOrder)*percent+99)/100-1].Phases[i].Ended }
		after := func(percent int) float64 { return endOf(percent).Sub(began).Seconds() }
		last := inOrder[len(inOrder)-1].Host
		fmt.Fprintf(w, "| %s | %.1f | %.1f | %.1f | %s ", phase.Name, after(50), after(90), after(100), last)
		if after(90) < 2 { // too short for the samples
			fmt.Fprintln(w, "|")
			continue
		}
		lastAlone := slices.DeleteFunc(slices.Clone(clients), func(m machine) bool { return m.name != last })
		indent := ""
		for _, group := range []struct {
			name     string
			machines []machine
		}{{"users'", clients}, {"the last alone", lastAlone}, {"nodes", nodes}} {
			sum := usage{}
			for _, m := range group.machines {
				sum.add(m.between(began, endOf(90)))
			}
			if len(sum) > 0 {
				fmt.Fprintf(w, "%s| %s | %s |\n", indent, group.name, sum.cells())
				indent = "| | | | | "
			}
		}
	}
}

// printNodes shows all nodes together, and then each, those with the most slow reads first.
func printNodes(w io.Writer, nodes []machine, replay report.Phase) {
	stages := []string{"read_prepare", "read_order", "read_answer", "save_prepare", "save_order", "save_answer", "log_gather", "log_commit", "log_sync", "log_queue", "apply"}
	heading(w, fmt.Sprintf("node | reads | over %g ms | %s, ms | its process's cores | %s", 1000*slow, strings.Join(stages, " | "), usageHeading))
	usages, all := map[string]usage{}, usage{}
	for _, m := range nodes {
		usages[m.name] = m.between(replay.Began, replay.Ended)
		all.add(usages[m.name])
	}
	row := func(name string, u usage) {
		fmt.Fprintf(w, "| %s | %.0f | %.0f ", name, u["read count"], u["read slow"])
		for _, stage := range stages {
			fmt.Fprintf(w, "| %.2f ", u.meanMS(stage))
		}
		fmt.Fprintf(w, "| %.2f | %s |\n", u["process_cpu_seconds_total"]/u["seconds"], u.cells())
	}
	row("all", all)
	slices.SortFunc(nodes, func(a, b machine) int { return cmp.Compare(usages[b.name]["read slow"], usages[a.name]["read slow"]) })
	for _, m := range nodes {
		row(m.name, usages[m.name])
	}
}

// printClients shows each of the users' machines. One that is starved sets the tail, and vanishes in their mean.
func printClients(w io.Writer, clients []machine, replay report.Phase) {
	heading(w, "users' machine | "+usageHeading)
	for _, m := range clients {
		fmt.Fprintf(w, "| %s | %s |\n", m.name, m.between(replay.Began, replay.Ended).cells())
	}
}

func printSlowest(w io.Writer, r report.Report) {
	for i, groups := range [][]report.Group{r.Slowest.Read, r.Slowest.Save} {
		heading(w, []string{"reads", "saves"}[i]+" | part of all | of the slowest 1% | median, ms | p99")
		all := []report.Latency{r.Read, r.Save}[i]
		fmt.Fprintf(w, "| all | 100%% | 100%% | %.1f | %.1f |\n", all.P50, all.P99)
		for _, g := range groups {
			fmt.Fprintf(w, "| %s | %s | %s | %.1f | %.1f |\n", g.Trait, percent(g.Part, 1), percent(g.SlowPart, 1), g.P50, g.P99)
		}
	}
}
