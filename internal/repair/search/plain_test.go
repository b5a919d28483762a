package search_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// sendPlain registers a meter, has its first frame delivered, and returns its second.
func (r *rig) sendPlain(fopts []byte, confirmed bool) []byte {
	s := r.register(frame.Plain, hints.AddrBits|frame.DevAddr(r.Uint32N(1<<25)), 0)
	s.Usual.Confirmed = confirmed
	var data []byte
	for fcnt := range uint32(2) {
		if data != nil {
			r.offer(9, &api.Report{Frame: data, Crc: api.RadioCRC_RADIO_CRC_GOOD})
		}
		data, _ = frame.AppendPHYPayload(nil, s, frame.Uplink{FCnt: fcnt, Header: s.Usual, FOpts: fopts, Payload: r.random(format.ReadingLen())})
	}
	return data
}

// hearPlain gives a station's copy, with a wrong bit in one byte.
func (r *rig) hearPlain(station uint64, data []byte, at int) *heldCopy {
	data = slices.Clone(data)
	data[at] ^= 1 << r.IntN(8)
	return r.offer(station, &api.Report{Frame: data, Crc: api.RadioCRC_RADIO_CRC_BAD})
}

func TestThreePlainCopiesWithAWrongBitEachAreRepaired(t *testing.T) {
	t.Parallel()
	run(t, func(t *testing.T, r *rig) {
		const frames = 1000
		var sent [][]byte
		for range frames {
			data := r.sendPlain([]byte{3, 7, 6, 200, 10}[:r.IntN(6)], false)
			for station, at := range r.Perm(len(data))[:3] {
				r.hearPlain(uint64(station), data, at)
			}
			sent = append(sent, data)
			r.wait(10 * time.Millisecond)
		}
		r.wait(4 * time.Second)
		lost := slices.DeleteFunc(sent, func(data []byte) bool { return !r.delivered[string(data)].IsZero() })
		if t.Logf("%d of %d are lost", len(lost), frames); len(lost) > frames/100 {
			t.Fail()
		}
	})
}

func TestAPlainCopyWithADamagedAddressMeetsItsSender(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		for range 30 { // so that each of the two is at the gatherer sometimes, and neither is
			data := r.sendPlain(nil, false)
			copies := []*heldCopy{r.hearPlain(1, data, 20), r.hearPlain(2, data, 1), r.hearPlain(3, data, 2)}
			r.wait(3 * time.Second)
			r.recovered(t, data, copies...)
		}
	})
}

func TestAPlainFrameIsOfferedAtOnceOnlyIfItIsCertainAndSavesARetry(t *testing.T) {
	for _, c := range []struct {
		confirmed bool
		copies    int
		early     bool
	}{{true, 3, true}, {true, 2, false}, {false, 3, false}} {
		run(t, func(t *testing.T, r *rig) {
			data, heard := r.sendPlain(nil, c.confirmed), time.Now()
			for station := range c.copies {
				r.hearPlain(uint64(station), data, 8+10*station)
			}
			r.wait(3 * time.Second)
			r.recovered(t, data)
			if waited := r.delivered[string(data)].Sub(heard); waited < 100*time.Millisecond != c.early {
				t.Errorf("%+v: it took %v", c, waited)
			}
		})
	}
}

func TestPlainFramesWithEqualFOptsAreSearchedApart(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		var sent [][]byte
		for range 40 {
			sent = append(sent, r.sendPlain([]byte{3, 7, 7, 3, 7, 3, 7, 3, 5, 7, 8, 2}, false))
		}
		for station := range 3 {
			for _, data := range sent {
				r.hearPlain(uint64(station), data, 25+10*station)
			}
		}
		r.wait(3 * time.Second)
		for _, data := range sent {
			r.recovered(t, data)
		}
	})
}

// A backlog brings a meter's frames together, and one wrong bit gives a copy the counter of the next.
func TestACopyWithTheNextFramesCounterSpoilsNeither(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		for n := range 60 {
			s := r.register(frame.Plain, hints.AddrBits|frame.DevAddr(r.Uint32N(1<<25)), 0)
			var sent [4][]byte
			for fcnt := range sent {
				sent[fcnt], _ = frame.AppendPHYPayload(nil, s, frame.Uplink{FCnt: uint32(fcnt), Header: s.Usual, Payload: r.random(format.ReadingLen())})
			}
			r.offer(9, &api.Report{Frame: sent[1], Crc: api.RadioCRC_RADIO_CRC_GOOD})
			var reports []*api.Report
			for i, copies := range [2]int{2 + n%2, 1 + n%3} {
				radio, _ := proto.Marshal(&api.Radio{Crc: new(uint32(frame.RadioCRC(sent[2+i])))})
				for range copies {
					data := slices.Clone(sent[2+i])
					data[6+7*len(reports)] ^= 1 // at first the counter
					reports = append(reports, &api.Report{Frame: data, Crc: api.RadioCRC_RADIO_CRC_BAD, Radio: radio})
				}
			}
			for _, station := range r.Perm(len(reports)) {
				r.offer(uint64(station), reports[station])
			}
			r.wait(6 * time.Second)
			r.recovered(t, sent[2])
			r.recovered(t, sent[3])
		}
	})
}

func TestPlainSearchesStopInAClassThatFindsNothing(t *testing.T) {
	t.Parallel()
	run(t, func(t *testing.T, r *rig) {
		// With no prediction and no CRC, nothing shows where a lone copy is wrong.
		const copies = 9000
		for i := range copies {
			if r.hearPlain(1, r.sendPlain(nil, false), 20); i%100 == 0 {
				r.wait(10 * time.Millisecond)
			}
		}
		r.wait(3 * time.Second)
		if y := r.yieldOf("plain"); y.skipped == 0 || y.found > 0 {
			t.Errorf("of %d lone copies: %+v", copies, y)
		}
		data := r.sendPlain(nil, false)
		copiesOfOne := []*heldCopy{r.hearPlain(1, data, 20), r.hearPlain(2, data, 30), r.hearPlain(3, data, 40)}
		r.wait(3 * time.Second)
		r.recovered(t, data, copiesOfOne...)
	})
}
