package client_test

import (
	"errors"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// Nothing shows any longer that f and g were names of other files too, which were to keep what Dave wrote.
func TestSavingAgainKeepsWritesThroughLinksOnceTheChosenHeadHasExpired(t *testing.T) {
	faketime.Test(t, testSavingAgainKeepsWritesThroughLinksOnceTheChosenHeadHasExpired)
}

func testSavingAgainKeepsWritesThroughLinksOnceTheChosenHeadHasExpired(t *testing.T) {
	th := cutOffCase{
		common:  "write keep 0; ln keep f; write too 0; ln too g",
		daveCut: "create new dave; rm new; write g dave; create other 1; mv other g; write f dave; rm f",
		since:   "rm f; rm g",
	}.split(t)
	alice, dave := th.alice, th.dave
	afterChosen := dave.view()
	alice.ok(alice.SetRetention(alice.ctx, time.Second))
	for pace := time.Tick(100 * time.Millisecond); ; <-pace {
		must(alice.WriteFile(alice.ctx, "/clock", nil))
		_, err := afterChosen.Stat(dave.ctx, "/docs")
		if errors.Is(err, client.ErrExpired) {
			break
		}
		dave.ok(err)
	}
	dave.ok(dave.SaveAgain(dave.ctx, func(client.CutOff, string, error) {}))
	if got, want := dave.contents("/docs"), "f.cut-off=dave g.cut-off=dave g=1 keep=0 too=0"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}
