package main

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
)

// A sample holds a machine's counters, which only grow, by name. Times are in seconds.
type sample struct {
	At       time.Time
	Counters map[string]float64
}

// sampleForEver writes a sample a second, as a line of JSON.
func sampleForEver(w io.Writer, urls []string) error {
	for range time.Tick(time.Second) {
		s := sample{time.Now(), map[string]float64{}}
		if err := s.readKernel(); err != nil {
			return err
		}
		for _, url := range urls {
			s.readNode(url)
		}
		if err := json.NewEncoder(w).Encode(s); err != nil {
			return err
		}
	}
	return nil
}

func (s sample) readKernel() error {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	stat, statErr := fs.Stat()
	links, netErr := fs.NetDev()
	if err := errors.Join(statErr, netErr); err != nil {
		return err
	}
	cpu := stat.CPUTotal
	s.Counters["user"] = cpu.User + cpu.Nice
	s.Counters["kernel"] = cpu.System + cpu.IRQ
	s.Counters["packets"] = cpu.SoftIRQ
	s.Counters["disk"] = cpu.Iowait
	s.Counters["stolen"] = cpu.Steal
	s.Counters["idle"] = cpu.Idle
	delete(links, "lo")
	for _, link := range links { // a tunnel would count twice in a sum
		s.Counters["sent"] = max(s.Counters["sent"], float64(link.TxBytes))
	}
	for _, resource := range []string{"cpu", "io"} {
		if stalls, err := fs.PSIStatsForResource(resource); err == nil {
			s.Counters["stalled for "+resource] = float64(stalls.Some.Total) / 1e6
		}
	}
	return nil
}

// slow is the wait beyond which a node's stages are counted apart. It is one of their histograms' bounds.
const slow = 0.025

// readNode adds nothing while the node is down.
func (s sample) readNode(url string) {
	page, err := (&http.Client{Timeout: time.Second}).Get(url)
	if err != nil {
		return
	}
	defer page.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(page.Body)
	if err != nil {
		return
	}
	for name, family := range families {
		name, isOurs := strings.CutPrefix(name, "forkguard_node_")
		for _, m := range family.Metric {
			switch {
			case name == "stage_seconds":
				stage, h := m.Label[0].GetValue(), m.Histogram
				s.Counters[stage+" seconds"] = h.GetSampleSum()
				s.Counters[stage+" count"] = float64(h.GetSampleCount())
				for _, bucket := range h.Bucket {
					if bucket.GetUpperBound() == slow {
						s.Counters[stage+" slow"] = float64(h.GetSampleCount() - bucket.GetCumulativeCount())
					}
				}
			case name == "process_cpu_seconds_total" || isOurs && name == "replayed_epochs_total":
				s.Counters[name] = m.Counter.GetValue()
			}
		}
	}
}
