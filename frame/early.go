package frame

// Version 3 of a full frame sends most of its slots early. A collision spoils a frame from some
// point to its end. History can stand in for the reading there, but nothing can for the tag and the checks.
//
// Such a frame is a word of the same code as one of version 2, the residues included, which are still
// those of the bits where version 2 has its tag and cargo. So whoever has no key treats both alike, and only
// the places of the reading and the tag differ. The residues are then no bytes of the cargo, but
// further equations: the cargo's last bytes become slots, and all parity bits are solved for together.

import (
	"encoding/binary"
	"slices"
	"sync"
)

// EarlyVersion is the first version with that layout. In the other profiles its frames are those of version 2.
const EarlyVersion = 3

// earlySlot is fullSlot from EarlyVersion on. The first slots fill nine nibbles, which the equations can
// solve for if one burst takes them all. The next bring what has been sent to more than a tag's length. No
// slot comes later than in spread, which matters to short frames. See journal/frame-version-3.md.
func earlySlot(t, count, size int) int {
	const packed, dense = 36, 20
	const denseAt, restAt = firstSlotNibble + packed/4, firstSlotNibble + packed/4 + dense*4/5
	nibble := firstSlotNibble + t/4
	if rest := t - packed - dense; rest >= 0 {
		nibble = restAt + (2*rest+1)*max(2*size-1-restAt, 0)/(2*(count-packed-dense))
	} else if t >= packed {
		nibble = denseAt + (t-packed)*4/5
	}
	return min(4*nibble+t%4, spreadSlot(t, count, size))
}

// IsEarly reports whether l is the layout of full frames from EarlyVersion on.
func (l *Layout) IsEarly() bool { return l.early }

// InVersion returns the layout that l's frames have in a version.
func (l *Layout) InVersion(version uint8) *Layout {
	if l.twin != nil && l.early != (version >= EarlyVersion) {
		return l.twin
	}
	return l
}

// VersionSent returns a version with the layout in which a frame of some profile carries the MIC of its standard form. It needs no key.
func VersionSent(p Profile, frame, phy []byte) uint8 {
	if l := LayoutOf(Lean, len(frame)); p == Full && l != nil && len(phy) >= minPlainSize {
		if mic := uint32(l.whole().tagBits.number(frame)); mic != binary.LittleEndian.Uint32(phy[len(phy)-micLen:]) {
			return EarlyVersion
		}
	}
	return EarlyVersion - 1
}

func pairVersions(late, early *Layout) *Layout {
	late.twin, early.twin, early.early = early, late, true
	return late
}

// ForTag returns the early layout that tells the tag from the parity bits, in frames of l's size that have a usual reading of l's length.
func (l *Layout) ForTag() *Layout {
	return l.whole().twin.signing(l.size - leanOverhead - l.readingLen)
}

// signings has the early layouts of one size that tell the tag from the parity bits, by how many residues their frames have.
type signings [MaxFill + 2]struct {
	once   sync.Once
	layout *Layout
}

// signing returns the layout that has the tag of a frame with so many residues. l must be whole.
func (l *Layout) signing(residues int) *Layout {
	if !l.early || residues == 0 {
		return l
	}
	s := &l.code.format.full.signings[residues]
	s.once.Do(func() {
		split := cargoSplit{l.readingLen - residues, residues}
		s.layout = l.twin.split(split)
		s.layout.fields, s.layout.parity = slices.Clone(l.fields), nil
		for at, field := range l.fields {
			if field == FieldParity {
				s.layout.fields[at] = FieldTag
			}
		}
		for _, at := range l.readingBits[8*split.readingLen:] {
			s.layout.fields[at] = FieldTag
		}
		s.layout.chooseParity()
	})
	return s.layout
}
