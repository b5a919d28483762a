package shard

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

func expanded(v *vocabulary, compact []byte) (ops []byte, ok bool) {
	c := cursor{data: compact[entryHeader:]}
	for e := v.expand(&c); len(c.data) > 0; {
		ops = append(ops, e.next()...)
	}
	return ops, !c.short
}

func drawOp(t *rapid.T, frames [][]byte) []byte {
	some := func() []byte {
		data := slices.Clone(rapid.SampledFrom(frames).Draw(t, "frame"))
		if len(data) > 0 && rapid.Bool().Draw(t, "damaged") {
			data[rapid.IntRange(0, len(data)-1).Draw(t, "at")]++
		}
		return data
	}
	report := func() []byte {
		heard := drawReception(t)
		heard.Report.Frame = some()
		return AppendReport(nil, heard.Report, heard.Station%3, rapid.Int64().Draw(t, "time"))
	}
	number := rapid.Uint64().Draw(t, "number")
	finding := &Finding{api.Reason(number % 2), number % 3, 7, 9, some(), some()}
	if l := frame.LayoutOf(repeatProfiles[number%3], len(finding.Frame)); l != nil && number%5 > 0 {
		finding.Repeat = l.AppendPHYPayload(nil, finding.Frame, &frame.Session{Addr: frame.DevAddr(number), Profile: l.Profile()}, 9)
	}
	proof := proof{row(number), uint32(number >> 32), usual{1, 2}}.append(nil)
	op := []byte{rapid.ByteRange(opClean, opKept).Draw(t, "code")}
	switch op[0] {
	case opClean:
		return slices.Concat(op, proof, report())
	case opInferred:
		op = appendSmall(op, some())
		fallthrough
	case opRecovered:
		reports := slices.Concat(report(), report())
		return appendLarge(appendSmall(append(op, proof...), some()), reports[:len(reports)-int(number%8/7)])
	case opJudged:
		return finding.Append(append(op, report()...))
	case opHold:
		return append(append(op, byte(number)), report()...)
	case opResolve:
		return finding.Append(le.AppendUint64(op, number))
	case opGiveUp:
		return le.AppendUint64(op, number)
	case opCleanHeld:
		return le.AppendUint64(append(op, proof...), number)
	}
	return appendLarge(op, some())
}

// The ring is so small that it wraps all the time, and both leaders and readers change.
func TestEntriesExpandToWhatWasCompacted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		frames := append(rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 255), 1, 4).Draw(t, "frames"), nil)
		small := vocabulary{frames: phrases{size: 4 * rapid.IntRange(64, 300).Draw(t, "size")}}
		v := small
		k := v.newCompactor()
		for range rapid.IntRange(1, 10).Draw(t, "entries") {
			entry := make([]byte, entryHeader)
			for range rapid.IntRange(1, 8).Draw(t, "operations") {
				entry = append(entry, drawOp(t, frames)...)
			}
			if got, ok := expanded(&v, k.compact(nil, entry)); !ok || !bytes.Equal(got, entry[entryHeader:]) {
				t.Fatalf("was %x\nis  %x", entry[entryHeader:], got)
			}
			switch rapid.IntRange(0, 3).Draw(t, "change") {
			case 0:
				k = v.newCompactor()
			case 1:
				image := cursor{data: v.appendImage(nil)}
				v = small
				v.readImage(&image)
			}
		}
	})
}

func TestHeadersComeBackFromMoreStationsAndChannelsThanAreRemembered(t *testing.T) {
	var w headerWriter
	var h headers
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 { // more than the turns
		var want []byte
		for range random.IntN(600) {
			r := &api.Report{Id: random.Uint64() >> random.IntN(64), Tmst: random.Uint32(), FrequencyHz: random.Uint32N(mostChannels + 20), Marks: random.Uint32N(3)}
			report := AppendReport(nil, r, random.Uint64N(2*mostStations), random.Int64())
			w.reports, want = append(w.reports, report), append(want, report...)
		}
		c := cursor{data: w.appendHeaders(nil)}
		if got := h.read(nil, &c); c.short || !bytes.Equal(got, want) || len(h.stations) > mostStations {
			t.Fatalf("at turn %d, with %d stations, the headers did not come back", h.turn, len(h.stations))
		}
	}
}

func TestAFurtherCopyIsLoggedWithoutItsFrame(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	r.elect()
	r.offer(r.heard(m, 1, 0))
	r.offer(r.heard(m, 1, 0))
	before := len(r.log)
	for range 100 {
		r.admit(r.heard(m, 1, 0))
	}
	r.commit()
	if size := len(slices.Concat(r.log[before:]...)); size > 100*17 || len(r.verdicts) != 103 {
		t.Errorf("100 copies took %d bytes of log, and there are %d verdicts", size, len(r.verdicts))
	}
}

func TestAnEntryThatFollowsALostOneIsRefused(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.admit(r.heard(m, 0, 0))
	r.leader.Flush(r.now)
	r.admit(r.heard(m, 0, 0))
	if err := applyAsFollower(r.state, r.leader.Flush(r.now)); !errors.Is(err, ErrMalformed) || len(r.verdicts) > 0 {
		t.Errorf("got %v, and %d verdicts", err, len(r.verdicts))
	}
}
