package registry

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
)

func TestATwinThatIsPutFromZeroIsRefused(t *testing.T) {
	_, g := newCluster(4)
	m := lean(1, 1, 1)
	mustPut(t, g, m)
	start := proto.CloneOf(m)
	start.DevEui, start.NextFcnt = 2, 0
	twin := proto.CloneOf(start)
	twin.NextFcnt = 5000
	if r, err := g.PutMeters(t.Context(), &api.PutMetersRequest{Meters: []*api.Meter{start, twin}}); status.Code(err) != codes.AlreadyExists {
		t.Errorf("it gave %v and %v", r, err)
	}
}
