package campaign

import "context"

func (r *run) attacks(ctx context.Context) {}
