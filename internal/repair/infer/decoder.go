package infer

import (
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/predict"
)

// A decoder holds the scratch space of searches with a prediction.
type decoder struct {
	*code
	codes      codeCache
	shares     repair.Shares
	prediction predict.Prediction
	expected   []byte       // its likeliest reading, before any copy has refined it
	ones       [][8]float32 // the chance that each bit of the clear reading is set

	ranked []repair.Copy
	copies []heard
	heard  [maxCopies]heard

	plan        plan
	hints       repair.Hints
	work, limit int
	worked      int  // in all earlier searches
	sure        bool // an offer is so likely that looking further is wasted

	views     []*view
	groupNorm float32 // see view.norm
	odd, sent surprises
	bursts    []span
	erased    []float32
	system    system

	trails  uint64       // begun so far
	priced  [2048]uint64 // recent solutions: the hash of each, XOR its trail's number
	frame   bitset
	offers  []offer
	offered []byte
	out     []repair.Candidate
}

// candidates returns what the copies may have been if m sent them, likeliest
// first. Full and Deep leave out what Quick gives, if that was tried. The result is valid
// until the next call.
func (d *decoder) candidates(copies []repair.Copy, m *Match, hints *repair.Hints, effort repair.Effort, quickTried bool) []repair.Candidate {
	d.code = d.codes.of(m.Layout)
	m.Model.Predict(&d.prediction, m.Trace, m.FCnt)
	d.expected = resize(d.expected, len(d.prediction.Bytes))
	for i := range d.expected {
		d.expected[i] = d.prediction.Bytes[i].Best()
	}
	d.hear(copies, m)
	d.sure = false
	if len(d.copies) == 0 {
		return nil
	}
	d.ones = resize(d.ones, d.layout.ReadingLen())
	for i := range d.ones {
		d.ones[i] = d.prediction.Bytes[i].Ones()
	}
	d.worked += d.work
	d.shares, d.work, d.offers, d.offered = hints.DamagePrior.Shares(), 0, d.offers[:0], d.offered[:0]
	d.views, d.groupNorm, d.hints = d.views[:0], neverCost, *hints
	d.search(repair.Quick, 0)
	if effort != repair.Quick {
		if quickTried {
			d.give()
		}
		d.search(effort, plans[repair.Quick].rounds)
	}
	return d.give()
}
