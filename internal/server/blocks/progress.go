package blocks

import "context"

type progressKey struct{}

// WithProgress returns a context in which Put, Missing and Lost call step whenever they
// are done with some of their blocks. It may be called concurrently.
func WithProgress(ctx context.Context, step func()) context.Context {
	return context.WithValue(ctx, progressKey{}, step)
}

func noteProgress(ctx context.Context) {
	if step, ok := ctx.Value(progressKey{}).(func()); ok {
		step()
	}
}
