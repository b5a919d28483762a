package semtech

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
)

const usual = `{"time":"2027-01-05T11:00:00.000001Z","tmst":3512348611,"chan":2,"rfch":0,"freq":868.100000,"mid": 8,"stat":1,` +
	`"modu":"LORA","datr":"SF7BW125","codr":"4/5","rssis":-36,"lsnr":5.2,"foff":12,"rssi":-35,"size":4,"data":"+/8BAg=="}`

func usualReport() *api.Report {
	return &api.Report{Frame: []byte{0xfb, 0xff, 1, 2}, Crc: api.RadioCRC_RADIO_CRC_GOOD,
		FrequencyHz: 868_100_000, DataRate: 7, RssiDbm: -35, SnrQuarterDb: 21, Tmst: 3512348611}
}

func withoutRadio(r *api.Report) *api.Report {
	r.Radio = nil
	return r
}

func TestQuirksAreReadAsUsual(t *testing.T) {
	same := func(*api.Report) {}
	for _, c := range []struct {
		name, old, new string
		want           func(*api.Report)
	}{
		{"usual", "", "", same},
		{"decimal rssi", `"rssi":-35`, `"rssi":-35.2`, same},
		{"no padding", "==", "", same},
		{"URL alphabet", "+/8B", "-_8B", same},
		{"escaped slash", "+/8B", `+\/8B`, same},
		{"empty time", "2027-01-05T11:00:00.000001Z", "", same},
		{"signed tmst", "3512348611", "-782618685", same},
		{"levels by antenna", `"lsnr":5.2,"foff":12,"rssi":-35`, `"rsig":[{"ant":0,"lsnr":5.2,"rssic":-35}]`, same},
		{"nan", "5.2", "nan", func(r *api.Report) { r.SnrQuarterDb = 0 }},
		{"NaN", "5.2", "NaN", func(r *api.Report) { r.SnrQuarterDb = 0 }},
		{"numbers as text", `868.100000,"mid": 8,"stat":1`, `"868.1","stat":"1"`, same},
		{"infinity", `"rssi":-35`, `"rssi":-inf`, func(r *api.Report) { r.RssiDbm = 0 }},
		{"FSK", `"LORA","datr":"SF7BW125"`, `"FSK","datr":50000`, func(r *api.Report) { r.DataRate = 0 }},
		{"LR-FHSS", `"LORA","datr":"SF7BW125"`, `"LR-FHSS","datr":"M0CW137"`, func(r *api.Report) { r.DataRate = 0 }},
		{"500 kHz", "SF7BW125", "SF8BW500", func(r *api.Report) { r.DataRate = 40 }},
		{"bad CRC at SF5", `1,"modu":"LORA","datr":"SF7`, `-1,"modu":"LORA","datr":"SF5`,
			func(r *api.Report) { r.Crc, r.DataRate = api.RadioCRC_RADIO_CRC_BAD, 5 }},
	} {
		t.Run(c.name, func(t *testing.T) {
			push, err := ParsePush(PushJSON([]string{strings.Replace(usual, c.old, c.new, 1)}, ""))
			if err != nil || len(push.Uplinks) != 1 {
				t.Fatalf("got %+v, %v", push, err)
			}
			want := usualReport()
			c.want(want)
			if got := push.Uplinks[0]; !proto.Equal(withoutRadio(got.Report), want) || !json.Valid([]byte(got.RXPK)) {
				t.Errorf("got %v as %s, want %v", got.Report, got.RXPK, want)
			}
		})
	}
}

func TestMalformedRXPKSparesItsNeighbours(t *testing.T) {
	tooLong := base64.StdEncoding.EncodeToString(make([]byte, 256))
	for _, bad := range []string{
		`null`, `7`, `"text"`, `[]`, `{}`, `{"stat":1,"data":5}`, `{"stat":1,"data":""}`, `{"stat":1,"data":"!!"}`,
		`{"data":"AQI="}`, `{"stat":2,"data":"AQI="}`, `{"stat":null,"data":"AQI="}`, `{"stat":,,}`, `{"stat":1,"data":"` + tooLong + `"}`,
	} {
		push, err := ParsePush(PushJSON([]string{usual, bad, usual}, ""))
		if err != nil || len(push.Uplinks) != 2 || len(push.Malformed) != 1 || !strings.HasPrefix(push.Malformed[0].Error(), "rxpk 2: ") {
			t.Errorf("beside %s: got %+v, %v", bad, push, err)
		}
	}
}

func TestCutDatagramYieldsNoPartOfAFrame(t *testing.T) {
	whole := PushJSON([]string{usual, usual}, "")
	for n := len(`{"rxpk":[`) + len(usual); n < len(whole)-2; n++ {
		push, err := ParsePush(whole[:n])
		if err != nil || len(push.Uplinks) != 1 || !proto.Equal(withoutRadio(push.Uplinks[0].Report), usualReport()) {
			t.Fatalf("cut to %s: got %+v, %v", whole[:n], push, err)
		}
	}
}

func TestPosition(t *testing.T) {
	for stat, want := range map[string]*api.Position{
		`{"lati":46.24000,"long":-3.25230,"rxnb":2}`: {Latitude: 46.24, Longitude: -3.2523},
		`{"lati":0.00000,"long":0.00000}`:            nil,
		`{"lati":460,"long":3}`:                      nil,
		`{"rxnb":2}`:                                 nil,
	} {
		push, err := ParsePush(PushJSON(nil, stat))
		if err != nil || push.Stat != stat || !proto.Equal(push.Position, want) {
			t.Errorf("%s: got %+v, %v", stat, push, err)
		}
	}
}

func TestRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		report := &api.Report{
			Frame:        rapid.SliceOfN(rapid.Byte(), 1, 255).Draw(t, "frame"),
			Crc:          api.RadioCRC(rapid.IntRange(0, 2).Draw(t, "crc")),
			FrequencyHz:  rapid.Uint32Range(1e8, 25e8).Draw(t, "frequency"),
			DataRate:     rapid.Uint32Range(5, 12).Draw(t, "sf") + 16*rapid.Uint32Range(0, 2).Draw(t, "width"),
			RssiDbm:      rapid.Int32Range(-150, 0).Draw(t, "rssi"),
			SnrQuarterDb: rapid.Int32Range(-100, 60).Draw(t, "snr"),
			Tmst:         rapid.Uint32().Draw(t, "tmst"),
		}
		sent := Datagram{Version, rapid.Uint16().Draw(t, "token"), PushData, rapid.Uint64().Draw(t, "eui"), PushJSON([]string{RXPK(report)}, "")}
		got, err := Parse(sent.Bytes())
		if err != nil || got.Token != sent.Token || got.Gateway != sent.Gateway || !json.Valid(got.JSON) {
			t.Fatalf("got %+v, %v", got, err)
		}
		if push, err := ParsePush(got.JSON); err != nil || !proto.Equal(push.Uplinks[0].Report, report) {
			t.Fatalf("got %+v, %v", push, err)
		}
	})
}

func TestAcksMatchTheProtocol(t *testing.T) {
	for kind, want := range map[byte]byte{0x00: 0x01, 0x02: 0x04} {
		d, err := Parse([]byte{2, 0xab, 0xcd, kind, 1, 2, 3, 4, 5, 6, 7, 8})
		if err != nil || d.Gateway != 0x0102030405060708 || !bytes.Equal(d.Ack().Bytes(), []byte{2, 0xab, 0xcd, want}) {
			t.Errorf("kind %d: got %+v, %v", kind, d, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(Datagram{Version: 2, JSON: PushJSON([]string{usual, `{"stat":0,"data":"AQ","lsnr":nan}`}, `{"lati":1,"long":2}`)}.Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		d, err := Parse(b)
		if err != nil {
			return
		}
		if !bytes.Equal(d.Bytes(), b) {
			t.Fatalf("%x is written back as %x", b, d.Bytes())
		}
		push, _ := ParsePush(d.JSON)
		var rxpks []string
		for _, u := range push.Uplinks {
			if n := len(u.Report.Frame); n < 1 || n > api.MaxFrameBytes || len(u.Report.Radio) > api.MaxRadioBytes ||
				!json.Valid([]byte(RXPK(u.Report))) || withoutRadio(u.Report).SizeVT()+6 > n+32 {
				t.Fatalf("report out of bounds: %v", u.Report)
			}
			rxpks = append(rxpks, u.RXPK)
		}
		if passed := PushJSON(rxpks, push.Stat); !json.Valid(passed) {
			t.Fatalf("would pass on broken JSON: %s", passed)
		}
	})
}

func BenchmarkParsePush(b *testing.B) {
	const stock = `{"rxpk":[{"jver":1,"tmst":3512348611,"chan":2,"rfch":1,"freq":868.500000,"mid": 8,"stat":1,"modu":"LORA","datr":"SF7BW125","codr":"4/5",` +
		`"rssis":-98,"lsnr":9.2,"foff":-2150,"rssi":-97,"size":53,"data":"QAEAACYABwAB3q2+796tvu/erb7v3q2+796tvu/erb7v3q2+796tvu/erb7v3q2+796tvu8="}]}`
	for json := []byte(stock); b.Loop(); {
		if push, err := ParsePush(json); err != nil || len(push.Uplinks) != 1 {
			b.Fatal(push, err)
		}
	}
}

func FuzzWhatIsWrittenAsUsualHasUsualMembers(f *testing.F) {
	written := RXPK(&api.Report{Frame: []byte{1}, DataRate: 9, RssiDbm: -90})
	if !isWrittenAsUsual(written) {
		f.Errorf("%s has to be parsed", written)
	}
	for _, change := range [][2]string{{"", ""}, {"4/5", "4/6"}, {"SF9", "SF4"}, {"AQ", "A_"}, {`"modu"`, `"a":{"modu"`}} {
		f.Add(strings.Replace(written, change[0], change[1], 1) + strings.Repeat("}", strings.Count(change[1], "{")))
	}
	f.Fuzz(func(t *testing.T, rxpk string) {
		mayRepeatAName := max(strings.Count(rxpk, `"datr"`), strings.Count(rxpk, `"codr"`), strings.Count(rxpk, `"data"`)) > 1 || strings.Contains(rxpk, `\u`)
		if json.Valid([]byte(rxpk)) && !mayRepeatAName && isWrittenAsUsual(rxpk) && !hasUsualMembers(rxpk) {
			t.Error("it passed for usual")
		}
	})
}
