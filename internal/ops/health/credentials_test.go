package health

import (
	"testing"

	"fernmoor.example/reweave/api"
)

func TestACredentialIsRetiredOnceNoNodeTrustsItsSigner(t *testing.T) {
	for _, c := range []struct {
		holder uint32
		nodes  [3]uint32
		want   CredentialState
	}{
		{0, [3]uint32{2, 2, 2}, Valid}, // a thief need not trust the nodes
		{0, [3]uint32{3, 3, 3}, Retired},
		{1, [3]uint32{3, 3, 3}, Retired},
		{1, [3]uint32{3, 2, 3}, Valid},
		{2, [3]uint32{5, 5, 5}, Valid},
		{4, [3]uint32{6, 6, 7}, Retired},
		{5, [3]uint32{6, 6, 6}, Valid},
	} {
		s := sound()
		for i, step := range c.nodes {
			s.Nodes[i].Credentials = &api.Credentials{OwnStep: step, Holders: []*api.Holder{{Identity: "viewer:desk", Serial: "1", Step: c.holder}}}
		}
		if got := ListCredentials(s, now).Seen[0].State; got != c.want {
			t.Errorf("a credential of step %d is %s among nodes of %v, and not %s", c.holder, got, c.nodes, c.want)
		}
	}
}
