package shard

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

func TestAVerdictNamesAReadingOnlyForItsCopy(t *testing.T) {
	const last = 192
	for _, profile := range []frame.Profile{frame.Plain, frame.Lean, frame.Strong, frame.Spread} {
		for _, saved := range []uint32{last, last - 2, last - 100} {
			r, m := newRig(t), newMeter(1, profile, 0)
			r.put(m)
			for fcnt := range uint32(last + 1) {
				r.offer(r.heard(m, fcnt, 0))
			}
			want := func(what string, report *api.Report, reason api.Reason) {
				t.Helper()
				r.offer(report)
				r.wait(holdAtMost)
				if v := r.verdictOf(report); v == nil || v.Reason != reason {
					t.Errorf("%v, back to %d, %s: got %v, want %v", profile, saved, what, v, reason)
				}
			}
			want("a damaged new reading", damaged(r.heard(m, last, 1)), api.Reason_REASON_TOO_DAMAGED)
			want("a damaged copy", damaged(r.heard(m, last, 0)), api.Reason_REASON_UNSPECIFIED)
			r.elect()
			want("a new reading", r.heard(m, saved, 1), api.Reason_REASON_COUNTER_RESET)
			want("a late copy", r.heard(m, saved, 0), api.Reason_REASON_UNSPECIFIED)
			if len(r.readings) != last+1 || !r.describe(m).CounterReset {
				t.Errorf("%d readings, and %v", len(r.readings), r.describe(m))
			}
		}
	}
}

// A lost tail takes the tag, and here also the bytes in which two readings differ. Only the
// meter's later frames show that it may be no copy.
func TestALostTailIsNotTakenForAFrameThatItsMeterHasPassed(t *testing.T) {
	for _, profile := range []frame.Profile{frame.Plain, frame.Lean, frame.Strong} {
		r, m := newRig(t), newMeter(1, profile, 90)
		r.put(m)
		cut := func(fcnt uint32) *api.Report {
			report := damaged(r.heard(m, fcnt, 0))
			report.Frame[20] = r.heard(m, fcnt, 0).Frame[20]
			for i := 30; i < len(report.Frame); i++ {
				report.Frame[i] ^= 0x33
			}
			return report
		}
		for _, fcnt := range count(90, 93) {
			r.offer(r.heard(m, fcnt, 0))
		}
		latest, passed := cut(92), cut(90)
		r.offer(latest)
		r.offer(passed)
		r.wait(holdAtMost)
		if a, b := r.verdictOf(latest), r.verdictOf(passed); a.Fcnt != 92 || b.Reason != api.Reason_REASON_TOO_DAMAGED {
			t.Errorf("%v: %v, and %v", profile, a, b)
		}
	}
}

func TestALargeShardKeepsFewerDigestsAndSaysWhenItCannotTell(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	for fcnt := range uint32(101) {
		r.offer(r.heard(m, fcnt, 0))
	}
	for from := uint64(2); r.state.digests.depth() > 32; from += 1000 {
		r.register(from, from+1000)
	}
	clear(r.state.digests.latest) // as other meters' readings would
	r.elect()
	for _, c := range []struct {
		fcnt uint32
		salt byte
		want api.Reason
	}{
		{69, 0, api.Reason_REASON_UNSPECIFIED},
		{68, 0, api.Reason_REASON_COUNTER_USED},
		{67, 1, api.Reason_REASON_COUNTER_USED},
		{0, 0, api.Reason_REASON_COUNTER_USED},
		{70, 1, api.Reason_REASON_COUNTER_RESET},
	} {
		if v := r.offer(r.heard(m, c.fcnt, c.salt)); v == nil || v.Reason != c.want {
			t.Errorf("%+v: got %v", c, v)
		}
	}
}

func TestAnOldCopyOfAFirstFrameIsNoReset(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	for fcnt := range uint32(200) {
		r.offer(r.heard(m, fcnt, 0))
	}
	clear(r.state.digests.latest)
	r.elect()
	for fcnt := range uint32(4) {
		report := r.heard(m, fcnt, 0)
		r.offer(report)
		r.wait(holdAtMost)
		if r.verdictOf(report).GetReason() != api.Reason_REASON_COUNTER_USED {
			t.Errorf("counter %d: got %v", fcnt, r.verdictOf(report))
		}
	}
}

func TestOnlyTheLatestConfirmedFrameIsRepeated(t *testing.T) {
	for _, elections := range []bool{false, true} {
		r, m := newRig(t), newMeter(1, frame.Lean, 0)
		m.Confirmed, m.session.Usual.Confirmed = true, true
		r.put(m)
		r.offer(r.heard(m, 0, 0))
		r.offer(r.heard(m, 1, 0))
		if elections {
			r.elect()
		}
		for fcnt, want := range [][]byte{nil, r.delivered()[1].PhyPayload} {
			report := r.heard(m, uint32(fcnt), 0)
			r.offer(report)
			_, f, err := ParseVerdict(slices.Clone(r.verdicts[len(r.verdicts)-1]))
			r.must(err)
			if !bytes.Equal(f.Repeat, want) {
				t.Errorf("elections %t: counter %d is repeated as %x", elections, fcnt, f.Repeat)
			}
		}
	}
}

func TestMinutesLaterOnlyAWholeTagShowsACopy(t *testing.T) {
	r, m := newRig(t), newMeter(1, frame.Lean, 0)
	r.put(m)
	r.offer(r.heard(m, 0, 0))
	for _, want := range []api.Outcome{api.Outcome_OUTCOME_RECOVERED, api.Outcome_OUTCOME_UNRECOVERABLE} {
		report := r.heard(m, 0, 0)
		clear(report.Frame[40:]) // which hides whatever a new reading would change
		r.offer(report)
		r.wait(time.Minute)
		if r.verdictOf(report).GetOutcome() != want {
			t.Errorf("got %v, want %v", r.verdictOf(report), want)
		}
	}
}

// phyWith returns a standard frame that has 40 random bytes of payload.
func phyWith(random *rand.ChaCha8) []byte {
	phy := make([]byte, standardHeader+40+micBytes)
	_, _ = random.Read(phy[standardHeader:])
	return phy
}

func TestNoneOfAMillionNewFramesIsTakenForTheDeliveredOne(t *testing.T) {
	s, random := raisedState(1, 0), rand.NewChaCha8([32]byte{})
	delivered := phyWith(random)
	s.useCounter(0, 5, delivered, false)
	for range 1 << 20 {
		if phy := phyWith(random); s.whyUndelivered(0, 5, phy) != api.Reason_REASON_COUNTER_RESET {
			t.Fatalf("%x is taken for %x", phy, delivered)
		}
	}
	if reason := s.whyUndelivered(0, 5, delivered); reason != api.Reason_REASON_UNSPECIFIED {
		t.Errorf("a copy is %v", reason)
	}
}

// They make 2^39 pairs, so digests of 32 bits would fail.
func TestAMillionFramesHaveAMillionDigests(t *testing.T) {
	random, all := rand.NewChaCha8([32]byte{}), make([]uint64, 1<<20)
	for i := range all {
		all[i] = digestOf(phyWith(random))
	}
	slices.Sort(all)
	if lost := len(all) - len(slices.Compact(all)); lost > 0 {
		t.Errorf("%d digests are repeated", lost)
	}
}

func TestARetransmissionMayChangeItsOptionsButNotItsPort(t *testing.T) {
	m := newMeter(1, frame.Plain, 0)
	digest := func(port uint8, options ...byte) uint64 {
		phy, err := frame.AppendPHYPayload(nil, &m.session, frame.Uplink{Header: frame.Header{Port: port}, FOpts: options, Payload: []byte("reading")})
		if err != nil {
			t.Fatal(err)
		}
		return digestOf(phy)
	}
	if first, withOptions, elsewhere := digest(1), digest(1, 2), digest(2); first != withOptions || first == elsewhere {
		t.Errorf("%x, with options %x, and on another port %x", first, withOptions, elsewhere)
	}
}

func TestTheLargestShardsKnowEachSessionsLastFrameInEightBytes(t *testing.T) {
	s, random := raisedState(1, 0), rand.NewChaCha8([32]byte{})
	earlier, last := phyWith(random), phyWith(random)
	s.useCounter(0, 20, earlier, false)
	s.useCounter(0, 21, last, false)
	s.sessions.extend(27_000_000 / 48)
	s.digests.follow(s.sessions)
	clear(s.digests.latest)
	got := []api.Reason{s.whyUndelivered(0, 21, last), s.whyUndelivered(0, 20, last), s.whyUndelivered(0, 21, earlier)}
	want := []api.Reason{api.Reason_REASON_UNSPECIFIED, api.Reason_REASON_COUNTER_USED, api.Reason_REASON_COUNTER_RESET}
	if s.digests.width != 8 || !slices.Equal(got, want) {
		t.Errorf("%d bytes a session, and %v", s.digests.width, got)
	}
}
