package evidence

import (
	"errors"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/repair"
	"fernmoor.example/reweave/internal/repair/infer"
	"fernmoor.example/reweave/internal/repair/trellis"
)

// leastHeard is what the copies of a whole MIC give, with a little to spare.
const leastHeard = 24

// heardBits returns how many bits of a conformant frame's tag and MIC its copies bear out. The frame
// itself proves nothing, since the cluster has computed what the damage took. Its MIC must have been verified.
func heardBits(r *api.Reading, s *frame.Session, key *frame.TagKey) (int, error) {
	var copies []repair.Copy
	for _, heard := range r.Receptions {
		if report := heard.GetReport(); len(report.GetFrame()) == len(r.RebuiltFrame) {
			copies = append(copies, repair.Copy{Frame: report.Frame, SF: uint8(report.DataRate & 15)})
		}
	}
	if len(copies) == 0 || len(r.Payload) == 0 || len(r.Payload) > frame.MaxReadingLen || !trellis.Fits(len(r.RebuiltFrame), frame.PayloadTagLen+len(r.Payload)) {
		return 0, errors.New("the row has no copy of its frame")
	}
	tag, mic := infer.Evidence(copies, r.RebuiltFrame, len(r.Payload))
	if key == nil && mic < leastHeard {
		return 0, errors.New("its MIC was lost on the air, so checking it takes the meter's tag key")
	} else if key == nil {
		return int(mic), nil
	}
	sent := frame.Default().Layout(frame.Plain).Decrypt(nil, r.RebuiltFrame, s, r.Fcnt)
	if !key.HasTag(&sent) {
		return 0, errors.New("the MIC matches, but not the payload's tag: the tag key is not this meter's")
	} else if tag+mic < leastHeard {
		return 0, errors.New("the copies do not bear out the frame's tag: the row has been changed")
	}
	return int(tag + mic), nil
}
