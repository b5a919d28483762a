package stats

import (
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// Time alone cannot tell a retry from a copy that a backhaul held up. Most retries are sent just because the first transmission
// lagged, and so arrive soon after it. But no station receives one transmission at two moments, and a meter changes its channel.

const (
	shortestPauseMs = 3000
	// togetherMs is as much as sound backhauls differ by.
	togetherMs = 250
	// apartMs is the least that they leave of the pause before a retry.
	// A sooner copy on the former channel is far likelier to have lagged than to show that the meter has gone back there.
	apartMs = shortestPauseMs - togetherMs
	// earlierTicks is as long as a meter repeats one frame. A counter that has gone back further has been restarted.
	earlierTicks = 60
)

// A reception is a hash of its station, above the top 12 bits of its tmst, and is never 0. So it counts ticks of about a second.
type reception uint32

func receptionOf(r record.Report) reception {
	return reception(max(uint32(codec.Mix(r.Station())>>44), 1)<<12 | r.Tmst()>>20)
}

func (r reception) station() uint32 { return uint32(r >> 12) }

func (r reception) ticksSince(earlier reception) int32 { return int32(r-earlier) << 20 >> 20 }

// A channel is a frequency to the nearest 100 kHz, since gateways round it differently.
type channel uint16

func channelOf(hertz uint32) channel { return channel((uint64(hertz) + 50_000) / 100_000) }

func (w watch) channel() channel { return channelOf(le.Uint32(w[frequencyAt:])) }

// formerChannel is the last one that the meter left, or 0.
func (w watch) formerChannel() channel { return channel(le.Uint16(w[formerAt:])) }

// These bits say what channels have shown of a reading.
const (
	// hopped means that only its channel told the latest transmission from the former one.
	hopped = 1 << iota
	// haunted means that a station has reported one reception on two channels, so that they prove nothing.
	// A meter raises such ghosts only at a station so near that it will hear each retry.
	haunted
)

// begin makes a report the first of the latest transmission.
func (w watch) begin(r record.Report) {
	le.PutUint32(w[12:], uint32(r.UnixMs()))
	if w.channel() != channelOf(r.Frequency()) {
		le.PutUint16(w[formerAt:], uint16(w.channel()))
	}
	le.PutUint32(w[frequencyAt:], r.Frequency())
	clear(w[receptionsAt:receptionsEnd])
	le.PutUint32(w[receptionsAt:], uint32(receptionOf(r)))
	w[channelsAt] &^= hopped
}

func (w watch) msUntil(r record.Report) int32 { return int32(uint32(r.UnixMs()) - le.Uint32(w[12:])) }

// A hearing is what a further copy shows.
type hearing int

const (
	noRetry hearing = iota
	newRetry
	falseRetry // the latest one was a ghost, or a stalled copy of an earlier one
)

func (w watch) hear(r record.Report) hearing {
	heard, on := receptionOf(r), channelOf(r.Frequency())
	free := w[receptionsAt:receptionsEnd]
	if first := reception(le.Uint32(free)); first.station() == heard.station() && heard.ticksSince(first) > 1 && w.msUntil(r) < togetherMs {
		return w.hearAfterStall(r)
	}
	for ; len(free) > 0 && le.Uint32(free) != 0; free = free[4:] {
		if known := reception(le.Uint32(free)); known.station() == heard.station() {
			return w.hearAgain(r, heard.ticksSince(known))
		}
	}
	switch laterMs := w.msUntil(r); {
	case on == w.channel():
		if len(free) > 0 {
			le.PutUint32(free, uint32(heard))
		}
	case len(free) == 0 && laterMs < shortestPauseMs: // this station's ghost would go unnoticed, and the first of so many copies hardly lagged
	case w[channelsAt]&haunted != 0:
	case laterMs >= apartMs || laterMs >= togetherMs && on != w.formerChannel():
		w.begin(r)
		w[channelsAt] |= hopped
		return newRetry
	}
	return noRetry
}

// hearAfterStall is for a copy that came together with the latest transmission's first, though their station received it seconds later.
// So its backhaul has held them up, and they may go over transmissions that other stations have brought already.
func (w watch) hearAfterStall(r record.Report) hearing {
	switch {
	case w[channelsAt]&hopped == 0:
		w.begin(r)
		return newRetry
	case channelOf(r.Frequency()) == w.formerChannel(): // it has caught up with the others
		w.begin(r)
		return falseRetry
	}
	return noRetry
}

// hearAgain is for a station that had the latest transmission some ticks before. It can report one twice, a few microseconds apart.
func (w watch) hearAgain(r record.Report, ticks int32) (shown hearing) {
	switch on := channelOf(r.Frequency()); {
	case (ticks > 1 || ticks < -earlierTicks) && w.msUntil(r) >= togetherMs:
		w.begin(r)
		return newRetry
	case ticks > 1 || ticks < -1 || on == w.channel():
		return noRetry
	case w[channelsAt]&hopped != 0 && on == w.formerChannel():
		le.PutUint32(w[frequencyAt:], r.Frequency())
		w[channelsAt] &^= hopped
		shown = falseRetry
	}
	w[channelsAt] |= haunted
	return shown
}
