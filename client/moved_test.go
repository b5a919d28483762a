package client

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
)

func topologyOf(version uint64, node *fakeNode) *api.Topology {
	return &api.Topology{Version: version, Nodes: []*api.Node{{Address: node.address()}}}
}

func TestAnIdleClientFindsNodesThatReplaceThoseItKnew(t *testing.T) {
	for _, toldBy := range []string{"a node", "its credential"} {
		t.Run(toldBy, func(t *testing.T) {
			old, fresh := newFakeNode(t), newFakeNode(t)
			for _, n := range []*fakeNode{old, fresh} {
				n.serveGRPC(func(s *grpc.Server) { api.RegisterFeedServer(s, &fakeFeed{topology: topologyOf(2, fresh)}) })
			}
			c := must(New(credentialFor("admin:a", old), Options{}))
			defer c.Close()
			c.learn(topologyOf(1, old))
			if toldBy == "its credential" {
				old.paused.Store(true)
				old.kill()
				check(t, c.credential.SetServers([]string{fresh.address()}))
			}
			await.Until(t, "the new node to be known", func() bool {
				c.consulted = time.Now().Add(-clientAsksEvery)
				c.consult()
				return slices.Contains(c.known(), fresh.address())
			})
		})
	}
}
