package pack

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// The keys by which the feeds are searched, as feed.Keyed describes them. They are part
// of the packs' format. Most records are copies of a reading, which only explain looks for,
// so theirs take the least room.
const readingStrength, copyStrength, failureStrength = 9, 5, 12

func key(of uint64, strength uint64) uint64 { return codec.Mix(codec.Mix(of)+strength)&^15 | strength }

// ReadingKey is that of a meter's readings.
func ReadingKey(eui uint64) uint64 { return key(eui, readingStrength) }

// CopyKey is that of the verdicts that name a transmission, and belong to its reading.
func CopyKey(session uint64, fcnt uint32) uint64 { return key(session+uint64(fcnt), copyStrength) }

// FailureKey is that of the other verdicts that name a meter.
func FailureKey(eui uint64) uint64 { return key(eui, failureStrength) }

// StrayKey is that of the verdicts that name no meter, by the address in their frames.
func StrayKey(addr frame.NwkAddr) uint64 { return key(^uint64(addr), failureStrength) }

// KeyedReadings packs the reading feed, and gives its records' keys.
type KeyedReadings struct{ *Packing }

// Key implements feed.Keyed.
func (KeyedReadings) Key(stored []byte) uint64 { return ReadingKey(record.ReadingEUI(stored)) }

// KeyedVerdicts packs the verdict feed, and gives its records' keys.
type KeyedVerdicts struct {
	*Packing
	Format *frame.Format
}

// Key implements feed.Keyed.
func (k KeyedVerdicts) Key(stored []byte) uint64 {
	c := codec.Cursor{Data: stored}
	report := record.NextReport(&c)
	if len(c.Data) <= record.FindingHead {
		return 0 // and it will not be packed
	}
	if reason, session, fcnt, _ := record.Peek(c.Data); reason == api.Reason_REASON_UNSPECIFIED {
		return CopyKey(session, fcnt)
	}
	if f := record.NextFinding(&c); f.EUI != 0 || f.Session != 0 {
		return FailureKey(f.EUI)
	}
	if layout := report.Layout(k.Format); layout != nil {
		return StrayKey(layout.NwkAddr(report.Frame()))
	}
	return 0
}
