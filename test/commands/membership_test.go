package commands_test

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/ops/provision"
	"fernmoor.example/reweave/internal/pki"
)

// acceptLoss waits until the metadata group, which is number 6, is listed, and accepts its loss.
func (s *site) acceptLoss(want ...string) {
	s.Helper()
	await.Until(s, "the metadata group to wait", func() bool {
		said, _ := s.command("cluster accept-loss").CombinedOutput()
		return strings.Contains(string(said), "group 6: ")
	})
	s.run("cluster accept-loss --yes", want...)
}

func TestAnAcceptedLossRevivesNoCredentialAndNoID(t *testing.T) {
	s := newSite(t)
	leaked := s.credential("consumer:leaked")
	s.Node(3).Kill()
	s.run("credential revoke consumer leaked")
	s.run("cluster add --no-wait "+must(localcluster.FreeAddress()), "Node 4 ")
	s.Node(1).Kill()
	s.Node(2).Kill()
	s.check(s.Node(3).Start())
	s.acceptLoss("revoked consumer:leaked again", "revoked node:4 again")
	if _, err := s.client(leaked).Topology(s.ctx); status.Code(err) != codes.Unauthenticated {
		t.Errorf("the revoked credential got %v", err)
	}
	s.run("cluster replace --no-wait 1 "+must(localcluster.FreeAddress()), "Node 5 ")
}

func TestALostMetadataGroupBeginsAgain(t *testing.T) {
	s := newSiteOf(t, 5)
	for _, id := range must(s.admin.Topology(s.ctx)).Metadata.Nodes {
		s.Node(id).Kill()
	}
	s.acceptLoss()
	await.Until(s, "the metadata group to commit", func() bool {
		return s.command("cluster add --no-wait 127.0.0.1:1").Run() == nil
	})
}

func TestAnEmptyNodeJoinsThoughItsCredentialNamesNoPeer(t *testing.T) {
	s := newSite(t)
	n := s.Node(1)
	n.Kill()
	s.check(os.RemoveAll(n.Data))
	s.check(provision.Issuer{Authority: s.Authority, Servers: []string{n.Address}, ValidFor: pki.DefaultValidity}.Issue(pki.NodeIdentity(1), s.Dir.NodeCredential(1)))
	s.check(n.Start())
	s.awaitHealthy()
}

func TestACallIsRefusedBeforeItsRequestIsRead(t *testing.T) {
	s := newSite(t)
	ctx, cancel := context.WithTimeout(s.ctx, 30*time.Second)
	defer cancel()
	conn := s.dial(s.credential("station:" + gateway).ClientTLS())
	unfinished := must(conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, api.Admin_PutMeters_FullMethodName))
	if err := unfinished.RecvMsg(&api.PutMetersResponse{}); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a call that never sends its request got %v", err)
	}
}
