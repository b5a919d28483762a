package sim

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim/damage"
)

const (
	batchBytes   = 1 << 20
	maxLineBytes = 16 << 20
	maxRepeat    = 1_000_000
	// Times are limited so that each is exact as a JSON number, and so that At,
	// Lag and ClockErr can be added without overflow. It is about 63 years.
	maxMicros = 2e15
)

// ReadLog streams a reception log. Each mask is fitted to the frame that the fleet sends. It stops
// after the first error, which names the line. The caller may keep what it is given.
//
// Logs come from other programs too, so blank lines, CRLF, a byte order mark,
// unknown keys, either letter case and numbers such as 12.0 or 1e6 are all
// accepted, and a mask that is empty, null or all zeros means a clean copy.
func ReadLog(r io.Reader, fleet Fleet) iter.Seq2[Transmission, error] {
	return func(yield func(Transmission, error) bool) {
		lines := scanLines(r)
		seen := census{fleet: fleet, meters: map[uint32]counted{}, payloads: map[ReadingID][]byte{}}
		var last time.Duration
		for b := (batch{}); b.fill(lines); {
			b.parse()
			for _, l := range b.lines {
				if l.err == nil && l.At < last {
					l.err = fmt.Errorf("t_us goes back from %d to %d; sort the log by t_us", last.Microseconds(), l.At.Microseconds())
				}
				if l.err == nil {
					l.err = seen.enter(&l.Transmission)
				}
				if l.err != nil {
					yield(Transmission{}, fmt.Errorf("line %d: %w", l.number, l.err))
					return
				}
				last = l.At
				if !yield(l.Transmission, nil) {
					return
				}
			}
		}
	}
}

func scanLines(r io.Reader) *bufio.Scanner {
	lines := bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, 1<<16), maxLineBytes)
	return lines
}

// A batch is a run of lines. Parsing is most of the cost of scoring a log, so
// each batch is parsed on all cores.
type batch struct {
	lines []line
	text  []byte
	read  int // lines so far, blank ones included
	ended bool
}

type line struct {
	Transmission
	number int
	text   []byte
	err    error
}

// fill replaces the batch with the next lines, and reports whether there are any.
func (b *batch) fill(in *bufio.Scanner) bool {
	b.lines, b.text = b.lines[:0], b.text[:0]
	for !b.ended && len(b.text) < batchBytes {
		b.read++
		b.ended = !in.Scan()
		if b.ended {
			if err := in.Err(); err != nil {
				b.lines = append(b.lines, line{number: b.read, err: err})
			}
		} else if text := bytes.TrimSpace(in.Bytes()); len(text) > 0 {
			b.text = append(b.text, text...)
			b.lines = append(b.lines, line{number: b.read, text: b.text[len(b.text)-len(text):]})
		}
	}
	return len(b.lines) > 0
}

func (b *batch) parse() {
	var workers sync.WaitGroup
	for part := range slices.Chunk(b.lines, 1+len(b.lines)/runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for i := range part {
				if l := &part[i]; l.err == nil {
					l.Transmission, l.err = parseLine(l.text)
				}
			}
		})
	}
	workers.Wait()
}

// LoadLog reads a whole log into memory. The path "-" is standard input. An
// empty log is an error, since it is what a failed export leaves.
func LoadLog(path string, fleet Fleet) ([]Transmission, error) {
	in := os.Stdin
	if path != "-" {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		in = f
	}
	var log []Transmission
	for t, err := range ReadLog(in, fleet) {
		if err != nil {
			return nil, fmt.Errorf("%s: %w", in.Name(), err)
		}
		log = append(log, t)
	}
	if len(log) == 0 {
		return nil, fmt.Errorf("%s: the log is empty", in.Name())
	}
	return log, nil
}

// rawLine is a line before checking. Pointers tell a missing key from a zero.
type rawLine struct {
	At     *float64   `json:"t_us"`
	Noise  bool       `json:"noise"`
	Meter  *float64   `json:"meter"`
	FCnt   *float64   `json:"fcnt"`
	FreqHz *float64   `json:"freq_hz"`
	SF     *float64   `json:"sf"`
	Copies *[]rawCopy `json:"copies"`

	Payload   string       `json:"payload"`
	FOpts     string       `json:"fopts"`
	ADRACKReq bool         `json:"adr_ack_req"`
	Type      string       `json:"type"`
	Earlier   []rawEarlier `json:"earlier"`
}

type rawEarlier struct {
	FCnt    *float64 `json:"fcnt"`
	Payload string   `json:"payload"`
	Station *float64 `json:"station"`
}

type rawCopy struct {
	Station  *float64 `json:"station"`
	Lag      float64  `json:"lag_ms"`
	ClockErr float64  `json:"clock_err_us"`
	RSSI     float32  `json:"rssi"`
	SNR      float32  `json:"snr"`
	Flip     string   `json:"flip"`
	Repeat   float64  `json:"repeat"`
}

var anyCase = json.MatchCaseInsensitiveNames(true)

func parseLine(text []byte) (Transmission, error) {
	var raw rawLine
	if err := json.Unmarshal(text, &raw, anyCase); err != nil {
		return Transmission{}, fmt.Errorf("want one JSON object a line: %w", err)
	}
	var f fields
	t := Transmission{
		At:     time.Duration(f.number("t_us", raw.At, 0, maxMicros)) * time.Microsecond,
		Noise:  raw.Noise,
		FreqHz: uint32(math.Round(f.number("freq_hz", raw.FreqHz, 1e6, math.MaxUint32))),
		SF:     int(f.whole("sf", raw.SF, 5, 12)),
	}
	if !t.Noise {
		t.Meter = f.whole("meter", raw.Meter, 0, MaxMeters-1)
		t.FCnt = f.whole("fcnt", raw.FCnt, 0, math.MaxUint32)
		t.Payload, t.Type, t.Earlier = f.payload("payload", raw.Payload), raw.Type, f.earlier(raw.Earlier, t.FCnt)
		t.FOpts, t.ADRACKReq = f.fopts(raw.FOpts), raw.ADRACKReq
	}
	if f.err != nil {
		return t, f.err
	}
	if raw.Copies == nil {
		return t, errors.New("copies is missing")
	}
	t.Copies = make([]Copy, len(*raw.Copies))
	for i := range t.Copies {
		c := &(*raw.Copies)[i]
		t.Copies[i] = Copy{
			Station:  f.whole("station", c.Station, 0, math.MaxUint32),
			Lag:      time.Duration(f.number("lag_ms", &c.Lag, 0, maxMicros/1000)*1000) * time.Microsecond,
			ClockErr: time.Duration(f.number("clock_err_us", &c.ClockErr, -maxMicros, maxMicros)) * time.Microsecond,
			RSSI:     c.RSSI,
			SNR:      c.SNR,
			Flip:     f.mask(c.Flip),
			Repeat:   int(f.whole("repeat", &c.Repeat, 0, maxRepeat)),
		}
		if f.err != nil {
			return t, fmt.Errorf("copy %d: %w", i+1, f.err)
		}
	}
	return t, nil
}

// fields checks a line's values and keeps the first fault.
type fields struct{ err error }

func (f *fields) fail(format string, args ...any) {
	if f.err == nil {
		f.err = fmt.Errorf(format, args...)
	}
}

func (f *fields) number(key string, v *float64, lowest, highest float64) float64 {
	switch {
	case v == nil:
		f.fail("%s is missing", key)
	case *v < lowest || *v > highest:
		f.fail("%s is %.16g; want %.0f to %.0f", key, *v, lowest, highest)
	default:
		return *v
	}
	return 0
}

func (f *fields) whole(key string, v *float64, lowest, highest uint32) uint32 {
	n := f.number(key, v, float64(lowest), float64(highest))
	if n != math.Trunc(n) {
		f.fail("%s is %v; want a whole number", key, n)
	}
	return uint32(n)
}

func (f *fields) hex(key, text string) []byte {
	data, err := hex.DecodeString(text)
	if err != nil {
		f.fail("%s is not hex: %w", key, err)
	}
	return data
}

func (f *fields) mask(text string) []byte {
	if mask := f.hex("flip", text); damage.Flips(mask) {
		return mask
	}
	return nil
}

func validReadingBytes(n int) bool { return n >= 1 && n <= frame.MaxReadingLen }

func (f *fields) payload(key, text string) []byte {
	if text == "" {
		return nil
	}
	payload := f.hex(key, text)
	if !validReadingBytes(len(payload)) {
		f.fail("%s has %d bytes; want 1 to %d", key, len(payload), frame.MaxReadingLen)
	}
	return payload
}

func (f *fields) fopts(text string) []byte {
	const most = 15
	if text == "" {
		return nil
	}
	fopts := f.hex("fopts", text)
	if len(fopts) > most {
		f.fail("fopts has %d bytes; want at most %d", len(fopts), most)
	}
	return fopts
}

func (f *fields) earlier(raw []rawEarlier, fcnt uint32) (earlier []Sent) {
	for i, r := range raw {
		e := Sent{FCnt: f.whole("earlier fcnt", r.FCnt, 0, math.MaxUint32), Payload: f.payload("earlier payload", r.Payload)}
		if r.Station != nil {
			e.Station = new(f.whole("earlier station", r.Station, 0, math.MaxUint32))
		}
		if e.FCnt >= fcnt || i > 0 && e.FCnt <= earlier[i-1].FCnt {
			f.fail("earlier fcnt %d is out of order; want the oldest first, and all below the line's %d", e.FCnt, fcnt)
		}
		earlier = append(earlier, e)
	}
	return earlier
}
