package predict

import (
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

func (ix *Index) entries() (count int) {
	for words := range slices.Chunk(ix.table.Load().buckets, bucketWords) {
		b := (*bucket)(words)
		for k := range bucketEntries {
			if b.entry(k, b.nibbles()) != 0 {
				count++
			}
		}
	}
	return count
}

func TestABucketKeepsTheNewestEntries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var b bucket
		var want []uint64
		for range 200 {
			k := rapid.Uint64Range(1, 24).Draw(t, "entry")
			e := k<<32&(1<<36-1) | k/3 + 1
			switch {
			case rapid.IntRange(0, 3).Draw(t, "action") == 0:
				b.remove(e)
				want = slices.DeleteFunc(want, func(other uint64) bool { return other == e })
			case !slices.Contains(want, e):
				want = slices.Insert(want, 0, e)[:min(len(want)+1, bucketEntries)]
				fallthrough
			default:
				b.insert(e)
			}
			var got []uint64
			for k := range bucketEntries {
				if e := b.entry(k, b.nibbles()); e != 0 {
					got = append(got, e)
				}
			}
			if !slices.Equal(got, want) {
				t.Fatalf("the bucket holds %x, want %x", got, want)
			}
		}
	})
}

func TestBothWaysLeaveABucketAlike(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for entries := uint64(2); entries < 60; entries++ {
		var b, want bucket
		for range 2000 {
			k := 1 + random.Uint64N(entries)
			e := k%16<<32 | k/3*0x9e3779b9&(1<<32-1) // some share their word, some their nibble, and some have a word of zeros
			if got, want := b.roomFor(e), want.roomPortably(e); got != want {
				t.Fatalf("the room for %x is %d, want %d", e, got, want)
			}
			if random.IntN(3) == 0 {
				if got, want := b.remove(e), want.removePortably(e); got != want {
					t.Fatalf("removing %x gave %t", e, got)
				}
			} else if got, want := b.insert(e), want.insertPortably(e); got != want {
				t.Fatalf("inserting %x ousted %x, want %x", e, got, want)
			}
			if b != want {
				t.Fatalf("after %x the bucket is %x, want %x", e, b, want)
			}
		}
	}
}

// Meters send in turn, so the oldest entries are the next to be needed.
func TestEntriesLastUntilTheirMetersSendAgain(t *testing.T) {
	t.Parallel()
	const meters, rounds = 20_000, 6
	table, missing := newTable(meters, leastProbes), 0
	of := func(meter, round, probe uint64) change {
		return change{fingerprint: mix(meter<<16 | round<<8 | probe), addr: frame.NwkAddr(meter)}
	}
	for round := range uint64(rounds) {
		for meter := range uint64(meters) {
			for probe := range uint64(leastProbes) {
				old := of(meter, round, probe)
				if round > 0 && !table.remove(old.fingerprint, entry(old.fingerprint, old.addr)) {
					missing++
				}
			}
			for probe := range uint64(leastProbes) {
				table.apply(of(meter, round+1, probe))
			}
		}
	}
	if share := float64(missing) / (meters * (rounds - 1) * leastProbes); share > 0.002 {
		t.Errorf("%.3f of the entries had been ousted", share)
	}
}

// A shard would stand still for as long as a large table takes to replace.
func TestAScribeDoesNotWaitForANewTable(t *testing.T) {
	f := newFleet(2, 100, shiftedLog)
	n := trained(f, 1000)
	n.index = NewIndex() // which knows no mask
	n.scribe = NewScribe(n.models, n.index)
	n.index.mu.Lock()
	defer n.index.mu.Unlock()
	if fill(n, f.send(90), leastMeters+1); n.index.entries() == 0 {
		t.Error("nothing was entered")
	}
}

func TestABurstFromTheAddressOnLeavesAFingerprint(t *testing.T) {
	f := newFleet(1, 100, shiftedLog)
	n := trained(f, 1000)
	readings, found := f.send(90), 0
	for _, s := range readings {
		cipher := s.cipher()
		clear(cipher[:16])
		if addr, _ := s.session(); slices.Contains(n.lookUp(nil, cipher), addr.NwkAddr()) {
			found++
		}
	}
	if found < 85 {
		t.Errorf("%d of %d senders were found", found, len(readings))
	}
}

func TestEntriesAreReplacedAndRemoved(t *testing.T) {
	f := newFleet(2, 100, shiftedLog)
	n := trained(f, 1000)
	before := n.index.entries()
	n.play(f.send(1000))
	if after := n.index.entries(); after < 290 || after > before+60 {
		t.Fatalf("100 meters' entries went from %d to %d", before, after)
	}
	before = n.index.entries()
	for _, h := range f.homes {
		addr, key := sent{meter: h.id}.session()
		n.scribe.Enter(record.ReadingKind{Len: 40}, addr, keyStream(addr, key), h.fcnt, n.traces[h.id], nil)
	}
	n.scribe.Flush()
	if removed := before - n.index.entries(); removed < 280 {
		t.Errorf("removing 100 meters removed %d entries", removed)
	}
}

// Every replica does this for every reading.
func TestEnteringAMeterMakesNoGarbage(t *testing.T) {
	f := newFleet(2, 100, shiftedLog)
	n, s := trained(f, 1000), f.send(1)[0]
	addr, key := s.session()
	keys := keyStream(addr, key)
	if got := testing.AllocsPerRun(200, func() { n.scribe.Enter(s.kind(), addr, keys, s.fcnt, nil, n.traces[s.meter]) }); got != 0 {
		t.Errorf("it allocates %v times", got)
	}
}

// fill enters meters that all have the trace of one of a fleet's, each with its own key.
func fill(n *testNode, next []sent, meters int) {
	for meter := range meters {
		s := next[meter%len(next)]
		trace := n.traces[s.meter]
		s.meter = meter
		addr, key := s.session()
		n.scribe.Enter(s.kind(), addr, keyStream(addr, key), s.fcnt, nil, trace)
	}
	n.scribe.Flush()
}

// hitRates returns the share of fill's meters that are found, and the false hits of a look-up.
func hitRates(n *testNode, next []sent, meters int) (found, others float64) {
	const tries = 20_000
	r := rand.New(rand.NewPCG(1, 1))
	for range tries {
		meter := r.IntN(meters)
		s := next[meter%len(next)]
		s.meter = meter
		hits := n.lookUp(nil, s.cipher())
		others += float64(len(hits))
		if addr, _ := s.session(); slices.Contains(hits, addr.NwkAddr()) {
			found++
		}
	}
	return found / tries, (others - found) / tries
}

func TestAFullIndexFindsItsMetersAndFewOthers(t *testing.T) {
	t.Parallel()
	const meters = 100_000
	f := newFleet(3, 100, shiftedLog)
	n := trained(f, 1000)
	if !n.index.Reserve(meters) || n.index.Reserve(meters+1000) || n.index.Bytes() > 20*meters {
		t.Fatalf("the index takes %d bytes", n.index.Bytes())
	}
	// These entries are stale, and fill the table.
	stale := f.send(90)
	fill(n, stale, meters)
	n.play(slices.Concat(stale, f.send(500)))
	next := f.send(90)
	fill(n, next, meters)
	if found, others := hitRates(n, next, meters); found < 0.99 || others > 0.03 {
		t.Errorf("%.3f of senders were found, and %.3f others a look-up", found, others)
	}
}

func TestMetersThatOftenGoUnheardGetMoreEntriesIfThereIsRoom(t *testing.T) {
	t.Parallel()
	f, n := newFleet(4, 100, shiftedLog), newNode()
	heard := func(readings int) []sent {
		return slices.DeleteFunc(f.send(3*readings), func(s sent) bool { return mix(uint64(s.fcnt))%3 > 0 })
	}
	n.play(heard(1000))
	few := n.play(heard(500))
	if !n.index.Reserve(100) || n.index.Reserve(100) {
		t.Fatal("the index did not grow, once")
	}
	n.play(heard(500))
	if many := n.play(heard(500)); few.share(few.found) < 0.6 || many.share(many.found) < 0.85 {
		t.Errorf("%v, and with room %v", few, many)
	}
}

func TestAnUnusedMaskIsRetired(t *testing.T) {
	ix := NewIndex()
	table, old, current := ix.table.Load(), newMask(5, []int{1}), newMask(5, []int{2})
	table.use(old, 0)
	for round := 1; round <= maskLife+1; round++ {
		table.use(current, table.count(table.meters))
		if masks := *table.masks.Load(); (len(masks) == 1) != (round > maskLife) {
			t.Fatalf("%d masks after %d rounds", len(masks), round)
		}
	}
}

func TestAnIndexThatGrowsIsNotInMemoryTwice(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	held := func() int {
		var m runtime.MemStats
		runtime.ReadMemStats(&m)
		return int(m.HeapSys - m.HeapReleased)
	}
	ix := NewIndex()
	ix.Reserve(4_000_000)
	debug.FreeOSMemory()
	before, old := held(), ix.Bytes()
	ix.Reserve(5_000_000)
	if grown := held() - before; grown > old/2 {
		t.Errorf("the heap grew by %d bytes, as the index went from %d to %d", grown, old, ix.Bytes())
	}
}

func TestNearQueriesFindASenderThoughEachFingerprintHasAWrongSymbol(t *testing.T) {
	f := newFleet(17, 100, shiftedLog)
	n := trained(f, 1500)
	symbolOf := func(_, bit int) int { return frame.SymbolOf(bit, 8) }
	var whole, exact, near int
	for _, s := range f.send(100) {
		addr, _ := s.session()
		cipher := s.cipher()
		if !slices.Contains(n.lookUp(nil, cipher), addr.NwkAddr()) {
			continue
		}
		for _, m := range *n.index.table.Load().masks.Load() {
			masked := m.appendBits(nil)
			bit := masked[len(masked)/2]
			cipher[bit/8] ^= 1 << (bit % 8)
		}
		if whole++; slices.Contains(n.lookUp(nil, cipher), addr.NwkAddr()) {
			exact++
		}
		if slices.Contains(n.index.Senders(nil, n.index.QueriesNear(nil, func(int) []byte { return cipher }, symbolOf, 0)), addr.NwkAddr()) {
			near++
		}
	}
	if whole < 80 || exact > 0 || 20*near < 19*whole { // the masks overlap, so one may have two
		t.Errorf("of %d senders, exact queries find %d and near ones %d", whole, exact, near)
	}
}
