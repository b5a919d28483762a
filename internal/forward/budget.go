package forward

import (
	"context"
	"time"
)

// PatienceOf returns how long the caller of Store.Open waits for each step, so that a store's own timeouts can keep up.
func PatienceOf(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return max(StorePatience, time.Until(deadline).Round(time.Second))
}
