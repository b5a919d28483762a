package pilot

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/report"
)

// Profiles are those that a report covers.
var Profiles = []frame.Profile{frame.Lean, frame.Spread, frame.Strong, frame.Full, frame.Conformant}

// An option is a way in which the fleet might be run.
type option struct {
	profile     frame.Profile
	receivedCRC bool
}

// options has each of Profiles, and then today's firmware with stock gateways and with those that pass on the CRC.
var (
	options = func() (all []option) {
		for _, p := range Profiles {
			all = append(all, option{profile: p})
		}
		return append(all, option{frame.Plain, false}, option{frame.Plain, true})
	}()
	stockOption = len(Profiles)
)

// Report is a pilot's result. Counts are of the sample, and shares are from 0 to 1.
type Report struct {
	Version int       `json:"version"`
	From    time.Time `json:"from"`
	To      time.Time `json:"to"`
	Basis   Basis     `json:"basis"`
	Fleet   Figures   `json:"fleet"`
	// CollisionShare is of the damaged copies: those that met a frame of their own spreading factor.
	CollisionShare Estimate `json:"collision_share"`
	// Types and Stations have those that lose the most first. A reading counts at each station that heard it.
	Types    []TypeFigures    `json:"types"`
	Stations []StationFigures `json:"stations"`
	Biases   []Bias           `json:"biases"`
	// ReadRate is counted, and not estimated. If it was asked for and is missing, NoReadRate says why.
	ReadRate   *report.ReadRate `json:"read_rate,omitempty"`
	NoReadRate string           `json:"no_read_rate,omitempty"`
}

// Basis says what a report rests on.
type Basis struct {
	Reports       int  `json:"reports"`
	Windows       int  `json:"windows"`
	Whole         bool `json:"whole"` // every report of the time was read
	DamagedCopies int  `json:"damaged_copies"`
	Meters        int  `json:"meters"`
	// FleetRate is the readings a second that are taken to share the risk budget.
	FleetRate float64 `json:"fleet_rate"`
	// FollowsSignal says that weaker copies have worse damage, so that lost ones borrowed from others as weak.
	FollowsSignal bool `json:"damage_follows_signal"`
	// TooWeakShare is the lost readings that are weaker than any known damage.
	TooWeakShare float64 `json:"too_weak_share"`
	// HiddenShare is how many more may have been lost, with too much damage to be told from noise.
	HiddenShare float64 `json:"hidden_share"`
}

// Estimate is a value with its 95% interval, which covers chance. That of a recovered
// share also covers the method's own error, and readings weaker than any known damage.
type Estimate struct {
	Value float64 `json:"value"`
	Low   float64 `json:"low"`
	High  float64 `json:"high"`
	// RangeOnly says that unrecognisable frames have widened the range. Value takes them all for noise, so it is not shown, and is null in JSON.
	RangeOnly bool `json:"-"`
}

// MarshalJSON implements json.Marshaler.
func (e Estimate) MarshalJSON() ([]byte, error) {
	shown := map[string]any{"value": e.Value, "low": e.Low, "high": e.High}
	if e.RangeOnly {
		shown["value"] = nil
	}
	return json.Marshal(shown)
}

// noticeableShare of the lost readings is worth a remark in the report.
const noticeableShare = 0.005

// Figures are those of one part of the fleet.
type Figures struct {
	Delivered int `json:"delivered"`
	// Lost counts the readings that were heard, but never cleanly.
	Lost int `json:"lost"`
	// Repaired is about how many of those the cluster has repaired already.
	Repaired int `json:"repaired"`
	// LostShare is of the readings heard.
	LostShare Estimate `json:"lost_share"`
	// MissingShare is of the readings sent, by the gaps in counters, so it includes those
	// that nobody heard. Stations have none, nor have meters with too short a history.
	MissingShare *Estimate `json:"missing_share,omitempty"`
	// Savings has one for each of Profiles.
	Savings []Saving `json:"savings"`
	// Unmodified is what repair gives with no change of firmware: with stock gateways, and with those that pass on the received CRC.
	Unmodified []Saving `json:"unmodified"`
}

// Saving is what one profile would do.
type Saving struct {
	Profile     frame.Profile `json:"profile"`
	ReceivedCRC bool          `json:"received_crc,omitempty"`
	// Recovered is the share of Lost, and Readings their number, unless only a range is known.
	Recovered Estimate `json:"recovered_share"`
	Readings  *int     `json:"readings"`
	// Airtime is for each delivered reading, as a share of today's.
	Airtime Estimate `json:"airtime_per_reading"`
}

// TypeFigures are those of one device type. Its name is empty for meters with none.
type TypeFigures struct {
	Type string `json:"type"`
	Figures
}

// StationFigures are those of the readings that one station heard.
type StationFigures struct {
	Station frame.EUI64 `json:"station"`
	Figures
}

// Report replays the sample in each profile.
func (s *Sample) Report(ctx context.Context) (*Report, error) {
	parts := s.cast()
	deliveries, err := s.replayAll(ctx, parts)
	if err != nil {
		return nil, err
	}
	fleet, types, stations := newTally(), map[string]*tally{}, map[uint64]*tally{}
	for _, p := range parts {
		t := s.tallyOf(p, deliveries)
		fleet.add(t)
		if p.kind != nil {
			entry(types, p.kind.deviceType).add(t)
		}
		heardBy := map[uint64]bool{}
		for _, h := range p.copies {
			if !heardBy[h.station] {
				heardBy[h.station] = true
				entry(stations, h.station).add(t)
			}
		}
	}
	for _, m := range s.meters.list {
		fleet.gaps.add(m)
		entry(types, m.deviceType).gaps.add(m)
	}

	rec, donors, hidden, collisions := s.reception, float64(s.library.copies), s.hiddenShare(parts), s.collisionShare()
	r := &Report{
		Version: 1, From: parts[0].copies[0].time().UTC(), To: parts[len(parts)-1].copies[0].time().UTC(),
		Basis: Basis{Reports: rec.reports, Windows: rec.windows, Whole: rec.whole, DamagedCopies: s.library.copies, Meters: len(s.meters.list), FleetRate: s.fleetRate,
			FollowsSignal: s.library.signal.perDB > 0, TooWeakShare: fleet.unknown / max(fleet.triedLost, 1), HiddenShare: hidden},
		Fleet: fleet.figures(donors, hidden, collisions.Value), CollisionShare: collisions, Biases: s.biases(parts),
	}
	for _, name := range byLoss(types) {
		r.Types = append(r.Types, TypeFigures{name, types[name].figures(donors, hidden, collisions.Value)})
	}
	for _, eui := range byLoss(stations) {
		r.Stations = append(r.Stations, StationFigures{frame.EUI64(eui), stations[eui].figures(donors, hidden, collisions.Value)})
	}
	return r, nil
}

func entry[K comparable](tallies map[K]*tally, key K) *tally {
	if tallies[key] == nil {
		tallies[key] = newTally()
	}
	return tallies[key]
}

func byLoss[K cmp.Ordered](tallies map[K]*tally) []K {
	return slices.SortedFunc(maps.Keys(tallies), func(a, b K) int {
		return cmp.Or(cmp.Compare(tallies[b].lost, tallies[a].lost), cmp.Compare(a, b))
	})
}

// proportion gives Wilson's interval for a share of n trials.
func proportion(part, whole, n float64) Estimate {
	if whole == 0 || n == 0 {
		return Estimate{High: 1}
	}
	const z = 1.96
	p, pull := part/whole, z*z/n
	middle, half := (p+pull/2)/(1+pull), math.Sqrt(pull*max(p*(1-p), 0)+pull*pull/4)/(1+pull)
	return Estimate{Value: p, Low: max(min(middle-half, p), 0), High: min(max(middle+half, p), 1)}
}
