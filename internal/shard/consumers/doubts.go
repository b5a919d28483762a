package consumers

import (
	"encoding/binary"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/codec"
)

// Most answers carry a consumer's whole list of doubts, so it must stay short, and the nearest spans are joined when it grows.
// From the seventh level on a joined span remembers its parts, in two or three bytes each, so no confirmed reading falls into doubt.

// maxPartsBytes bounds the work of changing one span. The list then has room for millions of parts.
const maxPartsBytes = 4096

// doubt is a span of the list.
type doubt struct {
	span
	// joints has two varints for each part but the last: its length, and the readings between it and the next.
	joints string
	gap    uint64 // those readings, in all
}

func (d doubt) parts() (parts []span) {
	at := d.from
	for c := (codec.Cursor{Data: []byte(d.joints)}); len(c.Data) > 0; at = parts[len(parts)-1].to + c.Uvarint() {
		parts = append(parts, span{at, at + c.Uvarint()})
	}
	return append(parts, span{at, d.to})
}

// joined takes at least one part.
func joined(parts []span) doubt {
	d := doubt{span: span{parts[0].from, parts[len(parts)-1].to}}
	var joints []byte
	for i, next := range parts[1:] {
		joints = binary.AppendUvarint(binary.AppendUvarint(joints, parts[i].to-parts[i].from), next.from-parts[i].to)
		d.gap += next.from - parts[i].to
	}
	d.joints = string(joints)
	return d
}

// doubts is a consumer's list, in order.
type doubts []doubt

// add takes a span that comes after all the others.
func (l doubts) add(sp span) doubts {
	if n := len(l); n > 0 && l[n-1].to == sp.from {
		l[n-1].to = sp.to
		return l
	}
	return append(l, doubt{span: sp})
}

// shortened joins the nearest spans until api.SpansKeptApart are left. If it is not exact, or no
// neighbours have room for their parts, the readings between them fall into doubt. Those are still kept, as is all after the first span.
func (l doubts) shortened(exact bool) doubts {
	for len(l) > api.SpansKeptApart {
		at := 0
		if exact {
			at = l.nearest(maxPartsBytes)
		}
		if at > 0 {
			l[at-1] = joined(append(l[at-1].parts(), l[at].parts()...))
		} else {
			at = l.nearest(4 * maxPartsBytes)
			l[at-1] = doubt{span: span{l[at-1].from, l[at].to}}
		}
		l = slices.Delete(l, at, at+1)
	}
	return l
}

// nearest returns the later of the two neighbours that have the fewest readings between them, among those
// whose joints have at most so many bytes. It is 0 if there are none.
func (l doubts) nearest(bytes int) (at int) {
	gapBefore := func(i int) uint64 { return l[i].from - l[i-1].to }
	for i := 1; i < len(l); i++ {
		if len(l[i-1].joints)+len(l[i].joints) <= bytes && (at == 0 || gapBefore(i) < gapBefore(at)) {
			at = i
		}
	}
	return at
}

// overlapping returns the places of the first span that a range touches, and of the first beyond it.
func (l doubts) overlapping(from, to uint64) (first, end int) {
	first, _ = slices.BinarySearchFunc(l, from, func(d doubt, from uint64) int {
		if d.to <= from {
			return -1
		}
		return 1
	})
	for end = first; end < len(l) && l[end].from < to; {
		end++
	}
	return first, end
}

// without changes the list in place. A span that was joined stays one, unless that makes it too large.
func (l doubts) without(done *api.Span) doubts {
	first, end := l.overlapping(done.From, max(done.From, done.To))
	var rest doubts
	for _, d := range l[first:end] {
		parts := without(d.parts(), done)
		if len(parts) > 0 && d.joints != "" {
			if whole := joined(parts); len(whole.joints) <= maxPartsBytes {
				rest = append(rest, whole)
			} else {
				rest = append(rest, joined(parts[:len(parts)/2]), joined(parts[len(parts)/2:]))
			}
			continue
		}
		for _, part := range parts {
			rest = append(rest, doubt{span: part})
		}
	}
	return slices.Replace(l, first, end, rest...)
}

// takeBack removes the readings from an offset on, but only of the last part, and returns where that part then ends.
func (l doubts) takeBack(from uint64) (_ doubts, end uint64) {
	parts := l[len(l)-1].parts()
	last := parts[len(parts)-1]
	end = max(from, last.from)
	return l.without(&api.Span{From: end, To: last.to}), end
}

// Exact is what a registry knows of its doubts from levels.ExactDoubts on.
type Exact struct {
	of    *Registry
	begun bool
}

func (e *Exact) noteTried(c *consumer, to uint64) {
	if e.begun {
		c.tried = max(c.tried, to)
	}
}

// Separate returns the first api.SpansKeptApart parts of a consumer's spans in doubt, as far as they lie within a span.
func (e *Exact) Separate(name string, within *api.Span) (parts []*api.Span) {
	list := e.of.consumer(name).inDoubt
	first, end := list.overlapping(within.From, within.To)
	for _, d := range list[first:end] {
		for _, part := range d.parts() {
			if from, to := max(part.from, within.From), min(part.to, within.To); from < to {
				parts = append(parts, &api.Span{From: from, To: to})
			}
			if len(parts) == api.SpansKeptApart {
				return parts
			}
		}
	}
	return parts
}

// Begin is the migration to the seventh level. Nothing that an earlier holder has left counts as untried.
func (e *Exact) Begin() {
	e.begun = true
	for _, c := range e.of.consumers {
		c.tried = c.sent
	}
}

// AppendHead appends, from the seventh level on, each consumer's tried and then the joints of each of its spans, after their length (4).
func (e *Exact) AppendHead(head []byte) []byte {
	if !e.begun {
		return head
	}
	for _, c := range e.of.consumers {
		head = codec.AppendWords(head, c.tried)
		for _, d := range c.inDoubt {
			head = codec.AppendLarge(head, []byte(d.joints))
		}
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (e *Exact) ReadHead(from *codec.Cursor) {
	for _, c := range e.of.consumers {
		c.tried = from.U64()
		for i := range c.inDoubt {
			c.inDoubt[i].joints = string(from.Large())
			c.inDoubt[i] = joined(c.inDoubt[i].parts())
		}
	}
}
