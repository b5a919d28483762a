package client

import (
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

func TestACallThatANodeLacksNamesTheUpgrade(t *testing.T) {
	old := newFakeNode(t)
	old.serveGRPC(func(*grpc.Server) {})
	c := must(New(credentialFor("admin:a", old), Options{}))
	defer c.Close()
	_, err := c.GetAccounts(t.Context(), &api.AccountsRequest{})
	if status.Code(err) != codes.Unimplemented || !strings.Contains(err.Error(), "upgrade every node") {
		t.Errorf("got %v", err)
	}
}
