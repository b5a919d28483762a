package shard

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// A stamp says which layout a stored report's frame is taken to have. So every
// replica reads the report in one way, whichever lengths it has heard of. A
// report needs none if it can only be of the cluster's own length.
type stamp byte

const (
	stampLean   stamp = 0x10
	stampStrong stamp = 0x20
	// stampUnsure says that the frame is damaged, and both are in use at its size.
	stampUnsure stamp = 0x40
	stampBits         = stampLean | stampStrong | stampUnsure
)

func stampOf(l *frame.Layout) stamp {
	if l.Profile() == frame.Strong {
		return stampStrong
	}
	return stampLean
}

func (r Report) stamp() stamp { return stamp(r[1]) & stampBits }

func (r Report) setStamp(s stamp) { r[1] = r[1]&^byte(stampBits) | byte(s) }

// Layout returns the layout of the report's frame, or nil if it has none. It is
// Lean's for a Spread frame. f is of the cluster's own reading length.
func (r Report) Layout(f *frame.Format) *frame.Layout {
	switch s := r.stamp(); {
	case s&stampLean != 0:
		return frame.LayoutOf(frame.Lean, len(r.Frame()))
	case s&stampStrong != 0:
		return frame.LayoutOf(frame.Strong, len(r.Frame()))
	}
	return layoutOf(f, r.Frame(), r.crc())
}

func layoutOf(f *frame.Format, data []byte, crc api.RadioCRC) *frame.Layout {
	if p, ok := f.Classify(len(data), crc != api.RadioCRC_RADIO_CRC_ABSENT); ok {
		return f.Layout(p)
	}
	return nil
}

// MarksIn returns the chunks of l that are suspect. They are the station's
// marks, unless it may have taken the frame for another layout.
func (r Report) MarksIn(l *frame.Layout) frame.Marks {
	if r.stamp() != 0 {
		return l.Marks(r.Frame())
	}
	return r.Marks()
}

// AppendAs appends a copy of the report whose Layout is l, which has its size.
func (r Report) AppendAs(dst []byte, f *frame.Format, l *frame.Layout) []byte {
	dst = append(dst, r...)
	if r.stamp() != 0 || r.Layout(f) != l {
		Report(dst[len(dst)-len(r):]).setStamp(stampOf(l))
	}
	return dst
}

// Kind is what a node makes of a report before it is stored.
type Kind struct {
	layout *frame.Layout // to read the address with
	stamp  stamp
	// Damaged says that the frame is not as it was sent.
	Damaged bool
}

// KindOf sorts a report. lengths are all that are in use, or nil while some node
// knows only the first level, and so only the length of f.
func KindOf(f *frame.Format, lengths frame.Lengths, r *api.Report) Kind {
	usual := layoutOf(f, r.Frame, r.Crc)
	if r.Crc != api.RadioCRC_RADIO_CRC_ABSENT {
		return Kind{layout: usual, Damaged: r.Crc != api.RadioCRC_RADIO_CRC_GOOD}
	}
	if lengths == nil {
		return Kind{layout: usual, Damaged: usual == nil || !usual.Intact(r.Frame)}
	}
	l, intact := lengths.Identify(r.Frame)
	k := Kind{layout: l, Damaged: !intact}
	if lean, strong := lengths.Layouts(len(r.Frame)); !intact && lean != nil && strong != nil {
		k.stamp = stampOf(l) | stampUnsure
	} else if l != nil && l.ReadingLen() != f.ReadingLen() {
		k.stamp = stampOf(l)
	} else if l == nil { // for whyNoLayout
		k.layout = frame.LayoutOf(frame.Lean, len(r.Frame))
	}
	return k
}

// Shard returns the shard, of n, that stores r: that of the address it shows, or
// any if it is no frame of ours.
func (k Kind) Shard(r *api.Report, n int) int {
	if k.layout != nil {
		return OfAddr(k.layout.NwkAddr(r.Frame), n)
	}
	return Spread(r.Id^uint64(r.Tmst)<<32, n)
}

// AppendReport is the package's AppendReport, with the stamp that r needs.
func (k Kind) AppendReport(dst []byte, r *api.Report, station uint64, unixMs int64) []byte {
	start := len(dst)
	dst = AppendReport(dst, r, station, unixMs)
	Report(dst[start:]).setStamp(k.stamp)
	return dst
}

// isUnsure reports whether a report may have another layout than intake took it for.
// An explicit full frame can have any size, even one that no registered length gives, or only strong.
func (l *Leader) isUnsure(r Report) bool {
	if r.stamp()&stampUnsure != 0 {
		return true
	}
	layout := r.Layout(l.state.format)
	return l.state.final() && r.crc() == api.RadioCRC_RADIO_CRC_ABSENT &&
		(layout == nil || layout.Profile() == frame.Strong && !layout.Intact(r.Frame()))
}

// reconsider settles an unsure report's layout, if the meters at the frame's address send
// only one of the two codes. That outweighs all but the clearest marks, since
// the address is whole nine times in ten.
func (l *Leader) reconsider(r Report) Report {
	const surelyStrong = 2 // marks, which one lean frame in 10,000 has
	data := r.Frame()
	lean := frame.LayoutOf(frame.Lean, len(data))
	if lean == nil {
		return r
	}
	layouts, strong := []*frame.Layout{lean}, frame.LayoutOf(frame.Strong, len(data))
	if strong != nil && r.Layout(l.state.format) != nil {
		if strong.Marks(data).Count() <= surelyStrong && r.Layout(l.state.format) == strong || lean.NwkAddr(data) != strong.NwkAddr(data) {
			return r
		}
		layouts = append(layouts, strong)
	}
	var sent []*frame.Layout
	for m := range l.sessionsAt(lean.NwkAddr(data)) {
		for _, layout := range layouts {
			if l.state.sends(m, layout) && !slices.Contains(sent, layout) {
				sent = append(sent, layout)
			}
		}
	}
	if len(sent) != 1 {
		return r
	}
	return r.AppendAs(nil, l.state.format, sent[0])
}
