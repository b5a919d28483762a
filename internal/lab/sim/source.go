package sim

import (
	"fmt"
	"strings"
)

// Source makes the readings of one device type.
type Source struct {
	// Name is the type that its meters are registered with.
	Name         string
	ReadingBytes int
	device
	digest uint64 // of a file's content
}

// A device stores nothing for a meter: key stands for all that is particular to one.
type device interface {
	// reading fills p, which is all zeros, with the meter's nth reading. It returns
	// how far the meter's counter has moved since reading 0.
	reading(p []byte, key uint64, n uint32) (moved uint32)
}

// A leaker is a device whose layout is known well enough to show a burst pipe.
type leaker interface {
	// leak changes a reading as if so many litres more had just flowed.
	leak(p []byte, litres uint32)
}

// OpenSource gives a built-in model by its name, or else reads a file of series.
// Only "random" has no length of its own, and takes readingBytes.
func OpenSource(nameOrPath string, readingBytes int) (Source, error) {
	switch name := strings.ToLower(nameOrPath); name {
	case "random":
		return Source{Name: name, ReadingBytes: readingBytes, device: randomBytes{}}, nil
	case "water":
		return Water(), nil
	case "gas":
		return Source{Name: name, ReadingBytes: gasBytes, device: gas{}}, nil
	}
	s, err := loadSeries(nameOrPath)
	if err != nil {
		return s, fmt.Errorf("payloads are water, gas, random or a file of series: %w", err)
	}
	return s, nil
}

// Water is the built-in model of a household water meter.
func Water() Source { return Source{Name: "water", ReadingBytes: waterBytes, device: water{}} }

// randomBytes is a device that encrypts its readings a second time.
type randomBytes struct{}

func (randomBytes) reading(p []byte, key uint64, n uint32) uint32 {
	streamReading.fill(p, key, uint64(n))
	return n
}

// Surprise is a break in a meter's pattern that is put into played readings.
type Surprise string

// The surprises. The zero Surprise is none.
const (
	// Leak sets the status, and adds 300 to 3,300 litres to the latest hour.
	Leak Surprise = "leak"
	// Alarm puts four random bytes anywhere in the reading.
	Alarm Surprise = "alarm"
	// Rewrite replaces the whole reading with random bytes.
	Rewrite Surprise = "rewrite"
)

func (s Surprise) check(source Source) error {
	switch _, leaks := source.device.(leaker); {
	case s == Leak && !leaks:
		return fmt.Errorf("the layout of %s is unknown, so it cannot show a leak; an alarm needs none", source.Name)
	case s != "" && s != Leak && s != Alarm && s != Rewrite:
		return fmt.Errorf("no surprise %q; there are %s, %s and %s", s, Leak, Alarm, Rewrite)
	}
	return nil
}

func (s Surprise) apply(p []byte, source *Source, seed uint64) {
	h := streamSurprise.draw(seed, 0)
	switch s {
	case Leak:
		source.device.(leaker).leak(p, 300+uint32(h%3000))
	case Alarm:
		n := min(4, len(p))
		streamSurprise.fill(p[h%uint64(len(p)-n+1):][:n], seed, 1)
	case Rewrite:
		streamSurprise.fill(p, seed, 1)
	}
}
