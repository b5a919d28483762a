package client

import (
	"context"
	"math/rand/v2"
	"time"

	"fernmoor.example/reweave/internal/base/timing"
)

// silenceLimit is how long a node may send nothing while it owes an answer. A
// healthy one speaks at least every 400 ms, so this allows one lost beat.
const silenceLimit = timing.ClientSilence

// backoff returns the wait after a number of failures in a row. It is random in
// its upper half, so that clients that failed together do not return together.
func backoff(failures int, limit time.Duration) time.Duration {
	wait := min(20*time.Millisecond<<min(failures, 10), limit)
	return wait/2 + rand.N(wait/2)
}

// sleep reports whether ctx outlasted the wait.
func sleep(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
		return true
	case <-ctx.Done():
		return false
	}
}
