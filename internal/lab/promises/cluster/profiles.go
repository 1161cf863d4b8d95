//go:build linux

package main

import (
	"slices"
	"time"
)

// A profile is a cluster, a load and a set of scenarios.
type profile struct {
	nodes              int
	minNodes, maxNodes int // for the scenarios that resize
	zones              int // node N is in failure zone N mod zones, unless that is 0
	scenarios          []string
	harass             bool // whether workers are killed, paused and cut off too
	pace               float64
	crowd              int
	retention          time.Duration // the default of 30 days, if zero
	warmHistory        time.Duration // the default of five minutes, if zero
	treeCache          int           // bytes of memory for each node's tree, unless 0
	fullJoin           bool          // every node is started with the present list of nodes
	ownDisks           bool          // each node has a file system of its own, which can be filled
	loopDisks          bool          // each node has an ext4 of its own, which can lose power or hang
	furtherDisks       bool          // each node keeps its blocks on two more disks
	builders           bool          // jobs work too, under both kinds of token
	once               bool          // no scenario is played twice
	hostile            bool
	recovery           bool // the scenarios are ways to cut off work
}

var (
	crashes  = []string{"kill", "pause", "cut", "one-way", "broken-link", "overlap", "no-majority", "kill-all"}
	everyday = slices.Concat(crashes,
		[]string{"rolling-restart", "empty-disk", "old-disk", "wiped-leader", "idle-holder", "lease-restart", "rekey"})
	resizes = []string{"resize", "resize-kill", "resize-lose-disk", "resize-lose-disk"}
)

var profiles = map[string]profile{
	"three": {nodes: 3, scenarios: everyday, harass: true, pace: 1},
	"five":  {nodes: 5, scenarios: everyday, harass: true, pace: 1},
	"many": {nodes: 8, minNodes: 7, maxNodes: 9, scenarios: slices.Concat(everyday, resizes[:3]),
		harass: true, pace: 1},
	"voters":      {nodes: 3, minNodes: 2, maxNodes: 4, scenarios: resizes, harass: true, pace: 1},
	"voters-told": {nodes: 3, minNodes: 2, maxNodes: 4, scenarios: resizes, harass: true, pace: 1, fullJoin: true},
	"moves":       {nodes: 5, scenarios: []string{"move", "move", "lose-membership", "kill-all"}, harass: true, pace: 1},
	"wiped":       {nodes: 5, scenarios: []string{"wiped-leader"}, pace: 3},
	"leases":      {nodes: 3, scenarios: []string{"lease-restart", "lease-restart", "idle-holder"}, harass: true, pace: 1},
	"retention": {nodes: 5, minNodes: 4, maxNodes: 6, scenarios: slices.Concat(everyday, resizes[:3], []string{"absence", "absence"}),
		harass: true, pace: 1, retention: 10 * time.Second},
	"cold": {nodes: 5, minNodes: 4, maxNodes: 6, scenarios: slices.Concat(everyday, resizes[:3], []string{"absence"}),
		harass: true, pace: 1, warmHistory: time.Second},
	"crowd":      {nodes: 5, scenarios: slices.Concat(crashes, []string{"calm"}), harass: true, pace: 1, crowd: 200},
	"flood":      {nodes: 3, scenarios: []string{"flood"}, pace: 1},
	"slow-link":  {nodes: 3, scenarios: []string{"flood-slow-link"}, pace: 1},
	"sick":       {nodes: 5, scenarios: []string{"stutter", "stutter", "stutter-all", "overload"}, harass: true, pace: 1},
	"surge":      {nodes: 3, scenarios: []string{"surge"}, pace: 1},
	"one-down":   {nodes: 3, scenarios: []string{"one-down"}, pace: 1},
	"owners":     {nodes: 8, scenarios: []string{"cut-owners"}, pace: 1, once: true},
	"zones":      {nodes: 9, zones: 3, scenarios: []string{"kill-zone", "cut-zone", "cut-zone", "destroy-zone"}, pace: 1},
	"silent":     {nodes: 3, scenarios: []string{"add-silent"}, pace: 1, once: true},
	"growth":     {nodes: 1, scenarios: []string{"wipe-founder"}, pace: 1},
	"new-disks":  {nodes: 3, scenarios: []string{"replace-disks"}, pace: 0.1},
	"busy-disks": {nodes: 3, scenarios: []string{"replace-busy"}, pace: 1},
	"full":       {nodes: 3, scenarios: []string{"fill-disks"}, pace: 1, ownDisks: true},
	"power": {nodes: 3, scenarios: []string{"power-loss", "power-loss", "power-and-disk", "hung-disk", "failing-disk", "failing-disk"},
		harass: true, pace: 1, loopDisks: true},
	"disks": {nodes: 3, scenarios: []string{"further-disk", "further-disk", "further-disk", "lost-pack", "lost-pack", "empty-disk", "old-disk", "kill-all"},
		harass: true, pace: 1, furtherDisks: true},
	"damage": {nodes: 3, scenarios: []string{"damage"}, harass: true, pace: 1},
	"paged": {nodes: 3, scenarios: slices.Concat(everyday, []string{"damage", "damage-pages", "damage-pages", "damage-pages"}),
		harass: true, pace: 1, treeCache: 16 << 10},
	"parcels": {nodes: 16, minNodes: 15, maxNodes: 17, scenarios: slices.Concat(everyday, resizes[:3], []string{"damage-pages"}),
		harass: true, pace: 1, treeCache: 16 << 10, warmHistory: time.Second},
	"parcel-zones": {nodes: 18, zones: 3, scenarios: []string{"kill-zone", "cut-zone", "destroy-zone", "kill-all"},
		pace: 1, treeCache: 16 << 10, warmHistory: time.Second},
	"commands": {nodes: 3, scenarios: []string{"put-trees", "restore", "revoke"}, harass: true, pace: 1},
	"folders":  {nodes: 3, scenarios: []string{"sync-folders"}, harass: true, pace: 0.3},
	"images": {nodes: 3, scenarios: []string{"edit-image", "edit-image", "empty-disk"}, harass: true, pace: 0.3,
		retention: 10 * time.Second, warmHistory: time.Second},
	"deferred": {nodes: 3, scenarios: []string{"look-at-deferred"}, harass: true, pace: 0.5},
	"gateways": {nodes: 3, scenarios: []string{"use-gateways"}, harass: true, pace: 0.5},
	"jobs":     {nodes: 3, scenarios: slices.Concat(everyday, []string{"rekey", "revoke-token"}), harass: true, pace: 1, builders: true},
	"malice":   {nodes: 3, scenarios: []string{"trick"}, pace: 1},
	"holders":  {nodes: 3, scenarios: []string{"take-over", "late-save", "late-save"}, pace: 1},
	"recovery": {recovery: true, scenarios: []string{"fork", "restore", "two-restores"}},
	"hostile":  {hostile: true, pace: 1},
}
