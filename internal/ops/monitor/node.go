package monitor

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/http/pprof"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
	"forkguard.dev/forkguard/internal/server/frontend"
	"forkguard.dev/forkguard/internal/server/node"
	"forkguard.dev/forkguard/internal/server/raftlog"
	"forkguard.dev/forkguard/internal/server/raftlog/wal"
	"forkguard.dev/forkguard/internal/sys/diskspace"
	"forkguard.dev/forkguard/internal/sys/latency"
)

// Node adds a node's /metrics, /healthz, /readyz and /debug/pprof to mux.
func Node(mux *http.ServeMux, n *node.Node, dataDir, backupStamp string) {
	handle(mux, collector{"forkguard_node_", func() []metric {
		stats := n.Stats()
		return slices.Concat(nodeMetrics(stats, dataDir), diskMetrics(stats.Blocks.Disks), countMetrics(n.Frontend().Census.Latest()), backupMetrics(backupStamp), workMetrics())
	}},
		func() bool { return !n.Stats().Log.Stopped },
		func(context.Context) error {
			if s := n.Stats(); !s.Ready() {
				return errors.New(cmp.Or(s.Trouble(), "it is catching up"))
			}
			return nil
		},
		nodeStages(n.Meters()))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
}

func nodeMetrics(s node.Stats, dataDir string) []metric {
	free, size := diskspace.Of(dataDir)
	order, front, blocks := s.Log, s.Frontend, s.Blocks
	return []metric{
		{"ready", boolValue(order.Ready), "1 if the node has caught up and is in touch with a leader."},
		{"refilling", boolValue(blocks.Refilling), "1 until the other nodes have sent this one the blocks that it may lack. /readyz fails meanwhile."},
		{"leader", boolValue(order.Ready && order.HasLeader && order.Leader == s.ID), "1 if the node orders updates."},
		{"voter", boolValue(order.Voter), "1 if the node has a vote."},
		{"voters", float64(len(order.Voters)), "Nodes that have a vote."},
		{"term", float64(order.Term), "The Raft term. It rises with each election."},
		{"unapplied_entries", float64(order.Commit - min(order.Applied, order.Commit)), "Entries committed and not yet applied."},
		{"epochs", float64(front.Size), "Epochs in the history."},
		{"horizon", float64(front.Horizon), "The oldest epoch that is kept, snapshots aside."},
		{"pruned_epochs", float64(s.History.Pruned), "Epochs that have left the ledger, since they are cold or have expired."},
		{"tree_memory_bytes", float64(front.TreeBytes), "Memory that the tree takes, with a full cache of its pages."},
		{"tree_paged_bytes", float64(front.TreePages.Bytes), "Pages of the tree on disk."},
		{"tree_page_reads_total", float64(front.TreePages.Reads), "Pages of the tree that were not in memory when they were needed."},
		{"unvouched_epochs", float64(front.Size - min(front.Vouched, front.Size)), "Epochs since the last fully vouched head."},
		{"pins", float64(front.Pins), "Heads that are pinned for some device. Each costs a newcomer about 34 bytes."},
		{"releases_total", float64(front.Releases), "Reads that it has ordered as releases, to end their devices' pins."},
		{"sessions", float64(front.Sessions), "Connected clients."},
		{"vouching_sessions", float64(front.ActiveVouchers), "Clients that replay epochs as they come, to vouch."},
		{"reads_total", float64(front.Reads), "Reads answered."},
		{"saves_total", float64(front.Saves), "Updates and seals answered."},
		{"declined_total", float64(front.Declined), "Operations that it had no room for, and that clients send again."},
		{"voids_total", float64(front.Voids), "Updates that were ordered as not saved."},
		{"replayed_epochs_total", float64(front.Replayed), "Epochs sent to clients to replay."},
		{"peers_down", float64(blocks.NodesDown), "Other nodes that do not answer."},
		{"blocks", float64(blocks.Blocks), "Blocks on its disks."},
		{"block_bytes", float64(blocks.Bytes), "Their size, with garbage not yet cleared."},
		{"blocks_unsettled", float64(blocks.Unsettled), "Blocks that the last repair could not bring to all their owners."},
		{"repair_rounds_total", float64(blocks.RepairRounds), "Times that repair has gone over this node's blocks."},
		{"blocks_copied_total", float64(blocks.Copied), "Copies sent to owners that lacked them."},
		{"blocks_scrubbed_total", float64(blocks.Scrubbed), "Blocks checked in the background."},
		{"blocks_damaged_total", float64(blocks.Damaged), "Bad copies dropped."},
		{"blocks_swept_total", float64(blocks.Swept), "Blocks freed as garbage."},
		{"collection_failing", boolValue(s.CollectionFailing), "1 if the last round of garbage collection failed."},
		{"drained", boolValue(s.Drained()), "1 if the node is leaving, and others have its blocks and its vote."},
		{"disk_full", boolValue(blocks.Full), "1 if the disk is down to its reserve."},
		{"disk_bytes", float64(size), "Size of the disk with its data folder."},
		{"disk_free_bytes", float64(free), "Free space on that disk."},
	}
}

func diskMetrics(further []disks.Disk) []metric {
	var out, size, free int64
	for _, d := range further {
		if d.Trouble != nil {
			out++
		}
		size, free = size+d.Size, free+d.Free
	}
	return []metric{
		{"block_disks", float64(len(further)), "Further disks in its settings."},
		{"block_disks_out", float64(out), "Those that have failed, or are not mounted."},
		{"block_disks_bytes", float64(size), "Size of those that work."},
		{"block_disks_free_bytes", float64(free), "Free space on those that work."},
	}
}

func nodeStages(m *frontend.Meters, log *raftlog.Meters) stages {
	byLabel := map[string]*latency.Histogram{
		"reply": &m.Reply, "apply": &m.Apply, "checkpoint": &m.Checkpoint,
		"log_gather": &log.Gather, "log_commit": &log.Commit, "log_sync": &wal.Syncs, "log_queue": &log.Queue,
	}
	for kind, s := range map[string]*frontend.Stages{"read": &m.Reads, "save": &m.Saves} {
		byLabel[kind] = &s.Total
		byLabel[kind+"_prepare"] = &s.Prepare
		byLabel[kind+"_order"] = &s.Order
		byLabel[kind+"_answer"] = &s.Answer
	}
	return stages{"forkguard_node_stage_seconds", "The time of each stage of the node's work.", byLabel}
}

func workMetrics() []metric {
	made, checked := format.SignatureCounts()
	syncs, _, _ := wal.Syncs.Read()
	return []metric{
		{"log_syncs_total", float64(syncs), "Syncs of the log, which are those that operations wait for."},
		{"signatures_made_total", float64(made), "Heads signed."},
		{"signatures_checked_total", float64(checked), "Signatures checked, handshakes aside."},
	}
}

// countMetrics are zero but on the leader, once it has counted.
func countMetrics(latest *wire.BlockCount) []metric {
	var count wire.BlockCount
	var ended int64
	if latest != nil {
		count = *latest
		ended = time.Now().Unix() - int64(count.Age)
	}
	zones := cmp.Or(count.Zones, new(wire.ZoneVerdict))
	return []metric{
		{"zone_loss_safe", boolValue(count.Zones != nil && zones.Risk == ""), "1 if any one zone could be lost. Only the leader counts."},
		{"zone_loss_unsafe", boolValue(zones.Risk != ""), "1 if the nodes have zones, and the loss of one could lose data or stop the cluster. Only the leader counts."},
		{"blocks_in_one_zone", float64(zones.InOneZone), "Short blocks whose copies are all in one zone. Only the leader counts."},
		{"blocks_short", float64(count.Short), "Live blocks with too few copies on the active nodes that answer. Only the leader counts."},
		{"blocks_lost", float64(count.Lost), "Live blocks that no node that answers can give. Only the leader counts."},
		{"blocks_counted_timestamp_seconds", float64(ended), "When that count ended, or 0 if this node has none."},
	}
}
