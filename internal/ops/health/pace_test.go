package health

import (
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
)

func TestStatusNamesASlowNodeAndItsCause(t *testing.T) {
	relieved := func(steps uint32, cause api.Resource) func([]*api.NodeStatus) {
		return func(n []*api.NodeStatus) { n[2].Pace.Relief = &api.Relief{Steps: steps, Cause: cause} }
	}
	for name, c := range map[string]struct {
		change           func([]*api.NodeStatus)
		state, nodesOnly State
		spare            int
		says             []string
	}{
		"sound": {func([]*api.NodeStatus) {}, Healthy, Healthy, 1, []string{"12ms", "1.00 of 4", "2.0 GB of 8.0 GB", "at least 3.2 times the present load"}},
		"full": {func(n []*api.NodeStatus) { n[0].Pace.CoresUsed, n[1].Pace.CoresUsed, n[2].Pace.CoresUsed = 4, 4, 4 },
			Healthy, Healthy, 1, []string{"only 80% of the present load"}},
		"without its stations": {relieved(1, api.Resource_RESOURCE_CPU), Healthy, Healthy, 1, []string{"node 3 is short of CPU", "12ms (cpu)"}},
		"weak":                 {relieved(3, api.Resource_RESOURCE_CPU), Degraded, Healthy, 1, []string{"Node 3 (127.0.0.1:1) is short of CPU", "some of its shards"}},
		"starved, and so unheard": {func(n []*api.NodeStatus) { relieved(5, api.Resource_RESOURCE_CPU)(n); n[0].Unheard = []uint32{3} },
			Degraded, Degraded, 0, []string{"is short of CPU, so the others have taken its work", "no failure to spare"}},
		"too starved to answer": {func(n []*api.NodeStatus) {
			n[2] = &api.NodeStatus{Id: 3, Error: "late", Slow: &api.SlowNode{Relief: &api.Relief{Steps: 5, Cause: api.Resource_RESOURCE_CPU}}}
		}, Degraded, Degraded, 0, []string{"is short of CPU"}},
		"a slow link":   {relieved(5, api.Resource_RESOURCE_LINK), Degraded, Degraded, 0, []string{"slower network link", "(link)"}},
		"a slow disk":   {relieved(5, api.Resource_RESOURCE_DISK), Degraded, Degraded, 0, []string{"slow or failing disk", "(disk)"}},
		"a failed disk": {func(n []*api.NodeStatus) { n[2].Pace.DiskWaitS = 3 }, Degraded, Degraded, 0, []string{"slow or failing disk", "3s for its disk"}},
	} {
		status := sound()
		for _, n := range status.Nodes {
			n.ResidentBytes, n.Pace = 2e9, &api.Pace{CpuWaitS: 0.012, DiskWaitS: 0.004, CoresUsed: 1, CoresAvailable: 4, MemoryBytes: 8e9}
			for _, r := range n.Replicas {
				r.Voters = []uint32{1, 2, 3}
			}
		}
		c.change(status.Nodes)
		r := Assess(status, now)
		if r.State != c.state || r.OfNodes().State != c.nodesOnly || r.Failures != c.spare || len(r.Problems) > 1 {
			t.Errorf("%s: it is %s for its nodes only, and in all:\n%s", name, r.OfNodes().State, r)
		}
		for _, words := range c.says {
			if !strings.Contains(r.String(), words) {
				t.Errorf("%s: it does not say %q:\n%s", name, words, r)
			}
		}
	}
}
