package counters

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"
)

func checkRingCode(t *testing.T, row []byte) (size int) {
	short, back := bytes.TrimRight(ringCode{}.Shorten(nil, row), "\x00"), make([]byte, ringBytes)
	if (ringCode{}).Expand(back, short); !bytes.Equal(back, row) || len(short) > 255 {
		t.Fatalf("%x took %d bytes, and came back as %x", row, len(short), back)
	}
	return len(short)
}

func TestARingTakesLittleMoreThanItsHolesTell(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for percent, most := range map[int]int{0: 8, 1: 15, 3: 25, 10: 50, 50: 130, 97: 40, 100: 10} {
		total := 0
		for range 500 {
			g := make(ring, ringBytes)
			for i := range ringBits {
				if random.IntN(100) < percent {
					g[i/8] |= 1 << (i % 8)
				}
			}
			first, clock := random.Uint32N(1000), time.Duration(random.Int64N(1000))*time.Hour
			for block := first; block < first+timedBlocks; block, clock = block+1, clock+16*time.Hour {
				g.pass(block, (block+1)*blockCounters, clock)
			}
			total += checkRingCode(t, g)
		}
		if total > 500*most {
			t.Errorf("with %d%% open, a ring takes %d bytes", percent, total/500)
		}
	}
	if size := checkRingCode(t, make([]byte, ringBytes)); size > 0 {
		t.Errorf("an empty ring takes %d bytes", size)
	}
}

func FuzzRingCode(f *testing.F) {
	for _, b := range []byte{0x55, 0x33, 0xff, 0xdb} {
		f.Add(bytes.Repeat([]byte{b}, 255))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		row := make([]byte, ringBytes)
		ringCode{}.Expand(row, data[:min(len(data), 255)])
		checkRingCode(t, row)
		copy(row, data)
		checkRingCode(t, row)
	})
}
