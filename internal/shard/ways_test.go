package shard

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/leader"
	"fernmoor.example/reweave/internal/shard/record"
)

var everyProfile = []frame.Profile{frame.Plain, frame.Lean, frame.Spread, frame.Strong, frame.Full}

// heardSending returns a clean report of any uplink, and its standard frame.
func (r *rig) heardSending(m meter, u frame.Uplink) (*api.Report, []byte) {
	data, profile, err := frame.Default().Encode(nil, &m.session, u)
	r.must(err)
	standard, err := frame.AppendPHYPayload(nil, &m.session, u)
	r.must(err)
	report := &api.Report{Frame: data, DataRate: uint32(u.SF)}
	if profile == frame.Plain {
		report.Crc = api.RadioCRC_RADIO_CRC_GOOD
	}
	return report, standard
}

func usualUplink(m meter, fcnt uint32, sf int) frame.Uplink {
	return frame.Uplink{FCnt: fcnt, Header: m.session.Usual, Payload: payload(fcnt, 9), SF: sf}
}

// repair offers a damaged copy of a report, and then its frame as a candidate.
func (r *rig) repair(clean *api.Report, likely bool) {
	before := len(r.searches)
	r.offerAmong(frame.Lengths{frame.DefaultReadingLen}, damaged(&api.Report{Frame: clean.Frame, DataRate: clean.DataRate}))
	if len(r.searches) == before {
		r.t.Fatalf("a damaged frame of %d bytes is not searched", len(clean.Frame))
	}
	r.leader.Try(r.now, leader.Nobody, &peerpb.Candidates{Reports: r.searches[before].Report, Candidates: []*peerpb.Candidate{{Frame: clean.Frame, Likely: likely}}})
	r.commit()
}

func (r *rig) sends() api.Profile { return r.state.sessions.Info(r.state.sessions.At(0)).Sends }

func TestAMeterMayChangeItsProfileAndGoBack(t *testing.T) {
	for _, from := range everyProfile {
		for _, to := range everyProfile {
			for _, registered := range []frame.Profile{from, to} {
				r, fcnt := newRig(t), uint32(0)
				r.put(newMeter(1, registered, 0))
				for _, p := range []frame.Profile{from, to, from} {
					m := newMeter(1, p, 0)
					for i := range record.PlainRun {
						report, standard := r.heardSending(m, usualUplink(m, fcnt, 7+int(fcnt)%6))
						if p != frame.Plain && i%2 == 0 {
							r.repair(report, i == 0)
						} else {
							r.offerAmong(frame.Lengths{frame.DefaultReadingLen}, report)
						}
						got := r.delivered()
						if len(got) != int(fcnt)+1 || !bytes.Equal(got[fcnt].Payload, payload(fcnt, 9)) || !bytes.Equal(got[fcnt].PhyPayload, standard) || got[fcnt].Profile != m.Profile {
							t.Fatalf("from %v to %v, registered as %v: reading %d in %v is not delivered right", from, to, registered, fcnt, p)
						}
						fcnt++
					}
					r.elect()
					if r.sends() != m.Profile {
						t.Fatalf("from %v to %v, registered as %v: it is said to send %v, and sends %v", from, to, registered, r.sends(), p)
					}
				}
			}
		}
	}
}

func TestAChangeOfProfileCostsTrialsOnlyOnce(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(newMeter(1, frame.Spread, 0))
	for fcnt := range uint32(20) {
		r.offer(r.heard(m, fcnt, 9))
	}
	// Before lean, the first frame is tried as spread, and in full's two forms.
	if failed := r.leader.Budget.Totals().FailedTrials; len(r.readings) != 20 || failed == 0 || failed > 3 {
		t.Errorf("%d readings cost %d failed trials", len(r.readings), failed)
	}
}

func TestAnImportKeepsWhatAMeterWasHeardToSend(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Spread, 0)
	r.put(m)
	if r.sends() != api.Profile_PROFILE_UNSPECIFIED {
		t.Errorf("a meter that was never heard sends %v", r.sends())
	}
	r.offer(r.heard(m, 5, 9))
	r.offer(r.heard(newMeter(1, frame.Lean, 0), 4, 9))  // from a backlog
	r.offer(r.heard(newMeter(1, frame.Plain, 0), 6, 9)) // as for an uplink with FOpts
	r.put(newMeter(1, frame.Full, 0))
	if info := r.state.sessions.Info(r.state.sessions.At(0)); len(r.readings) != 3 || info.Sends != m.Profile || info.Profile != api.Profile_PROFILE_FULL || info.Fport != 7 || info.Adr {
		t.Errorf("after %d readings: %v", len(r.readings), info)
	}
}

func TestFullCarriesUnusualUplinks(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Full, 0)
	r.put(m)
	changes := []func(*frame.Uplink){
		func(u *frame.Uplink) { u.FOpts = []byte{3, 7} },
		func(u *frame.Uplink) { u.FOpts = []byte{3, 7, 6, 200, 9, 2, 13} }, // as long as a strong frame at SF9
		func(u *frame.Uplink) { u.ADRACKReq, u.Header.ADR = true, true },
		func(u *frame.Uplink) { u.Header = frame.Header{Confirmed: true, ACK: true, Port: 99} },
		func(u *frame.Uplink) { u.Payload = u.Payload[:38] },
		func(u *frame.Uplink) { u.Payload = slices.Repeat(u.Payload, 3) },
		func(u *frame.Uplink) { u.Payload, u.Header.Confirmed = u.Payload[:9], true },
	}
	for i := range 2 * 6 * len(changes) {
		u := usualUplink(m, uint32(i), 7+i/2%6)
		changes[i/12](&u)
		report, standard := r.heardSending(m, u)
		if i%2 == 0 {
			r.offerAmong(frame.Lengths{frame.DefaultReadingLen}, report)
		} else {
			r.repair(report, true)
		}
		r.offerAmong(frame.Lengths{frame.DefaultReadingLen}, &api.Report{Frame: report.Frame})
		got := r.delivered()
		if len(got) != i+1 || got[i].Recovered != (i%2 == 1) || !bytes.Equal(got[i].Payload, u.Payload) || !bytes.Equal(got[i].PhyPayload, standard) || got[i].Profile != m.Profile {
			t.Fatalf("%+v is not delivered right", u)
		}
		if _, f, _ := record.ParseVerdict(r.verdicts[len(r.verdicts)-1]); u.Header.Confirmed && !bytes.Equal(f.Repeat, standard) {
			t.Fatalf("a further copy of %+v stands for %x", u, f.Repeat)
		}
	}
}

func TestAMeterThatChangesItsProfileWhileUnheardIsFound(t *testing.T) {
	for _, unheard := range []uint32{40, 1000, 10_000} {
		r, before, after := newRig(t), newMeter(1, frame.Lean, 0), newMeter(1, frame.Full, 0)
		r.put(before)
		r.offer(r.heard(before, 0, 0))
		r.offerFrom(1, r.heard(after, unheard, 0))
		r.run(5 * time.Second)
		r.wantCounters(before, 0, unheard)
	}
}

func TestWithNoRiskBudgetLeftAChangedProfileNeedsASecondFrame(t *testing.T) {
	for _, unheard := range []uint32{40, 1000, 10_000} {
		r, before, after := newRig(t), newMeter(1, frame.Lean, 0), newMeter(1, frame.Full, 0)
		r.put(before)
		r.offer(r.heard(before, 0, 0))
		r.spendFarBudget(before)
		r.offer(r.heard(after, unheard, 0))
		r.run(5 * time.Second)
		r.wantCounters(before, 0) // nothing has paid for the trials that found it
		r.offer(r.heard(after, unheard+3, 0))
		r.run(5 * time.Second)
		r.wantCounters(before, 0, unheard, unheard+3)
	}
}

func TestABacklogInTheOldProfileIsDeliveredAfterTheChange(t *testing.T) {
	r, before, after := newRig(t), newMeter(1, frame.Lean, 0), newMeter(1, frame.Spread, 0)
	r.put(after)
	r.offer(r.heard(after, 100, 0))
	for fcnt := uint32(10); fcnt < 90; fcnt += 10 {
		r.offerFrom(1, r.heard(before, fcnt, 0))
	}
	r.run(5 * time.Second)
	r.wantCounters(before, 100, 10, 20, 30, 40, 50, 60, 70, 80)
}
