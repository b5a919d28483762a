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

var plain = format.Layout(frame.Plain)

// unused is the counters below Next that are open.
type unused func(fcnt uint32) bool

func (u unused) Open(_, fcnt uint32) bool { return u(fcnt) }

func (unused) Matching(uint32, *frame.Layout, []byte, int) []uint32 { return nil }

func (unused) UsedByOther(_, _ uint32, _ []byte) bool { return false }

func (unused) Unconfirmed(uint32) (uint32, bool) { return 0, false }

func bare(m verify.Meter, fcnt uint32) []byte {
	data, _ := frame.AppendPHYPayload(nil, m.Session, frame.Uplink{FCnt: fcnt, NoPort: true})
	return data
}

func TestAMICAloneIsBelievedOnlyNearTheExpectedCounter(t *testing.T) {
	const next = 5000
	for _, c := range []struct {
		name         string
		fcnt         uint32
		ok, doubtful bool
	}{
		{"the next", next, true, false},
		{"after some were lost", next + verify.PlainStep - 1, true, false},
		{"a jump", next + verify.PlainStep, false, true},
		{"a long jump", next + 60_000, false, true},
		{"past the counter bits", next + 1<<16, false, false},
		{"late, and never delivered", next - 500, true, false},
		{"weeks late", next - 4000, true, false},
		{"a copy, which delivers nothing", next - 1, true, false},
	} {
		m := meter(frame.Lean, 1, next)
		m.Gaps = unused(func(fcnt uint32) bool { return fcnt%2 == 0 })
		b := verify.NewBudget(0, perSecond)
		if r := b.Clean(0, 1, plain, bare(m, c.fcnt), []verify.Meter{m}); r.OK != c.ok || r.Unconfirmed != c.doubtful || r.OK && r.FCnt != c.fcnt {
			t.Errorf("%s: %+v", c.name, r)
		}
	}
}

// Meters that were installed together have counters alike. While the sender is
// among them, a false match makes two, so failures on the others are no risk.
func TestACrowdedAddressRisksNothingForItsOwnFrames(t *testing.T) {
	b, meters := verify.NewBudget(0, perSecond), make([]verify.Meter, 20)
	b.ShortenMIC(6)
	for i := range meters {
		meters[i] = meter(frame.Plain, i, 1000)
	}
	believed, doubted := 0, 0
	for fcnt := uint32(1000); fcnt < 1000+verify.PlainStep; fcnt++ {
		for i, m := range meters {
			switch r := b.Clean(0, 1, plain, bare(m, fcnt), meters); {
			case r.OK && r.Meter == i:
				believed++
			case r.Unconfirmed:
				doubted++
			default:
				t.Fatalf("meter %d's frame gave %+v", i, r)
			}
		}
	}
	if believed == 0 || doubted == 0 || b.Totals().PlainRisk != 0 {
		t.Errorf("%d believed and %d doubted, with %+v", believed, doubted, b.Totals())
	}
}

// Every way in which a frame can be believed, with a MIC short enough to be
// guessed: the wrong deliveries must be those that the charges foretell.
func TestPlainsChargesMatchTheWrongDeliveriesOfAShortenedMIC(t *testing.T) {
	const bits, rounds = 6, 300
	random := rand.New(rand.NewPCG(1, 2))
	for name, play := range map[string]func(b *verify.Budget, m verify.Meter, forged []byte) (wrong bool){
		"as it comes": func(b *verify.Budget, m verify.Meter, forged []byte) bool {
			r := b.Clean(0, 1, plain, forged, []verify.Meter{m})
			return r.OK && (r.FCnt >= m.Next || m.Gaps.Open(0, r.FCnt))
		},
		"beside a true frame that waits": func(b *verify.Budget, m verify.Meter, forged []byte) bool {
			meters := []verify.Meter{m}
			for _, p := range settle(b, []verify.Frame{{plain, bare(m, m.Next+40), 2, meters, 0, 0}, {plain, forged, 1, meters, 0, 0}}).Proven {
				if p.Frame == 1 && (p.FCnt >= m.Next || m.Gaps.Open(0, p.FCnt)) {
					return true
				}
			}
			return false
		},
		"for a meter that is overdue": func(b *verify.Budget, m verify.Meter, forged []byte) bool {
			m.Overdue = true
			r := b.Clean(0, 1, plain, forged, []verify.Meter{m})
			return r.OK && (r.FCnt >= m.Next || m.Gaps.Open(0, r.FCnt))
		},
		"before a true frame far ahead": func(b *verify.Budget, m verify.Meter, forged []byte) bool {
			meters := []verify.Meter{m}
			return slices.ContainsFunc(settle(b, []verify.Frame{{plain, forged, 1, meters, 0, 0}, {plain, bare(m, m.Next+560), 2, meters, 0, 0}}).Proven, func(p verify.Proven) bool {
				return p.Frame == 0 && (p.FCnt >= m.Next || m.Gaps.Open(0, p.FCnt))
			})
		},
	} {
		var charged, wrong, unchecked float64
		for range rounds {
			b := verify.NewBudget(0, 0)
			b.ShortenMIC(bits)
			for range 300 {
				m := meter(frame.Plain, random.IntN(1<<15), 1000+random.Uint32N(60_000))
				m.Session.Addr += frame.DevAddr(random.Uint32N(1 << 20))
				m.Unproven, m.Gaps = random.IntN(4) == 0, unused(func(fcnt uint32) bool { return fcnt%4 == 0 })
				forger := meter(frame.Plain, 1<<15+random.IntN(1<<15), 0)
				forger.Session.Addr = m.Session.Addr
				if play(b, m, bare(forger, m.Next-100+random.Uint32N(200))) {
					wrong++
				}
				unchecked += 0x1p-6
			}
			charged += float64(b.Totals().PlainFailedTrials)
		}
		want := charged / (1<<bits - 1)
		t.Logf("%s: %.0f charged trials foretell %.0f wrong deliveries; seen %.0f; with every match believed, %.0f", name, charged, want, wrong, unchecked)
		if want < 100 || math.Abs(wrong-want) > 3.5*math.Sqrt(want) {
			t.Errorf("%s: %.0f wrong deliveries, want about %.0f", name, wrong, want)
		}
	}
}

// One shard of 48 for a month. 0.1% of 30,000 transmissions a second are unverified frames,
// of which only those with a counter near a meter's are played. One station
// forges with the counter that is expected, as fast as it gains anything by it.
func TestPlainStaysUnderItsShareWithUnverifiedFramesAndAForger(t *testing.T) {
	const (
		shards, stations, forger = 48, 1800, 9999
		days                     = 30
		span                     = 512 + verify.PlainStep
		nearASecond              = 30.0 / shards * (27e6 / (1 << 25)) * span / (1 << 16)
	)
	random, b := rand.New(rand.NewPCG(1, 2)), verify.NewBudget(0, 30_000/shards)
	someMeter := func() verify.Meter {
		m := meter(frame.Plain, 1, 1000+random.Uint32N(100_000))
		m.Session.Addr += frame.DevAddr(random.Uint32N(1 << 24))
		m.Gaps = unused(func(fcnt uint32) bool { return fcnt%33 == 0 })
		return m
	}
	alien := func(m verify.Meter, fcnt uint32) []byte {
		other := *m.Session
		other.NwkSKey[9] = 1
		return bare(verify.Meter{Session: &other}, fcnt)
	}
	for now := time.Duration(0); now < days*24*time.Hour; now += time.Minute {
		if m := someMeter(); random.Float64() < 60*nearASecond {
			data := alien(m, m.Next-512+random.Uint32N(span))
			for range 3 {
				b.Clean(now, random.Uint64N(stations), plain, data, []verify.Meter{m})
			}
		}
		m := someMeter()
		b.Clean(now, forger, plain, alien(m, m.Next), []verify.Meter{m})
		b.Clean(now, forger, plain, alien(m, (m.Next-1)/33*33), []verify.Meter{m})
		if r := b.Clean(now, random.Uint64N(stations), plain, bare(m, m.Next), []verify.Meter{m}); !r.OK {
			t.Fatalf("after %v an honest frame got %+v", now, r)
		}
	}
	const opening, share = 6 * 640 * 0x1p-32, 0.2
	risk, limit := b.Totals().PlainRisk, opening+share*verify.RiskPerTransmission*30_000/shards*days*86_400
	t.Logf("%d failed trials, or %.2g wrong deliveries a year in the cluster", b.Totals().PlainFailedTrials, risk*shards*365/days)
	if risk > limit || risk < limit/10 {
		t.Errorf("a risk of %g, with a cap of %g", risk, limit)
	}
}

// One shard of 48 for a year, in which a hundredth of the meters are overdue. Unverified frames are 0.1% of the
// traffic. Those that keep their addresses must cost overdue meters nothing, and others only the longest jumps.
func TestOverdueMetersAreBelievedAmongUnverifiedFrames(t *testing.T) {
	const unverifiedAnHour = 3600 * 30.0 / 48 * (27e6 / (1 << 25)) / 100
	for _, c := range []struct {
		addresses int // of those unverified frames
		believed  uint32
	}{{5, 30_000}, {1 << 24, 250}} {
		random, b := rand.New(rand.NewPCG(1, 2)), verify.NewBudget(0, 30_000/48)
		overdue := func(addr int) verify.Meter {
			m := meter(frame.Plain, 1, 100_000)
			m.Session.Addr, m.Overdue = m.Session.Addr+frame.DevAddr(addr), true
			return m
		}
		honest, unverified := overdue(1<<24), meter(frame.Plain, 2, 0)
		for now := time.Duration(0); now < 365*24*time.Hour; now += time.Hour {
			for range int(math.Round(unverifiedAnHour)) {
				addr := random.IntN(c.addresses)
				m := overdue(addr)
				unverified.Session.Addr = m.Session.Addr
				b.Clean(now, verify.Station(addr%1800), plain, bare(unverified, random.Uint32()), []verify.Meter{m})
			}
			if !b.Clean(now, 9999, plain, bare(honest, honest.Next+c.believed), []verify.Meter{honest}).OK {
				t.Fatalf("with unverified frames at %d addresses, a jump of %d waited after %v", c.addresses, c.believed, now)
			}
		}
		t.Logf("%d addresses: %d failed trials", c.addresses, b.Totals().PlainFailedTrials)
	}
}

// As when a pilot imports a tenth of a young fleet: unverified frames are near at every turn.
func TestUnverifiedFramesInStepWithMetersLeaveOtherFramesBelieved(t *testing.T) {
	b := verify.NewBudget(0, 0)
	for fcnt := uint32(100); fcnt < 200; fcnt++ {
		for i := range 200 {
			m, unverified := meter(frame.Plain, 1, fcnt), meter(frame.Plain, 2, fcnt)
			m.Session.Addr += frame.DevAddr(i)
			unverified.Session.Addr = m.Session.Addr
			b.Clean(0, verify.Station(i), plain, bare(unverified, fcnt), []verify.Meter{m})
			if r := b.Clean(0, verify.Station(i+1), plain, bare(m, fcnt), []verify.Meter{m}); !r.OK {
				t.Fatalf("counter %d of meter %d: %+v", fcnt, i, r)
			}
		}
	}
}

func TestNoRestartRenewsPlainsBuckets(t *testing.T) {
	b, m := verify.NewBudget(0, perSecond), meter(frame.Plain, 1, 1000)
	for key := range 2000 {
		m.Session.Addr++
		forger := meter(frame.Plain, 2+key, 0)
		forger.Session.Addr = m.Session.Addr
		b.Clean(0, 1, plain, bare(forger, 1000), []verify.Meter{m})
	}
	if !b.PlainChanged() || b.Totals().PlainFailedTrials != 320 {
		t.Fatalf("one station spent %+v", b.Totals())
	}
	saved := b.AppendPlain(nil, 0)
	m.Session.Addr++
	for ago, want := range map[time.Duration]bool{time.Second: false, 24 * time.Hour: true} {
		next := verify.NewBudget(time.Minute, perSecond)
		next.RestorePlain(saved, time.Minute, ago)
		if got := next.Clean(time.Minute, 1, plain, bare(m, 1000), []verify.Meter{m}); got.OK != want || !next.Clean(time.Minute, 2, plain, bare(m, 1000), []verify.Meter{m}).OK {
			t.Errorf("after %v the forger's station got %+v, or another was shut out", ago, got)
		}
	}
}

// Plain's buckets refill over months, so a child must begin with enough.
func TestADescendantBelievesWhatANewShardDoes(t *testing.T) {
	for _, first := range []int{1, 3, 12, 48} {
		b := verify.NewBudget(0, 0)
		for of := 2 * first; of <= 384; of *= 2 {
			b = b.Half(0, of)
			m := meter(frame.Plain, 1, 1000)
			m.Overdue = true
			if r := b.Clean(0, 1, plain, bare(m, 21_000), []verify.Meter{m}); !r.OK {
				t.Errorf("with %d shards that were %d, a meter that was long silent gives %+v", of, first, r)
			}
		}
	}
}

// plainCrowd returns meters at one address, which all expect counter 1,000.
func plainCrowd(n int) []verify.Meter {
	meters := make([]verify.Meter, n)
	for i := range meters {
		meters[i] = meter(frame.Plain, i, 1000)
		meters[i].ID = uint32(i)
	}
	return meters
}

func forgedAt(m verify.Meter, fcnt uint32) []byte {
	forged := bare(m, fcnt)
	forged[len(forged)-1]++
	return forged
}

// The sum in docs/risk.md gives a shard the opening balance of each bucket. Three grounds can spend their own, or a crowd half of all six.
func TestFailuresAtACrowdedAddressRiskNoMoreThanTheSumAllows(t *testing.T) {
	for _, shards := range []int{1, 48, 96, 384, 1024} {
		opening := uint64(640 * 48 / max(48, shards))
		for _, crowd := range []int{40, 60, 150, 300, 640, 800, 1024} {
			b, meters := verify.NewBudget(0, 0), plainCrowd(crowd)
			b.Open(shards)
			for i := range meters {
				meters[i].Overdue = true
			}
			for bucket, fcnt := range []uint32{1000, 1040, 1020} { // expected, overdue and imported
				for i := range meters {
					meters[i].Unproven = bucket == 2
				}
				for i := range uint32(10) {
					if r := b.Clean(0, verify.Station(fcnt+i), plain, forgedAt(meters[0], fcnt+i), meters); r.OK || r.Starved {
						t.Fatalf("%+v", r)
					}
				}
			}
			if trials := b.Totals().PlainFailedTrials; trials > 3*opening || b.LowestPlainBucket() < 0 {
				t.Errorf("with %d shards, %d meters risked %d trials, and left %g in a bucket", shards, crowd, trials, b.LowestPlainBucket())
			}
		}
	}
}

// smallShard returns the budget of one shard in so many.
func smallShard(of int) *verify.Budget {
	b := verify.NewBudget(0, 0)
	b.Open(of)
	b.SetRate(0, float64(verify.LeastTraffic)/float64(of))
	return b
}

// resolves reports whether a frame that has waited for an import is delivered.
func resolves(b *verify.Budget, data []byte, meters []verify.Meter) bool {
	s := b.NewResolver([]verify.Frame{{Layout: plain, Data: data, Station: 1, Meters: meters}}, nil)
	for s.Unprompted = true; ; {
		if result, _ := s.Step(0, 100); result != nil {
			return len(result.Proven) > 0
		}
	}
}

func TestACrowdsFrameIsBelievedJustWhenItsFailureWouldBeCharged(t *testing.T) {
	for shards, most := range map[int]int{48: 1024, 96: 960, 384: 240, 1024: 90} {
		for _, inStep := range []int{1, 41, 90, 91, 240, 241, 960, 961, 1024} {
			meters := plainCrowd(1024)
			for i := range meters {
				if meters[i].Unproven = true; i >= inStep {
					meters[i].Next += uint32(i)
				}
			}
			for name, believes := range map[string]func(*verify.Budget, []byte) bool{
				"on arrival": func(b *verify.Budget, data []byte) bool { return b.Clean(0, 1, plain, data, meters).OK },
				"when kept":  func(b *verify.Budget, data []byte) bool { return resolves(b, data, meters) },
			} {
				b := smallShard(shards)
				believed, wrong := believes(b, bare(meters[0], 1000)), believes(b, forgedAt(meters[0], 1000))
				if trials := int(b.Totals().PlainFailedTrials); wrong || believed != (inStep <= most) || believed != (trials == inStep) {
					t.Errorf("%d shards, %d meters in step, %s: believed is %t, and a failure cost %d", shards, inStep, name, believed, trials)
				}
			}
		}
	}
}

// forLargestCrowds fails unless something holds at a full address, however small its shard is.
func forLargestCrowds(t *testing.T, holds func(shards, crowd int) bool) {
	t.Helper()
	for _, shards := range []int{3, 48, 128, 192, 384, 768, 1024, 2048, 4096} {
		if crowd := verify.MostAtOneAddress(shards); !holds(shards, crowd) {
			t.Errorf("it fails with %d meters at an address, and %d shards", crowd, shards)
		}
	}
}

func TestACrowdsPairsAreBelievedAfterAStrangersFrame(t *testing.T) {
	forLargestCrowds(t, func(shards, crowd int) bool {
		b, meters := smallShard(shards), plainCrowd(crowd)
		if r := b.Clean(0, 2, plain, forgedAt(meters[0], 1002), meters); r.Failed != crowd {
			t.Fatalf("the stranger's frame gave %+v", r)
		}
		var frames []verify.Frame
		for _, m := range meters {
			frames = append(frames, verify.Frame{Layout: plain, Data: bare(m, 1000), Station: 1, Meters: meters})
		}
		frames = append(frames, verify.Frame{Layout: plain, Data: bare(meters[0], 1001), Station: 1, Meters: meters})
		result, _ := b.NewResolver(frames, nil).Step(0, math.MaxInt)
		return len(result.Proven) == 2
	})
}

func TestACrowdsDebtStopsNoMeterAtAnotherAddress(t *testing.T) {
	forLargestCrowds(t, func(shards, crowd int) bool {
		b, meters, alone := smallShard(shards), plainCrowd(crowd), []verify.Meter{meter(frame.Plain, 2000, 1000)}
		stranger := verify.Frame{Layout: plain, Data: forgedAt(meters[0], 1000), Station: 2, Meters: meters}
		b.Clean(0, stranger.Station, plain, stranger.Data, meters)
		stranger.Data = forgedAt(meters[0], 1001)
		frames := []verify.Frame{stranger}
		for _, m := range meters {
			frames = append(frames, verify.Frame{Layout: plain, Data: bare(m, 1003), Station: 1, Meters: meters})
		}
		b.NewResolver(frames, nil).Step(0, math.MaxInt)
		result, _ := b.NewResolver([]verify.Frame{
			{Layout: plain, Data: bare(alone[0], 1000), Station: 1, Meters: alone}, {Layout: plain, Data: bare(alone[0], 1001), Station: 1, Meters: alone},
		}, nil).Step(0, math.MaxInt)
		return len(result.Proven) == 2
	})
}

func TestACrowdFromBeforeTheLimitIsBelieved(t *testing.T) {
	if meters := plainCrowd(161); !smallShard(384).Clean(365*24*time.Hour, 1, plain, bare(meters[0], 1000), meters).OK {
		t.Error("a year's savings do not pay for 161 meters")
	}
	for _, shards := range []int{3, 48, 96, 128, 384, 1024, 4096} {
		if meters := plainCrowd(verify.MostVouchedFor(shards)); !smallShard(shards).Clean(0, 1, plain, bare(meters[0], 1000), meters).OK {
			t.Errorf("one shard in %d does not believe %d meters", shards, len(meters))
		}
	}
}

// One station hears them all: the crowd, the strangers at its address, and a meter that is alone at another.
func TestNoStrangersAtAnOldCrowdStopAnotherAddress(t *testing.T) {
	for shards, crowds := range map[int][]int{3: {129, 300, 640, 800, 1024}, 384: {43, 79, 160, 1024}, 1024: {17, 29, 60}} {
		for _, crowd := range crowds {
			b, meters, alone := smallShard(shards), plainCrowd(crowd), []verify.Meter{meter(frame.Plain, 2000, 1000)}
			alone[0].Session.Addr++
			for i := range uint32(verify.PlainStep) {
				b.Clean(0, verify.Station(1+i%4), plain, forgedAt(meters[0], 1000+i), meters)
			}
			if !b.Clean(0, 1, plain, bare(alone[0], 1000), alone).OK {
				t.Errorf("with %d shards, strangers among %d meters stopped another, after %+v", shards, crowd, b.Totals())
			}
		}
	}
}

func TestASmallShardBelievesPlainFramesAtACrowdedAddress(t *testing.T) {
	const year = 365 * 24 * time.Hour
	forLargestCrowds(t, func(shards, crowd int) bool {
		meters := plainCrowd(crowd)
		return smallShard(shards).Clean(0, 1, plain, bare(meters[0], 1000), meters).OK && smallShard(shards).Clean(year, 1, plain, bare(meters[0], 1000), meters).OK
	})
}
