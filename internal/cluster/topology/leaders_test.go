package topology

import "testing"

func TestLeadersFollowTheWeights(t *testing.T) {
	const full = 4
	for _, size := range []int{3, 6, 12} {
		top := cluster(t, size, 1)
		for weight := range full + 1 {
			led := map[uint32]int{}
			for _, leader := range WeighedLeaders(top, func(node uint32) int {
				if node == 2 {
					return weight
				}
				return full
			})[:manyShards] {
				led[leader]++
			}
			whole := float64(full*(size-1) + weight)
			for _, n := range top.Nodes {
				share := manyShards * full / whole
				if n.Id == 2 {
					share = manyShards * float64(weight) / whole
				}
				if got := float64(led[n.Id]); got < share-1 || got > share+1 || share == 0 && got > 0 {
					t.Errorf("%d nodes, of which the second has the weight %d: leaderships %v", size, weight, led)
				}
			}
		}
	}
}
