package topology

import (
	"math/rand/v2"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

// Each tree of histories is compared with a walk from child to parent.
func TestKinshipFollowsDescentAndSurvival(t *testing.T) {
	const node = 1
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		tree, parent, survived := []*api.Topology{{Version: 1}}, []int{-1}, []bool{true}
		for range 8 {
			from, absent := r.IntN(len(tree)), []string{"", "", "down"}[r.IntN(3)]
			next := Branch(&api.ClusterStatus{Topology: tree[from], Nodes: []*api.NodeStatus{{Id: node, Error: absent}}}, r.Uint64(), nil)
			next.Version = r.Uint64N(100)
			tree, parent, survived = append(tree, next), append(parent, from), append(survived, absent == "")
		}
		steps := func(from, to int) (path []int, descends bool) {
			for ; to > from; to = parent[to] {
				path = append(path, to)
			}
			return path, to == from
		}
		for i, own := range tree {
			for j, other := range tree {
				path, later := steps(i, j)
				_, earlier := steps(j, i)
				want := Unrelated
				switch {
				case i == j:
					want = Same
				case earlier:
					want = Earlier
				case later && slices.ContainsFunc(path, func(step int) bool { return !survived[step] }):
					want = GivenUp
				case later:
					want = Survived
				}
				if got := Relate(own, node, other.Histories); got != want {
					t.Fatalf("seed %d: %d takes %d for %v, want %v", seed, i, j, got, want)
				}
				if want == Earlier && Compare(own, other) <= 0 {
					t.Fatalf("seed %d: a version outranks descent", seed)
				}
				offset := OwnHistory(other).GetEra() << api.EraShift
				if own.Shares(offset, other.HistoryAt(offset)) != earlier || other.Shares(offset, 0) != (j == 0) {
					t.Fatalf("seed %d: %d misjudges a cursor of %d", seed, i, j)
				}
			}
		}
	}
}

// The restore of a backup of level 4 has no history, and so looks like the ancestor of every cluster.
func TestALaterRestoreOutranksEveryHistory(t *testing.T) {
	lost := &api.Topology{Version: 2, Histories: []*api.History{{Name: 7, Era: 1}}}
	restored := &api.Topology{Version: 1, Revoked: []*api.Revocation{pki.BarEarlierNodes(1_800_000_000)}}
	if Compare(restored, lost) <= 0 || Compare(lost, restored) >= 0 {
		t.Error("a client would keep the lost cluster's topology")
	}
}
