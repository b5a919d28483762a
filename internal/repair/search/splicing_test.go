package search_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
)

var fleets = flag.Int("fleets", 0, "how many random fleets to splice in, beside the fixed ones")

// sendFull registers a full meter, and returns its frame for an uplink that lacks only its header and payload.
func (r *rig) sendFull(readingLen int, u frame.Uplink) []byte {
	return r.sendAny(frame.Full, hints.AddrBits|frame.DevAddr(r.Uint32N(1<<25)), readingLen, u)
}

// sendAny returns nil if the uplink would go as plain.
func (r *rig) sendAny(p frame.Profile, addr frame.DevAddr, readingLen int, u frame.Uplink) []byte {
	s := r.register(p, addr, readingLen)
	u.Header, u.Payload, u.SF = s.Usual, r.random(readingLen), int(r.sf)
	if data, sentAs, err := frame.FormatOf(readingLen).Encode(nil, s, u); err == nil && sentAs == p {
		return data
	}
	return nil
}

// The method that all others build on: each of two stations has lost a chunk that the other has.
func TestCopiesWhoseDamageLiesInDifferentChunksAreSpliced(t *testing.T) {
	// The second length is only registered. Most of these give frames of one size in two profiles.
	all := []frame.Lengths{{1, 2}, {2, 11}, {4, 13}, {8, 1}, {11, 4}, {24, 16}, {40, 32}, {40, 49}, {48, 40}, {40, 38}, {110, 101}}
	for seed := range uint64(*fleets) {
		random := rand.New(rand.NewPCG(seed, 1))
		n := 1 + random.IntN([]int{20, 60, frame.MaxReadingLen}[seed%3])
		all = append(all, frame.Lengths{n, min(max(n-22+random.IntN(45), 1), frame.MaxReadingLen)})
	}
	for seed, lengths := range all {
		t.Run(fmt.Sprint(lengths), func(t *testing.T) {
			run(t, func(t *testing.T, r *rig) {
				r.Rand = rand.New(rand.NewPCG(uint64(seed), 2))
				r.lengths.Store(&lengths)
				// Each size needs its tables, so a fleet has only one unusual uplink.
				unusual := frame.Uplink{FOpts: r.random(r.IntN(16)), ADRACKReq: true}
				for range 100 {
					r.spliceOne(t, hints.AddrBits, lengths[0], unusual)
				}
			})
		})
		if *fleets > 0 {
			forgetTables(lengths[0])
		}
	}
}

func (r *rig) spliceOne(t *testing.T, prefix frame.DevAddr, readingLen int, unusual frame.Uplink) {
	p, u := []frame.Profile{frame.Lean, frame.Spread, frame.Strong, frame.Full, frame.Full}[r.IntN(5)], frame.Uplink{}
	if p == frame.Full && r.IntN(2) == 0 {
		u = unusual
	}
	addr := prefix | frame.DevAddr(r.Uint32N(1<<25))
	if r.IntN(4) == 0 { // it begins as a LoRaWAN frame does
		addr = addr&^0xff | 0x40
	}
	r.locked(func() { r.gatherer = r.Uint32N(nodes) })
	r.sf = []uint32{0, 7, 8, 9, 10, 11, 12}[r.IntN(7)]
	sent := r.sendAny(p, addr, readingLen, u)
	if sent == nil {
		return
	}
	l, _ := r.lengths.Load().Identify(sent)
	lost := r.Perm(l.Chunks())[:2]
	var copies []*heldCopy
	for station, chunk := range lost {
		from, to := l.Chunk(chunk)
		copies = append(copies, r.hear(uint64(station), r.garble(sent, from, to)))
	}
	r.wait(3 * time.Second)
	r.locked(func() {
		if r.delivered[string(sent)].IsZero() || !slices.Equal(copies[0].verdict, sent) || !slices.Equal(copies[1].verdict, sent) {
			t.Errorf("%v of %d bytes at SF%d with %d of FOpts, less chunks %v: delivered %t, with the verdicts %x and %x",
				p, len(sent), r.sf, len(u.FOpts), lost, !r.delivered[string(sent)].IsZero(), copies[0].verdict, copies[1].verdict)
		}
	})
	time.Sleep(time.Minute) // for which unusual sizes keep their room
}

func TestFramesOfARangeThatTheSearchDoesNotKnowAreRepaired(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		for other := frame.DevAddr(1); other < 1<<frame.PrefixBits; other++ {
			prefix := hints.AddrBits ^ other<<(32-frame.PrefixBits)
			r.spliceOne(t, prefix, format.ReadingLen(), frame.Uplink{})
			sent := r.sendAny([]frame.Profile{frame.Lean, frame.Strong, frame.Full}[other%3], prefix|frame.DevAddr(r.Uint32N(1<<25)), format.ReadingLen(), frame.Uplink{})
			at := r.IntN(len(sent))
			lone := r.hear(1, r.garble(sent, at, at+1))
			r.wait(time.Second)
			r.recovered(t, sent, lone)
		}
	})
}

func forgetTables(readingLen int) {
	for size := readingLen + 15; size <= readingLen+15+frame.MaxTrailer; size++ {
		for _, p := range profiles {
			if l := frame.LayoutOf(p, size); l != nil {
				repair.Forget(l)
			}
		}
	}
	for sf := frame.MinSF; sf <= frame.MaxSF; sf++ {
		repair.Forget(frame.FormatOf(readingLen).Filled(sf))
	}
}

// With the equations of a usual frame, some of these have a likely solution that is wrong.
func TestExplicitFramesOfAUsualSizeAreSpliced(t *testing.T) {
	run(t, func(t *testing.T, r *rig) {
		r.lengths.Store(&frame.Lengths{37})
		r.sf = 10
		for range 200 {
			sent := r.sendFull(37, frame.Uplink{FOpts: []byte{2}})
			a, b := r.hear(1, r.garble(sent, 14, 28)), r.hear(2, r.garble(sent, 28, 42))
			r.wait(time.Second)
			r.recovered(t, sent, a, b)
		}
	})
}
