package leader

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/effects"
	"fernmoor.example/reweave/internal/shard/record"
)

// Package repair decides whether a damaged frame is a copy of a verified one. This file tells it the
// circumstances, which only the meter's own leader knows. Anyone else has to go by the tag alone.

// An occasion is where and when a frame was heard.
type occasion struct{ unixMs, channel, station uint32 }

func occasionOf(r record.Report) occasion {
	const raster = 50_000 // Hz; stations round a frequency differently
	return occasion{uint32(r.UnixMs()), (r.Frequency()+raster/2)/raster<<4 | uint32(r.SF()), uint32(r.Station() ^ r.Station()>>32)}
}

// together reports whether two receptions were of one time on the air. A station hears that once, and a
// meter listens for a second before it sends again. A late report or a wrong clock only leaves a copy in doubt.
func (o occasion) together(other occasion) bool {
	const withinMs = 1000
	apart := int32(o.unixMs - other.unixMs)
	return o.channel == other.channel && o.station != other.station && apart > -withinMs && apart < withinMs
}

// A sighting is what a leader knows of a verified frame beside its finding.
type sighting struct {
	occasion
	profile    frame.Profile
	version    uint8
	payloadLen uint8
	// sources has the hashes (8) of the copies that it was rebuilt from, if they lack much of its tag.
	sources []byte
	// passed says that its meter has been heard again since, whatever the clocks say. It is not stored.
	passed bool
	// heardMs is the whole of the occasion's time. It is not stored either.
	heardMs int64
}

const maxSighting = 16 + 8*repair.MaxCopies

func (s *sighting) append(dst []byte) []byte {
	dst = le.AppendUint32(le.AppendUint32(le.AppendUint32(dst, s.unixMs), s.channel), s.station)
	return codec.AppendSmall(append(dst, byte(s.profile), s.version, s.payloadLen), s.sources)
}

func nextSighting(c *codec.Cursor) sighting {
	return sighting{occasion{c.U32(), c.U32(), c.U32()}, frame.Profile(c.U8()), c.U8(), c.U8(), c.Small(), false, 0}
}

func originalOf(s effects.Sent, data []byte) repair.Original {
	return repair.Original{Frame: data, Profile: s.Profile, Version: s.Version, PayloadLen: max(0, len(s.PHY)-frame.PlainHeaderLen(s.PHY)-record.MICBytes)}
}

func sightingOf(s effects.Sent, data []byte) sighting {
	o := originalOf(s, data)
	seen := sighting{profile: o.Profile, version: o.Version, payloadLen: uint8(o.PayloadLen)}
	for r := range record.Reports(s.Reports) {
		if seen.occasion == (occasion{}) {
			seen.occasion, seen.heardMs = occasionOf(r), r.UnixMs()
		}
		if len(seen.sources) < 8*repair.MaxCopies && !o.HasCopy(r.Frame(), repair.Circumstances{}) {
			seen.sources = le.AppendUint64(seen.sources, xxhash.Sum64(r.Frame()))
		}
	}
	return seen
}

// isCopy reports whether a damaged report may share the verdict of a frame that was verified at an address, and if so whether that is only presumed.
func (t *term) isCopy(r record.Report, addr frame.NwkAddr, f *record.Finding, seen *sighting) (is, presumed bool) {
	o := repair.Original{Frame: f.Frame, Profile: seen.profile, Version: seen.version, PayloadLen: int(seen.payloadLen)}
	kinship := o.KinshipOf(r.Frame(), repair.Circumstances{
		OwnKeyStream: func() bool { return t.hasOwnKeyStream(addr, f.Session) }, Together: !seen.passed && seen.together(occasionOf(r)),
	})
	return kinship != repair.Unknown || seen.hasSource(r.Frame()), kinship != repair.Proved
}

func (s *sighting) hasSource(data []byte) bool {
	for source := range slices.Chunk(s.sources, 8) {
		if le.Uint64(source) == xxhash.Sum64(data) {
			return true
		}
	}
	return false
}

// sibling returns the finding for the recent frame at an address that a damaged report is a copy of. It leaves out those before a position in t.recent.
func (t *term) sibling(addr frame.NwkAddr, r record.Report, since uint64) (record.Finding, bool) {
	var presumed bool
	f, found := t.recent.find(addr, since, t.recent.horizon(r), func(f record.Finding, seen sighting) (is bool) {
		is, presumed = t.isCopy(r, addr, &f, &seen)
		return is
	})
	f.Presumed = presumed
	return f, found
}

// hasOwnKeyStream reports whether a session is known to be the only one with its address and AppSKey.
func (t *term) hasOwnKeyStream(addr frame.NwkAddr, session uint64) bool {
	for row := range t.shard.Sessions.FindNwkAddr(addr) {
		if m := t.shard.Sessions.At(row); m.ID() == session {
			for other := range t.shard.Sessions.Find(m.Addr()) {
				if o := t.shard.Sessions.At(other); other != row && (o.AppSKey() == m.AppSKey() || record.LacksAppSKey(o) || record.LacksAppSKey(m)) {
					return false
				}
			}
			return true
		}
	}
	return false
}

// sourcesOf returns those of the searched reports that are copies of a frame which was rebuilt for a
// session. The search may have grouped others with them. The one with most of the tag is where that came from.
func (t *term) sourcesOf(o repair.Original, m record.Session, searched []byte) (sources []byte) {
	var best record.Report
	var most float32
	for r := range record.Reports(searched) {
		if evidence := o.TagEvidence(r.Frame()); best == nil || evidence > most {
			best, most = r, evidence
		}
	}
	sources = make([]byte, 0, len(searched))
	c := repair.Circumstances{OwnKeyStream: func() bool { return t.hasOwnKeyStream(m.Addr().NwkAddr(), m.ID()) }, Searched: true}
	for r := range record.Reports(searched) {
		if c.Together = occasionOf(best).together(occasionOf(r)); bytes.Equal(r.Frame(), best.Frame()) || o.HasCopy(r.Frame(), c) {
			sources = append(sources, r...)
		}
	}
	return sources
}
