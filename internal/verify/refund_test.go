package verify_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/long"
	"fernmoor.example/reweave/internal/verify"
)

var foretold = flag.Float64("forgeries", 300, "how many a forger's charges must foretell")

// A forgery is a frame whose MIC a station is guessing at.
type forgery struct {
	meter []verify.Meter
	data  []byte
}

// A game lets a station guess at short MICs, with all of the real rules. It sees the charge for each guess.
type game struct {
	*verify.Budget
	lostHistories  int
	charged, wrong float64
	nextAddr       frame.DevAddr
	// try sends a guess, and reports whether it was delivered. It takes so many endings at once.
	try    func(g *game, f forgery, ending int) bool
	atOnce int
}

func asClean(g *game, f forgery, ending int) bool {
	binary.LittleEndian.PutUint32(f.data[len(f.data)-4:], uint32(ending)<<testedBits)
	return g.Clean(0, 1, plain, f.data, f.meter).OK
}

const micBits, testedBits, endings = 11, 5, 1 << (11 - 5)

// lead begins a term on another node.
func (g *game) lead(saved []byte) {
	g.Budget = verify.NewBudget(0, 0)
	g.UseMIC(micBits, testedBits)
	g.RestorePlain(saved, 0, 0)
	g.AllowRefunds(g.lostHistories)
}

// guess keeps the bits that a test looks at, and reports whether it was neither charged nor delivered.
func (g *game) guess(f forgery, ending int) (free bool) {
	g.FillPlain()
	before := g.Totals().PlainRisk
	delivered := g.try(g, f, ending)
	if g.charged += (g.Totals().PlainRisk - before) * 0x1p32; delivered {
		g.wrong++
		f.meter[0].Next = 0
	}
	return !delivered && g.Totals().PlainRisk == before
}

// play sifts forgeries by one guess after each event, and then tries all endings on those whose guesses were free.
func (g *game) play(events []func(*game, []forgery), persist bool) {
	all := make([]forgery, 200)
	for i := range all {
		m := meter(frame.Plain, 1, 1000)
		g.nextAddr++
		m.Session.Addr, m.Current, m.Gaps = g.nextAddr, true, unused(func(uint32) bool { return true })
		all[i] = forgery{[]verify.Meter{m}, bare(m, 1000)}
	}
	g.lostHistories = 0
	g.lead(nil)
	g.BeginTests()
	for turn := range endings / g.atOnce {
		all = slices.DeleteFunc(all, func(f forgery) bool {
			free := g.guess(f, turn*g.atOnce)
			return f.meter[0].Next == 0 || !free && (turn <= len(events) || !persist)
		})
		if turn < len(events) && len(all) > 0 {
			events[turn](g, all)
		}
	}
}

func elect(g *game, _ []forgery) { g.lead(g.AppendPlain(nil, 0)) }

func split(g *game, _ []forgery) { g.lead(verify.HalfOfPlain(g.AppendPlain(nil, 0), 2)) }

// restore is always of the same backup, so the cluster knows only of the last.
func restore(g *game, all []forgery) {
	g.lostHistories = 1
	g.lead(nil)
	for _, f := range all {
		f.meter[0].Next = 1000
	}
}

func skip(g *game, all []forgery) {
	at := map[frame.DevAddr][]verify.Meter{}
	for _, f := range all {
		f.meter[0].Next++
		at[f.meter[0].Session.Addr] = f.meter
	}
	for range 8 {
		g.SweepStamps(func(addr frame.DevAddr) ([]verify.Meter, bool) { return at[addr], true })
	}
}

func TestAStationThatSeesItsChargesGainsNothingByRefunds(t *testing.T) { playAll(t, asClean, 1) }

func playAll(t *testing.T, try func(*game, forgery, int) bool, atOnce int) {
	long.Skip(t)
	type events = []func(*game, []forgery)
	for i, c := range []struct {
		name    string
		events  events
		persist bool
	}{
		{"until it is charged", nil, false},
		{"on, after a free guess", nil, true},
		{"with an election after each", slices.Repeat(events{elect}, endings), false},
		{"with a split after each", slices.Repeat(events{split}, endings), false},
		{"with a delivery after each", slices.Repeat(events{skip}, endings), false},
		{"on, after six tests in three histories", events{skip, restore, skip, restore, skip}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			g := &game{nextAddr: frame.DevAddr(i) << 28, try: try, atOnce: atOnce}
			for g.charged < *foretold*(1<<micBits) {
				g.play(c.events, c.persist)
			}
			want := g.charged / (1 << micBits)
			t.Logf("%.0f wrong deliveries are %.3f times those that were charged for", g.wrong, g.wrong/want)
			if g.wrong > want+3*math.Sqrt(want) || g.wrong < want/2 {
				t.Fail()
			}
		})
	}
}

// One shard of 12 in a fleet of 27 million unmodified meters, with 0.1% of strangers. The rates
// are the whole cluster's, of the damaged copies that pass the radio's CRC and come before any clean one.
func TestDamageThatTheRadioMissesDelaysNoCleanFrame(t *testing.T) {
	long.Skip(t)
	const shards, step, day = 12, 10 * time.Second, 24 * time.Hour
	const strangers, regionalStorm = 0.0117, 1.65
	for _, c := range []struct {
		model           string
		onlyMIC, others float64 // a second
	}{{"bytes", 0.018, 0.030}, {"symbols", 4.4, 0.075}} {
		for _, refunds := range []bool{false, true} {
			t.Run(fmt.Sprint(c.model, ", refunds ", refunds), func(t *testing.T) {
				t.Parallel()
				random, b := rand.New(rand.NewPCG(1, 2)), verify.NewBudget(0, 30_000/shards)
				if refunds {
					b.AllowRefunds(0)
				}
				meters := []verify.Meter{meter(frame.Plain, 1, 1000)}
				hear := func(now time.Duration, damagedAt int) bool {
					m := &meters[0]
					m.Session.Addr, m.Current = m.Session.Addr+1, true
					data := bare(*m, m.Next)
					if damagedAt > 0 {
						data[damagedAt] ^= 0x10
					}
					return b.Clean(now, random.Uint64N(1800), plain, data, meters).OK
				}
				var waited int
				for now := time.Duration(0); now < 20*day && waited == 0; now += step {
					weather := 1.0
					if now/day == 10 {
						weather = regionalStorm
					}
					for _, kind := range []struct {
						at   int
						rate float64
					}{{11, weather * c.onlyMIC}, {5, weather*c.others + strangers}} {
						for due := kind.rate*step.Seconds()/shards - random.Float64(); due > 0; due-- {
							hear(now, kind.at)
						}
					}
					if !hear(now, 0) {
						waited++
						t.Logf("a clean frame waits after %v", now)
					}
					meters[0].Next++
					b.SetRate(now, 30_000/shards)
					b.ShareSurplus(now)
					b.SweepStamps(func(frame.DevAddr) ([]verify.Meter, bool) { return meters, true })
					b.AppendCharges(nil)
				}
				t.Logf("%.2g wrong deliveries a year", b.Totals().PlainRisk*shards*365/20)
				if mustWait := !refunds && c.model == "symbols"; mustWait != (waited > 0) || b.Stamps() > 0 {
					t.Errorf("%d clean frames waited, and %d marks are left", waited, b.Stamps())
				}
			})
		}
	}
}

func TestOneStationLeavesRoomForOthersStamps(t *testing.T) {
	b, m := verify.NewBudget(0, 0), meter(frame.Plain, 1, 1000)
	b.AllowRefunds(0)
	b.BeginTests()
	hear := func(station verify.Station) {
		m.Session.Addr, m.Current = m.Session.Addr+1, true
		b.Clean(0, station, plain, forgedAt(m, 1000), []verify.Meter{m})
	}
	for range 5000 {
		hear(1)
	}
	stamps, charged := b.Stamps(), b.Totals()
	if hear(2); stamps != 4096 || b.Totals() != charged {
		t.Errorf("one station has %d marks, and another's damaged MIC took the totals from %+v to %+v", stamps, charged, b.Totals())
	}
}

// A tag begins with the MIC, so what a test has told helps to guess it too.
func TestTestsRaiseThePriceOfATagsTrials(t *testing.T) {
	b := verify.NewBudget(0, 0)
	b.AllowRefunds(1)
	b.Clean(0, 1, format.Layout(frame.Lean), send(meter(frame.Lean, 2, 0), 1000), []verify.Meter{meter(frame.Lean, 1, 1000)})
	if price := b.Totals().Risk * 0x1p52 / float64(b.Totals().FailedTrials); !(math.Abs(price-math.Pow(32.0/31, 6)) < 1e-9) {
		t.Errorf("after a restore, a trial costs %g times as much", price)
	}
}

// The bucket for imported counters then runs so low that a station which owed several lumps would be shut out.
func TestWrongKeysCostNoStationMoreThanOneLump(t *testing.T) {
	for list := range frame.DevAddr(20) {
		b, m, lumps := verify.NewBudget(0, 0), meter(frame.Plain, 1, 1000), map[verify.Station]int{}
		b.AllowRefunds(0)
		for i := range frame.DevAddr(800) {
			m.Session.Addr, m.Current, m.Unproven = list<<16+i, true, true
			station, before := verify.Station(i%8), b.Totals().PlainFailedTrials
			data := bare(m, 1000)
			data[8]++
			if b.Clean(0, station, plain, data, []verify.Meter{m}); b.Totals().PlainFailedTrials > before+2 {
				if lumps[station]++; lumps[station] > 1 {
					t.Fatalf("station %d has paid a second", station)
				}
			}
		}
	}
}

// A fingerprint has 24 bits, so a fleet of 27 million is likely to have two meters with one address and one fingerprint.
func TestAStampOutlastsANeighbourWithItsKeysFingerprint(t *testing.T) {
	m, ahead, keys := meter(frame.Plain, 1, 1000), meter(frame.Plain, 2, 5000), map[frame.Fingerprint]frame.Key{}
	for i, found := uint32(0), false; !found; i++ {
		binary.LittleEndian.PutUint32(m.Session.NwkSKey[:], i)
		ahead.Session.NwkSKey, found = keys[m.Session.NwkSKey.Fingerprint()]
		keys[m.Session.NwkSKey.Fingerprint()] = m.Session.NwkSKey
	}
	m.Current = true
	b, meters := verify.NewBudget(0, 0), []verify.Meter{m, ahead}
	b.AllowRefunds(0)
	b.BeginTests()
	for ending := range byte(100) {
		guess := bare(m, 1000)
		guess[len(guess)-1] ^= 1 + ending
		b.Clean(0, 1, plain, guess, meters)
		b.SweepStamps(func(frame.DevAddr) ([]verify.Meter, bool) { return meters, true })
	}
	if paid := b.Totals().PlainFailedTrials; paid < 99 {
		t.Errorf("100 guesses at one counter cost %d trials", paid)
	}
}
