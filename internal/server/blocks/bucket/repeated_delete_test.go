package bucket_test

import (
	"net/http"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

func passAll(http.ResponseWriter, *http.Request) bool { return false }

func TestADeleteThatAGatewayRepeatsRemovesNoLiveBlock(t *testing.T) {
	store, b := behind(t, passAll)
	ctx, trash := t.Context(), localTrash{}
	h, block := someBlock(10)
	must(t, b.Put(ctx, h, block, 0))
	must(t, sweepAll(b, trash).Run(ctx, h[0]))
	must(t, sweepAll(b, trash).Run(ctx, h[0]))
	must(t, b.Put(ctx, h, block, 0))
	store.Delete("blocks/" + h.String()) // the gateway's first try, of which the node never heard
	if _, err := b.Get(ctx, h); err != nil {
		t.Fatal("a block that was stored again is lost:", err)
	}

	dayLater := sweepAll(b, trash)
	dayLater.Live = func(format.Hash) bool { return true }
	dayLater.Node, dayLater.DeleteLife = 1, 0
	must(t, dayLater.Run(ctx, h[0]))
	if len(store.Keys("blocks/")) != 1 || len(store.Keys("trash/"))+len(store.Keys("deleted/")) > 0 {
		t.Errorf("in the end the bucket has %q", store.Keys(""))
	}
}

func TestARepeatedDeleteRemovesNoBlockThatWasClaimedDuringTheSweep(t *testing.T) {
	store, b := behind(t, passAll)
	ctx := t.Context()
	h, block := someBlock(10)
	must(t, b.Put(ctx, h, block, 0))
	sweep := sweepAll(b, localTrash{})
	sweep.Live = func(format.Hash) bool {
		if held, err := b.Claim(ctx, h); !held {
			t.Fatal("the block is gone too early:", err)
		}
		return false
	}
	must(t, sweep.Run(ctx, h[0]))
	store.Delete("blocks/" + h.String())
	if _, err := b.Get(ctx, h); err != nil {
		t.Fatal("a block that the sweep put back is lost:", err)
	}
}

func TestADeleteThatHasNoTombstoneRemovesNoLiveBlock(t *testing.T) {
	openbug.Expect(t)
	store, b := behind(t, passAll)
	ctx := t.Context()
	h, block := someBlock(10)
	must(t, b.Put(ctx, h, block, 0))
	dayLong := sweepAll(b, localTrash{})
	dayLong.DeleteLife = 0
	must(t, dayLong.Run(ctx, h[0]))
	must(t, b.Put(ctx, h, block, 0))
	store.Delete("blocks/" + h.String())
	if _, err := b.Get(ctx, h); err != nil {
		openbug.Shown(t, "a delete that is over a day late has removed a live block: %v", err)
	}
}
