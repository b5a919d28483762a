// Package shardmap says which shard has an address or an EUI, and how shards descend from one another.
//
// A cluster's first n shards each have one of n equal ranges of hashes. A split seals a shard, and gives the halves
// of its range to two children with new numbers. So the shards are n binary trees, whose leaves are live.
package shardmap

import (
	"cmp"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
)

// Map is a cluster's shards at one moment. It never changes. The methods that take
// a shard's number need one that the map Has, except for Has, Sealed and Children.
type Map struct {
	first     int
	shards    []shard // by number
	all, live []int
}

type shard struct {
	part, of int // of is 0 if the number names no shard
	parent   int // or -1
	children []int
	sealed   bool
}

// First returns how many shards a cluster began with.
func First(t *api.Topology) int { return cmp.Or(int(t.GetMetadataGroup()), len(t.GetShards())) }

// Of returns a topology's map.
func Of(t *api.Topology) *Map {
	m := &Map{first: First(t), shards: make([]shard, len(t.GetShards()))}
	for number, p := range t.GetShards() {
		s := &m.shards[number]
		if number < m.first {
			*s = shard{part: number, of: m.first, parent: -1}
		} else if p.Range != nil {
			*s = shard{part: int(p.Range.Part), of: int(p.Range.Of), parent: int(p.GetParent())}
		}
		for _, child := range p.GetChildren() {
			s.children = append(s.children, int(child))
		}
		s.sealed = p.GetState() == api.ShardState_SHARD_STATE_SEALED
	}
	return m.listed()
}

// Even returns the map of a cluster of n shards that has had no split.
func Even(n int) *Map { return Of(&api.Topology{Shards: make([]*api.Placement, n)}) }

// Fixed returns m. It stands in for a node's changing map where no shard splits.
func (m *Map) Fixed() *Map { return m }

func (m *Map) listed() *Map {
	for number, s := range m.shards {
		if s.of == 0 || s.parent >= 0 && !m.shards[s.parent].sealed {
			continue
		}
		if m.all = append(m.all, number); !s.sealed {
			m.live = append(m.live, number)
		}
	}
	return m
}

// Sealing returns the map in which a splitting shard is sealed, which a node may know before the topology says so.
// For any other shard it returns m itself.
func (m *Map) Sealing(number int) *Map {
	if m.Children(number) == nil || m.Sealed(number) {
		return m
	}
	next := &Map{first: m.first, shards: slices.Clone(m.shards)}
	next.shards[number].sealed = true
	return next.listed()
}

// OfKey returns the live shard whose range has a key's hash.
func (m *Map) OfKey(key uint64) int {
	number := codec.Spread(key, m.first)
	for s := &m.shards[number]; s.sealed; s = &m.shards[number] {
		number = s.children[codec.Spread(key, 2*s.of)&1]
	}
	return number
}

// OfAddr returns the live shard that holds the sessions at an address.
func (m *Map) OfAddr(addr frame.NwkAddr) int { return m.OfKey(uint64(addr)) }

// Home returns the live shard that lists a meter's sessions.
func (m *Map) Home(eui uint64) int { return m.OfKey(eui) }

// Len is one more than the highest number that a shard has.
func (m *Map) Len() int { return len(m.shards) }

// First returns how many shards the cluster began with. They have the lowest numbers.
func (m *Map) First() int { return m.first }

// Has reports whether a number names a shard, which may be pending.
func (m *Map) Has(number int) bool {
	return uint(number) < uint(len(m.shards)) && m.shards[number].of > 0
}

// All lists the shards that are live or sealed, in order, so parents come before their children. It must not be changed.
func (m *Map) All() []int { return m.all }

// Live lists those that take reports, in order. It must not be changed.
func (m *Map) Live() []int { return m.live }

// Sealed reports whether a shard's children have taken its place.
func (m *Map) Sealed(number int) bool { return m.Has(number) && m.shards[number].sealed }

// Children returns the two of a shard that is sealed or splitting, and else nil. They must not be changed.
func (m *Map) Children(number int) []int {
	if !m.Has(number) {
		return nil
	}
	return m.shards[number].children
}

// Parent returns false for one of the first shards.
func (m *Map) Parent(number int) (int, bool) {
	return m.shards[number].parent, m.shards[number].parent >= 0
}

// Lineage lists a shard's ancestors, oldest first, and then itself.
func (m *Map) Lineage(number int) []int {
	if parent, ok := m.Parent(number); ok {
		return append(m.Lineage(parent), number)
	}
	return []int{number}
}

// Range says that a shard has one of so many equal parts of all hashes, counted from 0.
func (m *Map) Range(number int) (part, of int) { return m.shards[number].part, m.shards[number].of }
