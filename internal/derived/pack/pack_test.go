package pack

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
)

var packings = map[string]*Packing{"readings": ReadingPacking, "verdicts": VerdictPacking}

func wantUnpacked(t rapid.TB, p *Packing, packed []byte, records [][]byte) {
	var got [][]byte
	if err := p.Unpack(packed, len(records), func(stored []byte) { got = append(got, slices.Clone(stored)) }); err != nil {
		t.Fatal(err)
	}
	for i := range records {
		if !bytes.Equal(got[i], records[i]) {
			t.Fatalf("record %d\nwas  %x\nis   %x", i, records[i], got[i])
		}
	}
}

// packedSize checks that the records come back.
func packedSize(t rapid.TB, p *Packing, records [][]byte) int {
	packed, ok := p.Pack(nil, slices.Values(records))
	if !ok {
		t.Fatal("sound records were refused")
	}
	wantUnpacked(t, p, packed, records)
	return len(packed)
}

// usualFeeds has transmissions of every profile, some confirmed, each heard three times and some rebuilt.
func usualFeeds(t rapid.TB, transmissions int) map[string][][]byte {
	random, feeds := rand.New(rand.NewPCG(1, 2)), map[string][][]byte{}
	for i := range transmissions {
		keys := frame.Session{Addr: 0x26000000 + frame.DevAddr(i), NwkSKey: frame.Key{byte(i), 1}, Profile: frame.Profile(i % 4), Usual: frame.Header{Port: 7, Confirmed: i%5 == 0}}
		origin := record.OriginOfMeter(&api.Meter{DevEui: uint64(i), DevAddr: uint32(keys.Addr), NwkSKey: keys.NwkSKey[:]})
		uplink := frame.Uplink{FCnt: random.Uint32N(70000), Header: keys.Usual, Payload: payload(uint32(i%50), 1)}
		sent, profile, err := frame.Default().Encode(nil, &keys, uplink)
		if err != nil {
			t.Fatal(err)
		}
		phy := frame.Default().Layout(profile).AppendPHYPayload(nil, sent, &keys, uplink.FCnt)
		var reports, rebuilt, expected []byte
		for heard := range 3 {
			r := &api.Report{Id: uint64(i), Frame: sent, FrequencyHz: 868_100_000, DataRate: 9, RssiDbm: -80 - random.Int32N(40), Tmst: uint32(i * 1000)}
			f := record.Finding{EUI: origin.EUI, Session: origin.Session, FCnt: uplink.FCnt}
			if profile != frame.Plain && (i+heard)%7 == 0 {
				r.Frame, f.Frame, r.Radio = slices.Clone(sent), sent, []byte{8, byte(heard)}
				r.Frame[20] ^= 0x5a
			}
			if keys.Usual.Confirmed && heard > 0 {
				f.Repeat = phy
			}
			if i%41 == 0 {
				f = record.Finding{Reason: api.Reason_REASON_TOO_DAMAGED}
			}
			report := record.AppendReport(nil, r, random.Uint64N(50), int64(i))
			feeds["verdicts"] = append(feeds["verdicts"], f.Append(slices.Clone(report)))
			if heard == 0 && f.Frame != nil {
				rebuilt, expected = sent, payload(uint32(i%50), byte(i%2))
			}
			if heard == 0 || rebuilt != nil {
				reports = append(reports, report...)
			}
		}
		row := make(record.Session, record.SessionBytes)
		le.PutUint32(row, uint32(origin.Addr))
		le.PutUint64(row[record.EUIAt:], origin.EUI)
		le.PutUint64(row[record.SessionIDAt:], origin.Session)
		feeds["readings"] = append(feeds["readings"], (&record.Reading{Session: row, Profile: profile, Uplink: &uplink, PHY: phy, Rebuilt: rebuilt, Expected: expected, Fingerprint: nil, Reports: reports}).Append(nil))
	}
	return feeds
}

func TestPackingKeepsATransmissionsFrameOnce(t *testing.T) {
	const transmissions = 2000
	feeds := usualFeeds(t, transmissions)
	for name, most := range map[string]int{"verdicts": 95, "readings": 85} {
		if each := packedSize(t, packings[name], feeds[name]) / transmissions; each > most {
			t.Errorf("a transmission's %s take %d bytes", name, each)
		}
	}
}

// The files hold what this format's first release packed, and the records, each after its length (4).
func TestStoredPacksStillRead(t *testing.T) {
	for name, p := range packings {
		packed, err := os.ReadFile("testdata/" + name + ".packed")
		plain, plainErr := os.ReadFile("testdata/" + name)
		if err != nil || plainErr != nil || len(plain) == 0 {
			t.Fatal(err, plainErr)
		}
		var records [][]byte
		for c := (codec.Cursor{Data: plain}); len(c.Data) > 0; {
			records = append(records, c.Large())
		}
		wantUnpacked(t, p, packed, records)
	}
}

func TestAnyRecordsComeBackFromAPack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		frames := append(rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 255), 1, 3).Draw(t, "frames"), nil)
		some := func(label string) []byte {
			data := slices.Clone(rapid.SampledFrom(frames).Draw(t, label))
			if len(data) > 0 && rapid.Bool().Draw(t, "damaged") {
				data[rapid.IntRange(0, len(data)-1).Draw(t, "at")]++
			}
			return data
		}
		report := func() []byte {
			heard := &api.Report{
				Id: rapid.Uint64().Draw(t, "id"), Frame: some("heard"), Marks: uint32(rapid.Uint16().Draw(t, "marks")), Crc: api.RadioCRC(rapid.IntRange(0, 2).Draw(t, "crc")),
				FrequencyHz: rapid.Uint32().Draw(t, "frequency"), DataRate: uint32(rapid.Byte().Draw(t, "rate")), Tmst: rapid.Uint32().Draw(t, "tmst"),
				RssiDbm: int32(rapid.Int16().Draw(t, "rssi")), SnrQuarterDb: int32(rapid.Int16().Draw(t, "snr")), Radio: some("radio"),
			}
			return record.AppendReport(nil, heard, rapid.Uint64Range(0, 2).Draw(t, "station"), rapid.Int64().Draw(t, "time"))
		}
		var readings, verdicts [][]byte
		for range rapid.IntRange(0, 30).Draw(t, "records") {
			few := rapid.Uint64Range(0, 1)
			f := record.Finding{
				Reason: api.Reason(few.Draw(t, "reason")), EUI: few.Draw(t, "eui"), Session: few.Draw(t, "session"), FCnt: uint32(few.Draw(t, "counter")),
				Frame: some("rebuilt"), Repeat: some("repeat"),
			}
			verdicts = append(verdicts, f.Append(report()))
			uplink := frame.Uplink{FCnt: rapid.Uint32().Draw(t, "counter"), Payload: some("payload")}
			phy, reports := append(some("phy"), codec.Zeros(12)...), report()
			if f.Frame != nil {
				reports = append(reports, report()...)
			}
			fingerprint := rapid.SampledFrom([][]byte{nil, {0, 0, 0}, {1, 2, 3}}).Draw(t, "fingerprint")
			pause := rapid.SampledFrom([]record.Pause{nil, record.NewPause(1.8e12, 900_000)}).Draw(t, "pause")
			phy = phy[:min(len(phy), 255)]
			profile := frame.Profile(rapid.IntRange(0, 4).Draw(t, "profile"))
			readings = append(readings, (&record.Reading{Session: make(record.Session, record.SessionBytes), Profile: profile, Uplink: &uplink, PHY: phy, Rebuilt: f.Frame, Expected: some("expected"), Fingerprint: fingerprint, Pause: pause, Reports: reports}).Append(nil))
		}
		packedSize(t, ReadingPacking, readings)
		packedSize(t, VerdictPacking, verdicts)
	})
}

// FuzzPacking takes its bytes for records, which must be refused or come back, and for a pack.
func FuzzPacking(f *testing.F) {
	for name, records := range usualFeeds(f, 16) {
		packed, _ := packings[name].Pack(nil, slices.Values(records))
		f.Add(packed, packed)
		for i := range len(records) - 1 {
			f.Add(records[i], records[i+1])
		}
	}
	f.Fuzz(func(t *testing.T, a, b []byte) {
		for _, p := range packings {
			records := [][]byte{a, b, a}
			if packed, ok := p.Pack(nil, slices.Values(records)); ok {
				wantUnpacked(t, p, packed, records)
			}
			_ = p.Unpack(a, 50, func([]byte) {}) // anything but a panic
		}
	})
}

func payload(fcnt uint32, salt byte) []byte {
	return bytes.Repeat(append(le.AppendUint32(nil, fcnt), salt), frame.DefaultReadingLen/5)
}
