package sim

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const testFrameBytes = 55

func generator(t testing.TB, name string, adjust func(*Scenario)) *Generator {
	t.Helper()
	s, err := NewScenario(name, testFrameBytes)
	if err != nil {
		t.Fatal(err)
	}
	s.Rate = 3000
	if adjust != nil {
		adjust(&s)
	}
	g, err := NewGenerator(s)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func generate(t testing.TB, name string, adjust func(*Scenario)) []Transmission {
	t.Helper()
	return slices.Collect(generator(t, name, adjust).All())
}

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if !(math.Abs(got-want) <= within) {
		t.Errorf("%s is %.4f, want %.4f ± %v", what, got, want, within)
	}
}

func everything(s *Scenario) {
	s.Rate, s.Duration, s.Meters = 100, 20*time.Second, 700
	s.Noise, s.Retransmit, s.Collide, s.Exploding = 0.25, 0.2, 0.1, s.Exploding/100
}

func TestEveryScenarioSurvivesWritingAndReading(t *testing.T) {
	for _, name := range ScenarioNames() {
		log := generate(t, name, everything)
		var text bytes.Buffer
		if err := WriteLog(&text, slices.Values(log)); err != nil {
			t.Fatal(err)
		}
		if again, err := readAll(text.String(), testFrameBytes); err != nil || !reflect.DeepEqual(log, again) {
			t.Errorf("%s changed on the way: %v", name, err)
		}
	}
}

func TestFixedScenariosHaveTheFixedShares(t *testing.T) {
	for name, want := range map[string]float64{"normal": 0.12, "storm": 0.60} {
		log := generate(t, name, nil)
		var heard, sf [13]float64
		var copies, damaged, cleanSNR, damagedSNR float64
		for _, tr := range log {
			heard[len(tr.Copies)]++
			sf[tr.SF]++
			for _, c := range tr.Copies {
				copies++
				if c.Clean() {
					cleanSNR += float64(c.SNR)
				} else {
					damaged, damagedSNR = damaged+1, damagedSNR+float64(c.SNR)
				}
				if c.Lag > 3*time.Second {
					t.Fatalf("lag of %v", c.Lag)
				}
			}
		}
		n := float64(len(log))
		near(t, "readings", n, 30_000, 600)
		near(t, name+" damage", damaged/copies, want, 0.006)
		near(t, "SNR of clean less damaged copies", cleanSNR/(copies-damaged)-damagedSNR/damaged, 0, 0.25)
		for count, share := range []float64{0, .30, .25, .15, .10, .05, .05, .05, .05} {
			near(t, "share with some number of copies", heard[count]/n, share, 0.01)
		}
		for _, count := range sf[7:] {
			near(t, "share of one spreading factor", count/n, 1.0/6, 0.01)
		}
	}
}

func TestRegionalStormStrikes200Stations(t *testing.T) {
	g := generator(t, "regional-storm", nil)
	var copies, damaged [2]float64
	stormy := map[uint32]bool{}
	for tr := range g.All() {
		for _, c := range tr.Copies {
			in := 0
			if g.Stormy(c.Station) {
				in, stormy[c.Station] = 1, true
			}
			copies[in]++
			if !c.Clean() {
				damaged[in]++
			}
		}
	}
	near(t, "stations in the storm", float64(len(stormy)), 200, 1)
	near(t, "damage outside", damaged[0]/copies[0], 0.12, 0.01)
	near(t, "damage inside", damaged[1]/copies[1], 0.60, 0.02)
}

func TestMorningPeakBurstsAndNoiseComesOnTop(t *testing.T) {
	var calm, burst, noise, all float64
	for _, tr := range generate(t, "morning-peak", func(s *Scenario) { s.Noise = 0.25 }) {
		all += float64(len(tr.Copies))
		switch {
		case tr.Noise:
			noise += float64(len(tr.Copies))
		case tr.At >= 2*time.Second && tr.At < 7*time.Second:
			burst++
		default:
			calm++
		}
	}
	near(t, "calm rate", calm/5, 3000, 100)
	near(t, "burst rate", burst/5, 4500, 150)
	near(t, "noise share", noise/all, 0.25, 0.01)
}

func TestSharesMakeUpTheWholeLog(t *testing.T) {
	whole := generate(t, "storm", everything)
	var parts []Transmission
	for i := range 3 {
		share := Share{Index: i, Of: 3}
		from, to := share.Meters(700)
		for _, tr := range generate(t, "storm", func(s *Scenario) { everything(s); s.Share = share }) {
			if !tr.Noise && (tr.Meter < from || tr.Meter >= to) {
				t.Fatalf("part %d has meter %d", i, tr.Meter)
			}
			parts = append(parts, tr)
		}
	}
	order := func(a, b Transmission) int {
		return cmp.Or(cmp.Compare(a.At, b.At), strings.Compare(string(a.appendLine(nil)), string(b.appendLine(nil))))
	}
	slices.SortFunc(whole, order)
	slices.SortFunc(parts, order)
	if !reflect.DeepEqual(whole, parts) {
		t.Fatalf("the parts (%d lines) differ from the whole (%d)", len(parts), len(whole))
	}
}

func TestShareIsHeardByAStripOfStations(t *testing.T) {
	g := generator(t, "normal", func(s *Scenario) { s.Share, s.Noise = Share{Index: 2, Of: 4}, 0.25 })
	stations := g.Stations()
	if len(stations) > 1800/4*3/2 {
		t.Errorf("a quarter of the meters needs %d stations", len(stations))
	}
	for tr := range g.All() {
		for _, c := range tr.Copies {
			if _, ok := slices.BinarySearch(stations, c.Station); !ok {
				t.Fatalf("station %d is not listed", c.Station)
			}
		}
	}
}

func TestCountersStartAtFirstCounterAndOnlyRetransmissionsRepeat(t *testing.T) {
	for _, retransmit := range []float64{0, 0.2} {
		g := generator(t, "normal", func(s *Scenario) { everything(s); s.Retransmit = retransmit })
		next, repeats := map[uint32]uint32{}, 0
		for tr := range g.All() {
			switch want := cmp.Or(next[tr.Meter], g.FirstCounter(tr.Meter)); {
			case tr.Noise:
			case tr.FCnt == want:
				next[tr.Meter] = want + 1
			case tr.FCnt < want && tr.FCnt >= g.FirstCounter(tr.Meter):
				repeats++
			default:
				t.Fatalf("meter %d sent counter %d, want %d", tr.Meter, tr.FCnt, want)
			}
		}
		if (repeats > 0) != (retransmit > 0) {
			t.Errorf("%d repeats at a chance of %v", repeats, retransmit)
		}
	}
}

func TestBadScenarioIsRefused(t *testing.T) {
	s, _ := NewScenario("normal", testFrameBytes)
	s.Rate, s.Stations = math.NaN(), 0
	if _, err := NewGenerator(s); err == nil || !strings.Contains(err.Error(), "rate is NaN") || !strings.Contains(err.Error(), "stations is 0") {
		t.Fatal(err)
	}
}

func TestShuffleIsAPermutation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newShuffle(rapid.Uint64Range(1, 600).Draw(t, "n"), rapid.Uint64().Draw(t, "key"))
		seen := make([]bool, s.n)
		for i := range s.n {
			seen[s.at(i)] = true
		}
		if slices.Contains(seen, false) {
			t.Fatal("a value is missing")
		}
	})
}

func TestNearestMatchesASortOfAllStations(t *testing.T) {
	g := newRegion(regionRand(3), 300)
	for s, got := range g.near {
		all := make([]uint32, len(g.points))
		for i := range all {
			all[i] = uint32(i)
		}
		slices.SortFunc(all, func(a, b uint32) int {
			return cmp.Compare(g.points[s].distance2(g.points[a]), g.points[s].distance2(g.points[b]))
		})
		if !slices.Equal(got, all[:earshot]) {
			t.Fatalf("station %d: got %v, want %v", s, got, all[:earshot])
		}
	}
}

func BenchmarkGenerate(b *testing.B) {
	for _, name := range []string{"normal", "storm"} {
		b.Run(name, func(b *testing.B) {
			g := generator(b, name, func(s *Scenario) {
				s.Meters, s.Stations, s.Rate, s.Duration = 270_000_000, 18_000, 300_000, time.Hour
			})
			for range g.All() {
				if !b.Loop() {
					break
				}
			}
		})
	}
}

func TestDamageCanFollowTheSignal(t *testing.T) {
	for _, model := range []string{"weak-bursts", "weak-fades"} {
		var copies, flips, count [2]float64 // count and flips are of damaged copies, by whether they are 3 dB short
		for _, sent := range generate(t, "normal", func(s *Scenario) { s.Model, s.Damaged = model, 0.3 }) {
			for _, c := range sent.Copies {
				shortfall, weak := leastSNR(sent.SF)-float64(c.SNR), 0
				if c.Clean() && shortfall > 0 || !c.Clean() && shortfall < 0 {
					t.Fatalf("%s: a copy that is %v dB short has the mask %x", model, shortfall, c.Flip)
				}
				if shortfall > 3 {
					weak = 1
				}
				copies[0]++
				for _, b := range c.Flip {
					flips[weak] += float64(bits.OnesCount8(b))
				}
				if !c.Clean() {
					copies[1], count[weak] = copies[1]+1, count[weak]+1
				}
			}
		}
		if share := copies[1] / copies[0]; share < 0.27 || share > 0.33 || flips[1]/count[1] < 2*flips[0]/count[0] {
			t.Errorf("%s: %.2f of the copies are damaged, the weak ones in %.0f bits and the others in %.0f", model, share, flips[1]/count[1], flips[0]/count[0])
		}
	}
}
