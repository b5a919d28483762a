package netserver

import (
	"context"
	"errors"
	"time"

	"fernmoor.example/reweave/client"
)

// A stop sends the queued readings, which can take minutes, and no standby may take over meanwhile: the two would
// exceed the gateway's pace together. So the forwarder goes on as usual while the queue shrinks, and only then begins to stop.

const (
	// shrinksWithin is how long a queue has to show its pace.
	shrinksWithin = 5 * time.Second
	// A queue that would not end within endsWithin gets no more readings, since systemd kills after 90 s.
	endsWithin = 80 * time.Second
)

// outlastQueue returns a context that ends after ctx, with its cause. A forwarder that has been replaced or relieved does not wait.
func outlastQueue(ctx context.Context, queued func() int) (_ context.Context, release func()) {
	later, end := context.WithCancelCause(context.WithoutCancel(ctx))
	unhook := context.AfterFunc(ctx, func() {
		cause := context.Cause(ctx)
		defer end(cause)
		if errors.Is(cause, client.ErrFenced) {
			return
		}
		first, began := queued(), time.Now()
		for left := first; left > 0 && later.Err() == nil; left = queued() {
			took := time.Since(began)
			if took >= shrinksWithin && float64(first-left) < float64(first)*took.Seconds()/endsWithin.Seconds() {
				return
			}
			time.Sleep(flushEvery)
		}
	})
	return later, func() { unhook(); end(nil) }
}
