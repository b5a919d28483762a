package api

import (
	"fmt"
	"math/bits"
	"sync"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

// Message is any message of this package.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Codec is gRPC's "proto" encoding by way of the generated marshallers, which
// use no reflection. Pass it to grpc.ForceCodecV2 or grpc.ForceServerCodecV2.
type Codec struct {
	// MaxFields, if set, limits the fields at the top of a message, repeats
	// included. Two bytes on the wire can make a struct of a hundred.
	MaxFields int
}

// Name implements encoding.CodecV2.
func (Codec) Name() string { return "proto" }

// Marshal implements encoding.CodecV2.
func (Codec) Marshal(v any) (mem.BufferSlice, error) {
	m, ok := v.(Message)
	if !ok {
		return nil, fmt.Errorf("api: cannot marshal %T", v)
	}
	size := m.SizeVT()
	if mem.IsBelowBufferPoolingThreshold(size) {
		buf := make([]byte, size)
		_, err := m.MarshalToSizedBufferVT(buf)
		return mem.BufferSlice{mem.SliceBuffer(buf)}, err
	}
	buf := buffers.Get(size)
	_, err := m.MarshalToSizedBufferVT(*buf)
	return mem.BufferSlice{mem.NewBuffer(buf, &buffers)}, err
}

// Unmarshal implements encoding.CodecV2.
func (c Codec) Unmarshal(data mem.BufferSlice, v any) error {
	m, ok := v.(Message)
	if !ok {
		return fmt.Errorf("api: cannot unmarshal %T", v)
	}
	buf := data.MaterializeToBuffer(&buffers)
	defer buf.Free()
	if c.MaxFields > 0 && hasMoreFields(buf.ReadOnlyData(), c.MaxFields) {
		return fmt.Errorf("%w: it has over %d items", ErrTooLarge, c.MaxFields)
	}
	if put, is := m.(*PutMetersRequest); is {
		return put.unmarshalTogether(buf.ReadOnlyData())
	}
	return m.UnmarshalVT(buf.ReadOnlyData())
}

// hasMoreFields stops counting once the rest is too short to pass the limit. A
// long rest that does not parse counts as too many.
func hasMoreFields(data []byte, limit int) bool {
	for ; len(data) > 2*limit; limit-- {
		_, _, size := protowire.ConsumeField(data)
		if size < 0 || limit == 0 {
			return true
		}
		data = data[size:]
	}
	return false
}

// bufferPool lends memory that is about to be overwritten whole. gRPC's own
// pool clears it first, a megabyte at a time for any message over 32 KiB.
// Each buffer's size is a power of two, so that a small message never holds on to a large one.
type bufferPool struct{ free [bits.UintSize]sync.Pool }

var buffers bufferPool

func sizeClass(size int) int { return bits.Len(uint(max(size, 1) - 1)) }

// EncodedBytes returns the most memory that Codec takes for a message.
func EncodedBytes(m Message) int { return 1 << sizeClass(m.SizeVT()) }

func (p *bufferPool) Get(size int) *[]byte {
	buf, ok := p.free[sizeClass(size)].Get().(*[]byte)
	if !ok {
		buf = new(make([]byte, 1<<sizeClass(size)))
	}
	*buf = (*buf)[:size]
	return buf
}

func (p *bufferPool) Put(buf *[]byte) { p.free[sizeClass(cap(*buf))].Put(buf) }
