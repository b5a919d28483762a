package shardmap

// Numbers returns some shards as the API numbers them.
func Numbers(shards []int) (all []uint32) {
	for _, shard := range shards {
		all = append(all, uint32(shard))
	}
	return all
}
