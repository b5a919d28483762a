package sim

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
)

// around is the part of a mask that covers all of a lean frame but two bytes, if its reading has one.
const around = "0000000000000000000000000000"

func readAll(text string, frameBytes int) ([]Transmission, error) {
	return readFor(text, Fleet{Format: frame.FormatOf(frameBytes - 15), Profile: frame.Lean})
}

func readFor(text string, fleet Fleet) (log []Transmission, err error) {
	for t, err := range ReadLog(strings.NewReader(text), fleet) {
		if err != nil {
			return log, err
		}
		log = append(log, t)
	}
	return log, nil
}

const sampleLine = `{"t_us":2324,"meter":8352313,"fcnt":371735,"freq_hz":867700000,"sf":8,"copies":[` +
	`{"station":229,"lag_ms":340,"clock_err_us":2,"rssi":-110,"snr":-3.5,"flip":"00af` + around + `","repeat":1},` +
	`{"station":7,"lag_ms":0,"clock_err_us":0,"rssi":0,"snr":0}]}` + "\n"

var sample = Transmission{
	At: 2324 * time.Microsecond, Meter: 8352313, FCnt: 371735, FreqHz: 867_700_000, SF: 8,
	Copies: []Copy{
		{Station: 229, Lag: 340 * time.Millisecond, ClockErr: 2 * time.Microsecond, RSSI: -110, SNR: -3.5, Flip: append([]byte{0, 0xaf}, make([]byte, 14)...), Repeat: 1},
		{Station: 7},
	},
}

func TestWriteLogGivesTheDocumentedLine(t *testing.T) {
	var out bytes.Buffer
	if err := WriteLog(&out, slices.Values([]Transmission{sample})); err != nil || out.String() != sampleLine {
		t.Fatalf("wrote %s, %v", &out, err)
	}
}

func TestReadLogAcceptsOtherWritersStyles(t *testing.T) {
	with := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(sampleLine) }
	for name, text := range map[string]string{
		"as written":       sampleLine,
		"BOM and CRLF":     "\ufeff" + with("\n", "\r\n"),
		"blank lines":      "\n  \n" + sampleLine + "\n",
		"no final newline": with("\n", ""),
		"spaces":           with(",", ", ", ":", ": "),
		"upper case":       strings.ToUpper(sampleLine),
		"decimals":         with("2324", "2324.0", "867700000", "8.677e8", "340", "340.0"),
		"unknown keys":     with(`"sf"`, `"note":{"a":[1]},"sf"`, `"rssi"`, `"antenna":2,"rssi"`),
		"noise false":      with(`"sf"`, `"noise":false,"sf"`),
		"defaults":         with(`,"lag_ms":0,"clock_err_us":0,"rssi":0,"snr":0`, ""),
		"null mask":        with(`"snr":0`, `"snr":0,"flip":null`),
		"empty mask":       with(`"snr":0`, `"snr":0,"flip":""`),
		"zero mask":        with(`"snr":0`, `"snr":0,"flip":"0000"`),
	} {
		if log, err := readAll(text, 16); err != nil || !reflect.DeepEqual(log, []Transmission{sample}) {
			t.Errorf("%s: got %+v, %v", name, log, err)
		}
	}
}

func TestReadLogNamesTheLineAndTheCause(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"meter":8352313,`, ``, "meter is missing"},
		{`371735`, `null`, "fcnt is missing"},
		{`371735`, `4294967296`, "fcnt is 4294967296"},
		{`8352313`, `1.5`, "want a whole number"},
		{`8352313`, `"8352313"`, "/meter"},
		{`2324`, `2323`, "sort the log"},
		{`867700000`, `867.7`, "freq_hz is 867.7"},
		{`340`, `-1`, "copy 1: lag_ms is -1"},
		{`"station":7,`, ``, "copy 2: station is missing"},
		{`00af`, `00af00`, "another profile"},
		{`00af`, `00ag`, "not hex"},
		{`"sf"`, `"fopts":"` + strings.Repeat("03", 16) + `","sf"`, "fopts has 16 bytes"},
		{`"sf"`, `"fopts":"03","sf"`, "the frame has 17"},
		{`"copies"`, `"heard"`, "copies is missing"},
		{`]}`, ``, "one JSON object a line"},
	} {
		log, err := readAll(sampleLine+"\n"+strings.Replace(sampleLine, c.old, c.new, 1), 16)
		if len(log) != 1 || err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s as %s: got %v, want line 3 and %q", c.old, c.new, err, c.want)
		}
	}
}

func TestAMaskIsFittedToTheFullFrameThatIsSent(t *testing.T) {
	fleet := Fleet{Format: frame.Default(), Profile: frame.Full}
	for _, c := range []struct {
		sf, maskBytes, hit int
		more               string
		want               int // 0 for a clean copy
	}{
		{12, 57, 56, "", 57}, {7, 57, 3, "", 56}, {9, 57, 3, "", 55}, {9, 57, 55, "", 0}, {12, 55, 3, "", 57},
		{9, 57, 3, `"fopts":"0307",`, 59}, {12, 57, 3, `"adr_ack_req":true,`, 57},
	} {
		mask := make([]byte, c.maskBytes)
		mask[c.hit] = 1
		log, err := readFor(fmt.Sprintf(`{"t_us":1,"meter":5,"fcnt":9,%s"freq_hz":868100000,"sf":%d,"copies":[{"station":1,"flip":"%x"}]}`, c.more, c.sf, mask), fleet)
		if err != nil || len(log[0].Copies[0].Flip) != c.want || c.want > 0 && len(fleet.AppendFrame(nil, &log[0])) != c.want {
			t.Errorf("%+v: got %+v, %v", c, log, err)
		}
	}
	if _, err := readFor(sampleLine, fleet); err == nil {
		t.Error("a mask that is shorter than any frame is taken")
	}
}

func TestReadLogCountsLinesAcrossBatches(t *testing.T) {
	n := 3 * batchBytes / len(sampleLine)
	log, err := readAll(strings.Repeat(sampleLine, n)+strings.Repeat("x", maxLineBytes+1), 16)
	if len(log) != n || !reflect.DeepEqual(log[n-1], sample) || err == nil || !strings.HasPrefix(err.Error(), fmt.Sprintf("line %d: ", n+1)) {
		t.Fatalf("read %d of %d lines: %v", len(log), n, err)
	}
}

func TestIdealSplice(t *testing.T) {
	a, b, c := Copy{Flip: []byte{1, 0, 0}}, Copy{Flip: []byte{0, 2, 0}}, Copy{Flip: []byte{4, 2, 0}}
	if !IdealSplice([]Copy{a, b}) || !IdealSplice([]Copy{c, {}}) {
		t.Error("every byte has a right copy, yet no splice")
	}
	if IdealSplice([]Copy{a, c}) || IdealSplice([]Copy{a}) || IdealSplice(nil) {
		t.Error("a byte is wrong in every copy, yet a splice")
	}
}

const historyLines = `{"t_us":1,"meter":5,"fcnt":9,"payload":"0a0b","type":"gas","earlier":[{"fcnt":6,"payload":"0102","station":3},{"fcnt":8}],"freq_hz":868100000,"sf":7,"copies":[]}
{"t_us":2,"meter":5,"fcnt":9,"freq_hz":868100000,"sf":7,"copies":[]}
{"t_us":3,"meter":5,"fcnt":10,"freq_hz":868100000,"sf":7,"copies":[{"station":1,"flip":"000001` + around + `"}]}
`

func TestLaterLinesInheritWhatAMeterHasShown(t *testing.T) {
	log, err := readAll(historyLines, 16)
	if err != nil {
		t.Fatal(err)
	}
	want := Sender{Type: "gas", ReadingBytes: 2, Lowest: 6, Earlier: []Sent{{6, []byte{1, 2}, new(uint32(3))}, {FCnt: 8}}}
	if got := Senders(log)[5]; !reflect.DeepEqual(got, want) {
		t.Errorf("the meter is %+v", got)
	}
	if !bytes.Equal(log[1].Payload, []byte{10, 11}) || log[2].Payload != nil || log[2].RandomBytes != 2 || log[2].Type != "gas" {
		t.Errorf("read %+v", log)
	}
	for _, c := range []struct{ old, new, want string }{
		{`0a0b`, `0a0`, "line 1: payload is not hex"},
		{`0a0b`, strings.Repeat("00", 300), "line 1: payload has 300 bytes"},
		{`0102`, `01`, "line 1: a payload has 1 bytes, but meter 5 sends 2"},
		{`"fcnt":8`, `"fcnt":6`, "line 1: earlier fcnt 6 is out of order"},
		{`"fcnt":8`, `"fcnt":9`, "line 1: earlier fcnt 9 is out of order"},
		{`"fcnt":8`, ``, "line 1: earlier fcnt is missing"},
		{`"fcnt":10`, `"fcnt":10,"type":"water"`, `line 3: type is "water"`},
		{`"fcnt":10`, `"fcnt":10,"earlier":[{"fcnt":1}]`, "line 3: earlier belongs on a meter's first line"},
		{`000001`, `0001`, "line 3: copy 1: flip covers 16 bytes"},
	} {
		if _, err := readAll(strings.Replace(historyLines, c.old, c.new, 1), 16); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s as %s: got %v, want %q", c.old, c.new, err, c.want)
		}
	}
}

// Whatever the reader accepts can be written and read again.
func FuzzReadLog(f *testing.F) {
	f.Add(sampleLine)
	f.Add(historyLines)
	f.Add(`{"t_us":1,"noise":true,"freq_hz":868100000,"sf":5,"copies":[]}`)
	f.Fuzz(func(t *testing.T, text string) {
		log, _ := readAll(text, 16)
		var out bytes.Buffer
		if err := WriteLog(&out, slices.Values(log)); err != nil {
			t.Fatal(err)
		}
		if again, err := readAll(out.String(), 16); err != nil || len(again) != len(log) || !reflect.DeepEqual(Senders(again), Senders(log)) {
			t.Fatalf("read %d of %d lines back: %v", len(again), len(log), err)
		}
	})
}

func BenchmarkReadLog(b *testing.B) {
	log := generate(b, "storm", nil)
	var text bytes.Buffer
	if err := WriteLog(&text, slices.Values(log)); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if _, err := readAll(text.String(), testFrameBytes); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*len(log))/b.Elapsed().Seconds(), "lines/s")
}
