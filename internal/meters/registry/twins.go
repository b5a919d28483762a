package registry

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// sender is all that a frame shows of its meter.
type sender struct {
	addr uint32
	key  frame.Key
}

func senderOf(m *api.Meter) sender { return sender{m.DevAddr, frame.Key(m.NwkSKey)} }

// checkTwins refuses a call in which two meters are one sender, unless both are in use. Their shard stores such a pair so that neither delivers.
func checkTwins(meters []*api.Meter) error {
	first := map[sender]*api.Meter{}
	for _, m := range mayShare(meters, addrOf) {
		if other := first[senderOf(m)]; other == nil {
			first[senderOf(m)] = m
		} else if other.DevEui != m.DevEui && (!other.InUse || !m.InUse) {
			return status.Errorf(codes.InvalidArgument, "meters %s and %s have the same address and network key, so their frames could not be told apart",
				frame.EUI64(other.DevEui), frame.EUI64(m.DevEui))
		}
	}
	return nil
}
