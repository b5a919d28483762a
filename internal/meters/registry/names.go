package registry

import (
	"strings"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/internal/shard/commandpb"
)

// nameOrder is an Order's part for consumers' names. It notes when each was last registered and
// removed, by the leader's clock, and refuses a command whose ticket is older than what it would undo.
// So one ticket serves for any number of calls, and a confirmation costs no new one.
type nameOrder struct {
	floor               uint64 // nothing that is forgotten came later
	registered, removed map[string]uint64
}

func newNameOrder(now uint64) nameOrder {
	return nameOrder{now, map[string]uint64{}, map[string]uint64{}}
}

var nameOvertaken = commandpb.Failure(codes.Aborted, "a later call may have registered or removed this name since this one's ticket was taken: repeat it with a new one")

// admit returns nil for a command that is about no name, or may go in the log. reading is from its ticket.
func (o *nameOrder) admit(now, reading uint64, command *commandpb.Command) *commandpb.Result {
	var name string
	var noteIn map[string]uint64
	undoes := o.removed
	switch op := command.Op.(type) {
	case *commandpb.Command_Register:
		name, noteIn = op.Register, o.registered
	case *commandpb.Command_Unregister:
		name, noteIn, undoes = op.Unregister, o.removed, o.registered
	case *commandpb.Command_Confirm:
		name = op.Confirm.GetName()
	case *commandpb.Command_Settle:
		name = op.Settle.GetName()
	default:
		return nil
	}
	if reading < max(o.floor, undoes[name]) || reading > now {
		return nameOvertaken
	}
	if noteIn != nil {
		noteIn[strings.Clone(name)] = now // the command is only borrowed
	}
	if len(o.registered)+len(o.removed) > 4*alwaysRemembered {
		*o = newNameOrder(now)
	}
	return nil
}
