package verify_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/verify"
)

// bodyOf gives a frame's body some MICs, which share a chance.
func bodyOf(m verify.Meter, data []byte, chance, nearChance float32, mics ...uint32) verify.Body {
	chances := slices.Repeat([]float32{chance / float32(len(mics))}, len(mics))
	return verify.Body{Data: data[:len(data)-4], Meter: m, MICs: mics, Chances: chances, NearChance: nearChance}
}

func trueMIC(m verify.Meter, data []byte) uint32 {
	return frame.MICErrors(append(slices.Clone(data[:len(data)-4]), 0, 0, 0, 0), m.Session, m.Next)
}

// asRepair claims whatever gets a guess a test, and lists its body twice.
func asRepair(g *game, f forgery, ending int) bool {
	mics := make([]uint32, g.atOnce)
	for i := range mics {
		mics[i] = uint32(ending+i) << testedBits
	}
	half := len(mics) / 2
	bodies := []verify.Body{bodyOf(f.meter[0], f.data, 0.5, 0.99, mics[half:]...), bodyOf(f.meter[0], f.data, 0.2, 0.49, mics[:half]...)}
	g.HoldRepairPrice(1e-4)
	_, ok := g.Repair(0, plain, verify.Attempt{Station: 1, Bodies: bodies, Near: verify.NewNear([]verify.Heard{{}})})
	return ok
}

func TestAStationThatSeesItsChargesGainsNothingByRepairs(t *testing.T) {
	t.Run("with eight MICs", func(t *testing.T) { playAll(t, asRepair, 16) })
	t.Run("by turns with clean frames", func(t *testing.T) {
		playAll(t, func(g *game, f forgery, ending int) bool {
			return [...]func(*game, forgery, int) bool{asRepair, asClean}[ending%2](g, f, ending)
		}, 1)
	})
}

func TestAtMostOneMICIn64IsNear(t *testing.T) {
	const samples = 200_000
	random, body := rand.New(rand.NewPCG(5, 6)), make([]byte, 9)
	for _, copies := range []int{1, 2, 4, 5} {
		for _, hasCRC := range []bool{false, true} {
			var heard []verify.Heard
			for range copies {
				heard = append(heard, verify.Heard{MIC: random.Uint32(), CRC: uint16(random.Uint32()), HasCRC: hasCRC})
			}
			near, count := verify.NewNear(heard), 0.0
			for range samples {
				if near.Has(body, random.Uint32()) {
					count++
				}
			}
			if most := samples / 64.0; count > most+3*math.Sqrt(most) || count < most/3 || !near.Has(body, heard[0].MIC^0x00ffff00&0x000ff000) {
				t.Errorf("%+v: %.0f of %d are near", heard, count, samples)
			}
		}
	}
}

// repairing returns a meter that gets no tests, so that each failure costs 1.
func repairing(perSecond float64) (*verify.Budget, verify.Meter) {
	b, m := verify.NewBudget(0, perSecond), meter(frame.Plain, 1, 1000)
	b.AllowRefunds(0)
	return b, m
}

func TestARightBodyWithANearMICIsFreeOnlyInItsCountersOneTest(t *testing.T) {
	b, m := repairing(2500)
	m.Current = true
	data := bare(m, 1000)
	for i, want := range []uint64{0, 1, 1} { // the third is the second again
		heard := trueMIC(m, data) ^ 0x100<<min(i, 1)
		_, ok := b.Repair(0, plain, verify.Attempt{Bodies: []verify.Body{bodyOf(m, data, 0.9, 0.999, heard)}, Near: verify.NewNear([]verify.Heard{{MIC: heard}})})
		if paid := b.Totals().PlainFailedTrials; ok || paid != want {
			t.Errorf("after attempt %d, %d trials are paid", i, paid)
		}
	}
}

// The search offers frames of every quality, and its chances are too good by some factor. One shard of 12 spends what it earns, on the likeliest.
func TestThePriceSpendsTheIncomeOnTheLikeliestBodies(t *testing.T) {
	const perSecond, step, days = 2500, 5 * time.Second, 6
	for _, tooGood := range []float64{1, 10} {
		b, m := repairing(perSecond)
		random := rand.New(rand.NewPCG(7, 8))
		var halfWay verify.Totals
		var offered, repaired [2]float64 // of the likely, and of the unlikely
		for now := time.Duration(0); now < days*24*time.Hour; now += step {
			if now == days*12*time.Hour {
				halfWay, offered, repaired = b.Totals(), [2]float64{}, [2]float64{}
			}
			b.SetRate(now, perSecond)
			b.ShareSurplus(now)
			b.AppendCharges(nil)
			m.Session.Addr++
			data, miss := bare(m, 1000), math.Exp2(-10*random.Float64())
			mic := trueMIC(m, data)
			if random.Float64() < miss {
				mic = random.Uint32()
			}
			claimed := float32(1 - miss/tooGood)
			_, ok := b.Repair(now, plain, verify.Attempt{Station: random.Uint64N(1800), Bodies: []verify.Body{bodyOf(m, data, claimed, claimed, mic)}})
			if class := map[bool]int{true: 1}[miss > 0.6]; miss < 0.1 || class == 1 {
				if offered[class]++; ok {
					repaired[class]++
				}
			}
		}
		const income = verify.PaidOut * verify.RiskPerTransmission * perSecond * days * 12 * 3600
		spent := (b.Totals().RepairRisk - halfWay.RepairRisk) / income
		t.Logf("%.2f of the income is spent, at the price %.1f and the level %.0f, and %.0f of %.0f are repaired", spent, b.RepairPrice(), b.RepairLevel(), repaired, offered)
		if spent < 0.8 || spent > 1.1 || repaired[0] < 0.95*offered[0] || repaired[1] > 0.02*offered[1] {
			t.Fail()
		}
	}
}

func TestRepairGetsOnlyTheSurplusThatCleanFramesLeave(t *testing.T) {
	b, m := repairing(30_000)
	for i := range verify.Station(100) {
		m.Session.Addr++
		data := forgedAt(m, 1000)
		b.Clean(0, i, plain, data, []verify.Meter{m})
		b.Repair(0, plain, verify.Attempt{Station: i, Bodies: []verify.Body{bodyOf(m, data, 1, 1, 0)}})
	}
	for now := time.Duration(0); b.RepairLevel() < 639; now += time.Second {
		b.SetRate(now, 30_000)
		if b.ShareSurplus(now); b.RepairLevel() > 541 && b.LowestPlainBucket() < 639 || now > time.Hour {
			t.Fatalf("after %v, repair has %.0f trials, and clean frames %.0f", now, b.RepairLevel(), b.LowestPlainBucket())
		}
	}
}

func TestSplitsGiveRepairNoMoreThanTheOpeningBalancesOf48Shards(t *testing.T) {
	b, m := repairing(30_000)
	for i := range verify.Station(100) {
		m.Session.Addr++
		b.Repair(0, plain, verify.Attempt{Station: i, Bodies: []verify.Body{bodyOf(m, bare(m, 1000), 1, 1, 0)}})
	}
	spent, untouched := b.AppendPlain(nil, 0), []byte(nil)
	for shards := 2; shards <= 1024; shards *= 2 {
		spent, untouched = verify.HalfOfPlain(spent, shards), verify.HalfOfPlain(untouched, shards)
		for less, saved := range map[float64][]byte{100: spent, 0: untouched} {
			child := verify.NewBudget(0, 0)
			child.SetPart(shards)
			child.RestorePlain(saved, 0, 0)
			if all, want := child.RepairLevel()*float64(shards), float64(640*min(shards, 48))-less; math.Abs(all-want) > 0.01 {
				t.Errorf("%d shards have %.1f trials, want %.0f", shards, all, want)
			}
		}
	}
}

// Each would be a test of its own, and the price allows for one.
func TestAnAttemptTriesABodyOnlyOnce(t *testing.T) {
	b, m := repairing(2500)
	data := bare(m, 1000)
	if _, ok := b.Repair(0, plain, verify.Attempt{Bodies: []verify.Body{bodyOf(m, data, 0.9, 0.9, 0), bodyOf(m, data, 0.1, 0.1, trueMIC(m, data))}}); ok {
		t.Error("it was tried again")
	}
}
