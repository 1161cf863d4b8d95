package roster

import (
	"context"
	"reflect"
	"testing"

	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestAnInterruptedRevocationIsMadeAgain(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		ctx, home, alice := t.Context(), t.TempDir(), inproc.Start(t, 1).Client("alice")
		step := Step{Action: Revoke, Users: []string{"bob"}}
		expect := func(want []Step) {
			t.Helper()
			if got, err := Unfinished(home, fixture.Must(alice.Policy(ctx))); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%v is unfinished, not %v: %v", got, want, err)
			}
		}
		ended, cancel := context.WithCancel(ctx)
		cancel()
		if step.Do(ended, alice, home) == nil {
			t.Fatal("it was not interrupted")
		}
		expect(nil) // Nothing has changed, so the next file decides.
		if err := alice.Revoke(ctx, "bob"); err != nil {
			t.Fatal(err)
		}
		expect([]Step{step})
		if err := step.Do(ctx, alice, home); err != nil {
			t.Fatal(err)
		}
		expect(nil)
		if (Step{Add, "staff", []string{"bob"}}).Do(ctx, alice, home) == nil {
			t.Error("an older plan has put a revoked user in a group")
		}
	})
}
