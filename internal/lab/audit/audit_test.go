package audit

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

const (
	gateway = 0xa1
	session = 0x5e55
)

// script writes a history by hand. Each transmission n has its own frame and
// payload, and each report the id that the test gives it.
type script struct {
	*Auditor
	now                    time.Time
	reader                 *Reader
	verdictReader          *VerdictReader
	offered                map[uint64]*api.Report
	readingsAt, verdictsAt uint64
}

func newScript(config Config) *script {
	a := New(config)
	return &script{Auditor: a, now: time.Now(), reader: a.Reader("r"), verdictReader: a.VerdictReader("v"), offered: map[uint64]*api.Report{}}
}

func transmission(n uint32) Transmission {
	return Transmission{
		DevEUI: 0x100 + uint64(n%1000), Session: session, FCnt: n,
		Payload: fmt.Appendf(nil, "reading %d", n), Frame: fmt.Appendf(nil, "frame %d", n),
	}
}

func (s *script) wait(d time.Duration) { s.now = s.now.Add(d) }

func (s *script) offer(id uint64, frame []byte, origin Origin) {
	s.offered[id] = &api.Report{Id: id, Frame: frame}
	s.Offered(s.now, gateway, s.offered[id], origin)
}

func (s *script) ackClean(id uint64, n uint32) {
	s.offer(id, transmission(n).Frame, s.Sent(transmission(n)))
	s.Acked(s.now, gateway, id)
}

func (s *script) ackDamaged(id uint64, n uint32) {
	s.offer(id, fmt.Appendf(nil, "fr?me %d", n), s.Sent(transmission(n)))
	s.Acked(s.now, gateway, id)
}

func (s *script) reading(n uint32, from uint64, recovered bool) *api.Reading {
	tx := transmission(n)
	r := &api.Reading{
		DevEui: tx.DevEUI, Session: session, Fcnt: n, Payload: tx.Payload, Recovered: recovered,
		Receptions: []*api.Reception{{Station: gateway, Report: s.offered[from]}},
	}
	if recovered {
		r.RebuiltFrame = tx.Frame
	}
	return r
}

func (s *script) deliver(r *api.Reading) *api.ReadingBatch {
	r.Offset = s.readingsAt
	s.readingsAt++
	batch := &api.ReadingBatch{Readings: []*api.Reading{r}, NextOffset: s.readingsAt}
	s.reader.Readings(s.now, batch)
	return batch
}

func (s *script) belongs(id uint64, n uint32, outcome api.Outcome) *api.Verdict {
	return &api.Verdict{Station: gateway, Report: s.offered[id], Outcome: outcome, DevEui: transmission(n).DevEUI, Session: session, Fcnt: n}
}

func (s *script) hopeless(id uint64) *api.Verdict {
	return &api.Verdict{Station: gateway, Report: s.offered[id], Outcome: api.Outcome_OUTCOME_UNRECOVERABLE, Reason: api.Reason_REASON_TOO_DAMAGED}
}

func (s *script) resolve(v *api.Verdict) {
	v.Offset = s.verdictsAt
	s.verdictsAt++
	s.verdictReader.Verdicts(s.now, &api.VerdictBatch{Verdicts: []*api.Verdict{v}, NextOffset: s.verdictsAt})
}

// serve takes a clean copy of n all the way, under report id n.
func (s *script) serve(n uint32) *api.ReadingBatch {
	s.ackClean(uint64(n), n)
	s.resolve(s.belongs(uint64(n), n, clean))
	return s.deliver(s.reading(n, uint64(n), false))
}

// repeatAfterJump serves 1 to 3, of which a survivor knows only 1 to be committed, and then delivers some again.
func repeatAfterJump(s *script, again ...uint32) {
	for n := range uint32(3) {
		s.serve(1 + n)
	}
	s.UncertainFrom(0, 1)
	s.LossAccepted()
	s.readingsAt = 1<<api.EraShift + 7
	for _, n := range again {
		s.deliver(s.reading(n, uint64(n), false))
	}
}

// recoverAs takes a damaged copy of 1 all the way, with its reading edited.
func (s *script) recoverAs(edit func(*api.Reading)) {
	s.ackDamaged(1, 1)
	r := s.reading(1, 1, true)
	edit(r)
	s.deliver(r)
	s.wait(Hold)
	s.resolve(s.hopeless(1))
}

const (
	clean     = api.Outcome_OUTCOME_CLEAN
	recovered = api.Outcome_OUTCOME_RECOVERED
)

func TestHistories(t *testing.T) {
	lateVerdict := func(s *script, after time.Duration) {
		s.ackDamaged(1, 1)
		s.wait(after)
		s.resolve(s.hopeless(1))
	}
	const dataUplink, joinRequest = "\x40addr\x00 and the rest", "\x00addr\x00 and the rest"
	atOnce := func(s *script, crc api.RadioCRC, damaged string) {
		s.offered[1] = &api.Report{Id: 1, Frame: []byte(damaged), Crc: crc}
		s.Offered(s.now, gateway, s.offered[1], s.Sent(transmission(1)))
		s.Acked(s.now, gateway, 1)
		s.resolve(s.hopeless(1))
	}
	reboot := func(s *script) Transmission {
		s.serve(1)
		again := transmission(1)
		again.Payload, again.Frame, again.Optional = []byte("other"), []byte("other frame"), true
		s.offer(2, again.Frame, s.Sent(again))
		s.Acked(s.now, gateway, 2)
		v := s.hopeless(2)
		v.Reason = api.Reason_REASON_COUNTER_RESET
		s.resolve(v)
		return again
	}
	for _, c := range []struct {
		name  string
		write func(*script)
		want  []Kind
	}{
		{"a clean reading", func(s *script) { s.serve(1) }, nil},
		{"a recovered reading", func(s *script) { s.recoverAs(func(*api.Reading) {}) }, nil},
		{"a resent report with two verdicts", func(s *script) {
			s.serve(1)
			s.ackClean(1, 1)
			s.resolve(s.belongs(1, 1, clean))
		}, nil},
		{"a verdict seen before the acknowledgement", func(s *script) {
			s.offer(1, []byte("noise"), Noise)
			s.resolve(s.hopeless(1))
			s.Acked(s.now, gateway, 1)
		}, nil},
		{"a refused clean copy", func(s *script) {
			s.offer(1, transmission(1).Frame, s.Sent(transmission(1)))
			s.Refused(gateway, 1)
		}, nil},
		{"a second reader, and one that rewinds", func(s *script) {
			batch := s.serve(1)
			s.Reader("second").Readings(s.now, batch)
			s.reader.Resume(0, 0)
			s.reader.Readings(s.now, batch)
		}, nil},
		{"a rebooted meter, turned away", func(s *script) { reboot(s) }, nil},
		{"a verdict at the deadline", func(s *script) { lateVerdict(s, Deadline) }, nil},
		{"a late verdict, excused", func(s *script) {
			s.Excuse(s.now.Add(time.Second), s.now.Add(20*time.Second))
			lateVerdict(s, 29*time.Second)
		}, nil},
		{"a subscription that passes what is in doubt", func(s *script) {
			first, _, third := s.serve(1), s.serve(2), s.serve(3)
			third.InDoubt = []*api.Span{{From: 0, To: 2}}
			s.Subscription("s").Readings(s.now, first)
			s.Subscription("s").Readings(s.now, third)
		}, nil},

		{"a wrong payload", func(s *script) { s.recoverAs(func(r *api.Reading) { r.Payload[0] ^= 1 }) }, []Kind{Wrong}},
		{"a wrong counter", func(s *script) { s.recoverAs(func(r *api.Reading) { r.Fcnt += 1 << 16 }) }, []Kind{Wrong}},
		{"a wrong meter", func(s *script) { s.recoverAs(func(r *api.Reading) { r.DevEui++ }) }, []Kind{Wrong}},
		{"a wrong session", func(s *script) { s.recoverAs(func(r *api.Reading) { r.Session++ }) }, []Kind{Wrong}},
		{"a wrong standard frame", func(s *script) {
			tx := transmission(1)
			tx.PHYPayload = []byte("standard")
			s.offer(1, tx.Frame, s.Sent(tx))
			s.Refused(gateway, 1)
			s.deliver(s.reading(1, 1, false))
		}, []Kind{Wrong}},
		{"a reading that no station heard", func(s *script) {
			s.Sent(transmission(1))
			s.deliver(s.reading(1, 1, true))
		}, []Kind{Wrong}},
		{"a reading at two offsets", func(s *script) {
			s.serve(1)
			s.deliver(s.reading(1, 1, false))
		}, []Kind{Duplicate}},
		{"a rebooted meter, delivered again", func(s *script) {
			again := reboot(s)
			r := s.reading(1, 2, false)
			r.Payload = again.Payload
			s.deliver(r)
		}, []Kind{Duplicate}},
		{"a reader given an offset twice", func(s *script) { s.reader.Readings(s.now, s.serve(1)) }, []Kind{Duplicate}},
		{"a subscription sent an offset twice", func(s *script) {
			batch := s.serve(1)
			s.Subscription("s").Readings(s.now, batch)
			s.Subscription("s").Readings(s.now, batch)
		}, []Kind{Duplicate}},
		{"a clean copy never delivered", func(s *script) {
			s.ackClean(1, 1)
			v := s.hopeless(1)
			v.Reason = api.Reason_REASON_BAD_TAG
			s.resolve(v)
		}, []Kind{CleanMissed}},
		{"an acknowledged report lost", func(s *script) { s.ackDamaged(1, 1) }, []Kind{AckedUnresolved}},
		{"a late verdict", func(s *script) { lateVerdict(s, Deadline+time.Millisecond) }, []Kind{ResolvedLate}},
		{"a verdict late after the excuse", func(s *script) {
			s.Excuse(s.now.Add(-time.Second), s.now.Add(20*time.Second))
			lateVerdict(s, 31*time.Second)
		}, []Kind{ResolvedLate}},
		{"a verdict late before the excuse", func(s *script) {
			s.Excuse(s.now.Add(11*time.Second), s.now.Add(20*time.Second))
			lateVerdict(s, 15*time.Second)
		}, []Kind{ResolvedLate}},
		{"a verdict late around a short excuse", func(s *script) {
			s.Excuse(s.now.Add(9*time.Second), s.now.Add(10*time.Second))
			lateVerdict(s, 12*time.Second)
		}, []Kind{ResolvedLate}},
		{"a late reading", func(s *script) {
			s.ackClean(1, 1)
			s.resolve(s.belongs(1, 1, clean))
			s.wait(Deadline + time.Second)
			s.deliver(s.reading(1, 1, false))
		}, []Kind{DeliveredLate}},
		{"a report never answered", func(s *script) { s.offer(1, []byte("noise"), Noise) }, []Kind{Unanswered}},
		{"an acknowledgement of nothing", func(s *script) { s.Acked(s.now, gateway, 9) }, []Kind{AnswerUnoffered}},
		{"a refusal of nothing", func(s *script) { s.Refused(gateway, 9) }, []Kind{AnswerUnoffered}},
		{"a verdict on nothing", func(s *script) { s.resolve(s.hopeless(9)) }, []Kind{AnswerUnoffered}},
		{"giving up early", func(s *script) { lateVerdict(s, Hold-time.Millisecond) }, []Kind{GaveUpEarly}},
		{"giving up early on an uplink with a good CRC", func(s *script) { atOnce(s, api.RadioCRC_RADIO_CRC_GOOD, dataUplink) }, []Kind{GaveUpEarly}},
		{"giving up early on a bad CRC", func(s *script) { atOnce(s, api.RadioCRC_RADIO_CRC_BAD, joinRequest) }, []Kind{GaveUpEarly}},
		{"giving up at once on a good CRC that is no uplink", func(s *script) { atOnce(s, api.RadioCRC_RADIO_CRC_GOOD, joinRequest) }, nil},
		{"a skipped reading offset", func(s *script) {
			s.serve(1)
			s.readingsAt++
			s.serve(2)
		}, []Kind{OffsetSkipped}},
		{"a reader's jump with no loss accepted", func(s *script) {
			s.serve(1)
			s.readingsAt = 1 << api.EraShift
			s.serve(2)
		}, []Kind{OffsetSkipped}},
		{"a subscription's jump with no loss accepted", func(s *script) {
			s.Subscription("s").Readings(s.now, s.serve(1))
			s.Subscription("s").Readings(s.now, &api.ReadingBatch{NextOffset: 1 << api.EraShift})
		}, []Kind{OffsetSkipped}},
		{"a jump after an accepted loss", func(s *script) {
			s.Subscription("s").Readings(s.now, s.serve(1))
			s.LossAccepted()
			s.readingsAt = 1<<api.EraShift + 7
			s.Subscription("s").Readings(s.now, s.serve(2))
		}, nil},
		{"a survivor's last readings after the jump", func(s *script) { repeatAfterJump(s, 2, 3) }, nil},
		{"a reading that it knew to be committed", func(s *script) { repeatAfterJump(s, 1) }, []Kind{Duplicate}},
		{"its last reading at another place", func(s *script) { repeatAfterJump(s, 3) }, []Kind{Duplicate}},
		{"its last reading a third time", func(s *script) { repeatAfterJump(s, 2, 3, 3) }, []Kind{Duplicate}},
		{"a skipped offset in a later era", func(s *script) {
			s.LossAccepted()
			s.readingsAt = 1 << api.EraShift
			s.serve(1)
			s.readingsAt++
			s.serve(2)
		}, []Kind{OffsetSkipped}},
		{"a skipped verdict offset", func(s *script) {
			s.verdictReader.Resume(0, 0)
			s.verdictsAt++
			s.serve(1)
		}, []Kind{OffsetSkipped}},
		{"a cursor moved on by an empty batch", func(s *script) {
			s.serve(1)
			s.reader.Readings(s.now, &api.ReadingBatch{NextOffset: 5})
		}, []Kind{OffsetSkipped}},
		{"a subscription that passes a reading", func(s *script) {
			first, _, third := s.serve(1), s.serve(2), s.serve(3)
			s.Subscription("s").Readings(s.now, first)
			s.Subscription("s").Readings(s.now, third)
		}, []Kind{OffsetSkipped}},
		{"a short replay", func(s *script) {
			batch := s.serve(1)
			batch.Replay = true
			s.Replayed(s.now, &api.Span{To: 2}, []*api.ReadingBatch{batch})
		}, []Kind{OffsetSkipped}},
		{"a cursor moved back", func(s *script) {
			s.serve(1)
			s.reader.Readings(s.now, &api.ReadingBatch{})
		}, []Kind{OffsetRepeated}},
		{"a verdict given twice", func(s *script) {
			s.serve(1)
			s.verdictsAt--
			s.resolve(s.belongs(1, 1, clean))
		}, []Kind{OffsetRepeated}},
		// Two offsets change in each of these, lest a 16-bit fingerprint collide.
		{"replicas that disagree on readings", func(s *script) {
			s.serve(1)
			s.serve(2)
			s.reader, s.readingsAt = s.Reader("second"), 0
			s.serve(3)
			s.serve(4)
		}, []Kind{OffsetChanged}},
		{"replicas that disagree on verdicts", func(s *script) {
			s.serve(1)
			s.serve(2)
			s.verdictReader, s.verdictsAt = s.VerdictReader("second"), 0
			s.serve(3)
			s.serve(4)
		}, []Kind{OffsetChanged}},
		{"a verdict for another meter", func(s *script) {
			s.serve(2)
			s.ackDamaged(1, 1)
			s.resolve(s.belongs(1, 2, recovered))
		}, []Kind{VerdictWrongMeter}},
		{"noise given to a meter", func(s *script) {
			s.serve(2)
			s.offer(1, []byte("noise"), Noise)
			s.Acked(s.now, gateway, 1)
			s.resolve(s.belongs(1, 2, recovered))
		}, []Kind{VerdictWrongMeter}},
		{"a verdict whose reading never came", func(s *script) {
			s.ackDamaged(1, 1)
			s.resolve(s.belongs(1, 1, recovered))
		}, []Kind{VerdictWithoutReading}},
		{"stored frames that changed", func(s *script) {
			for id := range uint64(2) {
				s.offer(id, []byte{byte(id)}, Noise)
				s.Acked(s.now, gateway, id)
				s.offered[id].Frame[0] ^= 0x80
				s.resolve(s.hopeless(id))
			}
		}, []Kind{FrameChanged}},
		{"a wrong rebuilt frame", func(s *script) { s.recoverAs(func(r *api.Reading) { r.RebuiltFrame[0] ^= 1 }) }, []Kind{FrameChanged}},
		{"a rebuilt reading called clean", func(s *script) { s.recoverAs(func(r *api.Reading) { r.Recovered = false }) }, []Kind{Mislabelled}},
		{"a damaged report called clean", func(s *script) {
			s.serve(1)
			s.ackDamaged(2, 1)
			s.resolve(s.belongs(2, 1, clean))
		}, []Kind{Mislabelled}},
		{"an unlabelled replay", func(s *script) {
			s.Replayed(s.now, &api.Span{To: 1}, []*api.ReadingBatch{s.serve(1)})
		}, []Kind{Mislabelled}},
		{"one id for two reports", func(s *script) {
			s.serve(1)
			s.offer(1, []byte("noise"), Noise)
		}, []Kind{HistoryInvalid}},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newScript(Config{})
			c.write(s)
			result := s.Finish()
			var got []Kind
			for _, v := range result.Violations {
				got = append(got, v.Kind)
			}
			if !slices.Equal(got, c.want) || (result.Err() == nil) != (c.want == nil) {
				t.Errorf("got %v, want %v", result.Err(), c.want)
			}
		})
	}
}

func TestCountsAndWaits(t *testing.T) {
	s := newScript(Config{})
	start := s.now
	s.serve(1)
	s.ackDamaged(2, 2) // recovered in time, by its second copy
	s.ackDamaged(3, 3) // recovered late
	s.ackDamaged(4, 4) // lost
	s.wait(2 * time.Second)
	s.offer(5, []byte("fra?e 2"), s.Sent(transmission(2)))
	s.Refused(gateway, 5)
	s.Refused(gateway, 5)
	if got, want := s.Pending(), (Pending{Unacked: 1, Unresolved: 3}); got != want {
		t.Errorf("pending %+v, want %+v", got, want)
	}
	s.wait(700 * time.Millisecond)
	s.Acked(s.now, gateway, 5)
	s.resolve(s.belongs(2, 2, recovered))
	s.resolve(s.belongs(5, 2, recovered))
	if got := s.Pending().Readings; got != 1 {
		t.Errorf("%d readings pending, want 1", got)
	}
	s.deliver(s.reading(2, 5, true))
	s.wait(2 * time.Second)
	s.resolve(s.hopeless(3))
	s.resolve(s.hopeless(4))
	s.wait(6 * time.Second)
	s.ackDamaged(6, 3)
	s.deliver(s.reading(3, 6, true))
	s.resolve(s.belongs(6, 3, recovered))
	if p := s.Pending(); !p.None() {
		t.Errorf("still pending: %+v", p)
	}
	if early, during := s.WorstAck(start, start.Add(time.Second)), s.WorstAck(start, s.now); early != 0 || during != 700*time.Millisecond {
		t.Errorf("worst acknowledgements %v and %v, want 0 and 700ms", early, during)
	}
	if first, second := s.Interval(), s.Interval(); first.AckMaxMs != 700 || second != (Interval{}) {
		t.Errorf("intervals %+v and %+v", first, second)
	}

	r := s.Finish()
	got := []int64{r.Readings, r.NoCleanCopy, r.Recovered, r.RecoveredLate, r.Delivered, r.Reports, r.Acked, r.Refused, r.Refusals}
	if want := []int64{4, 3, 1, 1, 3, 6, 6, 1, 2}; !slices.Equal(got, want) || r.Err() != nil {
		t.Errorf("counts %v, want %v; %v", got, want, r.Err())
	}
	if r.AckP99Ms != 700 || r.ResolveMaxMs != 4700 || r.DeliverMaxMs != 700 {
		t.Errorf("waits: %+v", r)
	}
}

func TestShareOfMeters(t *testing.T) {
	s := newScript(Config{Audited: func(devEUI uint64) bool { return devEUI%2 == 1 }})
	s.serve(1)
	s.offered[2] = &api.Report{Id: 2}
	s.deliver(s.reading(2, 2, false))
	s.resolve(s.belongs(2, 2, clean))
	s.resolve(s.hopeless(2))
	if err := s.Progress().Err(); err != nil {
		t.Fatalf("another share's records: %v", err)
	}
	s.deliver(s.reading(3, 2, false))
	s.resolve(s.belongs(2, 1, recovered))
	if r := s.Finish(); r.Wrong != 1 || r.Count(AnswerUnoffered) != 1 {
		t.Errorf("this share's records: %v", r.Err())
	}
}

// playHonestly records n transmissions on one shard, 1 ms apart, each heard by
// three of the shard's own stations.
func playHonestly(a *Auditor, shard uint32, n uint64) {
	readings, verdicts, now := a.Reader("r"), a.VerdictReader("v"), time.Now()
	bytes := make([]byte, 55)
	report := &api.Report{Frame: bytes}
	reception := &api.Reception{Report: report}
	reading := &api.Reading{Session: session, Payload: bytes[:40], Receptions: []*api.Reception{reception}}
	verdict := &api.Verdict{Report: report, Outcome: clean, Session: session}
	for i := range n {
		now = now.Add(time.Millisecond)
		devEUI, fcnt := uint64(shard)<<32|i%5000, uint32(i/5000)
		binary.BigEndian.PutUint64(bytes, i)
		origin := a.Sent(Transmission{DevEUI: devEUI, Session: session, FCnt: fcnt, Payload: bytes[:40], Frame: bytes})
		for c := range uint64(3) {
			eui := uint64(shard)<<32 | (3*i+c)%30
			report.Id = (3*i + c) / 30
			a.Offered(now, eui, report, origin)
			a.Acked(now, eui, report.Id)
			verdict.Offset, verdict.Station, verdict.DevEui, verdict.Fcnt = 3*i+c, eui, devEUI, fcnt
			verdicts.Verdicts(now, &api.VerdictBatch{Shard: shard, Verdicts: []*api.Verdict{verdict}, NextOffset: verdict.Offset + 1})
			reception.Station = eui
		}
		reading.Offset, reading.DevEui, reading.Fcnt = i, devEUI, fcnt
		readings.Readings(now, &api.ReadingBatch{Shard: shard, Readings: []*api.Reading{reading}, NextOffset: i + 1})
	}
}

// The run is long enough for index keys to collide and for timings to retire.
func TestLongConcurrentHistory(t *testing.T) {
	const shards, each = 3, 80_000
	a := New(Config{})
	var wg sync.WaitGroup
	for shard := range uint32(shards) {
		wg.Go(func() { playHonestly(a, shard, each) })
	}
	wg.Wait()
	// A verdict on a long-settled report is still checked.
	a.VerdictReader("late").Verdicts(time.Now(), &api.VerdictBatch{Shard: shards, NextOffset: 1, Verdicts: []*api.Verdict{
		{Report: &api.Report{Frame: make([]byte, 55)}, Outcome: clean, DevEui: 1, Session: session},
	}})
	r := a.Finish()
	if r.Delivered != shards*each || r.Acked != 3*shards*each || len(r.Violations) != 1 || r.Count(VerdictWrongMeter) != 1 {
		t.Errorf("%+v", r)
	}
}

// BenchmarkTransmission costs one transmission with three reports, end to end.
func BenchmarkTransmission(b *testing.B) {
	a := New(Config{})
	playHonestly(a, 0, uint64(b.N))
	b.StopTimer()
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	b.ReportMetric(float64(m.HeapAlloc)/float64(b.N), "kept-B/op")
	if err := a.Finish().Err(); err != nil {
		b.Fatal(err)
	}
}
