package semtech

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"fernmoor.example/reweave/api"
)

func members(t testing.TB, rxpk string) (object map[string]any) {
	if err := json.Unmarshal([]byte(rxpk), &object); err != nil {
		t.Fatalf("%s: %v", rxpk, err)
	}
	return object
}

func reportOf(t testing.TB, rxpk string) *api.Report {
	push, err := ParsePush(PushJSON([]string{rxpk}, ""))
	if err != nil || len(push.Uplinks) != 1 {
		t.Fatalf("%s: %+v, %v", rxpk, push, err)
	}
	return push.Uplinks[0].Report
}

func TestRadioDetailsComeBackAsHeard(t *testing.T) {
	const lora, common = `"modu":"LORA","datr":"SF9BW125",`, `{"tmst":7,"chan":5,"rfch":1,"freq":868.349812,"stat":0,"rssi":-99,"size":2,"data":"AQI=",`
	for _, c := range []struct {
		members string
		bytes   int // at most
		want    Modulation
	}{
		{lora + `"codr":"4/5","lsnr":-7.2`, 6, Modulation{SpreadingFactor: 9, BandwidthKHz: 125, CodeRate: "4/5"}},
		{lora + `"codr":"4/5","lsnr":5.1,"jver":1,"mid":0,"rssis":-100,"foff":-3313`, 16, Modulation{SpreadingFactor: 9, BandwidthKHz: 125, CodeRate: "4/5"}},
		{lora + `"codr":"4/5","lsnr":5.1,"jver":1,"mid":3,"rssis":-100,"foff":-3313,"time":"2020-10-01T09:30:52.592567Z","tmms":1285579871592,"ftime":85224290`,
			37, Modulation{SpreadingFactor: 9, BandwidthKHz: 125, CodeRate: "4/5"}},
		{lora + `"codr":"4/7","lsnr":0,"brd":1,"rsig":[{"ant":1,"chan":5,"rssic":-99,"lsnr":0}]`, 90, Modulation{SpreadingFactor: 9, BandwidthKHz: 125, CodeRate: "4/7"}},
		{`"modu":"LORA","datr":"SF12BW812","codr":"4/8LI","lsnr":1`, 60, Modulation{SpreadingFactor: 12, BandwidthKHz: 812, CodeRate: "4/8LI"}},
		{`"modu":"FSK","datr":50000`, 4, Modulation{BitRate: 50_000}},
		{`"modu":"FSK","datr":9600`, 20, Modulation{BitRate: 9600}},
		{`"modu":"LR-FHSS","datr":"M0CW137","codr":"2/6","hpw":8`, 60, Modulation{ChannelWidthKHz: 137, GridSteps: 8, CodeRate: "2/6"}},
	} {
		rxpk := common + c.members + "}"
		report := reportOf(t, rxpk)
		if got := RXPK(report); !reflect.DeepEqual(members(t, got), members(t, rxpk)) {
			t.Errorf("heard %s\nwrote %s", rxpk, got)
		}
		if got := ModulationOf(report); got != c.want || len(report.Radio) > c.bytes {
			t.Errorf("%s: %+v in %d bytes", c.members, got, len(report.Radio))
		}
	}
}

func TestLongRadioDetailsKeepTheModulation(t *testing.T) {
	report := reportOf(t, `{"a":"`+strings.Repeat("x", 240)+`","stat":0,"data":"AQI=","modu":"LORA","datr":"SF7BW125","codr":"4/8","brd":2}`)
	if got := members(t, RXPK(report)); len(report.Radio) > api.MaxRadioBytes || got["codr"] != "4/8" || got["brd"] != 2.0 {
		t.Errorf("wrote %v", got)
	}
}

func FuzzRadioDetailsCannotChangeTheFrame(f *testing.F) {
	for _, other := range []string{`"DATA":"AAAA"`, `"d\u0061ta":"AAAA"`, `"a":1},{"data":"AAAA"`, `"a":nan,"codr":`, `"`} {
		f.Add(other, uint64(1)<<62)
	}
	f.Fuzz(func(t *testing.T, other string, micros uint64) {
		radio, _ := (&api.Radio{Other: other, Time: micros}).MarshalVT()
		report := &api.Report{Frame: []byte{1, 2}, Radio: radio}
		var got struct{ Data string }
		if err := json.Unmarshal([]byte(RXPK(report)), &got); err != nil || got.Data != "AQI=" {
			t.Fatalf("wrote %s: %v", RXPK(report), err)
		}
		ModulationOf(report)
	})
}

func TestTheReceivedCRCIsTakenOnlyIfItCanBeOne(t *testing.T) {
	const none = -1
	long := `"note":"` + strings.Repeat("x", 235) + `",`
	for members, want := range map[string]int{
		`"stat":-1,"crc":48879`: 0xbeef, `"stat":1,"crc":0`: 0, `"stat":-1,"crc":65535`: 0xffff, long + `"stat":-1,"crc":65535`: 0xffff,
		`"stat":-1`: none, `"stat":0,"crc":7`: none, `"stat":-1,"crc":65536`: none, `"stat":-1,"crc":-1`: none, `"stat":-1,"crc":"beef"`: none, `"stat":1,"crc":true`: none,
	} {
		r, err := parseRXPK(gjson.Parse(`{"chan":3,"data":"QAECAwQ=",` + members + `}`))
		if err != nil {
			t.Fatal(err)
		}
		got := none
		if crc, found := r.ReceivedCRC(); found {
			got = int(crc)
		}
		if got != want || r.DecodeRadio().Chan != 3 || len(r.Radio) > api.MaxRadioBytes || strings.Contains(RXPK(r), "crc") {
			t.Errorf("%s gives %d, and goes on as %s", members, got, RXPK(r))
		}
	}
}
