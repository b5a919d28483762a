package shard

import "fernmoor.example/reweave/internal/store/column"

// reportColumns hold reports. A station's ids and its counter of microseconds
// are kept as steps from its report before.
type reportColumns struct {
	stations, channels           column.Dictionary
	firstIDs, firstTmsts         column.Numbers
	ids, tmsts, times, qualities column.Numbers
	radioLens                    column.Numbers
	radios                       column.Rows
	frames                       frameColumns

	latest []latestReport // by the station's number
	unixMs int64
}

type latestReport struct {
	id uint64
	// drift is the station's counter less the node's time, and changes only with the delay.
	drift uint32
}

func latestOf(r Report) latestReport { return latestReport{r.ID(), r.tmst() - uint32(r.unixMs()*1000)} }

func (l latestReport) tmstAt(unixMs int64) uint32 { return l.drift + uint32(unixMs*1000) }

func (p *reportColumns) all() []column.Column {
	return []column.Column{
		&p.stations, &p.channels, &p.firstIDs, &p.firstTmsts, &p.ids, &p.tmsts, &p.times, &p.qualities,
		&p.radioLens, &p.radios, &p.frames.changed, &p.frames.raw,
	}
}

func (p *reportColumns) reset() { p.latest, p.unixMs = p.latest[:0], 0 }

// add takes a report, whose frame is much like another, or else is just that one.
func (p *reportColumns) add(r Report, like []byte, differs bool) {
	p.channels.Add(uint64(le.Uint32(r)&0xffffff) | uint64(r.Frequency())<<32)
	p.qualities.Add(le.Uint64(r[3:])&(1<<48-1) + qualityBias)
	p.times.AddSigned(r.unixMs() - p.unixMs)
	p.unixMs = r.unixMs()
	now := latestOf(r)
	if number, known := p.stations.Add(r.Station()); known {
		p.ids.AddSigned(int64(now.id - p.latest[number].id))
		p.tmsts.AddSigned(int64(int32(now.drift - p.latest[number].drift)))
		p.latest[number] = now
	} else {
		p.firstIDs.Add(now.id)
		p.firstTmsts.Add(uint64(now.drift))
		p.latest = append(p.latest, now)
	}
	if differs {
		p.frames.add(r.Frame(), like)
	}
	if r[1]&hasRadio != 0 {
		p.radioLens.Add(uint64(len(r.radio())))
		p.radios.Add(r.radio())
	}
}

// qualityBias keeps the high byte of a usual signal-to-noise ratio the same on both sides of 0.
const qualityBias = 128 << 32

func (p *reportColumns) appendNext(dst, like []byte, differs bool) []byte {
	channel, _, _ := p.channels.Next()
	p.unixMs += p.times.NextSigned()
	station, number, known := p.stations.Next()
	if known {
		p.latest[number].id += uint64(p.ids.NextSigned())
		p.latest[number].drift += uint32(p.tmsts.NextSigned())
	} else {
		p.latest = append(p.latest, latestReport{p.firstIDs.Next(), uint32(p.firstTmsts.Next())})
	}
	var r [reportHeader]byte
	le.PutUint32(r[:], uint32(channel))
	le.PutUint64(r[3:], p.qualities.Next()-qualityBias)
	le.PutUint32(r[9:], uint32(channel>>32))
	le.PutUint32(r[13:], p.latest[number].tmstAt(p.unixMs))
	le.PutUint64(r[17:], p.latest[number].id)
	le.PutUint64(r[25:], station)
	le.PutUint64(r[33:], uint64(p.unixMs))
	dst = append(dst, r[:]...)
	if differs {
		dst = p.frames.appendNext(dst, int(r[0]), like)
	} else {
		dst = append(dst, like...)
	}
	if r[1]&hasRadio != 0 {
		size := byte(p.radioLens.Next())
		dst = p.radios.AppendNext(append(dst, size), size)
	}
	return dst
}
