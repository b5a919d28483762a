package predict

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"fernmoor.example/reweave/internal/shard/record"
)

// Saved models are their samples, so any release can fit its own models to them.
// Numbers are little-endian.
//
//	version 1 | kinds... | CRC-32 of all before, 4
//	kind:   length 1 | port 1 | type's length 2 | samples 2 | type | samples...
//	sample: meter 4 | gap 2 | trace | reading
const (
	saveVersion              = 1
	kindHeader, sampleHeader = 6, 6
)

var errDamaged = errors.New("the saved models are damaged")

// MarshalBinary saves what has been learned. It holds readings in the clear.
func (ms *Models) MarshalBinary() ([]byte, error) {
	data, learners := []byte{saveVersion}, *ms.learners.Load()
	for _, kind := range slices.SortedFunc(maps.Keys(learners), compareKinds) {
		if len(kind.Type) > 0xffff {
			return nil, fmt.Errorf("a type's name has %d bytes", len(kind.Type))
		}
		samples := learners[kind].samples()
		data = append(data, byte(kind.Len), kind.Port)
		data = binary.LittleEndian.AppendUint16(data, uint16(len(kind.Type)))
		data = binary.LittleEndian.AppendUint16(data, uint16(len(samples)))
		data = append(data, kind.Type...)
		for _, s := range samples {
			data = binary.LittleEndian.AppendUint32(data, s.meter)
			data = binary.LittleEndian.AppendUint16(data, s.gap)
			data = append(data, s.data...)
		}
	}
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), nil
}

// UnmarshalBinary takes over the saved samples of each kind of which it has fewer.
// The next Fit makes models of them. After an error nothing has changed.
func (ms *Models) UnmarshalBinary(data []byte) error {
	end := len(data) - crc32.Size
	if end < 1 || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return errDamaged
	}
	if data[0] != saveVersion {
		return fmt.Errorf("the saved models have version %d, and this release reads %d", data[0], saveVersion)
	}
	saved, err := parseKinds(data[1:end])
	if err != nil {
		return err
	}
	// The untyped kinds come last, since there is always room for them.
	for _, kind := range slices.SortedFunc(maps.Keys(saved), func(a, b record.ReadingKind) int { return cmp.Or(cmp.Compare(b.Type, a.Type), compareKinds(a, b)) }) {
		if l := ms.add(kind); l != nil {
			l.adopt(saved[kind])
		}
	}
	return nil
}

func parseKinds(data []byte) (map[record.ReadingKind][]sample, error) {
	saved := map[record.ReadingKind][]sample{}
	for len(data) > 0 {
		if len(data) < kindHeader {
			return nil, errDamaged
		}
		kind := record.ReadingKind{Len: int(data[0]), Port: data[1]}
		name, count := int(binary.LittleEndian.Uint16(data[2:])), int(binary.LittleEndian.Uint16(data[4:]))
		size := sampleHeader + record.TraceSize(kind.Len) + kind.Len
		data = data[kindHeader:]
		if kind.Len < 1 || kind.Len > maxLen || count > maxSamples || len(data) < name+count*size {
			return nil, errDamaged
		}
		kind.Type, data = string(data[:name]), data[name:]
		var samples []sample
		for s := range slices.Chunk(data[:count*size], size) {
			samples = append(samples, sample{meter: binary.LittleEndian.Uint32(s), gap: binary.LittleEndian.Uint16(s[4:]), data: slices.Clone(s[sampleHeader:])})
		}
		saved[kind], data = samples, data[count*size:]
	}
	return saved, nil
}
