package audit

// descent follows one consumer through splits. A meter is in a parent and then in one child, so its
// records are in order if each shard's are, and if all of a parent's come before any of its descendants'.
type descent struct {
	batches int
	// Which of the consumer's batches had a shard's first and last records, counted from 1.
	first, last map[uint32]int
	children    map[uint32][]uint32
}

// checkDescent is told of each batch. The consumer's own order is judged, and not what the batches claim.
func (c *cursors) checkDescent(shard uint32, records int, children []uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.batches++; c.batches == 1 {
		c.first, c.last, c.children = map[uint32]int{}, map[uint32]int{}, map[uint32][]uint32{}
	}
	if records > 0 {
		if c.last[shard] = c.batches; c.first[shard] == 0 {
			c.first[shard] = c.batches
		}
		if c.children[shard] != nil {
			c.auditor.findings.add(OutOfOrder, nil, "%s got more of shard %d after its last batch", c.where(shard), shard)
		}
	}
	if len(children) > 0 {
		c.children[shard] = children
		c.checkBefore(shard, children)
	}
}

func (c *cursors) checkBefore(parent uint32, descendants []uint32) {
	for _, shard := range descendants {
		if first := c.first[shard]; first != 0 && first < c.last[parent] {
			c.auditor.findings.add(OutOfOrder, nil, "%s got records of shard %d before the last of its ancestor, shard %d", c.where(shard), shard, parent)
		}
		c.checkBefore(parent, c.children[shard])
	}
}
