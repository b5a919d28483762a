package spool

import (
	"encoding/binary"
	"hash/crc32"

	"fernmoor.example/reweave/api"
)

// A segment is a file named by its number in 16 hexadecimal digits and the
// format's version. It holds nothing but records, little-endian:
//
//	+---------+--------+----------------+---------------------+
//	| CRC-32C | length | heard, Unix ms | api.Report          |
//	| 4       | 2      | 8              | `length` bytes      |
//	+---------+--------+----------------+---------------------+
//
// The CRC covers the rest of the record.
const (
	segmentSuffix = ".spool1"
	recordHeader  = 14
	// MaxFrameBytes is the longest frame field that can be read back.
	MaxFrameBytes  = 4000
	maxReportBytes = MaxFrameBytes + 96
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type record struct {
	heardUnixMs int64
	report      *api.Report
}

func (r record) appendTo(b []byte) []byte {
	body, _ := r.report.MarshalVT() // a Report has no field that can fail
	start := len(b)
	b = append(b, 0, 0, 0, 0)
	b = binary.LittleEndian.AppendUint16(b, uint16(len(body)))
	b = binary.LittleEndian.AppendUint64(b, uint64(r.heardUnixMs))
	b = append(b, body...)
	binary.LittleEndian.PutUint32(b[start:], crc32.Checksum(b[start+4:], castagnoli))
	return b
}

// scan returns a segment's intact records, and how many bytes belong to none.
// After damage it searches on byte by byte, so that a torn tail or a bad flash
// page costs only the records that it touches.
func scan(b []byte) (records []record, damaged int) {
	for len(b) > 0 {
		r, size := parseRecord(b)
		if size == 0 {
			b, damaged = b[1:], damaged+1
			continue
		}
		b, records = b[size:], append(records, r)
	}
	return records, damaged
}

// parseRecord gives size 0 unless b starts with an intact record.
func parseRecord(b []byte) (r record, size int) {
	if len(b) < recordHeader {
		return record{}, 0
	}
	length := int(binary.LittleEndian.Uint16(b[4:]))
	size = recordHeader + length
	if length == 0 || length > maxReportBytes || size > len(b) ||
		binary.LittleEndian.Uint32(b) != crc32.Checksum(b[4:size], castagnoli) {
		return record{}, 0
	}
	r = record{int64(binary.LittleEndian.Uint64(b[6:])), new(api.Report)}
	if r.report.UnmarshalVT(b[recordHeader:size]) != nil {
		return record{}, 0
	}
	return r, size
}
