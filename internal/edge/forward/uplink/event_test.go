package uplink

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/station/semtech"
)

func TestMessageIsChirpStacks(t *testing.T) {
	payload := Append(nil, "meters", &api.Reading{
		DevEui: 0x70b3d57ed0000001, DevAddr: 0x26011f2a, Session: 0xabc, Fcnt: 70000, Fport: proto.Uint32(2), Confirmed: true,
		Payload: []byte{1, 2, 3}, Recovered: true, TimeUnixMs: 1_799_150_400_250,
		Receptions: []*api.Reception{{Station: 0x00800000a0001234,
			Report: &api.Report{FrequencyHz: 868_100_000, DataRate: 7 + 16, RssiDbm: -110, SnrQuarterDb: -14, Tmst: 258}}},
	}, true)
	const want = `{"deduplicationId":"953ba476-c056-533f-8230-cb8f0e1617ae","time":"2027-01-05T12:00:00.25Z",` +
		`"deviceInfo":{"applicationId":"meters","devEui":"70b3d57ed0000001",` +
		`"tags":{"reweaveSession":"0000000000000abc","reweaveRecovered":"true","reweaveReplay":"true"}},` +
		`"devAddr":"26011f2a","adr":false,"fCnt":70000,"fPort":2,"confirmed":true,"data":"AQID",` +
		`"rxInfo":[{"gatewayId":"00800000a0001234","rssi":-110,"snr":-3.5,"context":"AAABAg==","crcStatus":"NO_CRC"}],` +
		`"txInfo":{"frequency":868100000,"modulation":{"lora":{"bandwidth":250000,"spreadingFactor":7,"codeRate":"CR_4_5"}}}}`
	if string(payload) != want {
		t.Errorf("got  %s\nwant %s", payload, want)
	}
}

func TestRadioDetailsArePublishedAsHeard(t *testing.T) {
	for members, want := range map[string]string{
		`"modu":"LR-FHSS","datr":"M0CW137","codr":"2/6","hpw":8`:                       `{"lrFhss":{"operatingChannelWidth":137000,"codeRate":"CR_2_6","gridSteps":8}}`,
		`"modu":"FSK","datr":9600`:                                                     `{"fsk":{"datarate":9600}}`,
		`"modu":"LORA","datr":"SF8BW125","codr":"4/7"`:                                 `"spreadingFactor":8,"codeRate":"CR_4_7"`,
		`"time":"2020-10-01T09:30:52.592567Z","rssi":-35,"lsnr":5.1,"chan":2,"rfch":1`: `"gwTime":"2020-10-01T09:30:52.592567Z","rssi":-35,"snr":5.1,"channel":2,"rfChain":1`,
	} {
		push, err := semtech.ParsePush([]byte(`{"rxpk":[{"stat":1,"data":"AQI=",` + members + `}]}`))
		if err != nil {
			t.Fatal(err)
		}
		if payload := Append(nil, "a", &api.Reading{Receptions: []*api.Reception{{Report: push.Uplinks[0].Report}}}, false); !strings.Contains(string(payload), want) {
			t.Errorf("published %s, want %s", payload, want)
		}
	}
}

func TestMACCommandsAreNotPublishedAsData(t *testing.T) {
	payload := Append(nil, "a", &api.Reading{Fport: new(uint32(0)), Payload: []byte{0x06, 0xff, 0x0a}}, false)
	if !strings.Contains(string(payload), `"fPort":0,"confirmed":false,"data":""`) {
		t.Errorf("published %s", payload)
	}
}

// A station chooses the radio details, and must not be able to spoil a reading with them.
func FuzzAnyRadioDetailsGiveTheReading(f *testing.F) {
	push, _ := semtech.ParsePush([]byte(`{"rxpk":[{"stat":1,"data":"AQI=","time":"2020-10-01T09:30:52.592567Z","lsnr":5.1,"modu":"LR-FHSS","datr":"M0CW137","codr":"2/6","hpw":8}]}`))
	f.Add(push.Uplinks[0].Report.Radio, uint32(7), int32(-14))
	f.Fuzz(func(t *testing.T, radio []byte, dataRate uint32, snr int32) {
		report := &api.Report{Radio: radio, DataRate: dataRate, SnrQuarterDb: snr}
		payload := Append(nil, "a", &api.Reading{Fport: new(uint32(1)), Payload: []byte{1, 2, 3}, Receptions: []*api.Reception{{Report: report}}}, false)
		if !strings.Contains(string(payload), `"data":"AQID"`) {
			t.Fatalf("published %q", payload)
		}
	})
}
