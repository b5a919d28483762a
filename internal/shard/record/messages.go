package record

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
)

// Feeds are served by writing protobuf straight from their records. Filling the
// API's structs first, and then sizing and marshalling them, costs several times
// as much. The bytes are those that the generated code would write.

// message is a protobuf message that is being written. As in proto3, a zero is left out.
type message []byte

func (m message) tag(field byte, t protowire.Type) message {
	if field >= 16 {
		return append(m, field<<3|byte(t)|0x80, field>>4)
	}
	return append(m, field<<3|byte(t))
}

func (m message) varint(field byte, v uint64) message {
	if v == 0 {
		return m
	}
	for m = m.tag(field, protowire.VarintType); v >= 0x80; v >>= 7 {
		m = append(m, byte(v)|0x80)
	}
	return append(m, byte(v))
}

func (m message) fixed32(field byte, v uint32) message {
	if v == 0 {
		return m
	}
	return le.AppendUint32(m.tag(field, protowire.Fixed32Type), v)
}

func (m message) fixed64(field byte, v uint64) message {
	if v == 0 {
		return m
	}
	return le.AppendUint64(m.tag(field, protowire.Fixed64Type), v)
}

func (m message) bytes(field byte, v []byte) message {
	if len(v) == 0 {
		return m
	}
	return protowire.AppendBytes(m.tag(field, protowire.BytesType), v)
}

// open starts an embedded message, with one byte for its length.
func (m message) open(field byte) (_ message, start int) {
	m = append(m.tag(field, protowire.BytesType), 0)
	return m, len(m)
}

// close ends an embedded message, and moves it up if its length needs more room.
func (m message) close(start int) message {
	size := len(m) - start
	if more := protowire.SizeVarint(uint64(size)) - 1; more > 0 {
		m = slices.Grow(m, more)[:len(m)+more]
		copy(m[start+more:], m[start:])
	}
	protowire.AppendVarint(m[:start-1], uint64(size))
	return m
}

// report writes an api.Report.
func (m message) report(field byte, r Report) message {
	m, start := m.open(field)
	m = m.varint(1, r.ID()).bytes(2, r.Frame()).varint(3, uint64(r.Marks())).varint(4, uint64(r.CRC()))
	m = m.fixed32(5, r.Frequency()).varint(6, uint64(r.dataRate()))
	m = m.varint(7, protowire.EncodeZigZag(int64(r.RSSI()))).varint(8, protowire.EncodeZigZag(int64(r.SNRQuarters())))
	_, radio := r.cutAgent()
	return m.fixed32(9, r.Tmst()).bytes(10, radio).close(start)
}

// recordsField is where api.ReadingBatch and api.VerdictBatch have their records.
const recordsField = 2

// AppendVerdict adds a report's verdict to an encoded api.VerdictBatch.
func AppendVerdict(batch []byte, offset uint64, r Report, f *Finding, lateCleanCopy bool) []byte {
	outcome := api.Outcome_OUTCOME_CLEAN
	if f.Reason != api.Reason_REASON_UNSPECIFIED {
		outcome = api.Outcome_OUTCOME_UNRECOVERABLE
	} else if len(f.Frame) > 0 {
		outcome = api.Outcome_OUTCOME_RECOVERED
	}
	m, start := message(batch).open(recordsField)
	m = m.varint(1, offset).fixed64(2, r.Station()).report(3, r).varint(4, uint64(outcome)).varint(5, uint64(f.Reason))
	m = m.fixed64(6, f.EUI).fixed64(7, f.Session).varint(8, uint64(f.FCnt)).bytes(9, f.Frame).bytes(10, f.Repeat)
	return m.varint(11, uint64(r.UnixMs())).varint(30, protowire.EncodeBool(r.TimeUncertain())).varint(40, protowire.EncodeBool(f.Presumed)).
		varint(101, protowire.EncodeBool(lateCleanCopy)).close(start)
}

// AppendErasedVerdict adds the place of one that is withheld. It has an empty report, for programs that expect one.
func AppendErasedVerdict(batch []byte, offset uint64) []byte {
	m, start := message(batch).open(recordsField)
	m, report := m.varint(1, offset).open(3)
	return m.close(report).varint(20, 1).close(start)
}

// AppendReading adds a record of the reading feed to an encoded api.ReadingBatch.
func AppendReading(batch []byte, offset uint64, record []byte) ([]byte, error) {
	c := codec.Cursor{Data: record}
	eui, id, fcnt, addr, profile, flags, port := c.U64(), c.U64(), c.U32(), c.U32(), c.U8(), c.U8(), c.U8()
	inDoubt := protowire.EncodeBool(flags&ReadingInDoubt != 0)
	if flags&readingErased != 0 {
		m, start := message(batch).open(recordsField)
		return m.varint(1, offset).varint(24, 1).varint(40, inDoubt).close(start), nil
	}
	payload, phy, rebuilt := c.Small(), c.Small(), c.Small()
	expected, fingerprint, pause, _ := FlaggedFields(&c, flags)
	relayed, relayedPayload := port == frame.RelayPort, []byte(nil)
	if relayed {
		if fingerprint != nil { // or else it was decrypted with the wrong key
			relayedPayload = payload
		}
		payload, expected = nil, nil
	}
	undecrypted := len(payload) == 0 && !frame.UsesNwkSKey(port) && string(fingerprint) == "\x00\x00\x00"
	if frame.UsesNwkSKey(port) || undecrypted {
		fingerprint = nil
	}

	m, start := message(batch).open(recordsField)
	m = m.varint(1, offset).fixed64(2, eui).fixed32(3, addr).fixed64(4, id).varint(5, uint64(fcnt))
	if flags&readingNoPort == 0 { // optional, so a zero is written
		m = protowire.AppendVarint(m.tag(6, protowire.VarintType), uint64(port))
	}
	m = m.varint(7, protowire.EncodeBool(flags&UsualConfirmed != 0)).varint(8, protowire.EncodeBool(flags&UsualADR != 0))
	m = m.bytes(9, payload).varint(10, protowire.EncodeBool(len(rebuilt) > 0))
	m = m.varint(11, uint64(APIProfile(ReadingProfile(profile)))).bytes(12, phy)
	var unixMs int64
	uncertain := len(c.Data) > 0 // until a report has a measured time, which no guess replaces
	for len(c.Data) > 0 {
		r := NextReport(&c)
		reception, start := m.open(13)
		m = reception.fixed64(1, r.Station()).report(2, r).close(start)
		if uncertain || !r.TimeUncertain() {
			unixMs, uncertain = r.UnixMs(), r.TimeUncertain()
		}
	}
	m = m.varint(14, uint64(unixMs)).bytes(15, rebuilt).bytes(16, expected)
	m = m.bytes(20, fingerprint).varint(21, protowire.EncodeBool(relayed)).bytes(22, relayedPayload)
	m = m.varint(30, protowire.EncodeBool(uncertain))
	if p := pause.Message(); p != nil {
		inner, start := m.open(31)
		m = inner.varint(1, uint64(p.SinceUnix)).varint(2, uint64(p.IntervalS)).close(start)
	}
	return m.varint(40, inDoubt).varint(41, protowire.EncodeBool(undecrypted)).
		varint(42, protowire.EncodeBool(profile&readingOutOfTurn != 0)).close(start), c.Err()
}

// Decoder collects records as clients see them.
type Decoder struct {
	verdicts api.VerdictBatch
	readings api.ReadingBatch
}

// Verdicts returns the verdicts decoded so far.
func (d *Decoder) Verdicts() []*api.Verdict { return d.verdicts.Verdicts }

// Verdict decodes a report's verdict.
func (d *Decoder) Verdict(offset uint64, r Report, f *Finding) {
	_ = d.verdicts.UnmarshalVT(AppendVerdict(nil, offset, r, f, false)) // which is always well formed
}

// Reading decodes a record of the reading feed.
func (d *Decoder) Reading(offset uint64, record []byte) (*api.Reading, error) {
	batch, err := AppendReading(nil, offset, record)
	if err == nil {
		err = d.readings.UnmarshalVT(batch)
	}
	if err != nil {
		return nil, err
	}
	return d.readings.Readings[len(d.readings.Readings)-1], nil
}
