package commands_test

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

func TestAStepThatNobodyCanHaveTakenIsRefused(t *testing.T) {
	s := newSite(t)
	admin := s.client(s.credential("admin:second"))
	if _, err := admin.GetStatus(t.Context(), &api.StatusRequest{AuthorityStep: 2}); status.Code(err) != codes.InvalidArgument {
		t.Errorf("the call gave %v", err)
	}
	for _, n := range must(admin.GetStatus(t.Context(), &api.StatusRequest{Detail: true})).Nodes {
		if step := n.Credentials.GetNewestStep(); step != 0 {
			t.Errorf("node %d has heard of step %d", n.Id, step)
		}
	}
}
