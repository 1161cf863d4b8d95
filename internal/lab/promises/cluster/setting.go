//go:build linux

package main

import (
	"errors"
	"fmt"
	"strings"
)

// A setting is the policy of an author's directory.
type setting int

const (
	plainArea   setting = iota
	scratchArea         // it has a scratch rule
	crampedArea         // it has a quota that her work can reach
	jobArea             // it has keys of its own, and jobs work there too
	settings
)

// setUp makes the author's directory, and gives it its policy.
func (a *author) setUp() {
	check(a.admin("mkdir", a.area).err())
	switch a.setting {
	case scratchArea:
		check(a.admin("rule", "set", a.area, "--writers", "everyone", "--scratch").err())
	case crampedArea:
		check(a.admin("quota", "set", "--files", fmt.Sprint(crampedFiles), "--bytes", fmt.Sprint(crampedBytes), a.area).err())
	case jobArea:
		check(a.admin("rule", "set", a.area, "--readers", "everyone").err())
		a.oldToken = a.newToken()
		check(a.asJob(a.oldToken, "job-0", "put", "-", a.at("built")).err())
	}
}

func (a *author) newToken() string {
	made := a.as(colleague, "", "token", "create", "--unattended", a.area)
	check(made.err())
	return strings.TrimSpace(made.out)
}

// asJob gives a command as a new job.
func (a *author) asJob(token, input string, args ...string) result {
	a.serial++
	home := a.path(fmt.Sprint(a.name, "-job-", a.serial))
	return execute(input, "env", append([]string{"FORKGUARD_TOKEN=" + token, a.program, "--home", home, "--timeout", patience.String()}, args...)...)
}

// beOvertakenByJob demands that the resume has ended the old token, and has a job with a new one save a file.
func (a *author) beOvertakenByJob() {
	var err error
	if late := a.asJob(a.oldToken, "late", "put", "-", a.at("late")); late.code == 0 || late.code == exitTampering {
		err = fmt.Errorf("a job with a token from before the resume exits with %d: %s", late.code, late.complaint)
	}
	a.demand(rulePolicy, a.area, err)
	a.demand(ruleNoFailure, "a job saves in "+a.area, a.asJob(a.newToken(), "job-1", "put", "-", a.at(a.anyFile())).err())
}

// policyDirs have only their policy changed. Each holds a file.
var policyDirs = []string{"/was-scratch", "/is-scratch", "/had-quota", "/has-quota"}

func (r *round) setUpPolicy() {
	for _, dir := range policyDirs {
		check(r.as("admin", "kept", "put", "-", dir+"/file").err())
	}
	check(r.admin("rule", "set", "/was-scratch", "--writers", "everyone", "--scratch").err())
	check(r.admin("quota", "set", "--files", "5", "/had-quota").err())
}

// amendPolicy makes some of the changes that the names of policyDirs tell of.
func (r *round) amendPolicy() {
	for _, change := range []string{
		"rule set /was-scratch --scratch=false", "rule set /is-scratch --writers everyone --scratch",
		"quota remove /had-quota", "quota set --files 5 /has-quota",
	} {
		if r.rng.IntN(2) == 0 {
			r.say("%s", change)
			r.demand(ruleAdmin, change, r.admin(strings.Fields(change)...).err())
		}
	}
	r.lastPolicy = r.listPolicy()
}

// A policyListing has what some commands list, by the words with which resume names a change there.
type policyListing map[string]string

func (r *round) listPolicy() policyListing {
	rules, quotas := r.admin("rule", "list"), r.admin("quota", "list")
	check(errors.Join(rules.err(), quotas.err()))
	limited := fmt.Sprint(strings.Contains(quotas.out, "/had-quota"), strings.Contains(quotas.out, "/has-quota"))
	return policyListing{"is scratch": rules.out, "has a quota": limited}
}

// judgePolicy demands that each change of policy that was cut off has been carried over, or named by resume.
func (r *round) judgePolicy(said string) {
	now := r.listPolicy()
	for words, before := range r.lastPolicy {
		var err error
		if now[words] != before && !strings.Contains(said, words) {
			err = fmt.Errorf("%q has become %q, and resume says only: %s", before, now[words], said)
		}
		r.demand(rulePolicy, words, err)
	}
	r.lastPolicy = now
}
