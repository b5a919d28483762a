package predict

import (
	"slices"

	"fernmoor.example/reweave/internal/shard/record"
)

// A Model predicts the readings of one layout. It is immutable. Its methods take
// the traces for which Models.For returned it.
type Model struct {
	period int // the usual gap between counters
	trees  []*node
	links  []link
	// sketches holds one for each of sketchPeriods.
	sketches [len(sketchPeriods)]sketch
	// masks are the bits that make fingerprints, the better first. There may be none.
	masks  []*mask
	probes []probe
	// recipes has one for each probe, and anyGap one for each sketch and mask.
	recipes           []recipe
	anyGap            [len(sketchPeriods)][]recipe
	probesNeedChanges bool

	gaps [maxProbes + 1]float64 // see gapShares
	bits float32                // the mean surprise of a reading
	// distant is its kind's, unless it is distant itself.
	distant distant
}

const (
	// leastRows is how many readings it takes to fit a model.
	leastRows = 24
	// leastForeseen is how many of a reading's bits a model must foresee to be
	// worth asking: fewer cannot even tell one counter from another.
	leastForeseen = 16
)

// fitModel returns nil if the rows are unpredictable. They must be in
// no particular order. For distant ones, usual is the model of their layout's near readings,
// which knows the period, and the steps that overflow their numbers in a long gap.
func fitModel(rows []row, usual *Model) *Model {
	n := rows[0].n
	m := &Model{period: usualGap(rows), trees: make([]*node, n)}
	if usual != nil {
		m.period = usual.period
	}
	order := make([]uint16, len(rows))
	for r := range rows {
		rows[r].ask(rows[r].gap, m.period)
		order[r] = uint16(r)
	}
	columns, drafts := make([]*column, n), make([]*draft, n)
	foreseen := float32(8 * n)
	for i, list := range candidates(rows) {
		if usual != nil && !slices.ContainsFunc(list, func(c candidate) bool { return c.guess == usual.sketches[0].guesses[i] }) {
			list = append(list, candidate{guess: usual.sketches[0].guesses[i]})
		}
		columns[i] = newColumn(rows, i, list)
		drafts[i] = columns[i].draft(order)
		foreseen -= drafts[i].bits / float32(len(rows))
	}
	if foreseen < leastForeseen {
		return nil
	}
	all, meters := features(rows), metersOf(rows)
	varies := func(d *draft) bool { return d.bits > float32(len(rows)) }
	for i, c := range columns {
		g := grower{column: c, features: near(all, i, n), meters: meters}
		g.lively = slices.ContainsFunc(drafts[max(i-1, 0):min(i+2, n)], varies)
		m.trees[i] = g.grow(slices.Clone(order), drafts[i], 0)
		m.bits += max(g.bits, 0) / float32(len(rows))
	}
	m.fitSketches(rows, columns)
	m.fitLinks(rows)
	m.gaps = gapShares(rows)
	return m
}

// metersOf returns each row's meter, or nil if there are only a few.
func metersOf(rows []row) []uint32 {
	meters := make([]uint32, len(rows))
	for r := range rows {
		meters[r] = rows[r].meter
	}
	if len(slices.Compact(slices.Sorted(slices.Values(meters)))) < 5 {
		return nil
	}
	return meters
}

// usualGap returns 1, unless readings of this kind hardly ever come that close,
// as with a daily log among hourly readings.
func usualGap(rows []row) int {
	gaps := make([]int, len(rows))
	for r := range rows {
		gaps[r] = rows[r].gap
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/10]
}

// Predict fills p with what is expected of the reading numbered fcnt.
func (m *Model) Predict(p *Prediction, t record.Trace, fcnt uint32) {
	var space viewSpace
	v := unpack(t, space[:])
	v.ask(t.Gap(fcnt), m.period)
	m.predict(p, &v)
}

func (m *Model) predict(p *Prediction, v *view) {
	p.Bytes = slices.Grow(p.Bytes[:0], v.n)[:v.n]
	for i, tree := range m.trees {
		p.Bytes[i] = tree.find(v).predict(v)
	}
}

// Surprise returns how many bits of a reading the model expects not to foresee.
func (m *Model) Surprise() float64 { return float64(m.bits) }
