package registry

import (
	"cmp"
	"time"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/internal/control"
)

const (
	// erasureStep outlasts the time between two of an erasure's commands to a shard, even if its client must repeat the call.
	erasureStep = 2 * time.Second
	// splitYields is how long a split waits for erasures, at most. That raises no alert.
	splitYields = 8 * time.Second
)

var erasing = &control.Result{Code: uint32(codes.Unavailable), Error: "meters are being erased"}

// rightOfWay has a shard's split wait for an erasure. That goes to every shard several times under
// one ticket, and any split meanwhile makes it begin again, so it would never fit between splits that follow closely.
// Safety does not rest on this. Its times are readings of Order's clock.
type rightOfWay struct{ erasingUntil, yieldsUntil uint64 }

func (w *rightOfWay) admit(now uint64, command *control.Command) *control.Result {
	switch {
	case command.GetErase() != nil:
		w.erasingUntil = now + uint64(erasureStep)
	case command.GetSplit() != nil && now < w.erasingUntil:
		if w.yieldsUntil = cmp.Or(w.yieldsUntil, now+uint64(splitYields)); now < w.yieldsUntil {
			return erasing
		}
	}
	return nil
}
