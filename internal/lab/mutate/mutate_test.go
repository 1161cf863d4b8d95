package main

import (
	"context"
	"slices"
	"strings"
	"testing"
)

func TestEachClauseIsAMutantWithANameOfItsOwn(t *testing.T) {
	source := []byte("package p\nfunc f() { if a || b && c { }; if a { } }\n")
	mutants, err := find("p.go", source, 1)
	if err != nil {
		t.Fatal(err)
	}
	var names []string
	for _, m := range mutants {
		names = append(names, m.name)
	}
	if want := []string{"p.go f: a", "p.go f: b && c", "p.go f: b", "p.go f: c", "p.go f: a #2"}; !slices.Equal(names, want) {
		t.Errorf("got %q, want %q", names, want)
	}
	want := "if mutateClause(1, false, a) || mutateClause(2, false, mutateClause(3, true, b) && mutateClause(4, true, c)) {"
	if got := string(instrument(source, mutants)); !strings.Contains(got, want) {
		t.Errorf("got %s", got)
	}
}

func TestOnlyAFailureThatFollowsTheMutantCounts(t *testing.T) {
	pass := result{passed: true}
	fail := result{reached: map[int]bool{7: true}}
	for name, c := range map[string]struct {
		runs   []result
		caught bool
	}{
		"caught":                      {[]result{fail, pass, fail}, true},
		"survives":                    {[]result{pass}, false},
		"fails once by chance":        {[]result{fail, pass, pass}, false},
		"fails with no mutant too":    {[]result{fail, fail, fail}, false},
		"fails before it has reached": {[]result{{}, pass, {}}, false},
	} {
		run := func(context.Context, *test, int) result {
			next := c.runs[0]
			c.runs = c.runs[1:]
			return next
		}
		if got := catches(t.Context(), new(test), 7, run); got != c.caught {
			t.Errorf("%s: caught is %v", name, got)
		}
	}
}
