package spool

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"fernmoor.example/reweave/api"
)

// A segment is a file named by its number in 16 hexadecimal digits and the format's version. chunk.go
// has the present format. The first is still read, and holds nothing but records, little-endian:
//
//	+---------+--------+----------------+---------------------+
//	| CRC-32C | length | heard, Unix ms | api.Report          |
//	| 4       | 2      | 8              | `length` bytes      |
//	+---------+--------+----------------+---------------------+
//
// The CRC covers the rest of the record.
const (
	segmentSuffix, firstSuffix = ".spool2", ".spool1"
	recordHeader               = 14
	// MaxFrameBytes is the longest frame field that always fits, in a report with nothing else.
	MaxFrameBytes  = 4000
	maxReportBytes = MaxFrameBytes + 96
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type record struct {
	heardUnixMs int64
	report      *api.Report
}

// scanFirst is scanChunks for the first format. After damage it searches on byte by byte.
func scanFirst(b []byte) (records []record, damaged int) {
	for len(b) > 0 {
		r, size := parseFirst(b)
		if size == 0 {
			b, damaged = b[1:], damaged+1
			continue
		}
		b, records = b[size:], append(records, r)
	}
	return records, damaged
}

// parseFirst gives size 0 unless b starts with an intact record.
func parseFirst(b []byte) (r record, size int) {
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

// HasSegments reports whether a directory holds any reports. It takes no lock.
func HasSegments(dir string) bool {
	files, _ := os.ReadDir(dir) // one that cannot be read has none to send
	return slices.ContainsFunc(files, func(file os.DirEntry) bool { return strings.HasPrefix(filepath.Ext(file.Name()), ".spool") })
}
