package shard

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/record"
)

// The log takes no entry over 4 MB, and one that it refuses blocks all that follow.
func TestNoRequestMakesAnEntryTooLongForTheLog(t *testing.T) {
	const count = 30_000
	r := newRig(t)
	noise := record.AppendReport(nil, &api.Report{Frame: make([]byte, api.MaxFrameBytes), Crc: api.RadioCRC_RADIO_CRC_GOOD}, 1, 0)
	const reports, command leader.RequestID = 7, 8
	r.leader.Admit(r.now, reports, bytes.Repeat(noise, count))
	r.leader.Execute(command, make([]byte, leader.MaxCommand+1))
	for entry := r.nextEntry(); entry != nil; entry = r.nextEntry() {
		if len(r.answers) != 1 || r.answers[0].To != command || r.answers[0].Result.GetCode() == 0 {
			t.Fatalf("before all is stored, the answers are %v", r.answers)
		}
		r.log = append(r.log, entry)
		r.applyEntry(entry)
	}
	if len(r.answers) != 2 || r.answers[1].To != reports || len(r.verdicts) != count {
		t.Errorf("%d verdicts, and the answers %v", len(r.verdicts), r.answers)
	}
	for _, stored := range r.log {
		if len(stored) > entry.UsualBytes+leader.MaxCommand {
			t.Errorf("an entry has %d bytes", len(stored))
		}
	}
}
