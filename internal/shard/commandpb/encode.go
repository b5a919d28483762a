package commandpb

import (
	"fmt"

	"fernmoor.example/reweave/api"
)

// Encode marshals a message, which the generated code never fails to do.
func Encode(m api.Message) []byte {
	buf := make([]byte, m.SizeVT())
	encodeInto(buf, m)
	return buf
}

// encodeInto fills a buffer of just the message's size.
func encodeInto(buf []byte, m api.Message) {
	if _, err := m.MarshalToSizedBufferVT(buf); err != nil {
		panic(fmt.Sprintf("cannot encode %T: %v", m, err))
	}
}
