package gc_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

// The administrator's client looks for scratch files before it removes the rule, so only apply sees one that is saved meanwhile.
func TestNoScratchFileIsSavedAsItsRuleGoes(t *testing.T) {
	faketime.Test(t, testNoScratchFileIsSavedAsItsRuleGoes)
}

func testNoScratchFileIsSavedAsItsRuleGoes(t *testing.T) {
	c, ctx := startWithCache(t)
	alice, bob := c.Client("alice"), c.Client("bob")
	for i := range 100 {
		dir := fmt.Sprint("/dir", i)
		name := dir + "/entry"
		fixture.Must(alice.Apply(ctx, client.Mkdir(dir, client.Attr{})))
		ok(t, alice.SetRule(ctx, client.Rule{Path: dir, Writers: []string{"bob"}, Scratch: true}))
		fixture.Must(bob.Stat(ctx, dir))
		content := fixture.Must(bob.Upload(ctx, name, bytes.NewReader(noise(1, 1<<10))))
		var removing sync.WaitGroup
		var refusal error
		removing.Go(func() { refusal = alice.RemoveRule(ctx, dir) })
		time.Sleep(time.Duration(i) * 100 * time.Microsecond)
		fixture.Must(bob.Apply(ctx, client.Write(name, content, client.Attr{})))
		removing.Wait()
		if refusal == nil && fixture.Must(bob.Stat(ctx, name)).Scratch {
			t.Fatalf("%s is a scratch file under no scratch rule", name)
		}
	}
}
