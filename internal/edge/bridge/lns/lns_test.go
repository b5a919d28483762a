package lns

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/bridge/lns/lnstest"
)

func europe(t testing.TB) *Plan {
	m, err := parseMessage([]byte(lnstest.Plan))
	if err != nil {
		t.Fatal(err)
	}
	return &m.Plan
}

func FuzzTheServerGetsTheFrameThatWasHeard(f *testing.F) {
	f.Add(append([]byte{0x00}, bytes.Repeat([]byte{0xf1, 0x02}, 11)...))
	f.Add([]byte{0x80, 1, 2, 3, 0xfe, 0x82, 0xff, 0xff, 2, 3, 9, 7, 7, 1, 2, 3, 0xf4})
	f.Add([]byte{0x40, 1, 2, 3, 4, 0, 1, 0, 1, 2, 3, 4})    // no port
	f.Add([]byte{0x40, 1, 2, 3, 4, 0, 1, 0, 0, 1, 2, 3, 4}) // a port, and no payload
	f.Add([]byte{0xe0, 1})
	f.Add([]byte{0x40, 1, 2, 3, 4, 1, 1, 0, 1, 2, 3, 4}) // its options run into its MIC
	f.Add([]byte{0x60, 1, 2, 3, 4, 0, 1, 0, 1, 2, 3, 4}) // a downlink
	f.Add([]byte{})
	plan := europe(f)
	f.Fuzz(func(t *testing.T, phy []byte) {
		data, err := plan.Uplink(Reception{Report: &api.Report{Frame: phy, DataRate: 7}})
		var got lnstest.Message
		if isData := len(phy) >= 12 && phy[0]&^0xc0 == 0 && phy[0]%0xc0 != 0 && int(phy[5]&15) <= len(phy)-12; err != nil && (isData || !errors.Is(err, ErrNotLoRaWAN)) {
			t.Fatal(err)
		} else if err == nil && (json.Unmarshal(data, &got) != nil || !bytes.Equal(got.Frame(), phy)) {
			t.Errorf("%x went as %s", phy, data)
		}
	})
}

func TestAnUplinkHasTheMembersThatBasicsStationSends(t *testing.T) {
	radio, _ := (&api.Radio{Tmms: new(uint64(1_400_000_000_123)), Time: 1_800_000_000_250_000}).MarshalVT()
	report := &api.Report{Frame: []byte{0x80, 1, 0, 0, 0xfe, 0x81, 7, 1, 2, 9, 0xab, 1, 2, 3, 0xf4}, DataRate: 7 + 16, FrequencyHz: 868_300_000, RssiDbm: -101, SnrQuarterDb: -13, Radio: radio}
	const want = `{"msgtype":"updf","MHdr":128,"MIC":-201129471,"DevAddr":-33554431,"FCtrl":129,"FCnt":263,"FOpts":"02","FPort":9,"FRMPayload":"ab","RefTime":5.5,"DR":6,"Freq":868300000,` +
		`"upinfo":{"rctx":0,"xtime":281474976710663,"gpstime":1400000000123000,"fts":-1,"rssi":-101,"snr":-3.25,"rxtime":1800000000.25}}`
	if got, err := europe(t).Uplink(Reception{report, 1<<48 | 7, 5.5, time.Now()}); string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
	for rate, want := range map[uint32]error{0: nil, 5: ErrNoDataRate, 8 + 32: ErrNoDataRate} {
		report.DataRate = rate
		if _, err := europe(t).Uplink(Reception{Report: report}); !errors.Is(err, want) {
			t.Errorf("the rate %d gives %v", rate, err)
		}
	}
}

func windowsOf(t testing.TB, message string) (string, error) {
	m, err := parseMessage([]byte(message))
	if err != nil {
		return "", err
	}
	var all []string
	windows, err := europe(t).Windows(append(m.Schedule, m.Downlink)[0])
	for _, w := range windows {
		if !json.Valid(w.TXPK) {
			t.Errorf("%s gives %s", message, w.TXPK)
		}
		text, _, _ := strings.Cut(strings.TrimPrefix(string(w.TXPK), `{"txpk":{`), `,"size"`)
		all = append(all, strings.NewReplacer(`,"rfch":0`, "", `,"codr":"4/5","ipol":true,"ncrc":true`, "", `"modu":"LORA",`, "", `"`, "").Replace(text))
	}
	return strings.Join(all, " | "), err
}

var downlinks = map[string]string{
	// ChirpStack names both windows. The counter wraps before the second.
	`{"dC":0,"pdu":"60","RxDelay":1,"RX1DR":5,"RX1Freq":868100000,"RX2DR":0,"RX2Freq":869525000,"xtime":281479270177952}`: "tmst:4294467296,freq:868.1,powe:16,datr:SF7BW125 | tmst:500000,freq:869.525,powe:27,datr:SF12BW125",
	// The Things Stack names the one that it has chosen, as a second after xtime.
	`{"dC":0,"pdu":"60","RxDelay":1,"RX1DR":3,"RX1Freq":869525000,"xtime":281474976710756}`:                   "tmst:1000100,freq:869.525,powe:27,datr:SF9BW125",
	`{"dC":0,"pdu":"60","RxDelay":0,"RX1DR":7,"RX1Freq":868800000,"xtime":281474976710756}`:                   "tmst:1000100,freq:868.8,powe:16,modu:FSK,datr:50000,fdev:25000,ipol:false,ncrc:false",
	`{"dC":1,"pdu":"60","DR":3,"Freq":869525000,"gpstime":1400000000120000}`:                                  "tmms:1400000000120,freq:869.525,powe:27,datr:SF9BW125",
	`{"dC":2,"pdu":"60","RX2DR":0,"RX2Freq":869525000}`:                                                       "imme:true,freq:869.525,powe:27,datr:SF12BW125",
	`{"dC":2,"pdu":"60","RxDelay":2,"RX1DR":5,"RX1Freq":868100000,"RX2Freq":869525000,"xtime":100}`:           "tmst:2000100,freq:868.1,powe:16,datr:SF7BW125 | imme:true,freq:869.525,powe:27,datr:SF12BW125",
	`{"msgtype":"dnsched","schedule":[{"pdu":"60","DR":3,"Freq":869525000,"gpstime":1400000000120000}]}`:      "tmms:1400000000120,freq:869.525,powe:27,datr:SF9BW125",
	`{"dC":0,"pdu":"60","RX1DR":8,"RX1Freq":868100000,"xtime":1}`:                                             "",
	`{"dC":0,"pdu":"6","RX1DR":5,"RX1Freq":868100000,"xtime":1}`:                                              "",
	`{"dC":0,"pdu":"60","RX1DR":5,"RX1Freq":868100000,"RX2DR":0,"RX2Freq":869525000,"MuxTime":1800000000.25}`: "",
}

func TestEachClassOfDownlinkHasItsWindows(t *testing.T) {
	for message, want := range downlinks {
		if got, err := windowsOf(t, message); got != want || (err != nil) != (want == "") {
			t.Errorf("%s gives %q, %v", message, got, err)
		}
	}
	if plan := (Plan{Region: "EU868", MaxEIRP: new(20.5)}); plan.power(869_525_000) != 20 || plan.power(868_100_000) != 16 {
		t.Error("the server's limit on power is not kept")
	}
}

func FuzzMessages(f *testing.F) {
	for message := range downlinks {
		f.Add(message)
	}
	f.Fuzz(func(t *testing.T, message string) {
		if got, err := windowsOf(t, message); (got == "") != (err != nil) {
			t.Errorf("it gives %q, %v", got, err)
		}
	})
}

func TestAKeyFileIsReadAsUsersSaveIt(t *testing.T) {
	for text, want := range map[string]string{
		"Authorization: Bearer SECRET\r\n": "Bearer SECRET", "SECRET\n\n": "SECRET", "\ufeffBearer SECRET": "Bearer SECRET",
		"\n": "", "-----BEGIN PRIVATE KEY-----\nSECRET\n": "", "not a name: SECRET": "", "S\x00E\x00CRET": "",
	} {
		for _, name := range []string{"00800000a0001234.key", "00800000A0001234.key", "tc.key"} {
			dir := t.TempDir()
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			got, err := LoadCredential(dir, 0x00800000a0001234)
			if got.Header.Get("Authorization") != want || (err != nil) != (want == "") || err != nil && strings.Contains(err.Error(), "CRET") {
				t.Errorf("%q in %s gives %v, %v", text, name, got, err)
			}
		}
	}
}
