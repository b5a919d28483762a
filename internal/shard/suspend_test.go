package shard

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// refsWith has a fingerprint of some AppSKey.
func (m meter) refsWith(key byte) *commandpb.SessionRefs {
	refs := m.refs()
	refs.Refs[0].AppSKeyFingerprint = []byte{key, 0, 0}
	return refs
}

func (m meter) suspensionFor(key byte) *commandpb.Command {
	return &commandpb.Command{Op: &commandpb.Command_Suspend{Suspend: m.refsWith(key)}}
}

func (m meter) suspension() *commandpb.Command { return m.suspensionFor(0) }

func (m meter) replacementBy(key byte) *commandpb.Command {
	return &commandpb.Command{Op: &commandpb.Command_SupersedeSuspended{SupersedeSuspended: m.refsWith(key)}}
}

func (m meter) replacement() *commandpb.Command {
	return &commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: m.refs()}}
}

func TestOnlyASuccessorWithTheDoubtedKeyEndsASuspension(t *testing.T) {
	m := newMeter(1, frame.Lean, 0)
	for name, commands := range map[string][]*commandpb.Command{
		"another key":               {m.replacementBy(1)},
		"no key":                    {m.replacement()},
		"only the second successor": {m.replacementBy(1), m.replacementBy(0)},
		"two keys were offered":     {m.suspensionFor(1), m.suspension(), m.replacementBy(0)},
	} {
		r := newRig(t)
		r.put(m)
		r.execute(m.suspension())
		r.offer(r.heard(m, 0, 0))
		for _, command := range commands {
			r.execute(command)
			r.elect()
		}
		if r.run(15 * time.Second); len(r.readings) > 0 {
			t.Errorf("%s: a frame was decrypted with the doubted key", name)
		}
		r.put(m)
		r.run(15 * time.Second)
		r.wantCounters(m, 0)
		r.checkFollower()
	}
}

func TestASuspendedSessionsFramesWaitUntilItsKeyIsSettled(t *testing.T) {
	for _, profile := range allProfiles {
		for name, settle := range map[string]func(*rig, meter){
			"put":        (*rig).put,
			"superseded": func(r *rig, m meter) { r.execute(m.replacementBy(0)) },
		} {
			r, m := newRig(t), newMeter(1, profile, 0)
			r.put(m)
			r.leader.Execute(1, r.prepare(m.suspension()))
			overtaken := r.heard(m, 0, 0) // whose tag is checked before the suspension is applied
			r.admit(overtaken)
			r.commit()
			later := r.heard(m, 1, 0)
			r.admit(later)
			r.commit()
			r.elect()
			r.run(15 * time.Second)
			if a, b := r.verdictOf(overtaken), r.verdictOf(later); len(r.readings) > 0 || a.GetReason() != api.Reason_REASON_KEY_IN_DOUBT || b.GetReason() != a.Reason {
				t.Fatalf("%v: %d readings, with %v and %v", profile, len(r.readings), a, b)
			}
			settle(r, m)
			r.run(15 * time.Second)
			r.wantCounters(m, 0, 1)
			if r.describe(m).Suspended {
				t.Errorf("%v: it is still suspended once it is %s", profile, name)
			}
		}
	}
}

func TestTheReasonAtACrowdedAddressDoesNotDependOnTheOrderOfItsSessions(t *testing.T) {
	suspended, other, stranger := newMeter(1, frame.Plain, 0), newMeter(2, frame.Plain, 0), newMeter(3, frame.Plain, 0)
	other.DevAddr, stranger.session.Addr = suspended.DevAddr, suspended.session.Addr
	for _, order := range [][]meter{{suspended, other}, {other, suspended}} {
		r := newRig(t)
		r.put(order[0])
		r.put(order[1])
		r.execute(suspended.suspension())
		report := r.heard(stranger, 0, 0)
		r.offer(report)
		if r.run(15 * time.Second); r.verdictOf(report).GetReason() != api.Reason_REASON_KEY_IN_DOUBT {
			t.Errorf("with meter %d first, the verdict is %v", order[0].DevEui, r.verdictOf(report))
		}
	}
}
