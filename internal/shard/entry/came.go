package entry

import (
	"encoding/binary"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

// Came says when the oldest of a frame's reports was taken in, so that the shard can hold the erasures since against it.
// It stays true however late it is applied. One that is not zero follows its operation's or step's code,
// which then has the bit hasCame: | epoch | earliest |, both varints.
type Came struct {
	Epoch record.Epoch
	// Earliest is a time of the shard's clock, or 0 if none of the reports has waited for longer than a held copy does.
	Earliest time.Duration
}

// CameLongAgo dates the frame of a KeepAgain as far back as every erasure is listed. Only logs from before epochs have it.
const CameLongAgo = 1

const hasCame = 0x80

// append takes bytes that end with the code.
func (c Came) append(dst []byte) []byte {
	if c == (Came{}) {
		return dst
	}
	dst[len(dst)-1] |= hasCame
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(c.Epoch)), uint64(c.Earliest))
}

func readCame(c *codec.Cursor, code byte) Came {
	var v [2]uint64
	if code&hasCame != 0 {
		c.Uvarints(v[:])
	}
	return Came{record.Epoch(v[0]), time.Duration(v[1])}
}
