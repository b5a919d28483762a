package frame

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

func TestAFieldIsTheSameWhicheverCodeReadsIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := rapid.SliceOfN(rapid.Byte(), 8, MaxSize).Draw(t, "frame")
		fields := make([]Field, 8*len(data))
		var want []byte
		for at, width := 0, 0; at < len(fields); at += rapid.IntRange(0, 70).Draw(t, "gap") {
			for end := min(at+rapid.IntRange(1, 200).Draw(t, "run"), len(fields)); at < end; at, width = at+1, width+1 {
				if fields[at] = FieldTag; width%8 == 0 {
					want = append(want, 0)
				}
				want[width/8] |= data[at/8] >> (at % 8) & 1 << (width % 8)
			}
		}
		s, room := selectField(fields, FieldTag), bytes.Repeat([]byte{0xa5}, 2*MaxSize)
		if got := s.gather(room[:3], data); !bytes.Equal(got[3:], want) || !bytes.Equal(s.gatherPortably(nil, data), want) {
			t.Fatalf("the field is %x, and portably %x; want %x", got[3:], s.gatherPortably(nil, data), want)
		}
		if bytes.Count(room[3+len(want):], []byte{0xa5}) != len(room)-3-len(want) {
			t.Fatalf("it wrote beyond the field: %x", room)
		}
		for s[len(s)-1].fieldAt+s[len(s)-1].width > 64 {
			s = s[:len(s)-1]
		}
		if s.number(data) != s.numberPortably(data) {
			t.Fatalf("its start is %#x, and portably %#x", s.number(data), s.numberPortably(data))
		}
	})
}

func BenchmarkCipherOfAFullFrame(b *testing.B) {
	l := Default().Filled(7)
	data, room := make([]byte, l.Size()), make([]byte, 0, MaxSize)
	for name, gather := range map[string]func(dst, frame []byte) []byte{"native": l.reading.gather, "portable": l.reading.gatherPortably} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				gather(room, data)
			}
		})
	}
}
