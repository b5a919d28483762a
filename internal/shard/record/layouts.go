package record

import (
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

// Stamped reports whether it may be of another length than the cluster's own.
func (r Report) Stamped() bool { return r.stamp() != 0 }

// Unsure reports whether it is damaged, and two layouts are in use at its size.
func (r Report) Unsure() bool { return r.stamp()&stampUnsure != 0 }

// Layout returns the layout of the report's frame, or nil if it has none. It is
// Lean's for a Spread frame. f is of the cluster's own reading length.
func (r Report) Layout(f *frame.Format) *frame.Layout {
	switch s := r.stamp(); {
	case s&stampLean != 0:
		return frame.LayoutOf(frame.Lean, len(r.Frame()))
	case s&stampStrong != 0:
		return frame.LayoutOf(frame.Strong, len(r.Frame()))
	}
	return layoutOf(f, r.Frame(), r.CRC())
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

// KindOf sorts a report. lengths are all that are in use. With none, only that of f is.
func KindOf(f *frame.Format, lengths frame.Lengths, r *api.Report) Kind {
	Usual := layoutOf(f, r.Frame, r.Crc)
	if r.Crc != api.RadioCRC_RADIO_CRC_ABSENT {
		return Kind{layout: Usual, Damaged: r.Crc != api.RadioCRC_RADIO_CRC_GOOD}
	}
	if lengths == nil {
		return Kind{layout: Usual, Damaged: Usual == nil || !Usual.Intact(r.Frame)}
	}
	l, intact := lengths.IdentifyAny(r.Frame)
	k := Kind{layout: l, Damaged: !intact}
	if lean, strong := lengths.Layouts(len(r.Frame)); !intact && lean != nil && strong != nil {
		k.stamp = stampOf(l) | stampUnsure
	} else if l != nil && l.ReadingLen() != f.ReadingLen() {
		k.stamp = stampOf(l)
	} else if l == nil { // so that its shard can say whether it is of a wrong length
		k.layout = frame.LayoutOf(frame.Lean, len(r.Frame))
	}
	return k
}

// Key returns what chooses the shard that stores r: the address that it shows, or
// anything if it is no frame of ours.
func (k Kind) Key(r *api.Report) uint64 {
	if k.layout != nil {
		return uint64(k.layout.NwkAddr(r.Frame))
	}
	return r.Id ^ uint64(r.Tmst)<<32
}

// AppendReport is the package's AppendReport, with the stamp that r needs.
func (k Kind) AppendReport(dst []byte, r *api.Report, station uint64, unixMs int64) []byte {
	start := len(dst)
	dst = AppendReport(dst, r, station, unixMs)
	Report(dst[start:]).setStamp(k.stamp)
	return dst
}

// RebuiltLayout returns the layout of a frame that was rebuilt from reports,
// which is that of the first, or nil if it has none.
func RebuiltLayout(f *frame.Format, rebuilt, reports []byte) *frame.Layout {
	for first := range Reports(reports) {
		if l := first.Layout(f); l != nil && (l.IsStandard() && l.Intact(rebuilt) || !l.IsStandard() && l.Size() == len(rebuilt)) {
			return l
		}
		break
	}
	return nil
}
