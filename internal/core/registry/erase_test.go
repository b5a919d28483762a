package registry

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/core/shard/erased"
)

func TestARepeatedErasureTakesNoRoomAndARefusedOneRemovesNothing(t *testing.T) {
	c, g := newCluster(1)
	erase := func(first, count uint64) error {
		request := &api.RemoveMetersRequest{}
		for eui := range count {
			request.DevEuis = append(request.DevEuis, first+eui)
		}
		_, err := g.EraseMeters(t.Context(), request)
		return err
	}
	const half = erased.Most / 2
	for _, first := range []uint64{2, 2, 2 + half} {
		if err := erase(first, half); err != nil {
			t.Fatal(err)
		}
	}
	mustPut(t, g, joined(1, 1))
	if err := erase(1, 1); status.Code(err) != codes.ResourceExhausted || len(currentOf(t, g, 1)) != 1 {
		t.Errorf("one too many gave %v, and left %v", err, sessionsOf(t, g, 1))
	}
	if err := erase(2, 1); err != nil || c.states[0].Erased().Len() != erased.Most {
		t.Errorf("a repeat in a full list gave %v", err)
	}
}
