package model

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/skip"
)

const (
	noneJudged = "neither note is judged"
	framed     = "a thief's key raises an alarm"
	revived    = "a note that was cut off raises an alarm"
)

func TestTheChartersRulesHold(t *testing.T) {
	skip.Slow(t)
	runAll(t, []search{{name: "three charters", file: "charter.pml"}})
}

func TestEachRuleOfTheCharterIsNeeded(t *testing.T) {
	skip.Slow(t)
	runAll(t, []search{
		{name: "the root key signs", file: "charter.pml", settings: "ROOTED=0", violation: framed},
		{name: "a note carries its charter", file: "charter.pml", settings: "CARRIED=0", violation: noneJudged},
		{name: "only listed nodes sign", file: "charter.pml", settings: "LISTED=0", violation: noneJudged},
		{name: "a generation keeps its nodes", file: "charter.pml", settings: "KEPT=0", violation: framed},
		{name: "the charter is of the head's generation", file: "charter.pml", settings: "MATCHED=0", violation: framed},
		{name: "a generation has one base", file: "charter.pml", settings: "BASED=0", violation: revived},
		{name: "heads on the base count", file: "charter.pml", settings: "BASE_COUNTS=0", violation: noneJudged},
		{name: "the base is new", file: "charter.pml", settings: "FRESH=0", violation: revived},
		{name: "other earlier heads are stale", file: "charter.pml", settings: "STALE=0", violation: revived},
	})
}
