//go:build linux

package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The rules. README.md says what each demands, and LIST.md which promises rest on it.
const (
	ruleLinearizable   = "linearizable"
	ruleDecided        = "decided"
	ruleWhole          = "whole"
	ruleOwnOrder       = "own-order"
	ruleOneOrder       = "one-order"
	rulePipeline       = "pipeline"
	ruleNotSaved       = "not-saved"
	ruleAtMostOnce     = "at-most-once"
	ruleDurable        = "durable"
	ruleLocks          = "locks"
	ruleFencing        = "fencing"
	rulePast           = "past"
	ruleExpiry         = "expiry"
	ruleAccess         = "access"
	ruleSecrecy        = "secrecy"
	ruleNoAlarm        = "no-false-alarm"
	ruleNoFailure      = "no-failed-call"
	ruleNoNeedlessVoid = "no-needless-void"
	ruleNotes          = "notes"
	ruleAudit          = "audit"
	ruleAdmin          = "admin"
	ruleNoCrash        = "no-crash"
	ruleRecovery       = "recovery"
	ruleProgress       = "progress"
	ruleDeviceProgress = "device-progress"
	ruleFullDisks      = "full-disks"
	ruleTrees          = "trees"
	ruleFolders        = "folders"
	ruleImages         = "images"
	ruleDeferred       = "deferred"
	ruleGateways       = "gateways"
	ruleRevoked        = "revoked"
	ruleMalice         = "malice"

	ruleBackup      = "backup"
	ruleRecovered   = "recovered"
	ruleTheirsStays = "theirs-stays"
	ruleSavedAgain  = "saved-again"
	ruleNoLess      = "no-less"
	rulePolicy      = "policy"

	ruleNoRollback    = "no-rollback"
	ruleNoMerge       = "no-merge"
	ruleNotConsistent = "never-consistent"
	ruleOneExchange   = "one-exchange"
)

type tally struct {
	judged     int
	least      int // that a run must judge, or it has shown too little
	violations []string
}

// A report holds a tally for each rule that was applied, and some figures.
type report struct {
	rules   []string
	tallies map[string]*tally
	figures []string
	context string // goes before each violation
}

func newReport() *report { return &report{tallies: map[string]*tally{}} }

// expect demands that each of some rules judges at least so much, in all.
func (r *report) expect(least int, rules ...string) {
	for _, rule := range rules {
		if r.tallies[rule] == nil {
			r.rules = append(r.rules, rule)
			r.tallies[rule] = new(tally)
		}
		r.tallies[rule].least = max(r.tallies[rule].least, least)
	}
}

// judge counts one thing under a rule. Unless it held, the words describe a violation.
func (r *report) judge(rule string, held bool, format string, args ...any) {
	r.expect(0, rule)
	t := r.tallies[rule]
	t.judged++
	if !held {
		t.violations = append(t.violations, r.context+fmt.Sprintf(format, args...))
	}
}

func (r *report) figure(format string, args ...any) {
	r.figures = append(r.figures, r.context+fmt.Sprintf(format, args...))
}

func (r *report) broken() bool { return slices.ContainsFunc(r.rules, r.isBroken) }

// short reports whether some rule has judged too little.
func (r *report) short() bool { return slices.ContainsFunc(r.rules, r.isShort) }

func (r *report) isShort(rule string) bool { return r.tallies[rule].judged < r.tallies[rule].least }

func (r *report) isBroken(rule string) bool {
	t := r.tallies[rule]
	return t != nil && len(t.violations) > 0
}

// text shows up to some examples of each rule's violations.
func (r *report) text(examples int) string {
	var b strings.Builder
	for _, figure := range r.figures {
		fmt.Fprintln(&b, figure)
	}
	for _, rule := range r.rules {
		t := r.tallies[rule]
		verdict := "ok    "
		if len(t.violations) > 0 {
			verdict = "BROKEN"
		} else if r.isShort(rule) {
			verdict = "SHORT "
		}
		fmt.Fprintf(&b, "%s %-17s %8d judged %6d violations\n", verdict, rule, t.judged, len(t.violations))
		for _, v := range t.violations[:min(examples, len(t.violations))] {
			fmt.Fprintf(&b, "         %s\n", strings.ReplaceAll(v, "\n", "\n         "))
		}
	}
	return b.String()
}

// counted lists counts by their names.
func counted[K ~string](counts map[K]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(parts, ", ")
}
