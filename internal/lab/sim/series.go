package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/go-json-experiment/json"
)

// series is a device that replays recorded readings. Each meter begins at a
// random row, and follows that device with its own gaps in the counter. At the end
// it goes on with the next device, as if the meter had been exchanged.
type series struct {
	rows []row  // device after device
	span uint32 // how far the counter moves through all of them
}

type row struct {
	counter uint32 // from 0 in the first row
	payload []byte
}

func (s *series) reading(p []byte, key uint64, n uint32) uint32 {
	rows := uint64(len(s.rows))
	first := streamDevice.draw(key, 0) % rows
	at := first + uint64(n)
	copy(p, s.rows[at%rows].payload)
	return uint32(at/rows)*s.span + s.rows[at%rows].counter - s.rows[first].counter
}

// axiomaSeries is a series in the 40-byte layout of the Axioma W1 water meter.
type axiomaSeries struct{ *series }

// Where its little-endian fields begin. The time is at 0.
const axiomaStatus, axiomaTotal, axiomaLogTime, axiomaLatestHour = 4, 5, 9, 37

// isAxioma knows the layout by its two times: the reading's own, and the hour at which its log begins.
func isAxioma(r recorded) bool {
	const month = 31 * 24 * 3600
	if len(r.payload) != 40 {
		return false
	}
	now, logged := binary.LittleEndian.Uint32(r.payload), binary.LittleEndian.Uint32(r.payload[axiomaLogTime:])
	return float64(now) == r.time && logged%3600 == 0 && now-logged < month
}

func (axiomaSeries) leak(p []byte, litres uint32) {
	const leakAndBurst = 0xb0
	le, total, hour := binary.LittleEndian, p[axiomaTotal:], p[axiomaLatestHour:]
	p[axiomaStatus] = leakAndBurst
	le.PutUint32(total, le.Uint32(total)+2*litres) // it has gone on since the last logged hour
	le.PutUint16(hour, le.Uint16(hour)+uint16(litres))
}

// loadSeries reads a file, whose name without the extension names the type.
func loadSeries(path string) (Source, error) {
	f, err := os.Open(path)
	if err != nil {
		return Source{}, err
	}
	defer f.Close()
	source, err := readSeries(f)
	if err != nil {
		return source, fmt.Errorf("%s: %w", path, err)
	}
	source.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	return source, nil
}

// A recorded reading is one line of a file of series.
type recorded struct {
	device  string
	fcnt    uint32
	time    float64
	payload []byte
}

func readSeries(r io.Reader) (source Source, err error) {
	var devices [][]recorded
	index, lines, number := map[string]int{}, scanLines(r), 0
	for lines.Scan() {
		number++
		text := bytes.TrimSpace(lines.Bytes())
		if len(text) == 0 {
			continue
		}
		reading, err := parseRecorded(text)
		if err == nil && len(devices) > 0 && len(reading.payload) != source.ReadingBytes {
			err = fmt.Errorf("hex has %d bytes, and the lines before have %d; one file is one device type", len(reading.payload), source.ReadingBytes)
		}
		if err != nil {
			return source, fmt.Errorf("line %d: %w", number, err)
		}
		if _, known := index[reading.device]; !known {
			index[reading.device], devices = len(devices), append(devices, nil)
		}
		i := index[reading.device]
		devices[i], source.ReadingBytes = append(devices[i], reading), len(reading.payload)
	}
	if err := lines.Err(); err != nil {
		return source, fmt.Errorf("line %d: %w", number+1, err)
	}
	if len(devices) == 0 {
		return source, errors.New("there are no readings")
	}
	source.device, source.digest = joinSeries(devices)
	return source, nil
}

func joinSeries(devices [][]recorded) (_ device, digest uint64) {
	// LoRaWAN's limit. A longer step, or one back, is a meter that has restarted.
	const maxGap = 16384
	s, axioma := &series{}, true
	for _, readings := range devices {
		for i, r := range readings {
			gap := r.fcnt - readings[max(i-1, 0)].fcnt
			if i > 0 && gap == 0 {
				continue // a retransmission
			}
			if gap > 1 && gap < maxGap {
				s.span += gap - 1
			}
			s.rows = append(s.rows, row{s.span, r.payload})
			s.span++
			digest = digestOf(digest+uint64(s.span), r.payload)
			axioma = axioma && isAxioma(r)
		}
	}
	if axioma {
		return axiomaSeries{s}, digest
	}
	return s, digest
}

func parseRecorded(text []byte) (recorded, error) {
	var raw struct {
		Device any      `json:"device"` // a name or a number
		FCnt   *float64 `json:"fcnt"`
		Time   any      `json:"time"`
		Hex    string   `json:"hex"`
	}
	if err := json.Unmarshal(text, &raw, anyCase); err != nil {
		return recorded{}, fmt.Errorf("want one JSON object a line: %w", err)
	}
	var f fields
	r := recorded{device: fmt.Sprint(raw.Device), fcnt: f.whole("fcnt", raw.FCnt, 0, math.MaxUint32), payload: f.payload("hex", raw.Hex)}
	r.time, _ = raw.Time.(float64)
	if raw.Device == nil {
		f.fail("device is missing")
	} else if r.payload == nil {
		f.fail("hex is missing")
	}
	return r, f.err
}
