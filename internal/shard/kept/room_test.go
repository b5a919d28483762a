package kept

import (
	"testing"

	"pgregory.net/rapid"
)

// A room that is no larger than a stretch would otherwise stay full until the stretch's last frame expires.
func TestFramesBeforeTheFloorTakeNoRoom(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, meter, r := New(), newSession(), reportOf(1)
		s.StretchFrames = rapid.IntRange(1, 200).Draw(t, "stretch")
		added := rapid.Uint64Range(1, 120).Draw(t, "added")
		for range added {
			s.Add(7, r, 0)
		}
		for offset := range added {
			s.Resolve(offset, meter.take(uint32(offset), offset))
			want, summary := (added-offset-1)*SizeOf(r), s.Summary(0)
			if s.Bytes() != want || s.BytesOf(r.Station()) != want || summary.Claimed() != 2*want {
				t.Fatalf("%d bytes wait, and count as %d, as %d of their station's, and as a claim of %d", want, s.Bytes(), s.BytesOf(r.Station()), summary.Claimed())
			}
		}
	})
}
