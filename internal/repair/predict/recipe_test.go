package predict

import (
	"math/rand/v2"
	"testing"

	"fernmoor.example/reweave/internal/shard/record"
)

// fingerprintByBytes is what a recipe stands for.
func fingerprintByBytes(m *Model, mask *mask, t record.Trace, gap int, stream *[maxLen]byte) uint64 {
	v := unpack(t, new(viewSpace)[:])
	v.ask(gap, m.period)
	cipher := make([]byte, v.n)
	for i, g := range m.sketches[sketchFor(v.periods)].guesses {
		cipher[i] = g.of(&v) ^ stream[i]
	}
	return mask.fingerprint(cipher)
}

func TestARecipeGivesTheFingerprintOfItsGuesses(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	var stream [maxLen]byte
	fillRandomly := func(data []byte) {
		for i := range data {
			data[i] = byte(random.Uint32())
		}
	}
	for range 3000 {
		n := 3 + random.IntN(1+random.IntN(maxLen-2))
		m := &Model{period: 1 + random.IntN(2), masks: []*mask{newMask(n, random.Perm(8 * n)[:min(8*n, maskBits)])}}
		for k := range m.sketches {
			for i := range n {
				g := guess{rule: rule(random.IntN(int(trending) + 1)), bigEndian: random.IntN(2) == 0, width: 1, at: int16(i), by: 4 * (random.Int32N(17) - 8)}
				if g.rule == copied && random.IntN(4) == 0 {
					g.at = int16(random.IntN(featureCount(n)))
				}
				if g.rule == trending && n%2 == 0 { // so that some need only a glance
					g.rule = stepped
				}
				m.sketches[k].guesses = append(m.sketches[k].guesses, g)
			}
		}
		m.probes = []probe{{1 + random.IntN(maxProbes), m.masks[0]}}
		m.writeRecipes()
		trace, reading := make(record.Trace, record.TraceSize(n)), make([]byte, n)
		for fcnt := range uint32(3) {
			fillRandomly(reading)
			trace.Push(fcnt, reading)
		}
		fillRandomly(stream[:])
		v, gap := glance(trace, new(viewSpace)[:]), m.probes[0].periods*m.period
		if m.probesNeedChanges {
			v.addChanges(trace)
		}
		if v.ask(gap, m.period); m.recipes[0].fingerprint(&v, &stream) != fingerprintByBytes(m, m.masks[0], trace, gap, &stream) {
			t.Fatalf("%d bytes, at a probe's gap of %d: %+v", n, gap, m.recipes[0])
		}
		v.addChanges(trace)
		gap = 1 + random.IntN(100)
		if v.ask(gap, m.period); m.anyGap[sketchFor(v.periods)][0].fingerprint(&v, &stream) != fingerprintByBytes(m, m.masks[0], trace, gap, &stream) {
			t.Fatalf("%d bytes, at a leap of %d", n, gap)
		}
	}
}
