package admin

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

// The service has no node, so the refusal must come before any use of one.
func TestAChangeOfTopologyMustBeUTF8(t *testing.T) {
	change := &api.TopologyChange{Change: &api.TopologyChange_Add{Add: &api.Node{Id: 4, Address: "node4.invalid:7400", Zone: "S\xfcd"}}}
	if _, err := (Service{}).ChangeTopology(t.Context(), change); status.Code(err) != codes.InvalidArgument {
		t.Errorf("a zone in Latin-1 gave %v", err)
	}
}
