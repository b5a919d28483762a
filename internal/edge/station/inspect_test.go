package station

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"fernmoor.example/reweave/frame"
)

const pushHeader = "\x02\x12\x34\x00\x00\x80\x00\x00\xa0\x00\x12\x34"

func capturedJSON(t testing.TB) (body string, damaged []byte) {
	damaged = onAir(t, frame.Strong, 0x26011f2a)
	damaged[20] ^= 0x01
	const rxpk = `{"tmst":7,"freq":868.3,"stat":%d,"datr":"SF9BW125","rssi":-101.4,"lsnr":-3.5,"data":"%s"}`
	return fmt.Sprintf(`{"rxpk":[`+rxpk+`,{"stat":0},`+rxpk+`]}`, 0, base64.StdEncoding.EncodeToString(damaged),
		1, base64.StdEncoding.EncodeToString(onAir(t, frame.Plain, 0x26011f2b))), damaged
}

func inspect(capture string) (out, notes string, err error) {
	var o, n strings.Builder
	err = Triage{Lengths: frame.Lengths{frame.DefaultReadingLen}}.Inspect(strings.NewReader(capture), &o, &n)
	return o.String(), n.String(), err
}

func TestInspectPrintsEachReport(t *testing.T) {
	body, damaged := capturedJSON(t)
	out, notes, err := inspect(pushHeader + body)
	lines := strings.Split(strings.TrimSpace(out), "\n")
	if err != nil || len(lines) != 2 {
		t.Fatalf("got %s, %v", out, err)
	}
	var first, second inspected
	if json.Unmarshal([]byte(lines[0]), &first) != nil || json.Unmarshal([]byte(lines[1]), &second) != nil {
		t.Fatalf("not JSON: %s", out)
	}
	if first.Station != "00800000a0001234" || first.Profile != "strong" || first.Intact || len(first.SuspectChunks) == 0 ||
		first.Frame != hex.EncodeToString(damaged) || first.RSSI != -101 || first.SNR != -3.5 || first.FrequencyHz != 868_300_000 {
		t.Errorf("got %s", lines[0])
	}
	if second.Profile != "plain" || !second.Intact || second.DevAddr != "26011f2b" {
		t.Errorf("got %s", lines[1])
	}
	requireLogged(t, notes, `rxpk 2: "data" is missing`, "3 rxpk: 2 reported, 1 passed to the network server, 0 noise, 1 malformed")
}

func TestInspectReadsJSONAsPeopleSaveIt(t *testing.T) {
	body, _ := capturedJSON(t)
	want, _, _ := inspect(body)
	var indented bytes.Buffer
	if err := json.Indent(&indented, []byte(body), "\r", "\t"); err != nil || want == "" {
		t.Fatal(want, err)
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(body)
	for _, saved := range []string{"\ufeff" + body, "\n" + body + "\r\n\r\n", "\nJSON up: " + body, indented.String(), utf16} {
		if got, _, err := inspect(saved); got != want || err != nil {
			t.Errorf("%q: got %s, %v", saved, got, err)
		}
	}
}

func TestInspectNamesWhatIsWrong(t *testing.T) {
	body, _ := capturedJSON(t)
	for capture, want := range map[string]string{
		"": "0 bytes",
		hex.EncodeToString([]byte(pushHeader + body)): "not pcap, hex or base64",
		pushHeader[:9]:                         "ends inside its gateway EUI",
		pushHeader:                             "does not hold a JSON object",
		"\x02\x12\x34\x02" + pushHeader[4:]:    "this is a PULL_DATA",
		body + "\n" + body:                     "one datagram a file",
		strings.Repeat(" ", maxCapture) + body: "too much for one datagram",
	} {
		if _, _, err := inspect(capture); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, want %q", capture, err, want)
		}
	}
}

func TestPrefixNeedsItsLength(t *testing.T) {
	for _, text := range []string{"", "26000000", "26/7", "26000000/33", "26000000/-1"} {
		if new(Prefix).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q is accepted", text)
		}
	}
}

func FuzzInspect(f *testing.F) {
	body, _ := capturedJSON(f)
	f.Add([]byte(pushHeader + body))
	f.Add([]byte(body))
	f.Fuzz(func(t *testing.T, capture []byte) {
		var out bytes.Buffer
		_ = Triage{Lengths: frame.Lengths{frame.DefaultReadingLen}}.Inspect(bytes.NewReader(capture), &out, io.Discard)
		for line := range bytes.Lines(out.Bytes()) {
			if !json.Valid(line) {
				t.Fatalf("printed %s", line)
			}
		}
	})
}
