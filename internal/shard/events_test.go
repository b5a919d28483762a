package shard

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// The State builds each frame in the same scratch, and the leader hears of them only after the last.
func TestEachRequestOfOneEntryGetsItsOwnAnswer(t *testing.T) {
	const first, count = mustTake + 1, 2*table.WarmBatch + 1
	r, sent := newRig(t), map[leader.RequestID][]byte{}
	for eui := range uint64(count) {
		r.put(newMeter(eui+1, frame.Lean, 0))
	}
	for i := range leader.RequestID(count) {
		m := newMeter(uint64(i)+1, frame.Lean, 0)
		sent[first+i] = r.heard(m, 0, 0).Frame
		request := &peerpb.Candidates{Reports: record.AppendReport(nil, damaged(r.heard(m, 0, 0)), 1, 0), Candidates: []*peerpb.Candidate{{Frame: sent[first+i], Likely: true}}}
		if !r.leader.Try(r.now, first+i, request) {
			t.Fatal("a true frame was not taken")
		}
	}
	entries := len(r.log)
	r.commit()
	if len(r.log) != entries+1 || len(r.answers) != count {
		t.Fatalf("%d entries gave %d answers", len(r.log)-entries, len(r.answers))
	}
	for _, a := range r.answers {
		f, err := record.ParseFinding(a.Finding)
		if err != nil || !bytes.Equal(f.Frame, sent[a.To]) {
			t.Errorf("request %d was answered with %x: %v", a.To, f.Frame, err)
		}
	}
}
