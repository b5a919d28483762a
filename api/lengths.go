package api

import "slices"

// AppendNewLengths appends the reading lengths that m names, if lengths lacks them.
func (m *Meter) AppendNewLengths(lengths []uint32) []uint32 {
	add := func(n uint32) {
		if n != 0 && !slices.Contains(lengths, n) {
			lengths = append(lengths, n)
		}
	}
	add(m.GetReadingBytes())
	for _, f := range m.GetOtherFormats() {
		add(f.GetReadingBytes())
	}
	return lengths
}
