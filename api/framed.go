package api

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// StationProtocol is the ALPN name under which a node speaks Station.Offer as
// length-prefixed messages, without HTTP/2.
const StationProtocol = "reweave-station/1"

// GatewayMetadata is the gRPC metadata in which a shared agent gives a stream's gateway, as 16 hexadecimal digits.
const GatewayMetadata = "reweave-gateway"

// ErrTooLarge reports a message over a limit, such as MaxBatchBytes.
var ErrTooLarge = errors.New("message too large")

// AppendFramed appends m to dst, after its length as 4 big-endian bytes.
func AppendFramed(dst []byte, m Message) ([]byte, error) {
	size := m.SizeVT()
	dst = binary.BigEndian.AppendUint32(dst, uint32(size))
	dst = slices.Grow(dst, size)[:len(dst)+size]
	_, err := m.MarshalToSizedBufferVT(dst[len(dst)-size:])
	return dst, err
}

// ReadFramed returns the bytes of the next message, in buf if they fit.
func ReadFramed(r io.Reader, buf []byte) ([]byte, error) {
	buf = slices.Grow(buf[:0], 4)[:4]
	if _, err := io.ReadFull(r, buf); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(buf)
	if size > MaxBatchBytes {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, size, MaxBatchBytes)
	}
	buf = slices.Grow(buf[:0], int(size))[:size]
	_, err := io.ReadFull(r, buf)
	return buf, err
}
