package feedserver

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/derived/pack"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// euiSet filters a feed. The nil one lets everything through.
type euiSet struct {
	sorted []uint64
	// sieve has a bit set for each, and turns most others away in one read.
	sieve [sieveBits / 64]uint64
}

const sieveBits = 1 << 15

func newEUISet(euis []uint64) *euiSet {
	s := &euiSet{sorted: slices.Sorted(slices.Values(euis))}
	for _, eui := range euis {
		bit := codec.Spread(eui, sieveBits)
		s.sieve[bit/64] |= 1 << (bit % 64)
	}
	return s
}

func (s *euiSet) has(eui uint64) bool {
	if s == nil {
		return true
	}
	if bit := codec.Spread(eui, sieveBits); s.sieve[bit/64]>>(bit%64)&1 == 0 {
		return false
	}
	_, ok := slices.BinarySearch(s.sorted, eui)
	return ok
}

func (s *euiSet) heardAny(reading []byte) bool {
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

// selection filters a feed by meter and time. The nil one lets everything through.
type selection struct {
	*api.Selection
	meters *euiSet
	keys   []uint64
}

// Beyond mostKeys meters, the packs' filters would say of most packs that they may have one.
const mostKeys = 256

func newSelection(asked *api.Selection, meters *euiSet) *selection {
	if asked == nil {
		return nil
	}
	s := &selection{Selection: asked, meters: meters}
	if len(asked.DevEuis) <= mostKeys {
		for _, eui := range asked.DevEuis {
			s.keys = append(s.keys, pack.ReadingKey(eui))
		}
	}
	return s
}

// readingKeys returns the keys by which to skip packs of readings, or nil if all must be read.
func (s *selection) readingKeys() []uint64 {
	if s == nil {
		return nil
	}
	return s.keys
}

// mayHaveReading goes by all its copies' times, one of which is its own.
func (s *selection) mayHaveReading(reading []byte) bool {
	if s == nil {
		return true
	}
	if s.meters.has(record.ReadingEUI(reading)) {
		for report := range record.Reports(record.ReadingReports(reading)) {
			if s.Covers(report.UnixMs()) {
				return true
			}
		}
	}
	return false
}

func (s *selection) hasVerdict(report record.Report, f *record.Finding) bool {
	return s == nil || s.meters.has(f.EUI) && s.Covers(report.UnixMs())
}
