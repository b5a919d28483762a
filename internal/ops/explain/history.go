package explain

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// Predicted stands in Packet.Origins for a byte that was right in no copy, and
// whose part of the reading the meter's history gave.
const Predicted = '~'

// creditHistory marks the solved bytes in which history had every bit of the reading right.
func creditHistory(origins string, r *api.Reading) string {
	format, profile := frame.FormatOf(len(r.Payload)), frame.Profile(r.Profile-api.Profile_PROFILE_PLAIN)
	if format == nil || len(r.ExpectedPayload) != len(r.Payload) || !profile.Valid() {
		return origins
	}
	byteOf := func(bit int) int { return frame.PlainHeaderLen(r.RebuiltFrame) + profile.PayloadTagLen() + bit/8 }
	if layout := format.Sized(profile, len(r.RebuiltFrame)); layout != nil {
		layout = layout.InVersion(frame.VersionSent(profile, r.RebuiltFrame, r.PhyPayload))
		byteOf = func(bit int) int { return layout.ReadingBit(bit) / 8 }
	} else if !profile.IsStandard() || !format.Layout(profile).Intact(r.RebuiltFrame) || byteOf(8*len(r.Payload)) > len(r.RebuiltFrame) {
		return origins
	}
	var carries, missed [frame.MaxSize]bool
	for bit := range 8 * len(r.Payload) {
		at := byteOf(bit)
		carries[at] = true
		missed[at] = missed[at] || (r.Payload[bit/8]^r.ExpectedPayload[bit/8])>>(bit%8)&1 == 1
	}
	credited := []byte(origins)
	for i, origin := range credited {
		if origin == Solved && carries[i] && !missed[i] {
			credited[i] = Predicted
		}
	}
	return string(credited)
}
