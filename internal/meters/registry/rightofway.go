package registry

import (
	"cmp"
	"time"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/internal/shard/commandpb"
)

const (
	// callStep outlasts the time between two of a call's commands to a shard, even if its client must repeat the call.
	callStep = 2 * time.Second
	// splitYields is how long a split waits for such calls, at most. That raises no alert.
	splitYields = 8 * time.Second
)

var yielding = &commandpb.Result{Code: uint32(codes.Unavailable), Error: "a call that goes to every shard is under way"}

// rightOfWay has a shard's split wait for a call that goes to every shard under one ticket.
// Any split meanwhile makes such a call begin again, so it would never fit between splits that follow closely.
// Safety does not rest on this. Its times are readings of Order's clock.
type rightOfWay struct{ busyUntil, yieldsUntil uint64 }

func (w *rightOfWay) admit(now uint64, command *commandpb.Command) *commandpb.Result {
	switch {
	case goesEverywhere(command):
		w.busyUntil = now + uint64(callStep)
	case command.GetSplit() != nil && now < w.busyUntil:
		if w.yieldsUntil = cmp.Or(w.yieldsUntil, now+uint64(splitYields)); now < w.yieldsUntil {
			return yielding
		}
	}
	return nil
}

// goesEverywhere is true of the steps of an erasure, and of removing meters, or registering or removing a name.
func goesEverywhere(command *commandpb.Command) bool {
	switch command.Op.(type) {
	case *commandpb.Command_Erase, *commandpb.Command_DestroyKeys:
		return true
	case *commandpb.Command_Register, *commandpb.Command_Unregister, *commandpb.Command_GetConsumer: // under a ticket, the last is the first step of a change
		return command.Ticket != nil
	}
	return false
}
