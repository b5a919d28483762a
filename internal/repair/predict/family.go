package predict

import (
	"sync/atomic"

	"fernmoor.example/reweave/internal/shard/record"
)

// A family is the models of one kind, and what picks among them. Only met changes.
type family struct {
	layouts []layout
	met     []atomic.Uint32 // how many traces rarity has placed in each layout, and last in none
}

// A layout is a group of meters whose readings behave alike.
type layout struct {
	look
	model *Model // nil if they are unpredictable
}

// place returns the layout that a view looks most like, or len(f.layouts) for none.
func (f *family) place(v *view) int {
	best, least := len(f.layouts), randomCost(v)
	for k, l := range f.layouts {
		if cost := l.cost(v); cost < least {
			best, least = k, cost
		}
	}
	return best
}

// pick returns the model for a view, or nil.
func (f *family) pick(v *view) *Model {
	if k := f.place(v); k < len(f.layouts) {
		return f.layouts[k].model
	}
	return nil
}

// rarity returns how many times rarer than the mean a trace's layout is, among
// the traces that it has been asked about.
func (f *family) rarity(t record.Trace) float64 {
	var space viewSpace
	v := unpack(t, space[:])
	own, all := f.met[f.place(&v)].Add(1), 0.0
	for k := range f.met {
		all += float64(f.met[k].Load())
	}
	return all / float64(len(f.layouts)) / float64(max(own, 1))
}

func (f *family) masks() (all []*mask) {
	if f == nil {
		return nil
	}
	for _, l := range f.layouts {
		if l.model != nil {
			all = append(all, l.model.masks...)
		}
	}
	return all
}

// size returns the number of layouts. Unpredictable readings are one.
func (f *family) size() int {
	if f == nil {
		return 1
	}
	return len(f.layouts)
}
