package feedserver

import (
	"slices"

	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/record"
)

// stationSet filters a feed. With no members, it lets everything through.
type stationSet struct {
	sorted []uint64
	// sieve has a bit set for each, and turns most others away in one read.
	sieve [sieveBits / 64]uint64
}

const sieveBits = 1 << 15

// newStationSet returns nil, which has every station, if given none.
func newStationSet(stations []uint64) *stationSet {
	if len(stations) == 0 {
		return nil
	}
	s := &stationSet{sorted: slices.Sorted(slices.Values(stations))}
	for _, station := range stations {
		bit := codec.Spread(station, sieveBits)
		s.sieve[bit/64] |= 1 << (bit % 64)
	}
	return s
}

func (s *stationSet) has(station uint64) bool {
	if s == nil {
		return true
	}
	if bit := codec.Spread(station, sieveBits); s.sieve[bit/64]>>(bit%64)&1 == 0 {
		return false
	}
	_, ok := slices.BinarySearch(s.sorted, station)
	return ok
}

func (s *stationSet) heardAny(reading []byte) bool {
	if s == nil {
		return true
	}
	for report := range record.Reports(record.ReadingReports(reading)) {
		if s.has(report.Station()) {
			return true
		}
	}
	return false
}
