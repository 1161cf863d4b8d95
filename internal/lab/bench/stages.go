package bench

import (
	"bytes"
	"regexp"
	"strconv"
	"time"

	"forkguard.dev/forkguard/internal/lab/cluster"
	"forkguard.dev/forkguard/internal/lab/load/report"
)

var stageLines = regexp.MustCompile(`forkguard_node_stage_seconds_sum\{stage="(\w+)"\} (\S+)\n\S+ (\S+)`)

// nodeStages adds up those of all nodes, from their metrics. It returns nil unless each has answered.
func nodeStages(c *cluster.Cluster) (all report.Stages) {
	for node := range c.Nodes() {
		var page bytes.Buffer
		if fetchPage(&page, c, node, "/metrics", time.Second) != nil {
			return nil
		}
		for _, found := range stageLines.FindAllStringSubmatch(page.String(), -1) {
			seconds, _ := strconv.ParseFloat(found[2], 64)
			count, _ := strconv.ParseFloat(found[3], 64)
			all.Add(report.Stages{found[1]: {Seconds: seconds, Count: count}}, 1)
		}
	}
	return all
}
