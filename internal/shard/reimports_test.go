package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/sessions"
)

func (r *rig) noteReimport(recovery uint32, m meter) {
	r.execute(&commandpb.Command{Op: &commandpb.Command_NoteReimports{NoteReimports: &commandpb.Reimports{Recovery: recovery, Refs: m.refs().Refs}}})
}

func (r *rig) awaits(recovery uint32, m meter) bool {
	for _, listed := range r.state.ListSessions(&api.ListMetersRequest{UnlessPutSince: recovery}).Sessions {
		if listed.Info.DevAddr == m.DevAddr {
			return true
		}
	}
	return false
}

func TestReimportsFollowTheirSessions(t *testing.T) {
	r := newRig(t)
	var fleet []meter
	for eui := range uint64(200) {
		fleet = append(fleet, newMeter(1+eui, frame.Lean, 0))
		r.put(fleet[eui])
	}
	r.noteReimport(1, fleet[1])
	for i := 0; i < len(fleet); i += 3 {
		r.noteReimport(2, fleet[i])
	}
	r.noteReimport(1, fleet[2]) // from a node that has yet to hear of the second loss
	r.remove(fleet[0])
	r.put(fleet[0])
	r.elect()
	r.must(r.state.Check())
	_, childOf := r.halve()
	for i, m := range fleet {
		if got, want := childOf(m).awaits(2, m), i%3 != 0 || i == 0; got != want || !childOf(m).awaits(3, m) {
			t.Errorf("meter %d is awaited: %v", i, got)
		}
	}
	r = childOf(fleet[3])
	r.wait(8 * 24 * time.Hour)
	if r.put(fleet[3]); len(sessions.RecoveryOf(r.state.sessions).Reimports().AppendHead(nil)) > 0 {
		t.Error("they have outlasted a week")
	}
}
