package hosted

import (
	"sync/atomic"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// prefixSet has a bit for each address prefix. Beacons carry those of each node's shards.
type prefixSet [1 << frame.PrefixBits / 8]byte

// covers is true of any address while there are no meters.
func (set *prefixSet) covers(addr frame.DevAddr) bool {
	return set == nil || *set == prefixSet{} || set[addr.Prefix()/8]>>(addr.Prefix()%8)&1 == 1
}

// fleet is the address prefixes of the meters in this node's shards, and in all.
type fleet struct {
	own, all atomic.Pointer[prefixSet]
	loaded   bool // all of its shards have been current
}

// learn notes the prefixes of this node's shards, and adds those of the other nodes'. Until its
// shards have all been current, it may lack some, so any address counts as the fleet's.
func (f *fleet) learn(prefixes *record.Prefixes, current bool, alive map[uint32]*peerpb.Beacon) {
	var own prefixSet
	for prefix, sessions := range prefixes {
		if sessions > 0 {
			own[prefix/8] |= 1 << (prefix % 8)
		}
	}
	all := own
	for _, peer := range alive {
		for i, bits := range peer.Prefixes[:min(len(peer.Prefixes), len(all))] {
			all[i] |= bits
		}
	}
	f.own.Store(&own)
	if f.loaded = f.loaded || current; f.loaded {
		f.all.Store(&all)
	}
}
