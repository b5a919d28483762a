// Package wal is a node's write-ahead log: opaque records from many writers,
// made durable together by one fdatasync.
//
// The log is a sequence of segments, each a file of this form (little-endian):
//
//	header  | magic, version 8 | start 8 | previous start 8 | previous end 8 | salt 4 | CRC 4 |
//	seal    | in version 2 only: the header of a seal.Seal, which encrypts the records |
//	record  | length 4 | CRC 4 | payload |
//	record  ...
//
// A record's position is its segment's start plus its offset in the file. Files
// are reused without being renamed or cleared, so that an fsync seldom has
// metadata to write. The header alone orders them, and each record's CRC begins
// from the header's random salt, so that a former life's records do not pass.
// The salt is a hash of the start, xored with a number that is drawn at each Open.
package wal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"fernmoor.example/reweave/internal/store/seal"
	"fernmoor.example/reweave/internal/store/vfs"
)

const (
	magic                       = "RWVLOG\x00"
	clearVersion, sealedVersion = 1, 2
	headerSize                  = 40
	recordPrefix                = 8
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian

	errNoHeader = errors.New("no valid segment header")
	errNoRecord = errors.New("no valid record")
)

type header struct {
	start uint64
	// previous is where the records of the segment before began and ended. It
	// tells damage from the ordinary end of a segment.
	previous span
	salt     uint32
	seal     *seal.Seal
}

// stir makes the salts of one writer differ.
func stir(start uint64) uint32 { return crc32.ChecksumIEEE(le.AppendUint64(nil, start)) }

// recordsAt returns the offset of the first record in a segment with some seal.
func recordsAt(s *seal.Seal) uint64 { return headerSize + uint64(len(s.Header())) }

type span struct{ start, end uint64 }

func (h header) encode() []byte {
	b := append([]byte(magic), clearVersion)
	if h.seal != nil {
		b[len(magic)] = sealedVersion
	}
	b = le.AppendUint64(le.AppendUint64(le.AppendUint64(b, h.start), h.previous.start), h.previous.end)
	b = le.AppendUint32(b, h.salt)
	return append(le.AppendUint32(b, crc32.Checksum(b, castagnoli)), h.seal.Header()...)
}

// isEnd tells the end of a file from a read that failed, and so says nothing of what the file holds.
func isEnd(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) }

func readHeader(r io.ReaderAt, keys *seal.Keyring) (header, error) {
	b := make([]byte, headerSize)
	_, err := r.ReadAt(b, 0)
	if err != nil && !isEnd(err) {
		return header{}, err
	}
	if err != nil || string(b[:len(magic)]) != magic || crc32.Checksum(b[:headerSize-4], castagnoli) != le.Uint32(b[headerSize-4:]) {
		return header{}, errNoHeader
	}
	h := header{start: le.Uint64(b[8:]), previous: span{le.Uint64(b[16:]), le.Uint64(b[24:])}, salt: le.Uint32(b[32:])}
	if v := b[len(magic)]; v == clearVersion {
		return h, nil
	} else if v != sealedVersion {
		return header{}, fmt.Errorf("log format version %d is unknown to this program", v)
	}
	var sealHeader [seal.HeaderSize]byte
	if _, err := r.ReadAt(sealHeader[:], headerSize); isEnd(err) {
		return header{}, errNoHeader
	} else if err != nil {
		return header{}, err
	}
	h.seal, err = keys.Open(sealHeader)
	if errors.Is(err, seal.ErrDamaged) {
		err = errNoHeader
	}
	return h, err
}

// checksum ties a payload to its place, so that a misdirected write fails too.
func (h header) checksum(offset int64, payload []byte) uint32 {
	return crc32.Update(h.salt^uint32(offset), castagnoli, payload)
}

// readRecord reads the record at offset from r, which has room bytes left, into buf if it fits.
func (h header) readRecord(r io.Reader, offset, room int64, buf []byte) ([]byte, error) {
	var prefix [recordPrefix]byte
	if _, err := io.ReadFull(r, prefix[:]); err != nil {
		return nil, err
	}
	n := int64(le.Uint32(prefix[:]))
	if n == 0 || n > min(room-recordPrefix, MaxRecord) {
		return nil, errNoRecord
	}
	if int64(cap(buf)) < n {
		buf = make([]byte, n)
	}
	if _, err := io.ReadFull(r, buf[:n]); err != nil {
		return nil, err
	}
	if h.checksum(offset, buf[:n]) != le.Uint32(prefix[4:]) {
		return nil, errNoRecord
	}
	return buf[:n], nil
}

// scan visits the records of a segment of size bytes up to the first that is
// not valid, and returns the position at which it stopped.
func (h header) scan(f io.ReaderAt, size int64, visit func(at uint64, payload []byte) error) (uint64, error) {
	const readBytes = 2 << 20 // a disk that is short of operations takes no longer for a large one
	first := int64(recordsAt(h.seal))
	r := bufio.NewReaderSize(io.NewSectionReader(h.seal.ReaderAt(f), first, size-first), int(min(size, readBytes)))
	var payload []byte
	for offset := first; ; offset += recordPrefix + int64(len(payload)) {
		at := h.start + uint64(offset)
		var err error
		payload, err = h.readRecord(r, offset, size-offset, payload)
		if errors.Is(err, errNoRecord) || isEnd(err) { // a torn write, damage and the unused rest all end a segment
			return at, nil
		}
		if err == nil {
			err = visit(at, payload)
		}
		if err != nil {
			return at, err
		}
	}
}

// segment is a file in use.
type segment struct {
	header
	file vfs.File
}
