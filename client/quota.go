package client

import (
	"context"
	"strings"
	"time"

	"forkguard.dev/forkguard/internal/task/quota"
)

// A Quota limits what is inside a directory, or the entries that one user created.
type Quota struct {
	// Subject is the path of a directory, or the name of a user.
	Subject string `json:"subject"`
	// Limit has 0 for what is not limited.
	Limit Usage `json:"limit"`
	// Used is nil if the call that made the quota has not finished. It then limits nothing.
	Used *Usage `json:"used"`
}

// OfUser reports whether the quota is a user's, and not a directory's.
func (q Quota) OfUser() bool { return !strings.HasPrefix(q.Subject, "/") }

// Quotas returns all quotas with what is used of them, sorted by subject. The
// amounts are verified. A name that this device may not read shows as "?".
func (c *Client) Quotas(ctx context.Context) ([]Quota, error) {
	quotas, err := quota.All(ctx, taskClient{c})
	return publicQuotas(quotas), fail("read", "quotas", err)
}

// QuotasAt returns the quotas that would count a file which this client created in dir:
// those of directories, outermost first, and then its user's. It takes one round trip.
func (c *Client) QuotasAt(ctx context.Context, dir string) ([]Quota, error) {
	quotas, err := quota.At(ctx, taskClient{c}, dir)
	return publicQuotas(quotas), fail("read quotas of", dir, err)
}

func publicQuotas(quotas []quota.Quota) []Quota {
	if quotas == nil {
		return nil
	}
	return mapped(quotas, func(q *quota.Quota) Quota { return Quota{q.Subject, Usage(q.Limit), (*Usage)(q.Used)} })
}

// KnowsOfQuotas reports whether the policy that this client last saw has any quota. It asks no server.
func (c *Client) KnowsOfQuotas() bool {
	policy := c.device.KnownPolicy()
	return policy != nil && policy.HasQuotas()
}

// quotaCaution is how long after a refusal the client expects more of them.
const quotaCaution = 10 * time.Minute

func (c *Client) metQuotaLately() bool {
	when := c.metQuota.Load()
	return when != nil && time.Since(*when) < quotaCaution
}
