package record

import (
	"bytes"
	"math"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

func drawBytes(t *rapid.T, least int) []byte {
	return bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, rapid.IntRange(least, 255).Draw(t, "length"))
}

func drawReception(t *rapid.T) *api.Reception {
	return &api.Reception{Station: rapid.Uint64().Draw(t, "station"), Report: &api.Report{
		Id: rapid.Uint64().Draw(t, "id"), Frame: drawBytes(t, 1), Marks: uint32(rapid.Uint16().Draw(t, "marks")),
		Crc: api.RadioCRC(rapid.IntRange(0, 2).Draw(t, "crc")), FrequencyHz: rapid.Uint32().Draw(t, "frequency"),
		DataRate: uint32(rapid.Byte().Draw(t, "rate")), Tmst: rapid.Uint32().Draw(t, "tmst"),
		RssiDbm: int32(rapid.Int16().Draw(t, "rssi")), SnrQuarterDb: int32(rapid.Int16().Draw(t, "snr")),
		Radio: bytes.TrimLeft(drawBytes(t, 0), string(rune(agentTag))), // as Sign requires

	}}
}

func wantEncoded(t *rapid.T, got []byte, want interface{ MarshalVT() ([]byte, error) }) {
	if encoded, err := want.MarshalVT(); err != nil || !bytes.Equal(got, encoded) {
		t.Fatalf("got  %x\nwant %x, %v", got, encoded, err)
	}
}

func TestVerdictsAreEncodedAsTheGeneratedCodeWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var got []byte
		want := &api.VerdictBatch{}
		for range 2 {
			heard := drawReception(t)
			v := &api.Verdict{
				Offset: rapid.Uint64().Draw(t, "offset"), Station: heard.Station, Report: heard.Report, TimeUnixMs: anyTime.Draw(t, "time"),
				Outcome: api.Outcome(rapid.IntRange(1, 3).Draw(t, "outcome")), PhyPayload: drawBytes(t, 0),
				DevEui: rapid.Uint64().Draw(t, "eui"), Session: rapid.Uint64().Draw(t, "session"), Fcnt: rapid.Uint32().Draw(t, "counter"),
			}
			switch v.Outcome {
			case api.Outcome_OUTCOME_RECOVERED:
				v.RebuiltFrame, v.Presumed = drawBytes(t, 1), rapid.Bool().Draw(t, "presumed")
			case api.Outcome_OUTCOME_UNRECOVERABLE:
				v.Reason, v.RebuiltFrame = api.Reason(rapid.IntRange(1, 16-1).Draw(t, "reason")), drawBytes(t, 0)
			}
			finding := Finding{v.Reason, v.Presumed, v.DevEui, v.Session, v.Fcnt, v.RebuiltFrame, v.PhyPayload}
			report := Report(AppendReport(nil, v.Report, v.Station, v.TimeUnixMs))
			if v.TimeUncertain = rapid.Bool().Draw(t, "uncertain"); v.TimeUncertain {
				report.DoubtTime()
			}
			got = AppendVerdict(got, v.Offset, report, &finding, v.LateCleanCopy)
			want.Verdicts = append(want.Verdicts, v)
		}
		wantEncoded(t, got, want)
	})
}

func TestReadingsAreEncodedAsTheGeneratedCodeWould(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		profile := frame.Profile(rapid.IntRange(0, 2).Draw(t, "profile"))
		r := &api.Reading{
			Offset: rapid.Uint64().Draw(t, "offset"), DevEui: rapid.Uint64().Draw(t, "eui"), DevAddr: rapid.Uint32().Draw(t, "address"),
			Session: rapid.Uint64().Draw(t, "session"), Fcnt: rapid.Uint32().Draw(t, "counter"), Profile: APIProfile(profile),
			Fport: rapid.Ptr(rapid.OneOf(rapid.Uint32Range(0, math.MaxUint8), rapid.Just[uint32](frame.RelayPort)), true).Draw(t, "port"), TimeUnixMs: anyTime.Draw(t, "time"),
			Confirmed: rapid.Bool().Draw(t, "confirmed"), Adr: rapid.Bool().Draw(t, "adr"), Recovered: rapid.Bool().Draw(t, "recovered"),
			Payload: drawBytes(t, 0), PhyPayload: drawBytes(t, 1), Receptions: []*api.Reception{drawReception(t)},
		}
		if r.Recovered {
			r.RebuiltFrame, r.ExpectedPayload = drawBytes(t, 1), drawBytes(t, 0)
			r.Receptions = append(r.Receptions, rapid.SliceOfN(rapid.Custom(drawReception), 0, 80).Draw(t, "more")...)
		}
		var reports []byte
		measured := rapid.IntRange(-1, len(r.Receptions)-1).Draw(t, "a report with a measured time")
		r.TimeUncertain = measured < 0
		for i, heard := range r.Receptions {
			start, unixMs := len(reports), r.TimeUnixMs
			guessed := r.TimeUncertain || i != measured && rapid.Bool().Draw(t, "guessed")
			if guessed && !r.TimeUncertain {
				unixMs = anyTime.Draw(t, "guess")
			}
			if reports = AppendReport(reports, heard.Report, heard.Station, unixMs); guessed {
				Report(reports[start:]).DoubtTime()
			}
			if !r.Recovered {
				heard.Report.Frame = nil
			}
		}
		m := make(Session, SessionBytes)
		le.PutUint32(m, r.DevAddr)
		le.PutUint64(m[EUIAt:], r.DevEui)
		le.PutUint64(m[SessionIDAt:], r.Session)
		uplink := frame.Uplink{
			FCnt: r.Fcnt, Payload: r.Payload, NoPort: r.Fport == nil,
			Header: frame.Header{Confirmed: r.Confirmed, ADR: r.Adr, Port: uint8(r.GetFport())},
		}
		fingerprint := rapid.SampledFrom([][]byte{nil, {0, 0, 0}, {1, 2, 3}}).Draw(t, "fingerprint")
		var pause Pause
		if rapid.Bool().Draw(t, "after a pause") {
			r.Pause = &api.Pause{SinceUnix: rapid.Uint32().Draw(t, "since"), IntervalS: rapid.Uint32().Draw(t, "interval")}
			pause = NewPause(1000*int64(r.Pause.SinceUnix), 1000*int64(r.Pause.IntervalS))
		}
		var doubt Doubt
		if r.InDoubt = rapid.Bool().Draw(t, "in doubt"); r.InDoubt {
			doubt = Doubt{true, Stores(rapid.Byte().Draw(t, "stores"))}
		}
		r.OutOfTurn = rapid.Bool().Draw(t, "out of turn")
		stored := (&Reading{m, profile, &uplink, pause, doubt, r.OutOfTurn, r.PhyPayload, r.RebuiltFrame, r.ExpectedPayload, fingerprint, reports}).Append(nil)
		if DoubtOf(stored) != doubt {
			t.Fatalf("the doubt %v is read as %v", doubt, DoubtOf(stored))
		}
		got, err := AppendReading(nil, r.Offset, stored)
		switch {
		case r.GetFport() == frame.RelayPort && fingerprint != nil:
			r.Relayed, r.RelayedPayload, r.Payload, r.ExpectedPayload = true, r.Payload, nil, nil
		case r.GetFport() == frame.RelayPort:
			r.Relayed, r.Payload, r.ExpectedPayload = true, nil, nil
		case r.GetFport() != 0 && len(r.Payload) == 0 && bytes.Equal(fingerprint, []byte{0, 0, 0}):
			r.NoAppSKey = true
		case r.GetFport() != 0:
			r.AppSKeyFingerprint = fingerprint
		}
		if err != nil {
			t.Fatal(err)
		}
		wantEncoded(t, got, &api.ReadingBatch{Readings: []*api.Reading{r}})
	})
}

// anyTime leaves the top bit to Report.MayPrecedeErasure.
var anyTime = rapid.Int64Range(math.MinInt64/2, math.MaxInt64/2)
