package health

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/cluster/topology"
)

func wantReport(t *testing.T, r Report, state State, says ...string) {
	t.Helper()
	for _, text := range says {
		if r.State != state || !strings.Contains(r.String(), text) {
			t.Errorf("want %s, and %q:\n%s", state, text, r)
		}
	}
}

func TestAShardThatDoesNotCommitIsUnavailable(t *testing.T) {
	s := sound()
	kill(s, 2)
	s.Nodes[0].Replicas[1].CommitWaitS, s.Nodes[0].Replicas[2].CommitWaitS = 30, 1.5
	s.Nodes[2].Replicas[1].Ready, s.Nodes[2].Replicas[1].Waiting = false, "waiting for its disk"
	r := Assess(s, now)
	wantReport(t, r, Unavailable, "3 of 4 shards", "Writes do not commit in shard 1,", "node 3: waiting for its disk")
	if slices.ContainsFunc(r.Problems, func(p Problem) bool { return p.Risk == Safe }) {
		t.Errorf("data is called safe:\n%s", r)
	}
}

func TestChildrenThatWaitAreNamedBeforeTheTopologyCallsThemLive(t *testing.T) {
	s := proto.CloneOf(sound())
	s.Topology.Level = levels.Newest
	var err error
	if s.Topology, err = topology.Apply(s.Topology, &api.TopologyChange{Change: &api.TopologyChange_Split{Split: &api.Split{Shards: []uint32{1}}}}); err != nil {
		t.Fatal(err)
	}
	for _, child := range s.Topology.Shards[1].Children {
		for _, n := range s.Nodes {
			n.Replicas = append(n.Replicas, &api.ReplicaStatus{Group: child, Waiting: "waiting for node 2", Vouchable: true})
		}
	}
	kill(s, 2)
	wantReport(t, Assess(s, now), Unavailable, "3 of 5 shards", "node 1: waiting for node 2 (shards 5, 6)", "vouch --yes 1 3", "under way in shard 1")
}

func TestASilenceOutlastsTheDisksThatCountedTheReports(t *testing.T) {
	s, last := sound(), now.Add(-time.Minute).UnixMilli()
	for _, n := range s.Nodes {
		n.UptimeS, n.Stations = 1060, []*api.StationStatus{{Connected: true, Reports: 10_000, LastReportUnixMs: last}}
	}
	for _, wiped := range s.Nodes {
		all := ClusterReports(s, now)
		for _, n := range s.Nodes {
			n.ClusterReports = all
		}
		wiped.UptimeS, wiped.Stations[0].Reports, wiped.ClusterReports = 1, 0, nil
		wantReport(t, Assess(s, now), Degraded, "No station has reported for 1m0s")
	}
}

func TestTheRiskOfPlainFramesIsShown(t *testing.T) {
	s := sound()
	s.Nodes[0].UptimeS, s.Nodes[0].ExpectedWrong, s.Nodes[0].FailedMicTrials = secondsAYear, 0.01, 1<<30
	r := Assess(s, now)
	if wantReport(t, r, Healthy, "0.26, from the failed trials"); math.Abs(r.WrongPerYear-0.01)+math.Abs(r.PlainWrongPerYear-0.25) > 1e-9 {
		t.Errorf("got %+v", r.WrongDeliveries)
	}
}

func TestAStormIsNotTakenForAYear(t *testing.T) {
	s := sound()
	for _, n := range s.Nodes {
		n.UptimeS = 600
	}
	s.Nodes[0].ExpectedWrong = 0.0012 * 600 / secondsAYear
	wantReport(t, Assess(s, now), Healthy, "2.3e-08, from the failed trials of the last 10m0s. The cap allows 0.00095 a year")
}

func TestARevokedCredentialDoesNotStandForASoundOne(t *testing.T) {
	s := sound()
	s.Topology.Revoked = []*api.Revocation{{Serial: "bb"}}
	for _, n := range s.Nodes {
		n.Credentials = &api.Credentials{OwnStep: 1, Holders: []*api.Holder{
			{Identity: "consumer:job", Serial: "aa", LastSeenUnixMs: 1}, {Identity: "consumer:job", Serial: "bb", Step: 1, LastSeenUnixMs: 2},
		}}
	}
	if behind := Behind(s, 1); len(behind) != 1 {
		t.Errorf("behind are %v", behind)
	}
}

func TestOneOfTwoVotersCanBeVouchedForBesideAnEmptyOne(t *testing.T) {
	s := sound()
	kill(s, 3)
	for _, r := range s.Nodes[0].Replicas {
		r.Leader, r.Ready, r.Vouchable, r.Voters, r.LastIndex = 0, false, true, []uint32{1, 2}, 9
	}
	for lastIndex, want := range map[uint64][]uint32{0: {1}, 9: nil} {
		for _, r := range s.Nodes[1].Replicas {
			r.Leader, r.Ready, r.LastIndex = 0, false, lastIndex
		}
		if got := VouchFor(s).Nodes; !slices.Equal(got, want) {
			t.Errorf("beside a log of %d entries, the nodes to vouch for are %v", lastIndex, got)
		}
	}
}
