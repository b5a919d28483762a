package frame_test

import (
	"testing"

	"fernmoor.example/reweave/frame"
)

func BenchmarkFrame(b *testing.B) {
	f := frame.Default()
	for _, p := range allProfiles {
		s := &frame.Session{Addr: 0x26011234, Profile: p, Usual: frame.Header{Port: 1}}
		u := frame.Uplink{FCnt: 70000, Header: s.Usual, Payload: make([]byte, f.ReadingLen())}
		data, _, _ := f.Encode(nil, s, u)
		l, buf := f.Layout(p), make([]byte, 0, frame.MaxSize)
		for _, op := range []struct {
			name string
			run  func()
		}{
			{"Encode", func() { _, _, _ = f.Encode(buf, s, u) }},
			{"Marks", func() { l.Marks(data) }},
			{"Intact", func() { l.Intact(data) }},
			{"NwkAddr", func() { l.NwkAddr(data) }},
			{"AppendCipher", func() { l.AppendCipher(buf, data) }},
			{"Verify", func() { l.Verify(data, s, u.FCnt) }},
			{"Decrypt", func() { l.Decrypt(buf, data, s, u.FCnt) }},
		} {
			b.Run(p.String()+"/"+op.name, func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					op.run()
				}
			})
		}
	}
}
