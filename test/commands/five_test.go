package commands_test

import (
	"fmt"
	"strings"
	"testing"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// newSiteOfFive grows a cluster that has 30 meters with one reading each.
func newSiteOfFive(t *testing.T) (*site, []meter, *client.Station) {
	s := newSiteOf(t, 5)
	fleet, station := s.register(30), s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.transmit(station, 0, fleet...)
	s.awaitStatus("3 of each shard, and any 1 more node can fail")
	s.run("cluster replicas 5", "7 of 7 groups are in place")
	s.awaitStatus("5 of each shard, and any 2 more nodes can fail")
	return s, fleet, station
}

func (s *site) awaitStatus(want string) {
	s.Helper()
	await.Until(s, fmt.Sprintf("status to say %q", want), func() bool { return strings.Contains(s.status(), want) })
}

func TestFiveReplicasServeEveryCommandWithoutTwoNodes(t *testing.T) {
	s, fleet, station := newSiteOfFive(t)
	s.refused("cluster drain 1", "needs 5")
	s.run("cluster split 0", "has 7 shards")
	s.Node(1).Kill()
	s.awaitStatus("the other nodes hold it, and any 1 more node can fail")
	s.Node(2).Kill()
	s.awaitStatus("5 of each shard, and no failure to spare")
	s.transmit(station, 1, fleet...)
	s.delivered(60)
	s.run(fmt.Sprintf("meters remove %016x", fleet[0].eui))
	s.run("backup site.backup" + withPassphrase)

	s.run("restore site.backup few --accept-repeats 127.0.0.1:1 127.0.0.1:2 127.0.0.1:3"+withPassphrase, "with 3 replicas of each")
	s.killAll()
	s.run("restore site.backup new --accept-repeats"+withPassphrase, "with 5 replicas of each")
	s.serveRestored()
	s.delivered(60)
	s.awaitStatus("any 2 more nodes can fail")
	s.run("cluster replicas 3", "9 of 9 groups are in place")
	s.awaitStatus("3 of each shard, and any 1 more node can fail")
	s.delivered(60)
}

func TestThreeOfFiveGoOnAtTheOperatorsWord(t *testing.T) {
	s, fleet, station := newSiteOfFive(t)
	s.killAll()
	for id := range uint32(3) {
		s.check(s.Node(id + 1).Start())
	}
	s.awaitStatus("reweave cluster vouch --yes 1 2 3")
	s.run("cluster vouch --yes 1 2 3", "have a leader again")
	s.transmit(station, 1, fleet...)
	s.delivered(60)
}

func TestTwoOfFiveGoOnOnceLossIsAccepted(t *testing.T) {
	s, fleet, station := newSiteOfFive(t)
	for id := range uint32(3) {
		s.Node(id + 1).Kill()
	}
	s.awaitStatus("`reweave cluster accept-loss`")
	s.eventually("cluster accept-loss --yes")
	s.open()
	s.transmit(station, 1, fleet...)
	s.delivered(60)
	s.awaitStatus("no failure to spare")
	s.readmit(1, 2, 3)
	s.awaitStatus("any 2 more nodes can fail")
	s.Node(4).Kill()
	s.Node(5).Kill()
	s.transmit(station, 2, fleet...)
	s.delivered(90)
}

func TestInitNeedsANodeForEachReplica(t *testing.T) {
	t.Parallel()
	s := &site{T: t, ctx: t.Context(), work: t.TempDir(), Cluster: &localcluster.Cluster{}}
	const four = " a:1@a b:1@a c:1@b d:1@b"
	s.refused("cluster init c --replicas 5"+four, "at least 5 nodes, not 4")
	s.refused("cluster init c --replicas 4"+four, `"3","5"`)
	s.run("cluster init two --replicas 5 e:1@b"+four, `zone "b" holds a majority`)
	if said := s.run("cluster init three --replicas 5 e:1@c f:1@a g:1@a"+four, "with 5 replicas"); strings.Contains(said, "majority") {
		t.Errorf("with zones of 4, 2 and 1 nodes, init said\n%s", said)
	}
}

func TestANewClusterOfFiveNodesGetsFiveReplicas(t *testing.T) {
	t.Parallel()
	s := &site{T: t, ctx: t.Context(), work: t.TempDir(), Cluster: &localcluster.Cluster{}}
	const four = " a:1 b:1 c:1 d:1"
	s.run("cluster init four"+four, "with 3 replicas")
	s.run("cluster init five e:1"+four, "with 5 replicas", "--replicas 3")
	s.run("cluster init chosen --replicas 3 e:1"+four, "with 3 replicas")
}
