package entry

import (
	"encoding/binary"
	"slices"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/column"
)

// headers is what the log has said lately of stations and channels, so that a report's
// header can be a few steps from its station's last. An entry's headers lie together:
//
//	| turn (1) | a name (2) for each, after their size (4) | the rest of each, after its size (4) |
//
//	name     the station's number (14 bits) | whether its channel is spelled out | whether it has marks
//	rest     channel's number (1) | channel (6) | station (8) | id | tmst | ms | marks | rssi | snr
//
// The channel is a report's flags, data rate and frequency. It and the station are spelled out
// when they take the next number, or the place of all the others. Fields without a size are
// varints. The id and tmst are steps from the station's last, and the time from the header before.
// The turn counts a leader's entries from 1 to 255, over and over. Its first has 0, and begins afresh.
type headers struct {
	turn     byte
	stations []lastHeard
	channels []uint64
	warmed   byte
}

type lastHeard struct {
	station uint64
	record.Drift
}

const (
	mostStations, mostChannels = 1<<14 - 1, 1 << 8
	// firstStation is the number of one that takes the place of all the others.
	firstStation                 = mostStations
	nameHasChannel, nameHasMarks = 1 << 14, 1 << 15

	// These are left out, so that most steps take one byte.
	usualIDStep, usualRSSI = 64, -100
)

func nextTurn(turn byte) byte { return turn%255 + 1 }

func channelOf(r record.Report) uint64 { return uint64(le.Uint16(r[1:])) | uint64(r.Frequency())<<16 }

func (h *headers) appendImage(head []byte) []byte {
	head = codec.AppendWords(append(head, h.turn), uint64(len(h.channels)))
	head = codec.AppendWords(codec.AppendWords(head, h.channels...), uint64(len(h.stations)))
	for _, last := range h.stations {
		head = le.AppendUint32(codec.AppendWords(head, last.station, last.ID), last.Micros)
	}
	return head
}

func (h *headers) readImage(c *codec.Cursor) {
	*h = headers{turn: c.U8()}
	c.Counted(func() { h.channels = append(h.channels, c.U64()) })
	c.Counted(func() {
		h.stations = append(h.stations, lastHeard{c.U64(), record.Drift{ID: c.U64(), Micros: c.U32()}})
	})
}

// headerReader reads one entry's headers. It makes rest short if they are malformed.
type headerReader struct {
	*headers
	names  []byte
	rest   codec.Cursor
	unixMs int64
}

func (h *headers) newReader(c *codec.Cursor) headerReader {
	turn, names, rest := c.U8(), c.Large(), c.Large()
	if turn == 0 {
		h.stations, h.channels = h.stations[:0], h.channels[:0]
	} else if turn != nextTurn(h.turn) {
		c.Fail()
		return headerReader{}
	}
	h.turn = turn
	return headerReader{headers: h, names: names, rest: codec.Cursor{Data: rest}}
}

// warmNext reads the stations of the next few headers, so that their cache misses overlap.
func (h *headerReader) warmNext(count int) {
	if len(h.names) == 0 {
		return
	}
	var sum uint64
	stations := h.stations
	for names := h.names[:min(2*count, len(h.names))]; len(names) >= 2; names = names[2:] {
		if number := int(le.Uint16(names) & mostStations); number < len(stations) {
			sum += stations[number].station + uint64(stations[number].Micros)
		}
	}
	h.warmed += byte(sum)
}

// appendNext appends a header, without its frame's length.
func (h *headerReader) appendNext(dst []byte) []byte {
	dst = slices.Grow(dst, record.HeaderBytes)[:len(dst)+record.HeaderBytes]
	r, rest := (*[record.HeaderBytes]byte)(dst[len(dst)-record.HeaderBytes:]), &h.rest
	if len(h.names) < 2 {
		rest.Fail()
		return dst
	}
	name := le.Uint16(h.names)
	h.names = h.names[2:]
	channel, last := h.readChannel(rest, name&nameHasChannel != 0), h.readStation(rest, int(name&mostStations))
	var v [6]uint64 // id, tmst, ms, then marks if it has any, rssi and snr
	var marks, rssi, snr uint64
	if name&nameHasMarks != 0 {
		rest.Uvarints(v[:])
		marks, rssi, snr = v[3], v[4], v[5]
	} else {
		rest.Uvarints(v[:5])
		rssi, snr = v[3], v[4]
	}
	last.ID += uint64(codec.Signed(v[0]) + usualIDStep)
	last.Micros += uint32(codec.Signed(v[1]))
	h.unixMs += codec.Signed(v[2])
	le.PutUint16(r[1:], uint16(channel))
	le.PutUint16(r[3:], uint16(marks))
	le.PutUint16(r[5:], uint16(codec.Signed(rssi)+usualRSSI))
	le.PutUint16(r[7:], uint16(codec.Signed(snr)))
	le.PutUint32(r[9:], uint32(channel>>16))
	le.PutUint32(r[13:], last.TmstAt(h.unixMs))
	le.PutUint64(r[17:], last.ID)
	le.PutUint64(r[25:], last.station)
	le.PutUint64(r[33:], uint64(h.unixMs))
	return dst
}

func (h *headers) readChannel(c *codec.Cursor, spelled bool) uint64 {
	number := int(c.U8())
	if spelled && number <= len(h.channels) {
		h.channels = append(h.channels[:number], codec.Join(c.Take(6)...))
	}
	if number >= len(h.channels) {
		c.Short = true
		return 0
	}
	return h.channels[number]
}

func (h *headers) readStation(c *codec.Cursor, number int) *lastHeard {
	if number == firstStation {
		number, h.stations = 0, h.stations[:0]
	}
	if number == len(h.stations) {
		h.stations = append(h.stations, lastHeard{station: c.U64()})
	}
	if number >= len(h.stations) {
		c.Short = true
		return new(lastHeard)
	}
	return &h.stations[number]
}

// headerWriter writes one leader's headers. The zero value begins afresh.
type headerWriter struct {
	turn               byte
	stations, channels column.Index
	latest             []record.Drift // by the station's number

	warmed  byte
	pending []byte // the headers of the entry so far
}

func (w *headerWriter) header(i int) record.Report {
	return w.pending[i*record.HeaderBytes:][:record.HeaderBytes]
}

// appendHeaders ends the entry.
func (w *headerWriter) appendHeaders(dst []byte) []byte {
	count := len(w.pending) / record.HeaderBytes
	dst = le.AppendUint32(append(dst, w.turn), uint32(2*count))
	w.turn = nextTurn(w.turn)
	names := len(dst)
	w.warmed += w.stations.Warm(count)
	for i := range count {
		dst = le.AppendUint16(dst, w.numberOf(w.header(i).Station()))
	}
	var sum uint64
	for rest := dst[names:]; len(rest) >= 2; rest = rest[2:] { // so that their cache misses overlap
		if number := int(le.Uint16(rest)); number < len(w.latest) {
			sum += w.latest[number].ID
		}
	}
	w.warmed += byte(sum)
	dst = append(dst, 0, 0, 0, 0)
	rest := len(dst)
	var unixMs int64
	for i := range count {
		r, name := w.header(i), le.Uint16(dst[names+2*i:])
		var flags uint16
		dst, flags = w.appendChannel(dst, channelOf(r))
		dst = w.appendSteps(dst, int(name), r)
		dst = binary.AppendVarint(dst, record.StoredTime(r)-unixMs)
		unixMs = record.StoredTime(r)
		if r.Marks() != 0 {
			dst, flags = binary.AppendUvarint(dst, uint64(r.Marks())), flags|nameHasMarks
		}
		dst = binary.AppendVarint(binary.AppendVarint(dst, int64(r.RSSI())-usualRSSI), int64(r.SNRQuarters()))
		le.PutUint16(dst[names+2*i:], name|flags)
	}
	le.PutUint32(dst[rest-4:], uint32(len(dst)-rest))
	w.pending = w.pending[:0]
	return dst
}

func (w *headerWriter) numberOf(station uint64) uint16 {
	number, _ := w.stations.Number(station)
	if number == firstStation {
		w.stations.Reset()
		w.stations.Number(station)
	}
	return uint16(number)
}

func (w *headerWriter) appendChannel(dst []byte, channel uint64) (_ []byte, flags uint16) {
	number, known := w.channels.Number(channel)
	if known {
		return append(dst, byte(number)), 0
	}
	if number == mostChannels {
		w.channels.Reset()
		number, _ = w.channels.Number(channel)
	}
	spelled := codec.Split(channel)
	return append(append(dst, byte(number)), spelled[:6]...), nameHasChannel
}

func (w *headerWriter) appendSteps(dst []byte, number int, r record.Report) []byte {
	if number == firstStation {
		number, w.latest = 0, w.latest[:0]
	}
	if number == len(w.latest) {
		dst, w.latest = le.AppendUint64(dst, r.Station()), append(w.latest, record.Drift{})
	}
	last, now := w.latest[number], record.DriftOf(r)
	w.latest[number] = now
	return binary.AppendVarint(binary.AppendVarint(dst, int64(now.ID-last.ID)-usualIDStep), int64(int32(now.Micros-last.Micros)))
}
