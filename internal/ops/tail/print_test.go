package tail

import (
	"bytes"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
)

// Scripts depend on these lines.
func TestLines(t *testing.T) {
	var out strings.Builder
	p := Printer{Out: &out}
	if err := p.Readings(&api.ReadingBatch{Shard: 3, Replay: true, Readings: []*api.Reading{{
		Offset: 7, DevEui: 0xa1, DevAddr: 0x26000001, Session: 0xb2, Fcnt: 9, Fport: new(uint32(2)), Payload: []byte{0xc0, 0xde},
		Recovered: true, Profile: api.Profile_PROFILE_LEAN, Receptions: []*api.Reception{{Station: 1}}, TimeUnixMs: 1500,
		PhyPayload: []byte{0x40, 1, 0, 0, 0x26, 1, 9, 0, 0x02, 2, 0xab, 0xcd, 1, 2, 3, 4}, AppSKeyFingerprint: []byte{1, 2, 3},
	}, {Relayed: true}}}); err != nil {
		t.Fatal(err)
	}
	if err := p.Verdicts(&api.VerdictBatch{Verdicts: []*api.Verdict{{
		Station: 1, Outcome: api.Outcome_OUTCOME_UNRECOVERABLE, Reason: api.Reason_REASON_TOO_DAMAGED,
		Report: &api.Report{Id: 1<<63 + 1, Frame: []byte{1}, Marks: 5, DataRate: 16 + 7, RssiDbm: -110, SnrQuarterDb: -14},
	}}}); err != nil {
		t.Fatal(err)
	}
	const want = `{"shard":3,"offset":7,"time":"1970-01-01T00:00:01.5Z","dev_eui":"00000000000000a1","dev_addr":"26000001","session":"00000000000000b2","fcnt":9,"fport":2,"confirmed":false,"payload":"c0de","outcome":"recovered","profile":"lean","stations":["0000000000000001"],"replay":true,"ciphertext":"abcd","app_s_key_fingerprint":"010203"}
{"shard":0,"offset":0,"time":"1970-01-01T00:00:00Z","station":"0000000000000001","report_id":"9223372036854775809","outcome":"unrecoverable","reason":"too_damaged","frame":"01","marks":5,"crc":"absent","frequency_hz":0,"sf":7,"rssi_dbm":-110,"snr_db":-3.5}
`
	if out.String() != want {
		t.Errorf("got\n%swant\n%s", &out, want)
	}
}

func FuzzParseReading(f *testing.F) {
	f.Add(`{"dev_eui":"00000000000000a1","dev_addr":"26000001","session":"00000000000000b2","fcnt":9,"fport":2,"ciphertext":"abcd"}`)
	f.Add(`{"dev_eui":"00000000000000a1","dev_addr":"26000001","session":"00000000000000b2","fcnt":null,"fport":2,"ciphertext":"abcd"}`)
	f.Fuzz(func(t *testing.T, text string) {
		r, err := parseReading([]byte(text))
		if err != nil {
			return
		}
		var printed bytes.Buffer
		if err := (&Printer{Out: &printed}).Readings(&api.ReadingBatch{Readings: []*api.Reading{r}}); err != nil {
			return // its time is out of JSON's range
		}
		if again, err := parseReading(printed.Bytes()); err != nil || again.Fcnt != r.Fcnt || !bytes.Equal(again.Ciphertext(), r.Ciphertext()) {
			t.Errorf("%s came back as {%v}, %v", &printed, again, err)
		}
	})
}

func TestAReadingThatLacksWhatDecryptionNeedsIsRefused(t *testing.T) {
	const whole = `{"dev_eui":"00000000000000a1","dev_addr":"26000001","session":"00000000000000b2","fcnt":9,"fport":2,"ciphertext":"abcd"}`
	for _, name := range []string{"dev_eui", "dev_addr", "session", "fcnt", "fport", "ciphertext"} {
		if _, err := parseReading([]byte(strings.Replace(whole, name, "other", 1))); err == nil || !strings.Contains(err.Error(), name) {
			t.Errorf("without %s: %v", name, err)
		}
	}
}

func FuzzParseSpan(f *testing.F) {
	for _, seed := range []string{"7:120-135", "7:135-120", "7:1-2x", "4294967296:1-2"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if span, err := ParseSpan(text); err == nil && (FormatSpan(span) != text || span.From >= span.To) {
			t.Errorf("%q gave %v", text, span)
		}
	})
}
