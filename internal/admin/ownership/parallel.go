package ownership

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// parallelism exceeds the databases of one server, because each operation can wait for a whole lease.
const parallelism = 1024

// RunInParallel calls operation, such as Controller.EvictOwner, for each of names. It returns one error or nil for each.
func RunInParallel(ctx context.Context, names []string, operation func(ctx context.Context, name string) error) []error {
	errs := make([]error, len(names))
	var workers errgroup.Group
	workers.SetLimit(parallelism)
	for index, name := range names {
		workers.Go(func() error {
			if errs[index] = ctx.Err(); errs[index] == nil {
				errs[index] = operation(ctx, name)
			}
			return nil
		})
	}
	_ = workers.Wait() // The workers report through errs.
	return errs
}
