package counters

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// world is some rows that share one address and network key, with a neighbour in row 0 that competes for gaps.
type world struct {
	*Sets
	clock time.Duration
}

func newWorld(limits Limits) *world {
	rows := table.New(record.SessionBytes, table.First4Bytes)
	w := &world{Sets: New(rows, func() uint64 { return uint64(rows.Used()) })}
	w.SetLimits(limits)
	return w
}

func (w *world) add(next uint32) table.Row {
	fresh := make([]byte, record.SessionBytes)
	le.PutUint64(fresh[record.SessionIDAt:], uint64(1+w.rows.Rows()))
	le.PutUint32(fresh, uint32(1+w.rows.Rows()))
	r := w.rows.Add(fresh)
	w.Begin(r, next)
	return r
}

func phyOf(salt byte) []byte { return bytes.Repeat([]byte{salt}, 20) }

func (w *world) take(r table.Row, fcnt uint32) bool {
	return w.Take(r, &Frame{FCnt: fcnt, PHY: phyOf(0)}, w.clock).First()
}

// restart goes through an image.
func (w *world) restart(t rapid.TB) {
	var stored bytes.Buffer
	head := codec.Cursor{Data: w.AppendHead(w.AppendOpenToKept(codec.AppendFields(nil, w.Fields()...)))}
	err := append(w.Tables(), w.rows).Write(&stored)
	w.Sets = newWorld(w.limits).Sets
	head.Words(w.Fields()...)
	w.ReadOpenToKept(&head)
	w.ReadHead(&head)
	if err := errors.Join(err, head.Err(), append(w.Tables(), w.rows).Read(&stored)); err != nil {
		t.Fatal(err)
	}
}

// model is the naive set: the delivered counters, and two floors.
type model struct {
	delivered map[uint32]bool
	// Unused counters are closed below closedBelow, open to kept frames from there to openFrom, and open above.
	closedBelow, openFrom uint32
	// onlyHandedOver holds until anything but a handover or a kept frame closes a counter.
	onlyHandedOver bool
}

// span returns the lowest delivered counter and the one after the highest.
func (m *model) span() (from, to uint32) {
	from = math.MaxUint32
	for fcnt, delivered := range m.delivered {
		if delivered {
			from, to = min(from, fcnt), max(to, fcnt+1)
		}
	}
	return from, to
}

// closeBelow leaves those counters open to kept frames, if any wait.
func (m *model) closeBelow(next uint32, kept bool) {
	if m.closedBelow, m.openFrom = next, next; kept {
		m.closedBelow = 0
	}
}

func (m *model) state(fcnt uint32) State {
	switch {
	case m.delivered[fcnt]:
		return Delivered
	case fcnt >= m.openFrom:
		return Open
	case fcnt >= m.closedBelow:
		return OpenToKept
	}
	return Forgotten
}

// With room for all gaps, a counter may be taken just if the model says so, whichever row the address and
// key have by now. With less room it may be closed sooner, but only a corrected handover opens one, and no reading is made up.
func TestASetIsAMapOfItsCounters(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var limits Limits
		if rapid.Bool().Draw(t, "cramped") {
			limits = Limits{UsualGaps: 2, MostGaps: 4, GapsOfOneSession: 3, Digests: 4, LatestDigests: 2}
		}
		floor := rapid.SampledFrom([]uint32{0, 77, 1000, 1 << 31, math.MaxUint32 - 3000}).Draw(t, "floor")
		w, m := newWorld(limits), model{delivered: map[uint32]bool{}, closedBelow: floor, openFrom: floor}
		neighbour := w.add(0)
		rows := []table.Row{w.add(floor)}
		r, near, seen := rows[0], []uint32{floor}, map[uint32]State{}
		NoteHandover(w.Sets, r)
		m.onlyHandedOver = floor > record.WindowBits
		if rapid.Bool().Draw(t, "frames were kept") {
			w.OpenToKept(r, 10, time.Hour)
			m.closedBelow = 0
		}
		aCounter := func(t *rapid.T) uint32 {
			reach := rapid.SampledFrom([]int64{3, 130, 1000, 1 << 20}).Draw(t, "reach")
			fcnt := uint32(min(max(0, int64(rapid.SampledFrom(near).Draw(t, "near"))+rapid.Int64Range(-reach, reach).Draw(t, "by")), math.MaxUint32))
			near = append(near, fcnt)
			return fcnt
		}
		take := func(t *rapid.T) {
			f := Frame{FCnt: aCounter(t), PHY: phyOf(0), Kept: rapid.Bool().Draw(t, "kept"), Offset: 7}
			for range rapid.SampledFrom([]int{1, 2, 140}).Draw(t, "in a row") {
				state := w.State(r, f.FCnt)
				receipt := w.Take(r, &f, w.clock)
				if want := state == Open || state == OpenToKept && f.Kept; receipt.First() != want || want && m.delivered[f.FCnt] {
					t.Fatalf("counter %d, in state %d, gave %+v", f.FCnt, state, receipt)
				}
				m.delivered[f.FCnt] = m.delivered[f.FCnt] || receipt.First()
				m.onlyHandedOver = m.onlyHandedOver && state != Open
				if receipt.IsFor(7) && !m.delivered[f.FCnt] || receipt.IsFor(8) {
					t.Fatalf("counter %d has a receipt and no reading", f.FCnt)
				}
				f.FCnt = min(f.FCnt, math.MaxUint32-1) + 1
			}
		}
		// reopened follows an attempt to open the counters from next on, which must lie over margin below the open ones.
		reopened := func(t *rapid.T, did bool, next, margin uint32) {
			_, aboveReadings := m.span()
			next = max(next, aboveReadings)
			if want := m.onlyHandedOver && m.openFrom-min(m.openFrom, next) > margin; did != want && (!m.onlyHandedOver || want || w.Forgotten() == 0) {
				t.Fatalf("opening from %d gave %v, and the counters are closed below %d", next, did, m.openFrom)
			}
			if did {
				m.closeBelow(next, m.closedBelow < m.openFrom)
				m.onlyHandedOver = next > record.WindowBits
				clear(seen)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"take": take, "take more": take,
			"reopen": func(t *rapid.T) {
				next := aCounter(t)
				did := HandOverAgain(w.Sets, r, next, w.clock)
				reopened(t, did, next, record.WindowBits)
				if _, aboveReadings := m.span(); IsClosedFarAbove(&w.View, r, next) {
					if did && aboveReadings <= next || next >= m.openFrom && w.Forgotten() == 0 && !m.delivered[next+record.WindowBits] {
						t.Fatalf("the counters from %d on are said to stay closed, and are open from %d", next, m.openFrom)
					}
				} else if isFarBelow(next, m.openFrom) && !m.delivered[next+record.WindowBits] {
					t.Fatalf("the counters from %d to %d stay closed, and that is not said", next, m.openFrom)
				}
			},
			"a store's reading": func(t *rapid.T) {
				fcnt := aCounter(t)
				forgotten := w.State(r, fcnt) == Forgotten
				if rapid.Bool().Draw(t, "during the restore") {
					if did := ReopenTo(w.Sets, r, fcnt, w.clock); did || forgotten {
						reopened(t, did, fcnt, 0)
					}
				}
				if state := w.State(r, fcnt); rapid.Bool().Draw(t, "every consumer has it") {
					w.Close(r, fcnt, w.clock)
					m.delivered[fcnt] = m.delivered[fcnt] || state <= OpenToKept
					m.onlyHandedOver = m.onlyHandedOver && m.closedBelow <= fcnt && fcnt < m.openFrom
				}
			},
			"repeated handover": func(t *rapid.T) {
				next, listed, kept := aCounter(t), aCounter(t), rapid.SampledFrom([]time.Duration{0, time.Hour}).Draw(t, "kept until")
				closes, at := w.State(r, 0) == Open, w.at(r).Next()
				HandOverBelow(w.Sets, r, next, func(fcnt uint32) bool { return fcnt == listed }, 10, kept, w.clock)
				firstReading, _ := m.span()
				if next = min(next, firstReading, at); listed < next && !isFarBelow(listed, next) {
					next = listed
				}
				if closes {
					m.closeBelow(next, kept > 0)
				}
			},
			"import": func(t *rapid.T) { w.Raise(r, aCounter(t), w.clock) },
			"correction": func(t *rapid.T) {
				Lower(w.Sets, r, aCounter(t), w.clock)
			},
			"neighbour": func(t *rapid.T) { w.take(neighbour, aCounter(t)) },
			"restart":   func(t *rapid.T) { w.restart(t) },
			"another EUI": func(t *rapid.T) {
				if rapid.Bool().Draw(t, "new") {
					rows = append(rows, w.add(0))
				}
				r = rapid.SampledFrom(rows).Draw(t, "row")
				for _, other := range rows {
					if other != r {
						w.Join(r, other, 10, w.clock)
						m.onlyHandedOver = false
					}
				}
			},
			"tombstone": func(t *rapid.T) {
				next := max(m.openFrom, aCounter(t))
				w.CloseBelow(r, next, false, w.clock)
				m.closeBelow(next, false)
				m.onlyHandedOver = false
			},
			"frames expire": func(*rapid.T) {
				w.CloseToKeptAt(time.Hour)
				_, aboveReadings := m.span()
				m.closedBelow, m.onlyHandedOver = m.openFrom, m.onlyHandedOver && aboveReadings == 0
			},
			"a day": func(*rapid.T) { w.clock += 24 * time.Hour },
			"": func(t *rapid.T) {
				if err := w.Check(); err != nil {
					t.Fatal(err)
				}
				for _, centre := range near {
					for _, fcnt := range []uint32{centre - 740, centre - 129, centre - 1, centre, centre + 1, centre + 140} {
						got, want := w.State(r, fcnt), m.state(fcnt)
						if got != want && (got != Forgotten || want != Delivered && w.Forgotten() == 0) {
							t.Fatalf("counter %d is in state %d, want %d", fcnt, got, want)
						}
						if before, ok := seen[fcnt]; ok && got < before && got != Delivered {
							t.Fatalf("counter %d went from state %d to %d", fcnt, before, got)
						}
						seen[fcnt] = got
					}
				}
				for _, fcnt := range w.Matching(r, 5, 256, 50, true) {
					if fcnt%256 != 5 || w.State(r, fcnt) > OpenToKept {
						t.Fatalf("counter %d is said to be open, and to end in 5", fcnt)
					}
				}
			},
		})
	})
}

func TestCountersStayOpenToKeptFramesUntilNoneWaits(t *testing.T) {
	const next, before = 30, 100
	for name, c := range map[string]struct {
		taken []uint32
		end   uint64
		want  [4]State // of counters 5, 27, 28 and 29
	}{
		"a look that began too early": {nil, before - 1, [4]State{OpenToKept, OpenToKept, OpenToKept, OpenToKept}},
		"no frame was kept":           {nil, before, [4]State{Forgotten, Forgotten, Forgotten, Forgotten}},
		"the last ones were":          {[]uint32{29, 28}, before, [4]State{Forgotten, Forgotten, Delivered, Delivered}},
		"they left a hole":            {[]uint32{27, 29}, before, [4]State{OpenToKept, Delivered, OpenToKept, Delivered}},
	} {
		w := newWorld(Limits{})
		r := w.add(next)
		w.OpenToKept(r, before, time.Hour)
		for _, fcnt := range c.taken {
			w.Take(r, &Frame{FCnt: fcnt, PHY: phyOf(0), Kept: true}, 0)
		}
		w.CloseToKeptAt(time.Hour - 1)
		w.NoneKeptBefore(r, c.end)
		if got := [4]State{w.State(r, 5), w.State(r, 27), w.State(r, 28), w.State(r, 29)}; got != c.want {
			t.Errorf("%s: the states are %v, want %v", name, got, c.want)
		}
	}
}

func TestOrdinaryLossCannotCrowdOutAnOutage(t *testing.T) {
	t.Parallel()
	const meters = 12_000
	w, rng := newWorld(Limits{}), rand.New(rand.NewPCG(1, 2))
	for range meters {
		w.add(0)
	}
	w.take(0, 288)
	for fcnt := range uint32(800) {
		w.clock += 5 * time.Minute
		for r := table.Row(1); r < meters; r++ {
			if rng.IntN(100) >= 2 {
				w.take(r, fcnt)
			}
		}
	}
	if usual, _ := w.gapLimits(w.clock); w.gaps.Rows() > usual+usual/10 {
		t.Errorf("the table has %d rows, for a usual limit of %d", w.gaps.Rows(), usual)
	}
	for fcnt := range uint32(288) {
		if !w.take(0, fcnt) {
			t.Fatalf("counter %d of the outage is closed", fcnt)
		}
	}
}

func TestGapsAreBoundedWhateverMetersSend(t *testing.T) {
	for _, meters := range []int{1, 300} {
		w := newWorld(Limits{})
		for range meters {
			w.add(0)
		}
		for jump := range uint32(300) {
			for r := range table.Row(meters) {
				w.take(r, 1000*jump)
			}
		}
		if _, most := w.gapLimits(w.clock); w.gaps.Rows() > min(most, meters*gapsOfOneSession)+2 {
			t.Errorf("%d meters have %d gaps", meters, w.gaps.Rows())
		}
		for jump := range uint32(300) {
			if w.take(0, 1000*jump) {
				t.Fatalf("counter %d was opened again", 1000*jump)
			}
		}
	}
}

func TestAWholeFleetsBacklogFromTwoStationsIsDelivered(t *testing.T) {
	const meters, frames = 30_000, 3 * 96
	w := newWorld(Limits{})
	for range meters {
		w.add(50)
	}
	for r := range table.Row(meters) {
		w.take(r, 50+frames)
	}
	for station := range uint32(2) {
		for fcnt := 50 + 8*station; fcnt < 50+frames; fcnt += 16 {
			for r := range table.Row(meters) {
				if !w.take(r, fcnt) {
					t.Fatalf("counter %d of row %d is closed", fcnt, r)
				}
			}
		}
	}
}

func TestACounterIsTooOldOnlyIfItMayHaveNoReading(t *testing.T) {
	const first = 1000
	w := newWorld(Limits{})
	r := w.add(first)
	reason := func(fcnt uint32) api.Reason { return w.WhyNot(r, &Frame{FCnt: fcnt, PHY: phyOf(9)}) }
	w.take(r, first+300)
	for fcnt := uint32(first); fcnt < first+2000; fcnt++ {
		w.take(r, fcnt)
	}
	if below, used := reason(first-1), reason(first); below != api.Reason_REASON_COUNTER_TOO_OLD || used != api.Reason_REASON_COUNTER_USED {
		t.Errorf("the counter before the first is %v, and the first %v", below, used)
	}
	for jump := range uint32(2 * gapsOfOneSession) { // more gaps than a session may have
		w.take(r, first+2000+200*jump)
	}
	for fcnt := uint32(first + 2000); fcnt < first+2000+400*gapsOfOneSession; fcnt++ {
		if fcnt%200 != 0 && w.State(r, fcnt) != Open && reason(fcnt) != api.Reason_REASON_COUNTER_TOO_OLD {
			t.Fatalf("counter %d has no reading, and is %v", fcnt, reason(fcnt))
		}
	}
}
