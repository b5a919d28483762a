package admin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

func TestAPutWaitsForALengthThatAnotherHasJustAdded(t *testing.T) {
	for _, lag := range []time.Duration{0, 300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			began, top := time.Now(), &api.Topology{Version: 2, ReadingBytes: 40, OtherReadingBytes: []uint32{100}}
			err := spreadLengths(t.Context(), loop.System, top, &commandpb.Lengths{ReadingBytes: []uint32{100}}, func() map[uint32]*peerpb.Beacon {
				if time.Since(began) < lag {
					return map[uint32]*peerpb.Beacon{2: {TopologyVersion: 1}}
				}
				return map[uint32]*peerpb.Beacon{2: {TopologyVersion: 2}}
			}, nil)
			if waited := time.Since(began); err != nil || waited < lag || waited > 2*lag {
				t.Errorf("a peer learnt the length after %v, and the put went on after %v: %v", lag, waited, err)
			}
		})
	}
}

func TestAPutThatIsCalledOffWaitsForNoLength(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	looks := 0
	err := spreadLengths(ctx, loop.System, &api.Topology{Version: 2, ReadingBytes: 40, OtherReadingBytes: []uint32{100}}, &commandpb.Lengths{ReadingBytes: []uint32{100}}, func() map[uint32]*peerpb.Beacon {
		looks++
		return map[uint32]*peerpb.Beacon{2: {TopologyVersion: 1}}
	}, nil)
	if status.Code(err) != codes.Canceled || looks > 2 {
		t.Errorf("it looked at its peers %d times, and ended with %v", looks, err)
	}
}
