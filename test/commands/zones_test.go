package commands_test

import (
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/lab/localcluster/clustertest"
	"fernmoor.example/reweave/internal/lab/long"
)

func TestAZoneThatHoldsAMajorityIsNamed(t *testing.T) {
	long.Skip(t)
	t.Parallel()
	s := &site{T: t, ctx: t.Context(), work: t.TempDir()}
	s.Cluster = clustertest.Start(t, localcluster.Config{Binary: program, Shards: 6, Specs: []localcluster.NodeSpec{{Zone: "a"}, {Zone: "b"}, {Zone: "c"}, {Zone: "a"}}})
	const crowded = `zone "a" holds a majority of the replicas in 7 of the groups`
	s.run("cluster init two 127.0.0.1:1@a 127.0.0.1:2@a 127.0.0.1:3@b --shards 6", crowded)
	for _, quiet := range []string{"cluster init three 127.0.0.1:1@a 127.0.0.1:2@b 127.0.0.1:3@c", "cluster init none 127.0.0.1:1 127.0.0.1:2 127.0.0.1:3"} {
		if said := s.run(quiet) + s.status(); strings.Contains(said, "majority") {
			t.Errorf("%s and status said\n%s", quiet, said)
		}
	}

	said := s.run("cluster remove 3", crowded)
	if strings.Count(said, crowded) != 1 || strings.Index(said, crowded) > strings.Index(said, "in place") {
		t.Errorf("want one warning, before the moves, in\n%s", said)
	}
	s.refused("status", crowded)
	s.awaitHealthy() // the wait between restarts still ends
	await.Until(s, "the metric", func() bool { return strings.Contains(metricsOf(s.Node(1)), `reweave_zone_majority_groups{zone="a"} 7`) })

	s.Node(4).Kill()
	s.run("cluster replace 4 127.0.0.1:1 --zone b --no-wait", `zone "b" holds a majority`)
}
