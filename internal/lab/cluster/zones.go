package cluster

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"forkguard.dev/forkguard/client"
)

// zoneName returns the failure zone of node n in a cluster that has so many.
func zoneName(n, zones int) string {
	if zones == 0 {
		return ""
	}
	return strconv.Itoa(n % zones)
}

// Zones returns the number of failure zones, or 0.
func (c *Cluster) Zones() int { return c.spec.Zones }

// InZone returns the members that are in a failure zone.
func (c *Cluster) InZone(zone int) []int {
	return slices.DeleteFunc(c.all(), func(n int) bool { return zoneName(n, c.spec.Zones) != strconv.Itoa(zone) })
}

// rezone moves a running cluster to another number of zones, unless that is 0.
func (c *Cluster) rezone(ctx context.Context, zones int) error {
	if zones == 0 || zones == c.spec.Zones {
		return nil
	}
	admin, err := client.Open(ctx, client.Options{Home: c.Home(c.spec.Users[0])})
	if err != nil {
		return err
	}
	names := map[int]string{}
	for _, n := range c.all() {
		names[n] = zoneName(n, zones)
	}
	err = admin.SetFailureZones(ctx, names)
	if err == nil {
		c.spec.Zones = zones
		err = c.store("cluster.json", c.spec)
	}
	return errors.Join(err, admin.Close(ctx))
}
