package netserver

import (
	"context"
	"errors"
	"time"

	"fernmoor.example/reweave/client"
)

// A stop sends the queued readings, which can take minutes, and no standby may take over meanwhile: the two would
// exceed the gateway's pace together. So the forwarder goes on as usual while the queue shrinks, and only then begins to stop.

// A queue that reaches no new low for shrinksWithin will not end while shards are read.
const shrinksWithin = 5 * time.Second

// outlastQueue returns a context that ends after ctx, with its cause. A forwarder that has been replaced or relieved does not wait.
func outlastQueue(ctx context.Context, queued func() int) (_ context.Context, release func()) {
	later, end := context.WithCancelCause(context.WithoutCancel(ctx))
	unhook := context.AfterFunc(ctx, func() {
		cause := context.Cause(ctx)
		defer end(cause)
		if errors.Is(cause, client.ErrFenced) {
			return
		}
		for least, shrankAt := queued(), time.Now(); least > 0 && time.Since(shrankAt) < shrinksWithin && later.Err() == nil; {
			time.Sleep(flushEvery)
			if left := queued(); left < least {
				least, shrankAt = left, time.Now()
			}
		}
	})
	return later, func() { unhook(); end(nil) }
}
