package verify_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/verify"
)

// A tag of 44 bits makes each trial 256 times more expensive, so that a budget runs out
// in a test's time.
func expensiveLayout(t *testing.T) (l *frame.Layout, meters []verify.Meter, good, forged []byte) {
	t.Helper()
	spec := frame.LeanSpec()
	spec.TagBits = 44
	f, err := frame.NewCustomFormat(frame.DefaultReadingLen, spec, frame.StrongSpec())
	if err != nil {
		t.Fatal(err)
	}
	m, u := meter(frame.Lean, 1, 1000), frame.Uplink{FCnt: 1000, Payload: make([]byte, f.ReadingLen())}
	good, _, _ = f.Encode(nil, m.Session, u)
	forged, _, _ = f.Encode(nil, meter(frame.Lean, 2, 0).Session, u)
	return f.Layout(frame.Lean), []verify.Meter{m}, good, forged
}

const (
	perSecond = 1000
	opening   = 3.2e-11
)

func TestRiskStaysUnderTheCapWhateverStationsSend(t *testing.T) {
	l, meters, _, forged := expensiveLayout(t)
	b, failed := verify.NewBudget(0, perSecond), 0
	const hour = time.Hour
	for i := range 200_000 {
		now, station := hour*time.Duration(i)/200_000, verify.Station(i*i%5000)
		if i%1000 == 999 {
			now -= time.Minute // a clock that stumbles earns nothing twice
		}
		failed += b.Clean(now, station, l, forged, meters).Failed + b.Candidate(now, station, l, forged, meters, true, 0).Failed
		if limit := opening + verify.PaidOut*verify.RiskPerTransmission*perSecond*(now+time.Minute).Seconds(); b.Totals().Risk > limit {
			t.Fatalf("risk %g after %v, over %g", b.Totals().Risk, now, limit)
		}
	}
	totals, income := b.Totals(), verify.RiskPerTransmission*perSecond*hour.Seconds()
	if totals.FailedTrials != uint64(failed) || totals.Starved == 0 || totals.Risk < 0.68*income || totals.Risk > opening+verify.PaidOut*income {
		t.Errorf("%+v, after %d failed trials and an income of %g", totals, failed, income)
	}
}

func TestOneStationCannotStarveAnother(t *testing.T) {
	l, meters, good, forged := expensiveLayout(t)
	b := verify.NewBudget(0, perSecond)
	for now := time.Duration(0); now < time.Hour; now += 20 * time.Millisecond {
		b.Clean(now, 1, l, forged, meters)
		b.Candidate(now, 1, l, forged, meters, true, 0)
		if now%time.Second == 0 && (!b.Clean(now, 2, l, good, meters).OK || !b.Candidate(now, 2, l, good, meters, false, 0).OK) {
			t.Fatalf("the other station was starved at %v", now)
		}
	}
	if income := verify.PaidOut * verify.RiskPerTransmission * perSecond * 3600; b.Totals().Risk > 0.6*(opening+income) {
		t.Errorf("one station spent %g of %g", b.Totals().Risk, opening+income)
	}
	if !b.Clean(time.Hour+time.Minute, 1, l, good, meters).OK {
		t.Error("the station is still shut out a minute after it stopped")
	}
}

func TestSearchesAndFarGuessesCannotStarveCleanCopies(t *testing.T) {
	l, meters, good, forged := expensiveLayout(t)
	b := verify.NewBudget(0, 0)
	for station := range verify.Station(50) {
		b.Candidate(0, station, l, forged, meters, true, 0)
		b.Clean(0, station, l, forged, meters)
	}
	if r := b.Candidate(0, 99, l, good, meters, true, 0); !r.Starved {
		t.Errorf("the searches' bucket should be empty: %+v", r)
	}
	if r := b.Clean(0, 1, l, good, meters); !r.OK {
		t.Errorf("a clean copy got %+v", r)
	}
}

func TestCleanCopiesBorrowWhatUnlikelyCandidatesMustLeave(t *testing.T) {
	l, meters, good, forged := expensiveLayout(t)
	b := verify.NewBudget(0, 0)
	station := verify.Station(0)
	exhaust := func(try func() verify.Result) {
		station++
		for !try().Starved {
			station++
		}
	}
	exhaust(func() verify.Result { return b.Candidate(0, station, l, forged, meters, false, 60) })
	if r := b.Candidate(0, station, l, good, meters, false, 0); !r.OK {
		t.Errorf("the worst ranks starved the best: %+v", r)
	}
	exhaust(func() verify.Result { return b.Candidate(0, station, l, forged, meters, false, 0) })
	if r := b.Candidate(0, station, l, good, meters, true, 0); !r.OK {
		t.Errorf("unlikely candidates starved a likely candidate: %+v", r)
	}

	crowd, before := append([]verify.Meter{meter(frame.Lean, 3, 1000)}, meters...), b.Totals().Risk
	exhaust(func() verify.Result { return b.Clean(0, station, l, good, crowd) })
	if spent, own := b.Totals().Risk-before, 1e-11; spent <= own {
		t.Errorf("clean copies were refused after %g, with %g of their own", spent, own)
	}
}

func TestTheSmallestShardCanPayForEveryKindOfTrialAsItStarts(t *testing.T) {
	b, l, m := verify.NewBudget(0, 0), format.Layout(frame.Lean), meter(frame.Lean, 1, 1000)
	b.Open(1024)
	meters, far := []verify.Meter{m}, send(m, 11_000)
	if r := b.Candidate(0, 1, l, send(m, 1000), meters, false, 191); !r.OK {
		t.Errorf("the least likely candidate got %+v", r)
	}
	if r := b.Clean(0, 1, l, far, meters); !r.OK {
		t.Errorf("a far counter got %+v", r)
	}
	if r, paid := b.PayForStep(0, 2, new(verify.FarSearch), l, far, meters, 256); !r.OK || !paid {
		t.Errorf("a far search got %+v, paid: %t", r, paid)
	}
}

// Ten times the meters that a prefix has addresses for, each a few counters on.
func TestCleanCopiesAreNotRefusedOnCrowdedAddresses(t *testing.T) {
	const frames, sharing = 20_000, 9
	r, b, meters := rand.New(rand.NewPCG(1, 0)), verify.NewBudget(0, perSecond), make([]verify.Meter, sharing)
	for range frames {
		for i := range meters {
			meters[i] = meter(frame.Lean, i, 1000+r.Uint32N(1<<20))
		}
		sender := meters[r.IntN(sharing)]
		if got := b.Clean(0, r.Uint64N(1000), format.Layout(frame.Lean), send(sender, sender.Next+r.Uint32N(16)), meters); !got.OK {
			t.Fatalf("%+v", got)
		}
	}
	t.Logf("%d failed trials for %d frames", b.Totals().FailedTrials, frames)
	if earned := 0.075 * verify.RiskPerTransmission * frames; b.Totals().Risk > earned {
		t.Errorf("spent %g of the %g that they earn", b.Totals().Risk, earned)
	}
}

func TestPlainIsCountedApart(t *testing.T) {
	b, meters := verify.NewBudget(0, perSecond), []verify.Meter{meter(frame.Lean, 1, 1000)}
	r := b.Clean(0, 1, format.Layout(frame.Plain), send(meter(frame.Plain, 2, 0), 1000), meters)
	if want := (verify.Totals{PlainFailedTrials: uint64(r.Failed), PlainRisk: float64(r.Failed) / (1 << 32)}); r.Failed == 0 || b.Totals() != want {
		t.Errorf("%+v, want %+v", b.Totals(), want)
	}
	if r := b.Clean(0, 1, format.Layout(frame.Plain), send(meter(frame.Plain, 1, 0), 1000), meters); !r.OK {
		t.Errorf("a lean meter's plain frame got %+v", r)
	}
}

func BenchmarkClean(b *testing.B) {
	meters, budget := []verify.Meter{meter(frame.Lean, 1, 1000)}, verify.NewBudget(0, perSecond)
	data := send(meters[0], 1000)
	for now := time.Duration(0); b.Loop(); now += time.Microsecond {
		budget.Clean(now, 1, format.Layout(frame.Lean), data, meters)
	}
}

func TestUnlikelyCandidatesGetHalfOfTheIncomeAndStopInAStorm(t *testing.T) {
	l, meters, good, forged := expensiveLayout(t)
	const rate = 100 * perSecond
	income := 0.58 * verify.RiskPerTransmission * rate / 0x1p-44 // trials a second
	for _, usual := range []float64{0.1, 0.7} {
		b, unlikely, owed := verify.NewBudget(0, rate), 0, 0.0
		for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
			station := verify.Station(now / time.Millisecond % 1000)
			b.Clean(now, station, l, good, meters)
			for owed += usual * income / 1000; owed >= 1; owed-- {
				b.Candidate(now, station, l, forged, meters, true, 0)
			}
			for b.Spare() {
				unlikely += b.Candidate(now, station, l, forged, meters, true, 0).Failed
			}
		}
		if got, want := float64(unlikely)/income/60, max(0, 0.5-usual); got > want+0.01 || got < want-0.01 {
			t.Errorf("with %v of the income in use, unlikely candidates took %.3f", usual, got)
		}
	}
}

func TestSearchesGetWhatCleanCopiesLeaveAndNoMore(t *testing.T) {
	l, meters, good, forged := expensiveLayout(t)
	b := verify.NewBudget(0, perSecond)
	for now := time.Duration(0); now < time.Hour; now += 20 * time.Millisecond {
		b.SetRate(now, perSecond)
		b.Candidate(now, verify.Station(now/time.Millisecond%5000), l, forged, meters, true, 0)
	}
	if share := b.Totals().Risk / (verify.PaidOut * verify.RiskPerTransmission * perSecond * time.Hour.Seconds()); share < 0.95 || share > 1 {
		t.Errorf("searches took %.3f of the income", share)
	}
	if !b.Clean(time.Hour, 1, l, good, meters).OK {
		t.Error("a clean copy was starved")
	}
}

func TestAFirstCheckIsOnlyOfATrialThatCleanMakes(t *testing.T) {
	l, meters, good, forged := expensiveLayout(t)
	b, tasted, refused := verify.NewBudget(0, perSecond), 0, 0
	for now := time.Duration(0); now < time.Minute; now += 20 * time.Millisecond {
		taste := b.FirstCheck(now, l, forged, verify.CounterOf(l, forged), meters[0])
		if clean := b.Clean(now, 1, l, forged, meters); taste.OK || taste.Failed > min(1, clean.Failed) {
			t.Fatalf("at %v, %+v and then %+v", now, taste, clean)
		}
		tasted, refused = tasted+taste.Failed, refused+1-taste.Failed
	}
	if tasted == 0 || refused == 0 || !b.FirstCheck(time.Hour, l, good, verify.CounterOf(l, good), meters[0]).OK {
		t.Errorf("%d trials were made and %d refused, or a rested budget refuses", tasted, refused)
	}
}
