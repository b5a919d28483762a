package commands_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/topology"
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

func TestACallWhoseRequestCannotBeReadIsLogged(t *testing.T) {
	s := newSite(t)
	huge := &api.RemoveMetersRequest{Ticket: make([]byte, 32<<20)}
	if _, err := api.NewAdminClient(s.dial(s.Admin.ClientTLS())).RemoveMeters(s.oneStep(), huge); status.Code(err) != codes.ResourceExhausted {
		t.Fatalf("the call got %v", err)
	}
	await.Until(s, "its line in the log", func() bool {
		return slices.ContainsFunc(s.Nodes(), func(n *localcluster.Node) bool {
			return strings.Contains(string(must(os.ReadFile(n.Log))), `"call":"RemoveMeters","outcome":"Unread"`)
		})
	})
}

func TestANodeOnItsOldDiskRejoinsThoughItKnowsNoPeer(t *testing.T) {
	s := newSite(t)
	rollBack := s.copyDisk(1)
	for _, id := range []uint32{2, 3} {
		must(s.AddNode(s.ctx, localcluster.NodeSpec{}))
		s.run(fmt.Sprint("cluster remove ", id))
		s.Node(id).Kill()
	}
	rollBack()
	s.awaitHealthy()
}

func TestAnEmptyNodeJoinsThoughItKnowsNoPeerNorItsOwnPort(t *testing.T) {
	s := newSite(t)
	n := s.Node(1)
	n.Kill()
	s.check(os.RemoveAll(n.Data))
	s.check(must(pki.LoadCredential(s.Dir.NodeCredential(1))).SetServers([]string{n.Address, must(localcluster.FreeAddress())}))
	flag := slices.Index(n.Argv, "--listen")
	n.Argv = slices.Delete(n.Argv, flag, flag+2)
	s.check(n.Start())
	ctx, cancel := context.WithTimeout(s.ctx, 8*time.Second)
	defer cancel()
	s.check(s.WaitReady(ctx))
}

// The survivor's disk is from before the splits, and it has no replica of some shard.
func TestLostNodesBringBackNoSplitThatTheSurvivorMissed(t *testing.T) {
	s := newSiteOf(t, 4)
	rollBack := s.copyDisk(1)
	await.Until(s, "the splits", func() bool { return s.command("cluster split").Run() == nil })
	for _, n := range s.Nodes() {
		n.Kill()
	}
	rollBack()
	s.acceptLoss()
	s.run("credential revoke consumer leaked")
	for _, n := range s.Nodes()[1:] {
		s.requireGivenUp(n)
		s.readmit(n.ID)
	}
	await.Until(s, "every node to answer", func() bool { return topology.Silent(must(s.admin.GetStatus(s.ctx, &api.StatusRequest{}))) == nil })
	await.Until(s, "every shard to go on", func() bool {
		_ = s.command("cluster accept-loss --yes").Run() // their replicas may still be starting
		return s.command("status --nodes-only").Run() == nil
	})
	s.open()
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, s.register(60)...)
	s.delivered(60)
	await.Until(s, "new splits", func() bool { return s.command("cluster split").Run() == nil })
	s.run("backup site.backup" + withPassphrase)
	s.run("restore site.backup new --accept-repeats" + withPassphrase)
}

// copyDisk returns a function that starts a node again on its data directory as it is now.
func (s *site) copyDisk(id uint32) (rollBack func()) {
	n, old := s.Node(id), filepath.Join(s.work, "old")
	s.check(n.Stop(s.ctx))
	s.check(os.CopyFS(old, os.DirFS(n.Data)))
	s.check(n.Start())
	s.awaitHealthy()
	return func() {
		n.Kill()
		s.check(errors.Join(os.RemoveAll(n.Data), os.CopyFS(n.Data, os.DirFS(old))))
		s.check(n.Start())
	}
}
