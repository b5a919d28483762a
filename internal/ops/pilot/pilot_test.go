package pilot

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/shardmap"
	"fernmoor.example/reweave/internal/lab/sim"
	"fernmoor.example/reweave/internal/lab/sim/damage"
	"fernmoor.example/reweave/internal/store/numbering"
)

var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// plainFrame is a frame of a 40-byte reading, which differs for each n.
func plainFrame(n uint64) []byte {
	data, dice := make([]byte, 56), rand.NewPCG(n, 1)
	for at := 0; at < len(data); at += 8 {
		binary.LittleEndian.PutUint64(data[at:], dice.Uint64())
	}
	data[0], data[4], data[5] = 0x80, 0x26, 0
	return data[:53]
}

// copyOf is a station's copy of frame n, with these bytes damaged, which no node has matched.
func copyOf(n, station uint64, at time.Duration, hit ...int) *api.Verdict {
	v := &api.Verdict{
		Station: station, TimeUnixMs: epoch.Add(at).UnixMilli(),
		Report: &api.Report{Frame: plainFrame(n), Crc: api.RadioCRC_RADIO_CRC_GOOD, DataRate: 9},
	}
	if len(hit) == 0 {
		v.Session = n + 1
		return v
	}
	v.Report.Crc, v.Reason = api.RadioCRC_RADIO_CRC_BAD, api.Reason_REASON_TOO_DAMAGED
	for _, i := range hit {
		v.Report.Frame[i] ^= 0xff
		if i >= 1 && i <= 4 {
			v.Reason = api.Reason_REASON_NOISE
		}
	}
	return v
}

func match(verdicts ...*api.Verdict) []*reading {
	m := newMatcher()
	for _, v := range verdicts {
		m.add(v)
	}
	return m.finish(new(prefixes))
}

func TestCopiesFindTheirReading(t *testing.T) {
	foreign, lean := copyOf(4, 1, 0, 20), copyOf(5, 1, 0)
	foreign.Report.Frame[4], lean.Report.Crc = 0x48, api.RadioCRC_RADIO_CRC_ABSENT
	allButHeader := make([]int, 44)
	for i := range allButHeader {
		allButHeader[i] = 9 + i
	}
	got := match(
		copyOf(1, 1, 0, 2, 3), copyOf(1, 2, 0), copyOf(1, 2, time.Second), copyOf(1, 3, 0, allButHeader...),
		copyOf(2, 1, time.Second, 30), copyOf(2, 2, time.Second, 1), copyOf(2, 1, 7*time.Second, 31),
		copyOf(3, 1, 0, 2), foreign, lean, &api.Verdict{},
	)
	if len(got) != 2 || !bytes.Equal(got[0].sent, plainFrame(1)) || got[1].delivered() {
		t.Fatalf("got %d readings, want frame 1 delivered and frame 2 lost", len(got))
	}
	for i, want := range [][]int{{3}, {2, 1}} {
		var copies []int
		for _, sent := range got[i].transmissions() {
			copies = append(copies, len(sent))
		}
		if !slices.Equal(copies, want) {
			t.Errorf("reading %d has transmissions of %v copies, want %v", i, copies, want)
		}
	}
}

func TestTooLittleSaysWhatIsMissing(t *testing.T) {
	for _, c := range []struct {
		clean, damaged, lost uint64
		want                 string
	}{
		{0, 0, 0, "no plain reading"},
		{500, 0, 0, "forward_crc_error"},
		{500, 0, 50, "add a gateway"},
		{500, 300, 5, "only 5 were heard but lost"},
	} {
		var verdicts []*api.Verdict
		for n := range c.clean {
			verdicts = append(verdicts, copyOf(n, 1, 0))
		}
		for n := range c.damaged {
			verdicts = append(verdicts, copyOf(n, 2, 0, 20))
		}
		for n := range c.lost {
			verdicts = append(verdicts, copyOf(c.clean+n, 2, 0, 20))
		}
		readings := match(verdicts...)
		s := &Sample{reception: &reception{readings: readings}, library: newLibrary(readings)}
		if err := s.enough(); !errors.Is(err, ErrTooLittle) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestOnlyAConfirmedReadingSavesItsRetry(t *testing.T) {
	for header, want := range map[byte]float64{0x80: 0.5, 0x40: 1} {
		r := match(copyOf(1, 1, 0, 20), copyOf(1, 1, 6*time.Second))[0]
		r.sent[0] = header
		s := &Sample{reception: &reception{readings: []*reading{r}}}
		p := &part{reading: r, kind: new(kind), sent: r.transmissions(), weight: 1, replayed: true}
		atOnce, byTheRetry := map[uint32]time.Duration{0: 0}, map[uint32]time.Duration{0: 6 * time.Second}
		savings := s.tallyOf(p, []map[uint32]time.Duration{atOnce, byTheRetry, atOnce, atOnce, atOnce, atOnce, atOnce}).figures(1, 0, 0).Savings
		if savings[0].Airtime.Value != want || savings[1].Airtime.Value != 1 {
			t.Errorf("header %#x: %+v", header, savings)
		}
	}
}

func TestFitKeepsTheDamage(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	flips := func(mask []byte) (n int) {
		for _, b := range mask {
			n += bits.OnesCount8(b)
		}
		return n
	}
	for range 20_000 {
		seen, size := plainOverhead+1+dice.IntN(100), plainOverhead+3+dice.IntN(100)
		s := scar{flip: make([]byte, seen), sf: uint8(7 + dice.IntN(6))}
		for range dice.IntN(6) {
			s.flip[dice.IntN(seen)] = byte(dice.UintN(256))
		}
		mask := s.fit(dice, size, dice.Float64())
		if len(mask) != size || !damage.Flips(mask) || size >= seen+2 && flips(mask) < flips(s.flip) {
			t.Fatalf("%x became %x, for %d bytes", s.flip, mask, size)
		}
		if mask := s.fit(dice, seen+2, dice.Float64()); !bytes.HasPrefix(mask, s.flip) {
			t.Fatalf("%x became %x, in a frame of its own length", s.flip, mask)
		}
	}
}

// Conformant's tag is in bytes 9 to 16, so a burst must be as likely there as anywhere.
func TestALongerFrameMovesABurstNoLaterThanItsMiddleDoes(t *testing.T) {
	dice, moved := rand.New(rand.NewPCG(1, 2)), 0
	s := scar{flip: make([]byte, 53), sf: 8}
	copy(s.flip[11:], bytes.Repeat([]byte{0xff}, 31))
	for place := range 100 {
		if s.fit(dice, 63, float64(place)/100)[11] == 0 {
			moved++
		}
	}
	if moved < 45 || moved > 55 {
		t.Errorf("a burst in the middle moved %d times in 100", moved)
	}
}

func TestDamageThatRecursGrowsWithTheFrame(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for every, grows := range map[int]bool{4: true, 30: false} {
		s := scar{flip: make([]byte, 53), sf: 8}
		for i := 1; i < 52; i += every {
			s.flip[i] = 0x11
		}
		if mask := s.fit(dice, 64, 0.5); bytes.Count(mask, []byte{0}) < 64-(53-bytes.Count(s.flip, []byte{0})) != grows {
			t.Errorf("%x became %x", s.flip, mask)
		}
	}
}

func TestGapsCountBetweenTheFirstReadingAndTheLast(t *testing.T) {
	s := &meters{bySession: map[uint64]*meter{}, below: math.MaxUint64, from: epoch, to: epoch.Add(24 * time.Hour)}
	for i, fcnt := range []uint32{1, 5, 6, 9, 8, 10, 5000, 5002} {
		at := epoch.Add(time.Duration(i-2) * time.Hour) // two are history only
		s.add(&api.Reading{Profile: api.Profile_PROFILE_PLAIN, Fcnt: fcnt, TimeUnixMs: at.UnixMilli()})
	}
	s.bySession[0].countGaps()
	if m := s.bySession[0]; m.missing != 2 {
		t.Errorf("%d are missing, want 7 and 5001", m.missing)
	}
	for session := range uint64(10 * mostMeters) {
		s.add(&api.Reading{Profile: api.Profile_PROFILE_PLAIN, Session: session})
	}
	if n := len(s.bySession); n > mostMeters || n < mostMeters/2 {
		t.Errorf("%d meters are kept", n)
	}
}

// aWeek is an audit feed with three copies of each reading. Every copy is damaged in
// one reading of ten in its first half, and in three of ten in its second.
func aWeek(shards int, reportsASecond float64) (feed[*api.Verdict], Options) {
	const week, oldest = 7 * 24 * time.Hour, 3000
	step := time.Duration(float64(time.Second) * float64(shards) / reportsASecond)
	end := uint64(week / step)
	verdict := func(shard int, offset uint64) *api.Verdict {
		turn := offset / 3
		var hit []int
		if turn%10 < 1+2*(2*offset/end) || offset%3 == 0 && turn%3 == 0 {
			hit = []int{10 + int(offset%40)}
		}
		v := copyOf(turn*uint64(shards)+uint64(shard), offset%3, time.Duration(offset)*step, hit...)
		v.Offset = offset
		return v
	}
	return feed[*api.Verdict]{shardmap.Even(shards), make([]numbering.Forks, shards), func(_ context.Context, o client.ReadOptions, handle func([]*api.Verdict, uint64, uint64) error) error {
		for next := max(o.Cursors[o.Shards[0]], oldest); ; {
			var batch []*api.Verdict
			for ; len(batch) < 32 && next < end; next++ {
				batch = append(batch, verdict(int(o.Shards[0]), next))
			}
			if err := handle(batch, next, end); err != nil {
				return err
			}
		}
	}}, Options{From: epoch, To: epoch.Add(week), Logf: func(string, ...any) {}}
}

func lostShare(rec *reception) float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(rec.readings), (*reading).delivered))) / float64(len(rec.readings))
}

func TestALongFeedIsSampledEvenly(t *testing.T) {
	f, o := aWeek(4, 300)
	o.Reports = 300_000
	rec, err := listen(t.Context(), f, o)
	if err != nil {
		t.Fatal(err)
	}
	if rec.whole || rec.windows != mostWindows || rec.reports > o.Reports*3/2 || math.Abs(lostShare(rec)-0.2) > 0.005 {
		t.Errorf("%d reports in %d windows, and %.3f lost; want 0.2", rec.reports, rec.windows, lostShare(rec))
	}
	o.From = epoch.Add(o.To.Sub(epoch) / 2)
	if rec, err := listen(t.Context(), f, o); err != nil || math.Abs(lostShare(rec)-0.3) > 0.005 {
		t.Errorf("the second half: %v, or not 0.3 lost", err)
	}
	o.Reports = 2000
	if _, err := listen(t.Context(), f, o); !errors.Is(err, ErrTooLittle) || !strings.Contains(err.Error(), "--reports") {
		t.Errorf("with too few reports for a window: %v", err)
	}
}

// BenchmarkLargestFleet samples a week of 27M meters' reports, without the network.
func BenchmarkLargestFleet(b *testing.B) {
	f, o := aWeek(48, 90_000)
	o.Reports = DefaultReports
	for b.Loop() {
		rec, err := listen(b.Context(), f, o)
		if err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(rec.reports), "reports")
		b.ReportMetric(float64(rec.windows), "windows")
		b.ReportMetric(lostShare(rec), "lost")
	}
}

func TestTextKeepsATypesNameOnItsLine(t *testing.T) {
	figures := newTally().figures(1, 0, 0)
	r := Report{Fleet: figures, Types: []TypeFigures{{"a\tb\n\x1b[2J", figures}}}
	var text strings.Builder
	if err := r.WriteText(&text); err != nil || !strings.Contains(text.String(), `a\tb\n\x1b[2J`) {
		t.Errorf("%v:\n%s", err, &text)
	}
}

func TestOffsetsThatWereJumpedOverAreNotReports(t *testing.T) {
	const oldest = 40
	for _, c := range []struct {
		forks numbering.Forks
		end   uint64
	}{
		{numbering.Forks{{At: 3000, Base: numbering.Base(1, 77)}}, 3000},
		{numbering.Forks{{At: 3000, Base: numbering.Base(1, 77)}}, 3500},
		{numbering.Forks{{At: 7, Base: numbering.Base(1, 77)}}, 3500},
		{numbering.Forks{{At: 41, Base: numbering.Base(1, 5)}, {At: 900, Base: numbering.Base(2, 9)}, {At: 900, Base: numbering.Base(3, 1)}}, 2000},
	} {
		f := feed[*api.Verdict]{shardmap.Even(1), make([]numbering.Forks, 1), func(_ context.Context, o client.ReadOptions, handle func([]*api.Verdict, uint64, uint64) error) error {
			at, known := c.forks.Position(o.Cursors[0])
			if !known {
				return errors.New("the cursor is of another history")
			}
			for at = max(at, oldest); ; at++ {
				var batch []*api.Verdict
				if at < c.end {
					batch = append(batch, copyOf(at, 1, time.Duration(at)*time.Second))
					batch[0].Offset = c.forks.Offset(at)
				}
				if err := handle(batch, c.forks.Offset(min(at+1, c.end)), c.forks.Offset(c.end)); err != nil {
					return err
				}
			}
		}}
		rec, err := listen(t.Context(), f, Options{To: epoch.Add(time.Hour), Reports: DefaultReports, Logf: t.Logf})
		if err != nil || !rec.whole || rec.reports != int(c.end-oldest) {
			t.Errorf("%v: got %+v, %v", c, rec, err)
		}
	}
}

func TestLostCopiesWeakerThanAnyKnownDamageWidenTheRange(t *testing.T) {
	for snr, wantWide := range map[int32]bool{0: false, -60: true} {
		var verdicts []*api.Verdict
		for n := range uint64(300) {
			lost := copyOf(1000+n, 2, 0, 20)
			lost.Report.SnrQuarterDb = snr
			verdicts = append(verdicts, copyOf(n, 1, 0), copyOf(n, 2, 0, 20), lost)
		}
		readings := match(verdicts...)
		sender := &meter{delivered: 1, recent: []uplink{{sim.Sent{Payload: make([]byte, 40)}, 2}}}
		s := &Sample{logf: t.Logf, reception: &reception{readings: readings}, library: newLibrary(readings), meters: &meters{list: []*meter{sender}}}
		r, err := s.Report(t.Context())
		var text strings.Builder
		if err != nil || r.WriteText(&text) != nil {
			t.Fatal(err)
		}
		got := r.Fleet.Savings[0].Recovered
		if got.High-got.Low > 0.9 != wantWide || strings.Contains(text.String(), "No copy with known damage is as weak") != wantWide {
			t.Errorf("at an SNR of %d dB, the report is\n%s", snr/4, &text)
		}
	}
}

func TestAFrameWithACleanCopyIsNotLostThoughNoSessionVerifiesIt(t *testing.T) {
	unverified := copyOf(2, 1, 0)
	unverified.Session, unverified.Reason = 0, api.Reason_REASON_BAD_TAG
	if got := match(copyOf(1, 1, 0), unverified, copyOf(2, 2, 0, 20)); len(got) != 1 || !got[0].delivered() {
		t.Errorf("got %d readings, want only the verified one", len(got))
	}
}

// feedOf is one shard's.
func feedOf[R record](records []R) feed[R] {
	return feed[R]{shardmap.Even(1), make([]numbering.Forks, 1), func(_ context.Context, o client.ReadOptions, handle func([]R, uint64, uint64) error) error {
		return handle(records[o.Cursors[0]:], uint64(len(records)), uint64(len(records)))
	}}
}

func TestABacklogChangesNoFigure(t *testing.T) {
	const older, live = 6000, 4000
	var verdicts []*api.Verdict
	var readings []*api.Reading
	// One backlog is from before the pilot's time, and one comes after its end.
	for _, run := range [][2]int{{0, 1000}, {-older, 0}, {1100, 2000}, {2030, live + 3000}, {1000, 1100}, {2000, 2030}} {
		for second := run[0]; second < run[1]; second++ {
			v := copyOf(uint64(older+second), 1, time.Duration(second)*time.Second)
			v.Offset, verdicts = uint64(len(verdicts)), append(verdicts, v)
			if second%100 != 50 {
				readings = append(readings, &api.Reading{Offset: uint64(len(readings)), Profile: api.Profile_PROFILE_PLAIN, Fcnt: uint32(older + second), TimeUnixMs: v.TimeUnixMs})
			}
		}
	}
	o := Options{From: epoch, To: epoch.Add(live * time.Second), Reports: DefaultReports, Logf: t.Logf}
	if rec, err := listen(t.Context(), feedOf(verdicts), o); err != nil || len(rec.readings) != live {
		t.Errorf("%d readings were heard, want %d: %v", len(rec.readings), live, err)
	}
	if s, err := sampleMeters(t.Context(), feedOf(readings), o); err != nil || s.list[0].missing != live/100 || s.list[0].delivered != live-live/100 {
		t.Errorf("%d were delivered and %d are missing, want a hundredth of %d missing: %v", s.list[0].delivered, s.list[0].missing, live, err)
	}
}
