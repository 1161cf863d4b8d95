package buildcache_test

import (
	"fmt"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
)

func TestACacheEvictsToStayWithinItsDirectorysQuota(t *testing.T) {
	for _, limit := range []client.Usage{{Bytes: 20_000}, {Files: 21}} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			c := newCache(t, 1, 1<<40)
			c.ok(c.Client("alice").SetQuotas(t.Context(), limit, "/cache"))
			bob := c.serve("bob", time.Minute).URL
			for i := range 30 {
				c.expect(200, "PUT", fmt.Sprint(bob, "/key", i), "", noise(i, 1000))
			}
			c.expect(404, "GET", bob+"/key0", "", nil)
			c.expect(200, "GET", bob+"/key15", "", nil)
		})
	}
}

func TestAUsersQuotaDropsNewEntriesAndEvictsNone(t *testing.T) {
	c := newCache(t, 1, 1<<40)
	c.ok(c.Client("alice").SetQuotas(t.Context(), client.Usage{Bytes: 1500}, "bob"))
	bob := c.serve("bob", time.Minute).URL
	c.expect(200, "PUT", bob+"/first", "", noise(1, 1000))
	c.expect(507, "PUT", bob+"/second", "curl/8", noise(2, 1000))
	c.expect(202, "PUT", bob+"/second", "bazel/4.2", noise(2, 1000))
	c.expect(404, "GET", bob+"/second", "", nil)
	c.expect(200, "GET", bob+"/first", "", nil)
}
