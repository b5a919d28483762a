package shard

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/control"
)

// The log takes no entry over 4 MB, and one that it refuses blocks all that follow.
func TestNoRequestMakesAnEntryTooLongForTheLog(t *testing.T) {
	const count = 30_000
	r, stored := newRig(t), false
	noise := AppendReport(nil, &api.Report{Frame: make([]byte, api.MaxFrameBytes), Crc: api.RadioCRC_RADIO_CRC_GOOD}, 1, 0)
	r.leader.Admit(r.now, bytes.Repeat(noise, count), func(ok bool, _ []Refused) { stored = ok && len(r.verdicts) == count })
	var result *control.Result
	r.leader.Execute(make([]byte, MaxCommand+1), func(got *control.Result) { result = got })
	r.commit()
	if !stored || result.GetCode() == 0 {
		t.Errorf("stored all before the answer: %v; the large command's result: %v", stored, result)
	}
	for _, entry := range r.log {
		if len(entry) > entryTarget+MaxCommand {
			t.Errorf("an entry has %d bytes", len(entry))
		}
	}
}
