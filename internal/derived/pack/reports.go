package pack

import (
	"slices"

	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/column"
)

// reportColumns hold reports. A station's ids and its counter of microseconds
// are kept as steps from its report before.
type reportColumns struct {
	stations, channels           column.Dictionary
	firstIDs, firstTmsts         column.Numbers
	ids, tmsts, times, qualities column.Numbers
	radioLens                    column.Numbers
	radios                       column.Rows
	frames                       frameColumns

	latest []record.Drift // by the station's number
	unixMs int64
}

func (p *reportColumns) all() []column.Column {
	return []column.Column{
		&p.stations, &p.channels, &p.firstIDs, &p.firstTmsts, &p.ids, &p.tmsts, &p.times, &p.qualities,
		&p.radioLens, &p.radios, &p.frames.changed, &p.frames.raw,
	}
}

func (p *reportColumns) reset() { p.latest, p.unixMs = p.latest[:0], 0 }

// add takes a report, whose frame is much like another, or else is just that one.
func (p *reportColumns) add(r record.Report, like []byte, differs bool) {
	p.channels.Add(uint64(le.Uint32(r)&0xffffff) | uint64(r.Frequency())<<32)
	p.qualities.Add(le.Uint64(r[3:])&(1<<48-1) + qualityBias)
	p.times.AddSigned(record.StoredTime(r) - p.unixMs)
	p.unixMs = record.StoredTime(r)
	now := record.DriftOf(r)
	if number, known := p.stations.Add(r.Station()); known {
		p.ids.AddSigned(int64(now.ID - p.latest[number].ID))
		p.tmsts.AddSigned(int64(int32(now.Micros - p.latest[number].Micros)))
		p.latest[number] = now
	} else {
		p.firstIDs.Add(now.ID)
		p.firstTmsts.Add(uint64(now.Micros))
		p.latest = append(p.latest, now)
	}
	if differs {
		p.frames.add(r.Frame(), like)
	}
	if r.HasRadio() {
		p.radioLens.Add(uint64(len(r.Radio())))
		p.radios.Add(r.Radio())
	}
}

// qualityBias keeps the high byte of a usual signal-to-noise ratio the same on both sides of 0.
const qualityBias = 128 << 32

func (p *reportColumns) appendNext(dst, like []byte, differs bool) []byte {
	channel, _, _ := p.channels.Next()
	p.unixMs += p.times.NextSigned()
	station, number, known := p.stations.Next()
	if known {
		p.latest[number].ID += uint64(p.ids.NextSigned())
		p.latest[number].Micros += uint32(p.tmsts.NextSigned())
	} else {
		p.latest = append(p.latest, record.Drift{ID: p.firstIDs.Next(), Micros: uint32(p.firstTmsts.Next())})
	}
	dst = slices.Grow(dst, record.HeaderBytes)[:len(dst)+record.HeaderBytes]
	r := (*[record.HeaderBytes]byte)(dst[len(dst)-record.HeaderBytes:])
	le.PutUint32(r[:], uint32(channel))
	le.PutUint64(r[3:], p.qualities.Next()-qualityBias)
	le.PutUint32(r[9:], uint32(channel>>32))
	le.PutUint32(r[13:], p.latest[number].TmstAt(p.unixMs))
	le.PutUint64(r[17:], p.latest[number].ID)
	le.PutUint64(r[25:], station)
	le.PutUint64(r[33:], uint64(p.unixMs))
	if differs {
		dst = p.frames.appendNext(dst, int(r[0]), like)
	} else {
		dst = append(dst, like...)
	}
	if record.Report(r[:]).HasRadio() {
		size := byte(p.radioLens.Next())
		dst = p.radios.AppendNext(append(dst, size), size)
	}
	return dst
}
