package netserver

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"fernmoor.example/reweave/client"
)

func TestAStopBeginsOnceTheQueueIsSentOrNoLongerShrinks(t *testing.T) {
	for name, c := range map[string]struct {
		cause             error
		queued, perSecond int
		want              time.Duration
	}{
		"none":      {context.Canceled, 0, 0, 0},
		"shrinking": {context.Canceled, 3000, -100, 30 * time.Second},
		"growing":   {context.Canceled, 3000, 100, shrinksWithin},
		"creeping":  {context.Canceled, 3000, -10, shrinksWithin},
		"long":      {context.Canceled, 6000, -100, time.Minute},
		"replaced":  {client.ErrFenced, 3000, -100, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, stop := context.WithCancelCause(t.Context())
			began := time.Now()
			later, release := outlastQueue(ctx, func() int { return c.queued + c.perSecond*int(time.Since(began)/time.Second) })
			defer release()
			stop(c.cause)
			if <-later.Done(); time.Since(began) != c.want || !errors.Is(context.Cause(later), c.cause) {
				t.Errorf("%s: it began after %v, with the cause %v", name, time.Since(began), context.Cause(later))
			}
		})
	}
}

func TestAStopBeginsSoonAfterAQueueHasGrownAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		began := time.Now()
		later, release := outlastQueue(ctx, func() int {
			seconds := int(time.Since(began) / time.Second)
			return max(450-100*seconds, 50+200*(seconds-4))
		})
		defer release()
		stop()
		if <-later.Done(); time.Since(began) != 6*time.Second {
			t.Errorf("it began after %v", time.Since(began))
		}
	})
}
