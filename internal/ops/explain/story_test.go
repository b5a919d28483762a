package explain

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

var asked = &api.ExplainRequest{DevEui: 1, Fcnt: 7}

func heard(sent []byte, marks uint32, damaged ...int) *api.Report {
	r := &api.Report{Frame: slices.Clone(sent), Marks: marks, DataRate: 9, RssiDbm: -117, SnrQuarterDb: -30}
	for _, i := range damaged {
		r.Frame[i] ^= 0xff
	}
	return r
}

func ExampleTell() {
	sent := bytes.Repeat([]byte{0x12, 0x34}, 32)
	a, b := heard(sent, 0b10, 9, 10, 11), heard(sent, 0b100010, 11, 12, 13, 14, 41)
	fmt.Print(Tell(frame.Lengths{frame.DefaultReadingLen}, asked, &api.Explanation{Complete: true,
		Readings: []*api.Reading{{DevEui: 1, Fcnt: 7, Session: 5, Recovered: true, Profile: api.Profile_PROFILE_STRONG, Payload: []byte{1},
			RebuiltFrame: sent, Receptions: []*api.Reception{{Station: 0xa, Report: a}, {Station: 0xb, Report: b}}}},
		Verdicts: []*api.Verdict{
			{Station: 0xa, Report: a, Outcome: api.Outcome_OUTCOME_UNRECOVERABLE, Reason: api.Reason_REASON_TOO_DAMAGED},
			{Station: 0xb, Report: b, Session: 5, Outcome: api.Outcome_OUTCOME_RECOVERED},
			{Station: 0xb, Report: b, Session: 5, Outcome: api.Outcome_OUTCOME_RECOVERED},
		}}))
	// Output:
	// Recovered from 2 damaged copies: 63 bytes right in a copy, and 1 solved from the checks. The tag verified the result.
	//
	// Meter 0000000000000001, counter 7, at 1970-01-01T00:00:00Z
	// Session 0000000000000005, profile strong
	// Payload 01
	//
	// COPY  STATION           SF  RSSI  SNR   USED  VERDICT
	// A     000000000000000a  9   -117  -7.5  yes   unrecoverable: too damaged
	// B     000000000000000b  9   -117  -7.5  yes   recovered
	//
	// bytes 0 to 31
	// A     ................ [..cbedcb........] ................  ................
	// B     ................ [......cbedcbed..] ................  ................
	// sent  1234123412341234  1234123412341234  1234123412341234  1234123412341234
	// from  A A A A A A A A   A B B * A A A A   A A A A A A A A   A A A A A A A A
	//
	// bytes 32 to 63
	// A     ................  ................  ................  ................
	// B     ................ [..cb............] ................  ................
	// sent  1234123412341234  1234123412341234  1234123412341234  1234123412341234
	// from  A A A A A A A A   A A A A A A A A   A A A A A A A A   A A A A A A A A
	//
	// [ ] a chunk marked suspect    .. as sent    * solved from the checks
}

func TestSummaries(t *testing.T) {
	verdict := func(outcome api.Outcome, reason api.Reason) []*api.Verdict {
		return []*api.Verdict{{Report: heard(make([]byte, 55), 0), Outcome: outcome, Reason: reason}}
	}
	meter := func(next uint32) *api.MeterInfo {
		return &api.MeterInfo{Sessions: []*api.SessionInfo{{State: api.SessionState_SESSION_STATE_CURRENT, NextFcnt: next}}}
	}
	for want, e := range map[string]*api.Explanation{
		"Delivered from a clean copy":     {Readings: []*api.Reading{{}}},
		"Check the registered keys":       {Verdicts: verdict(api.Outcome_OUTCOME_UNRECOVERABLE, api.Reason_REASON_BAD_TAG)},
		"The reading itself was not":      {Verdicts: verdict(api.Outcome_OUTCOME_CLEAN, 0)},
		"may not have sent this one yet":  {Meter: meter(7)},
		"if no station heard it":          {Meter: meter(8)},
		"The meter has no current":        {},
		"ran out of time before it reach": {},
	} {
		if got := Tell(frame.Lengths{frame.DefaultReadingLen}, asked, e).String(); !strings.Contains(got, want) {
			t.Errorf("want %q in:\n%s", want, got)
		}
	}
	if len(reasons) != len(api.Reason_name)-1 {
		t.Error("a reason has no sentence")
	}
}

func TestCounterNotYetSentShowsNoOtherPacket(t *testing.T) {
	for _, c := range []struct {
		fcnt    uint32
		reason  api.Reason
		packets int
	}{
		{9, api.Reason_REASON_TOO_DAMAGED, 1}, {10, api.Reason_REASON_TOO_DAMAGED, 0}, {5000, api.Reason_REASON_TOO_DAMAGED, 0},
		{10, api.Reason_REASON_BAD_TAG, 1}, {10 + 1<<16, api.Reason_REASON_BAD_TAG, 0},
	} {
		story := Tell(frame.Lengths{frame.DefaultReadingLen}, &api.ExplainRequest{Fcnt: c.fcnt}, &api.Explanation{
			Meter:    &api.MeterInfo{Sessions: []*api.SessionInfo{{State: api.SessionState_SESSION_STATE_CURRENT, NextFcnt: 10}}},
			Verdicts: []*api.Verdict{{Report: heard(make([]byte, 55), 0), Outcome: api.Outcome_OUTCOME_UNRECOVERABLE, Reason: c.reason}},
		})
		if len(story.Packets) != c.packets {
			t.Errorf("%+v gave:\n%v", c, story)
		}
	}
}

func TestUndeliveredTransmissionsAreKeptApart(t *testing.T) {
	e := &api.Explanation{}
	for i := range 2 * 7 {
		sent := make([]byte, 55)
		_, _ = rand.NewChaCha8([32]byte{byte(i % 7)}).Read(sent)
		e.Verdicts = append(e.Verdicts, &api.Verdict{Station: uint64(i), Report: heard(sent, 0, i, i+1), Outcome: api.Outcome_OUTCOME_UNRECOVERABLE})
	}
	story := Tell(frame.Lengths{frame.DefaultReadingLen}, asked, e)
	if len(story.Packets) != maxUndelivered || len(story.Packets[0].Copies) != 2 || !strings.Contains(story.Summary[0], "7 undelivered") {
		t.Fatalf("want the last 5 of 7 pairs:\n%s", story)
	}
}

// With copies of any length and number, a byte is credited to a copy that has
// it, and is called solved only if none does.
func TestOrigins(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lengths := rapid.OneOf(rapid.SampledFrom([]int{55, 64}), rapid.IntRange(1, 255))
		bits := func() []byte {
			n := lengths.Draw(t, "length")
			return rapid.SliceOfN(rapid.ByteRange(0, 3), n, n).Draw(t, "frame")
		}
		r := &api.Reading{Recovered: true, RebuiltFrame: bits()}
		for i := range rapid.IntRange(1, 30).Draw(t, "copies") {
			r.Receptions = append(r.Receptions, &api.Reception{Station: uint64(i), Report: heard(bits(), rapid.Uint32().Draw(t, "marks"))})
		}
		story := Tell(frame.Lengths{frame.DefaultReadingLen}, asked, &api.Explanation{Readings: []*api.Reading{r}})
		p := story.Packets[0]
		if len(p.Origins) != len(p.Sent) || len(p.Copies)+p.Omitted != len(r.Receptions) {
			t.Fatalf("%d origins for %d bytes, and %d+%d copies", len(p.Origins), len(p.Sent), len(p.Copies), p.Omitted)
		}
		for i, origin := range p.Origins {
			var right string
			for _, c := range p.Copies {
				if i < len(c.Frame) && c.Frame[i] == p.Sent[i] {
					right += c.Label
				}
			}
			if right == "" && origin != Solved || right != "" && !strings.ContainsRune(right, origin) {
				t.Fatalf("byte %d is from %c, but right in %q", i, origin, right)
			}
		}
		if _, err := json.Marshal(story); err != nil || !strings.Contains(story.String(), fmt.Sprintf("%02x", p.Sent[len(p.Sent)-1])) {
			t.Fatalf("error %v, text:\n%s", err, story)
		}
	})
}

func TestSessionsAreNeverMixed(t *testing.T) {
	lengths := frame.Lengths{frame.DefaultReadingLen}
	lost, _, err := frame.Default().Encode(nil, &frame.Session{Addr: 0x26000002, Profile: frame.Lean}, frame.Uplink{Payload: make([]byte, 40)})
	if err != nil {
		t.Fatal(err)
	}
	tell := func(fcnt uint32, session uint64) Story {
		return Tell(lengths, &api.ExplainRequest{Fcnt: fcnt, Session: session}, &api.Explanation{
			Complete: true,
			Meter: &api.MeterInfo{Sessions: []*api.SessionInfo{
				{Session: 0xa, DevAddr: 0x26000001, NextFcnt: 5000, State: api.SessionState_SESSION_STATE_SUPERSEDED},
				{Session: 0xb, DevAddr: 0x26000002, State: api.SessionState_SESSION_STATE_CURRENT},
			}},
			Readings: []*api.Reading{{Session: 0xa, Fcnt: fcnt, Payload: []byte{1}}},
			Verdicts: []*api.Verdict{{Report: heard(lost, 0, 20), Outcome: api.Outcome_OUTCOME_UNRECOVERABLE, Reason: api.Reason_REASON_TOO_DAMAGED}},
		})
	}
	if s := tell(0, 0); len(s.Packets) != 1 || s.Packets[0].Outcome != "undelivered" || strings.Contains(s.String(), "Delivered") ||
		!strings.Contains(s.String(), "--session 000000000000000a") {
		t.Errorf("the new session's counter 0:\n%v", s)
	}
	for _, s := range []Story{tell(4000, 0), tell(0, 0xa)} {
		if len(s.Packets) != 1 || s.Packets[0].Outcome != "clean" || len(s.Packets[0].Copies) > 0 || !strings.Contains(s.String(), "an earlier session") {
			t.Errorf("the old session's reading:\n%v", s)
		}
	}
}

func TestACounterThatOnlyAnEarlierSessionHasPassedLeadsToThatSession(t *testing.T) {
	for fcnt, want := range map[uint32]bool{20: true, 50: false} {
		s := Tell(frame.Lengths{frame.DefaultReadingLen}, &api.ExplainRequest{Fcnt: fcnt}, &api.Explanation{Complete: true, Meter: &api.MeterInfo{Sessions: []*api.SessionInfo{
			{Session: 0xa, NextFcnt: 42, LastDay: 1, State: api.SessionState_SESSION_STATE_SUPERSEDED},
			{Session: 0xb, NextFcnt: 2, LastDay: 1, State: api.SessionState_SESSION_STATE_CURRENT},
		}}})
		if strings.Contains(s.String(), "lost there") != want || strings.Contains(s.String(), "--session 000000000000000a") != want {
			t.Errorf("counter %d:\n%v", fcnt, s)
		}
	}
}
