package damage

import (
	"bytes"
	"compress/gzip"
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"sync"
)

// masksFile has what a LoRa receiver that this project did not write made of frames of 55 or 56 bytes, sent over
// simulated channels. The receiver is gr-lora_sdr, by J. Tapparel, O. Afisiadis, P. Mayoraz, A. Balatsoukas-Stimming
// and A. Burg of EPFL. None of its code is here. journal/demodulated-damage.md has the channels and the file's keys.
//
//go:embed masks.jsonl.gz
var masksFile []byte

// The masks have these spreading factors.
const lowestSF, highestSF = 7, 10

// stations heard each recorded transmission.
const stations = 4

// A recording is the masks of the damaged copies of one transmission.
type recording [][]byte

// A shelf names the recordings of a channel at one spreading factor, in one of the two parts.
type shelf struct {
	channel string
	sf      int
	fitting bool
}

// shelves has, at n-1, the recordings with n damaged copies or more. Each is there once for each
// way to choose n of them, so that a uniform draw is that of n stations which all heard damage.
var shelves = sync.OnceValue(func() map[shelf]*[stations][]recording {
	all := map[shelf]*[stations][]recording{}
	for lines := json.NewDecoder(must(gzip.NewReader(bytes.NewReader(masksFile)))); lines.More(); {
		var line struct {
			ID      uint64
			Channel string
			SF      int
			Heard   []string
		}
		must(0, lines.Decode(&line))
		var r recording
		for _, heard := range line.Heard {
			if heard != "clean" && heard != "lost" {
				r = append(r, must(hex.DecodeString(heard)))
			}
		}
		s := shelf{line.Channel, line.SF, rand.NewPCG(line.ID, 0).Uint64()%2 == 0}
		if all[s] == nil {
			all[s] = new([stations][]recording)
		}
		for n, ways := 1, len(r); n <= len(r); n, ways = n+1, ways*(len(r)-n)/(n+1) {
			for range ways {
				all[s][n-1] = append(all[s][n-1], r)
			}
		}
	}
	return all
})

// must is for reading the embedded file.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// refit carries a mask from one grid to another with as many rows, and to a frame of any length.
//
// A shorter frame meets the start of the same damage. In a longer one, damage that lasts is stretched by
// whole blocks, since the interferer's frame is taken to be longer too. Brief damage keeps
// its length, and place, from 0 to 1, says how many of the added blocks come before it.
func refit(mask []byte, from, to grid, frameBytes int, lasts bool, place float64) []byte {
	had, has := from.symbols(len(mask))/blockSymbols, to.symbols(frameBytes)/blockSymbols
	fitted := make([]byte, frameBytes)
	for nibble := range 2 * frameBytes {
		source := nibble - to.first + from.first
		if block := (nibble - to.first) / to.rows; nibble >= to.first && has > had {
			old := block - int(place*float64(has-had+1))
			if lasts {
				old = (block*had + int(place*float64(had))) / has
			}
			if source += (old - block) * to.rows; old < 0 {
				continue
			}
		}
		if source >= 0 && source < 2*len(mask) {
			fitted[nibble/2] |= mask[source/2] >> (source % 2 * 4) & 15 << (nibble % 2 * 4)
		}
	}
	return fitted
}
