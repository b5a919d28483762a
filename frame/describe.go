package frame

// Description is a layout's figures, for people and scripts.
type Description struct {
	Profile        Profile `json:"profile"`
	Version        int     `json:"version"`
	ReadingBytes   int     `json:"reading_bytes"`
	FrameBytes     int     `json:"frame_bytes"` // on air, with any radio CRC; for Full, the longest
	RadioCRC       bool    `json:"radio_crc"`
	CounterBits    int     `json:"counter_bits"`
	TagBits        int     `json:"tag_bits"`
	ChecksumBits   int     `json:"checksum_bits"`
	ChunkCheckBits int     `json:"chunk_check_bits"` // for each chunk
	Chunks         int     `json:"chunks"`
	ChunkBytes     []int   `json:"chunk_bytes"`
	// Fields has a letter for each bit on air: A for the NwkAddr, a dot for the
	// reading, T for the tag and P for parity. It is empty for a standard frame.
	Fields  string        `json:"fields,omitempty"`
	Airtime []AirtimeAtSF `json:"airtime"`
}

// AirtimeAtSF is the airtime of one reading at one spreading factor.
type AirtimeAtSF struct {
	SF      int     `json:"sf"`
	Millis  float64 `json:"ms"`
	OfPlain float64 `json:"of_plain"`
	// FrameBytes and ChecksumBits depend on the spreading factor only for Full.
	FrameBytes   int `json:"frame_bytes"`
	ChecksumBits int `json:"checksum_bits"`
	// OverDwell says that it is longer than DwellLimit.
	OverDwell bool `json:"over_dwell_limit"`
}

// Describe returns the figures of p, which must be Valid.
func (f *Format) Describe(p Profile) Description {
	l := f.Layout(p)
	d := Description{
		Profile: p, Version: Version, ReadingBytes: f.readingLen, FrameBytes: l.OnAirSize(), RadioCRC: p.HasRadioCRC(),
		CounterBits: l.CounterBits(), TagBits: l.TagBits(), Chunks: l.Chunks(), ChunkBytes: []int{},
	}
	if !p.IsStandard() {
		d.ChecksumBits, d.ChunkCheckBits = l.spec.ChecksumBits(), l.spec.ChunkCheckBits
	}
	if p == Full {
		l = l.whole().InVersion(Version).signing(l.CheckBytes())
	}
	letters := make([]byte, len(l.fields))
	for i, field := range l.fields {
		letters[i] = "A.HTP"[field]
	}
	d.Fields = string(letters)
	for k := range l.Chunks() {
		from, to := l.Chunk(k)
		d.ChunkBytes = append(d.ChunkBytes, to-from)
	}
	for sf := MinSF; sf <= MaxSF; sf++ {
		t := l.Airtime(sf)
		at := AirtimeAtSF{
			SF: sf, Millis: float64(t.Microseconds()) / 1000, OfPlain: float64(t) / float64(f.Layout(Plain).Airtime(sf)),
			FrameBytes: d.FrameBytes, ChecksumBits: d.ChecksumBits, OverDwell: t > DwellLimit,
		}
		if p == Full {
			at.FrameBytes, at.ChecksumBits = f.Filled(sf).size, f.Filled(sf).spec.ChecksumBits()
		}
		d.Airtime = append(d.Airtime, at)
	}
	return d
}
