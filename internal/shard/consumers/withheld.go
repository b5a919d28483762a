package consumers

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
)

// A subscription is not sent the readings that a lost cluster may have given it.
// They lie among live ones, so it has them listed in sparse spans, each of which names only such readings. Invariants:
//
//  1. Every such reading from the needed position on lies in a stretch.
//  2. When a subscription's confirmed passes one, that is in one of its sparse spans, and leaves only by a sparse settlement.

// Withheld knows where those readings lie.
type Withheld struct {
	of        *Registry
	stretches []stretch
}

// stretch has so many such readings, among them its first and last.
type stretch struct {
	span
	count uint64
}

const (
	// A stretch goes on across so many other readings. A subscription's span follows it that far, and so stays in one piece.
	stretchSlack = 1 << 16
	maxStretches = 256
)

// AddLast says that the feed's last reading is one of those.
func (w *Withheld) AddLast() {
	end := w.of.end()
	if n := len(w.stretches); n == 0 || n < maxStretches && end > w.stretches[n-1].to+stretchSlack {
		w.stretches = append(w.stretches, stretch{span: span{from: end - 1}})
	}
	last := &w.stretches[len(w.stretches)-1]
	last.to, last.count = end, last.count+1
}

// list follows any rise of a consumer's confirmed. One that reads by its own cursors has no holder, and no list.
func (w *Withheld) list(c *consumer, was uint64) {
	if c.holder == 0 {
		return
	}
	for _, st := range w.stretches {
		passed, n := span{max(was, st.from), min(c.confirmed, st.to+stretchSlack)}, len(c.withheld)
		switch {
		case passed.from >= passed.to:
		case n > 0 && (c.withheld[n-1].to >= passed.from || n >= maxInDoubt):
			c.withheld[n-1] = span{min(c.withheld[n-1].from, passed.from), max(c.withheld[n-1].to, passed.to)}
			c.withheld = joinLast(c.withheld)
		case passed.from < st.to:
			c.withheld = append(c.withheld, passed)
		}
	}
}

// joinLast mends a list whose last span has grown backwards, as it can after a Release.
func joinLast(spans []span) []span {
	for n := len(spans); n > 1 && spans[n-2].to >= spans[n-1].from; n-- {
		spans = append(spans[:n-2], span{min(spans[n-2].from, spans[n-1].from), spans[n-1].to})
	}
	return spans
}

// count returns the most readings that a sparse span can name. That is exact if it has whole stretches.
func (w *Withheld) count(sp span) (readings uint64) {
	for _, st := range w.stretches {
		if from, to := max(sp.from, st.from), min(sp.to, st.to); from < to {
			readings += min(to-from, st.count)
		}
	}
	return readings
}

func (w *Withheld) sparseSpans(c *consumer) (spans []*api.Span) {
	for _, sp := range c.withheld {
		spans = append(spans, &api.Span{From: sp.from, To: sp.to, Gap: sp.to - sp.from - w.count(sp), Sparse: true})
	}
	return spans
}

func (w *Withheld) dropSpent() {
	w.stretches = slices.DeleteFunc(w.stretches, func(st stretch) bool { return st.to <= w.of.needed })
}

// AppendHead appends a counted list of the stretches, if there are any, and then each consumer's of its sparse spans.
func (w *Withheld) AppendHead(head []byte) []byte {
	if len(w.stretches) == 0 {
		return head
	}
	head = codec.AppendWords(head, uint64(len(w.stretches)))
	for _, st := range w.stretches {
		head = codec.AppendWords(head, st.from, st.to, st.count)
	}
	for _, c := range w.of.consumers {
		head = codec.AppendWords(head, uint64(len(c.withheld)))
		for _, sp := range c.withheld {
			head = codec.AppendWords(head, sp.from, sp.to)
		}
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (w *Withheld) ReadHead(from *codec.Cursor) {
	from.Counted(func() { w.stretches = append(w.stretches, stretch{span{from.U64(), from.U64()}, from.U64()}) })
	for _, c := range w.of.consumers {
		from.Counted(func() { c.withheld = append(c.withheld, span{from.U64(), from.U64()}) })
	}
}
