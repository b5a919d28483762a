package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"fernmoor.example/reweave/frame"
)

func sources(t testing.TB, names ...string) (all []Source) {
	for _, name := range names {
		s, err := OpenSource(name, frame.DefaultReadingLen)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, s)
	}
	return all
}

func TestAMixedFleetsLogIsReadBackAndEncoded(t *testing.T) {
	log := generate(t, "storm", func(s *Scenario) {
		s.Meters, s.Rate, s.Noise, s.Retransmit, s.Surprise = 300, 100, 0.1, 0.2, Alarm
		s.Population = Population{Sources: sources(t, "water", "gas", "random"), Earlier: 3, Missed: 0.2}
	})
	var text bytes.Buffer
	if err := WriteLog(&text, slices.Values(log)); err != nil {
		t.Fatal(err)
	}
	if again, err := readAll(text.String(), testFrameBytes); err != nil || !reflect.DeepEqual(log, again) {
		t.Fatalf("read back differently: %v", err)
	}
	fleet, senders := Fleet{Format: frame.Default(), Profile: frame.Lean}, Senders(log)
	for _, r := range Readings(log) {
		s, session := senders[r.Meter], fleet.Session(r.Meter)
		if want := map[string]int{"water": 40, "gas": 24, "random": 40}[s.Type]; s.ReadingBytes != want || len(s.Earlier) != 3 || fleet.NextCounter(r.Meter, s) != s.Earlier[0].FCnt {
			t.Fatalf("meter %d is %+v", r.Meter, s)
		}
		for _, line := range r.Sent {
			l, sent := fleet.LayoutOf(line), fleet.AppendFrame(nil, line)
			if !l.Verify(sent, &session, r.FCnt) || !bytes.Equal(l.Decrypt(nil, sent, &session, r.FCnt).Payload, r.Sent[0].Payload) {
				t.Fatalf("%+v is sent as %x", line, sent)
			}
		}
	}
}

func TestWaterReadingsFollowOneAnother(t *testing.T) {
	const meters, turns = 2000, 150
	p, be := Population{Sources: sources(t, "water"), Missed: 0.03}, binary.BigEndian
	var missed, leaks, alarms, idle float64
	for meter := range uint32(meters) {
		last := p.Reading(9, meter, 0)
		for turn := range uint32(turns) {
			next := p.Reading(9, meter, turn+1)
			a, b, gap := last.Payload, next.Payload, int(next.FCnt-last.FCnt)
			used := be.Uint32(b[6:]) - be.Uint32(a[6:])
			if gap < 1 || used > 1<<20 || gap == 1 && (used != uint32(be.Uint16(b[16:])) || !bytes.Equal(a[16:36], b[18:38])) {
				t.Fatalf("meter %d sends %x, and %d later %x", meter, a, gap, b)
			}
			missed, leaks, alarms = missed+float64(gap-1), leaks+float64(b[1]&leakStatus), alarms+float64(min(b[1]>>1, 1))
			idle, last = idle+float64(1-min(used, 1)), next
		}
	}
	near(t, "missed share", missed/(missed+meters*turns), 0.03, 0.004)
	near(t, "share with a leak", leaks/(meters*turns), 0.01, 0.005)
	near(t, "share with an alarm", alarms/(meters*turns), 0.005, 0.002)
	near(t, "share of idle hours", idle/(meters*turns), 0.6, 0.1)
}

func TestASurpriseChangesOnlyThePlayedReadingsThatItShould(t *testing.T) {
	with := func(surprise Surprise, onlyLost bool) []Transmission {
		return generate(t, "storm", func(s *Scenario) {
			s.Rate, s.Surprise, s.SurpriseOnlyLost = 50, surprise, onlyLost
			s.Population = Population{Sources: sources(t, "water", "gas"), Earlier: 1, Unnamed: true}
		})
	}
	calm := with("", false)
	for _, surprise := range []Surprise{Leak, Alarm, Rewrite} {
		for _, onlyLost := range []bool{false, true} {
			for i, line := range with(surprise, onlyLost) {
				same := bytes.Equal(line.Payload, calm[i].Payload)
				line.Payload = calm[i].Payload
				if same != (onlyLost && line.HasCleanCopy()) || line.Type != "" || !reflect.DeepEqual(line, calm[i]) {
					t.Fatalf("%s, only lost %v: line %d is %+v", surprise, onlyLost, i, line)
				}
			}
		}
	}
	if Leak.check(sources(t, "random")[0]) == nil || Surprise("flood").check(Water()) == nil {
		t.Error("a surprise that cannot be made is accepted")
	}
}

const sampleSeries = `{"device":"a","fcnt":10,"time":5,"hex":"0a"}
{"device":7,"fcnt":500,"hex":"F0"}

{"device":"a","fcnt":13,"hex":"0d"}
{"device":"a","fcnt":13,"hex":"0d"}
{"Device":7,"FCnt":2,"HEX":"f1"}
`

func TestMetersFollowASeriesFromPlacesOfTheirOwn(t *testing.T) {
	source, err := readSeries(strings.NewReader(sampleSeries))
	if err != nil {
		t.Fatal(err)
	}
	p, starts := Population{Sources: []Source{source}}, map[byte]bool{}
	for meter := range uint32(50) {
		starts[p.Reading(1, meter, 0).Payload[0]] = true
		for turn := range uint32(9) {
			a, b := p.Reading(1, meter, turn), p.Reading(1, meter, turn+1)
			if step := fmt.Sprintf("%x +%d %x", a.Payload, b.FCnt-a.FCnt, b.Payload); !slices.Contains([]string{"0a +3 0d", "0d +1 f0", "f0 +1 f1", "f1 +1 0a"}, step) {
				t.Fatalf("meter %d goes %s", meter, step)
			}
		}
	}
	if len(starts) != 4 {
		t.Errorf("meters start at %v", starts)
	}
	for text, want := range map[string]string{
		"\n": "no readings",
		sampleSeries + `{"device":"a","fcnt":14,"hex":"0e0e"}`: "line 7: hex has 2 bytes",
		`{"device":"a","fcnt":14}`:                             "line 1: hex is missing",
		`{"fcnt":14,"hex":"00"}`:                               "line 1: device is missing",
	} {
		if _, err := readSeries(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestOnlyAKnownLayoutShowsALeak(t *testing.T) {
	line := `{"device":1,"fcnt":1,"time":7201,"hex":"211c0000` + `00` + `10000000` + `100e0000` + strings.Repeat("00", 27) + `"}`
	source, err := readSeries(strings.NewReader(line))
	if err != nil || Leak.check(source) != nil {
		t.Fatal(err, Leak.check(source))
	}
	p := Population{Sources: []Source{source}}.Reading(1, 2, 3).Payload
	Leak.apply(p, &source, 4)
	if litres := uint32(binary.LittleEndian.Uint16(p[37:])); p[4] == 0 || litres < 300 || binary.LittleEndian.Uint32(p[5:]) != 16+2*litres {
		t.Errorf("the leak is %x", p)
	}
	if other, err := readSeries(strings.NewReader(strings.Replace(line, "100e", "110e", 1))); err != nil || Leak.check(other) == nil {
		t.Errorf("another layout is given a leak: %v", err)
	}
}

func FuzzReadSeries(f *testing.F) {
	f.Add(sampleSeries)
	f.Fuzz(func(t *testing.T, text string) {
		source, err := readSeries(strings.NewReader(text))
		if err != nil {
			return
		}
		p := Population{Sources: []Source{source}, Missed: 0.1}
		if a, b := p.Reading(1, 2, 3), p.Reading(1, 2, 4); b.FCnt <= a.FCnt || !validReadingBytes(len(a.Payload)) {
			t.Fatalf("%+v, then %+v", a, b)
		}
	})
}

func BenchmarkReading(b *testing.B) {
	for _, source := range sources(b, "water", "gas") {
		b.Run(source.Name, func(b *testing.B) {
			p := Population{Sources: []Source{source}, Missed: DefaultMissed}
			for meter := uint32(0); b.Loop(); meter++ {
				p.Reading(1, meter, 2)
			}
		})
	}
}
