package stats

import "fernmoor.example/reweave/internal/shard/codec"

// Present is when the latest report came whose own time is a guess, in Unix ms, or 0 if that is not known.
type Present int64

// AppendHead appends it (8), if it is known.
func (p *Present) AppendHead(head []byte) []byte {
	if *p == 0 {
		return head
	}
	return codec.AppendWords(head, uint64(*p))
}

// ReadHead reads what AppendHead wrote.
func (p *Present) ReadHead(c *codec.Cursor) { *p = Present(c.U64()) }
