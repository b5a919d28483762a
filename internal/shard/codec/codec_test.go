package codec

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

func FuzzUvarintsReadWhatSingleCallsDo(f *testing.F) {
	var all []byte
	for shift := range 64 {
		all = binary.AppendUvarint(binary.AppendUvarint(all, 1<<shift-1), 1<<shift)
	}
	f.Add(all, byte(128))
	f.Add(all[:len(all)-1], byte(128))
	f.Add(all[:5], byte(9))
	f.Add(bytes.Repeat([]byte{0xff}, 20), byte(2))
	f.Fuzz(func(t *testing.T, data []byte, count byte) {
		together, singly := Cursor{Data: data}, Cursor{Data: data}
		got, want := make([]uint64, count), make([]uint64, count)
		together.Uvarints(got)
		for i := range want {
			want[i] = singly.Uvarint()
		}
		if !slices.Equal(got, want) || together.Short != singly.Short || len(together.Data) != len(singly.Data) {
			t.Errorf("got %v and %+v, want %v and %+v", got, together, want, singly)
		}
	})
}
