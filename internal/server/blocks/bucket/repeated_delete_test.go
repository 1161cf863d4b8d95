package bucket_test

import (
	"net/http"
	"testing"

	"forkguard.dev/forkguard/internal/lab/openbug"
)

func TestADeleteThatAGatewayRepeatsRemovesNoLiveBlock(t *testing.T) {
	openbug.Expect(t)
	store, b := behind(t, func(http.ResponseWriter, *http.Request) bool { return false })
	ctx, trash := t.Context(), localTrash{}
	h, block := someBlock(10)
	must(t, b.Put(ctx, h, block, 0))
	must(t, sweepAll(b, trash).Run(ctx, h[0]))
	must(t, sweepAll(b, trash).Run(ctx, h[0]))
	must(t, b.Put(ctx, h, block, 0))
	store.Delete("blocks/" + h.String()) // the gateway's first try, of which the node never heard
	if _, err := b.Get(ctx, h); err != nil {
		openbug.Shown(t, "a block that was stored again is lost: %v", err)
	}
}
