package bucket

import (
	"fmt"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
)

func TestNoSingleClockMakesAFreshMarkLookOld(t *testing.T) {
	const month = 31 * 24 * time.Hour
	now := time.Now()
	for name, ahead := range map[string]struct{ marker, sweeper, storeThen, storeNow time.Duration }{
		"all are right":     {},
		"a slow marker":     {marker: -month},
		"a fast sweeper":    {sweeper: month},
		"a slow store":      {storeThen: -month, storeNow: -month},
		"the store's jumps": {storeNow: month},
	} {
		s := Sweep{UnusedSince: now.Add(ahead.sweeper - time.Hour), Skew: ahead.storeNow - ahead.sweeper}
		mark := func(age time.Duration) minio.ObjectInfo {
			name := fmt.Sprint("used/block/", now.Add(ahead.marker-age).UnixNano())
			return minio.ObjectInfo{Key: name, LastModified: now.Add(ahead.storeThen - age)}
		}
		if !s.recent(mark(59*time.Minute)) || s.recent(mark(61*time.Minute)) {
			t.Errorf("%s: a mark's age is misjudged", name)
		}
	}
}
