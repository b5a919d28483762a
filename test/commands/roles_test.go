package commands_test

import (
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/pki"
)

// TestRoleMatrix calls every method of every service with every role.
func TestRoleMatrix(t *testing.T) {
	s := newSite(t)
	allowed := map[*grpc.ServiceDesc][]pki.Role{
		&api.Station_ServiceDesc: {pki.Station}, &api.Feed_ServiceDesc: {pki.Consumer, pki.Admin},
		&api.Admin_ServiceDesc: {pki.Admin}, &control.Peer_ServiceDesc: {pki.Node},
	}
	for _, id := range []pki.Identity{pki.StationIdentity(1), {Role: pki.Consumer, Name: "c"}, {Role: pki.Admin, Name: "a"}, pki.NodeIdentity(2)} {
		conn := s.dial(must(s.Issue(id)).ClientTLS())
		for service, roles := range allowed {
			for _, method := range methods(*service) {
				if code := s.answer(conn, method); (code == codes.PermissionDenied) == slices.Contains(roles, id.Role) {
					t.Errorf("%s calls %s: %v", id, method, code)
				}
			}
		}
	}
}

func TestAConsumerMayNotActUnderANameThatOnlyBeginsWithItsOwn(t *testing.T) {
	s := newSite(t)
	conn := s.dial(s.credential("consumer:bill").ClientTLS())
	named := &api.ConsumerRequest{Name: "billing"}
	for method, request := range map[string]api.Message{
		api.Feed_Register_FullMethodName: named, api.Feed_Unregister_FullMethodName: named, api.Feed_GetConsumer_FullMethodName: named,
		api.Feed_Confirm_FullMethodName:   &api.ConfirmRequest{Name: named.Name},
		api.Feed_Settle_FullMethodName:    &api.SettleRequest{Name: named.Name},
		api.Feed_Subscribe_FullMethodName: &api.SubscribeRequest{Name: named.Name, Holder: 1},
	} {
		if err := conn.Invoke(s.ctx, method, request, &api.Consumer{}); status.Code(err) != codes.PermissionDenied {
			t.Errorf("%s: %v", method, err)
		}
	}
}
