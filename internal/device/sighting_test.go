package device

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
)

// Bob signed by a clock that was a week fast, and the answer comes a week later, when the node's
// date agrees with his. If he relied on that date, he would accuse honest servers of a false horizon.
func TestADateThatNoNodeConfirmedAtTheTimeIsNotHeldAgainstTheServers(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for name, signed := range map[string]time.Time{"an earlier run": {}, "a late answer": time.Now().Add(-week)} {
		d := newStage(t).bob
		d.mu.Lock()
		policy := *d.verifier.Policy
		policy.Settings.Retention = uint32(week / time.Second)
		d.verifier.Policy = &policy
		d.session.nodeDate = time.Now()
		op := &verify.Op{Structure: format.Structure{Op: format.OpSeal, SealedAt: d.session.nodeDate.UnixNano()}}
		d.evidence.sight(&verify.SaveResult{Op: op, Epoch: 1}, &signedOp{op: op, signed: signed})
		if d.evidence.datedEpochs.Allow(2, week, time.Now()) != nil && !d.evidence.datedEpochs.Disputed(week, time.Now()) {
			t.Errorf("after %s, a true horizon is called tampering", name)
		}
		d.mu.Unlock()
	}
}

// A day is too little to matter under a retention of a month, and enough under one of a day.
func TestAFastClockStillExplainsARefusalOnceTheRetentionIsShortened(t *testing.T) {
	const day = 24 * time.Hour
	newStage(t).locked(func(d *Device) {
		policy := *d.verifier.Policy
		policy.Settings.Retention = uint32(30 * day / time.Second)
		d.verifier.Policy = &policy
		d.session.nodeDate = time.Now()
		signed := d.session.nodeDate.Add(day)
		op := &verify.Op{Structure: format.Structure{Op: format.OpSeal, SealedAt: signed.UnixNano()}}
		d.evidence.sight(&verify.SaveResult{Op: op, Epoch: 1}, &signedOp{op: op, signed: time.Now()})
		if d.evidence.datedEpochs.Disputed(30*day, signed) {
			t.Error("the clock excuses a horizon that is a month early")
		}
		if !d.evidence.datedEpochs.Disputed(day, signed) {
			t.Error("a true horizon is called tampering")
		}
	})
}

// With each answer the node gives a date that is further behind. Each of those is news, and there is room for few.
func TestANodesDatesCannotMakeADeviceForgetWhatItSaw(t *testing.T) {
	const retention = 30 * 24 * time.Hour
	newStage(t).locked(func(d *Device) {
		policy := *d.verifier.Policy
		policy.Settings.Retention = uint32(retention / time.Second)
		d.verifier.Policy = &policy
		epoch := uint64(0)
		seal := func(at time.Time, behind time.Duration) {
			epoch++
			d.session.nodeDate = at.Add(-behind)
			op := &verify.Op{Structure: format.Structure{Op: format.OpSeal, SealedAt: at.UnixNano()}}
			d.evidence.sight(&verify.SaveResult{Op: op, Epoch: epoch}, &signedOp{op: op, signed: time.Now()})
		}
		now := time.Now()
		for age := retention * 7 / 16; age >= 0; age -= retention / 16 {
			behind := 2 * time.Minute
			for i := range 10 {
				seal(now.Add(-age+time.Duration(i)), behind)
				behind *= 3
			}
			if d.evidence.datedEpochs.Allow(2, retention, now) == nil {
				t.Fatalf("after its work of %v ago, the device lets its first epoch expire", age)
			}
		}
	})
}
