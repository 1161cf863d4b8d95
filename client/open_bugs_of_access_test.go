package client_test

import (
	"fmt"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

func TestBuriedHardLinksCannotMakeAColleaguesFileUnwritable(t *testing.T) {
	openbug.Expect(t)
	cluster, _, bob := start(t, 1)
	carol := as(t, cluster, "carol")
	bob.apply(bob.file("/draft", "one"))
	carol.apply(client.Mkdir("/links", none))
	for i := range client.MaxLinks - 1 {
		carol.apply(client.Link("/draft", fmt.Sprint("/links/", i)))
	}
	deep := ""
	for range 200 {
		deep += "/d"
		carol.apply(client.Mkdir(deep, none))
	}
	carol.try(client.Rename("/links", deep+"/links")) // refusing this would do
	if err := bob.try(bob.file("/draft", "two")); err != nil {
		openbug.Shown(t, "Bob cannot write his file: %v", err)
	}
}
