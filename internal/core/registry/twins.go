package registry

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/core/levels"
)

// sender is all that a frame shows of its meter.
type sender struct {
	addr uint32
	key  frame.Key
}

func senderOf(m *api.Meter) sender { return sender{m.DevAddr, frame.Key(m.NwkSKey)} }

// leaveOutTwins refuses a call in which two meters are one sender, unless both are in use. Their shard stores
// such a pair so that neither delivers. Below the fourth level it would store the first alone, so both are left out.
func (g Registry) leaveOutTwins(ctx context.Context, meters []*api.Meter) (rest []*api.Meter, leftOut []*api.KeyConflict, _ error) {
	first, shared := make(map[sender]*api.Meter, len(meters)), map[sender]bool{}
	for _, m := range meters {
		switch other := first[senderOf(m)]; {
		case other == nil:
			first[senderOf(m)] = m
		case other.DevEui == m.DevEui:
		case other.InUse && m.InUse:
			shared[senderOf(m)], leftOut = true, append(leftOut, &api.KeyConflict{DevEui: m.DevEui, DevAddr: m.DevAddr, OtherDevEui: other.DevEui})
		default:
			return nil, nil, status.Errorf(codes.InvalidArgument, "meters %s and %s have the same address and network key, so their frames could not be told apart",
				frame.EUI64(other.DevEui), frame.EUI64(m.DevEui))
		}
	}
	if len(shared) == 0 || g.Reached == nil {
		return meters, nil, nil
	}
	if reached, err := g.Reached(ctx, levels.Fourth); reached || err != nil {
		return meters, nil, err
	}
	return slices.DeleteFunc(slices.Clone(meters), func(m *api.Meter) bool { return shared[senderOf(m)] }), leftOut, nil
}
