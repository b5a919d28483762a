package intake

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestAGuessedTimeIsStoredAsSuch(t *testing.T) {
	for _, c := range []struct {
		guessed bool
		longerS uint32
		want    bool
	}{
		{guessed: true, want: true},
		{longerS: mostWaitedLongerS},
		{longerS: mostWaitedLongerS + 1, want: true},
	} {
		r := newRig(t, 1e9)
		var stored []byte
		r.cfg.Store = func(_ int, reports []byte, _ func(Outcome)) {
			reports, _, _ = record.CutDating(reports)
			stored = append(stored, reports...)
		}
		batch := r.batch(3, 0)
		batch.WaitUncertain, batch.WaitedLongerS = c.guessed, c.longerS
		r.admit(r.connect(1), batch)
		r.Gather()
		right := 0
		for report := range record.Reports(stored) {
			if report.TimeUncertain() == c.want && report.CRC() == batch.Reports[0].Crc {
				right++
			}
		}
		if right != len(batch.Reports) {
			t.Errorf("%+v: %d reports were stored right", c, right)
		}
	}
}

// stored sends a batch by way of its wire form, and returns the shards' reports by their ids, and the earliest and latest time of its coming.
func (r *rig) stored(batch *api.ReportBatch) (_ map[uint64]record.Report, fromMs, untilMs int64) {
	reports := map[uint64]record.Report{}
	r.cfg.Store = func(_ int, body []byte, done func(Outcome)) {
		for report := range record.Reports(slices.Clone(body)) {
			reports[report.ID()] = report
		}
		done(Outcome{})
	}
	wire, _ := batch.MarshalVT()
	decoded, err := new(decoder).decode(wire)
	if err != nil {
		r.t.Fatal(err)
	}
	s := r.connect(1)
	fromMs = time.Now().UnixMilli()
	r.admit(s, decoded)
	untilMs = time.Now().UnixMilli()
	r.Gather()
	return reports, fromMs, untilMs
}

func TestEachReportIsStoredWithItsOwnTime(t *testing.T) {
	for seed := range uint64(200) {
		r, random := newRig(t, 1e9), rand.New(rand.NewPCG(seed, 0))
		least := []int64{0, 3600e3}[seed%2]
		waits := []int64{least + random.Int64N(5000)}
		batch := r.batch(1+random.IntN(40), uint32(waits[0]))
		told := random.IntN(len(batch.Reports))
		for i, report := range batch.Reports[1:] {
			wait := waits[i]
			if i < told {
				wait = least + random.Int64N(5000)
				batch.GapsMs = append(batch.GapsMs, int32(waits[i]-wait))
			}
			waits, report.Crc = append(waits, wait), api.RadioCRC_RADIO_CRC_BAD
			if random.IntN(5) == 0 {
				report.Frame = nil // it is refused, and its gap must still count
			}
		}
		stored, fromMs, untilMs := r.stored(batch)
		cameMs := stored[batch.Reports[0].Id].UnixMs() + waits[0]
		if cameMs < fromMs || cameMs > untilMs {
			t.Fatalf("seed %d: the first report is dated %d ms late", seed, cameMs-fromMs)
		}
		for i, report := range batch.Reports[1:] {
			got, wait := stored[report.Id], waits[i+1]
			if report.Frame != nil && (cameMs-got.UnixMs() != wait || got.Late() != (wait > timing.UplinkLag.Milliseconds()) || got.TimeUncertain()) {
				t.Fatalf("seed %d: a wait of %d ms is stored as %d, late: %t, uncertain: %t", seed, wait, cameMs-got.UnixMs(), got.Late(), got.TimeUncertain())
			}
		}
	}
}

func TestGapsGiveNoTimeThatAWaitCouldNot(t *testing.T) {
	const reports = 40
	lastAfter := func(gapMs int32) (last record.Report, waitedMs int64) {
		r := newRig(t, 1e9)
		batch := r.batch(reports, 0)
		batch.GapsMs = slices.Repeat([]int32{gapMs}, 2*reports)
		stored, _, _ := r.stored(batch)
		return stored[reports], stored[1].UnixMs() - stored[reports].UnixMs()
	}
	if _, waitedMs := lastAfter(math.MaxInt32); waitedMs != 0 {
		t.Errorf("a report from the future has waited %d ms", waitedMs)
	}
	if last, waitedMs := lastAfter(math.MinInt32); waitedMs != mostWaitedMs || !last.TimeUncertain() {
		t.Errorf("a report from years ago has waited %d ms, uncertain: %t", waitedMs, last.TimeUncertain())
	}
}

func TestNoGapTakesARecalledReportPastTheRestore(t *testing.T) {
	r, restoredMs := newRig(t, 1e9), time.Now().Add(-time.Hour).UnixMilli()
	r.recall.Store(&recall{&api.Recall{}, restoredMs})
	batch := r.batch(3, 7200e3)
	batch.Recalled, batch.GapsMs = true, []int32{7000e3, -7000e3 + 5}
	stored, _, _ := r.stored(batch)
	if stored[2].UnixMs() != restoredMs || stored[3].UnixMs() != stored[1].UnixMs()+5 {
		t.Errorf("with a restore at %d, the times are %d, %d and %d", restoredMs, stored[1].UnixMs(), stored[2].UnixMs(), stored[3].UnixMs())
	}
}

func TestABatchHasNoMoreGapsThanItMayHaveReports(t *testing.T) {
	for gaps, taken := range map[int]bool{api.MaxBatchReports: true, api.MaxBatchReports + 1: false} {
		wire, _ := (&api.ReportBatch{GapsMs: make([]int32, gaps)}).MarshalVT()
		if _, err := new(decoder).decode(wire); (err == nil) != taken {
			t.Errorf("%d gaps gave the error %v", gaps, err)
		}
	}
}

// BenchmarkLiveBatch goes from a batch's wire form to the shards' outboxes.
func BenchmarkLiveBatch(b *testing.B) {
	for _, reports := range []int{1, 4, 32} {
		b.Run(strconv.Itoa(reports), func(b *testing.B) {
			r, random := newRig(b, 1e9), rand.NewChaCha8([32]byte{})
			s, batch := r.connect(1), r.batch(reports, 100)
			for _, report := range batch.Reports {
				*report = api.Report{Id: 1<<32 + report.Id, Frame: make([]byte, 55), FrequencyHz: 868_100_000, DataRate: 9, RssiDbm: -110, SnrQuarterDb: 8, Tmst: 1}
				_, _ = random.Read(report.Frame)
			}
			batch.GapsMs = slices.Repeat([]int32{3}, reports-1)
			wire, _ := batch.MarshalVT()
			var d decoder
			var receipt api.Receipt
			for i := 1; b.Loop(); i++ {
				decoded, _ := d.decode(wire)
				for _, report := range decoded.Reports {
					binary.LittleEndian.PutUint64(report.Frame[20:], uint64(i)) // a station may repeat few frames
				}
				if r.admit(s, decoded); i*reports%32 == 0 {
					r.Gather()
					s.flush(r.now(), &receipt, func(*api.Receipt) error { return nil })
				}
			}
			if s.station.refused > 0 {
				b.Fatalf("%d reports were refused", s.station.refused)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*reports), "ns/report")
			b.ReportMetric(float64(len(wire))/float64(reports), "bytes/report")
		})
	}
}
