package searcher

import (
	"cmp"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// Every replica of a shard has its senders in its node's index, and its deliveries in its node's arrivals. So a few nodes between
// them can answer for all shards, and a wanted copy need not go to the others. journal/wanted-by-a-cover.md has the counts.

// shardSet has a bit for each shard, by its number.
type shardSet []byte

func (s shardSet) has(shard int) bool { return shard/8 < len(s) && s[shard/8]>>(shard%8)&1 != 0 }

func (s *shardSet) add(shard int) {
	*s = append(*s, make([]byte, max(0, shard/8+1-len(*s)))...)
	(*s)[shard/8] |= 1 << (shard % 8)
}

// An ask is a peer, and the shards for which it is to look.
type ask struct {
	peer   uint32
	shards shardSet
}

// holders are the nodes of one shard.
type holders struct {
	shard  int
	leader uint32
	// ready are those that can answer for it, and others the rest that are in reach.
	ready, others []uint32
}

func (h holders) equal(other holders) bool {
	return h.shard == other.shard && h.leader == other.leader && slices.Equal(h.ready, other.ready) && slices.Equal(h.others, other.others)
}

// cover returns few peers that answer for some shards between them. It prefers a shard's leader, whose referrals
// cross no network. If none of a shard's nodes is ready, it asks them all, since each may know a part.
func cover(self uint32, shards []holders) (asks []ask) {
	give := func(peer uint32, shard int) {
		at := slices.IndexFunc(asks, func(a ask) bool { return a.peer == peer })
		if at < 0 {
			at, asks = len(asks), append(asks, ask{peer: peer})
		}
		asks[at].shards.add(shard)
	}
	var chosen []uint32
	for _, h := range shards {
		for i := 0; i < len(h.others) && len(h.ready) == 0; i++ {
			give(h.others[i], h.shard)
		}
	}
	open := slices.DeleteFunc(slices.Clone(shards), func(h holders) bool { return len(h.ready) == 0 })
	for len(open) > 0 {
		counts, best := map[uint32]int{}, open[0].ready[0]
		for _, h := range open {
			for _, peer := range h.ready {
				// A tie goes to the next node after this one, so that all are asked about as often.
				if counts[peer]++; cmp.Or(counts[peer]-counts[best], cmp.Compare(best-self, peer-self)) > 0 {
					best = peer
				}
			}
		}
		chosen, open = append(chosen, best), slices.DeleteFunc(open, func(h holders) bool { return slices.Contains(h.ready, best) })
	}
	for _, h := range shards {
		if slices.Contains(h.ready, h.leader) && slices.Contains(chosen, h.leader) {
			give(h.leader, h.shard)
		} else if at := slices.IndexFunc(chosen, func(peer uint32) bool { return slices.Contains(h.ready, peer) }); at >= 0 {
			give(chosen[at], h.shard)
		}
	}
	return asks
}

// Review chooses whom to ask about wanted copies, and reports whether this node can answer for all its own shards.
// It is due with each beacon, which says that. A node of release 0.7 never does.
func (s *Searcher) Review(top *api.Topology, alive map[uint32]*peerpb.Beacon) (ready bool) {
	self, router, predictor := s.cfg.Node, s.node.Router, s.node.Predictor
	live := slices.DeleteFunc(slices.Clone(s.cfg.Shards().Live()), func(shard int) bool { return shard >= len(top.Shards) })
	own := 0
	for _, shard := range live {
		if slices.Contains(top.Shards[shard].Nodes, self) {
			own++
		}
	}
	ready = predictor.Indexed() >= own || !predictor.Predicts() && predictor.Replicas() >= own
	var elsewhere []holders
	for _, shard := range live {
		nodes := top.Shards[shard].Nodes
		if ready && slices.Contains(nodes, self) {
			continue
		}
		h := holders{shard: shard, leader: router.Leader(shard).Node}
		for _, peer := range nodes {
			// One that is unfit or slow may lag behind the log.
			if b := alive[peer]; b.GetIndexReady() && !b.Unfit && b.Relief == nil {
				h.ready = append(h.ready, peer)
			} else if peer != self && slices.Contains(router.InReach(), peer) {
				h.others = append(h.others, peer)
			}
		}
		elsewhere = append(elsewhere, h)
	}
	if !slices.EqualFunc(elsewhere, s.wanted.covered, holders.equal) {
		s.wanted.covered = elsewhere
		s.wanted.asks.Store(new(cover(self, elsewhere)))
	}
	return ready
}
