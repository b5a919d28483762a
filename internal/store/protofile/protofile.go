// Package protofile keeps one protobuf message in a file that is replaced as a whole:
//
//	| CRC-32 of the rest (4) | version (1) | the message |
package protofile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"fernmoor.example/reweave/internal/store/vfs"
)

// ErrCorrupt reports a file that is not as it was written.
var ErrCorrupt = errors.New("the file is corrupt")

// Message is a protobuf message with vtprotobuf's methods.
type Message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

const head = 5

// Write replaces a file, durably and in one step.
func Write(files vfs.FS, path string, version byte, m Message) error {
	body, err := m.MarshalVT()
	if err != nil {
		return err
	}
	data := append([]byte{0, 0, 0, 0, version}, body...)
	binary.LittleEndian.PutUint32(data, crc32.ChecksumIEEE(data[4:]))
	return vfs.WriteFile(files, path, data)
}

// Read fills m from a file of the given version.
func Read(files vfs.FS, path string, version byte, m Message) error {
	data, err := vfs.ReadFile(files, path)
	switch {
	case err != nil:
		return err
	case len(data) < head || binary.LittleEndian.Uint32(data) != crc32.ChecksumIEEE(data[4:]):
		return fmt.Errorf("%s: %w", path, ErrCorrupt)
	case data[4] != version:
		return fmt.Errorf("%s has format version %d, and this release reads %d", path, data[4], version)
	}
	return m.UnmarshalVT(data[head:])
}
