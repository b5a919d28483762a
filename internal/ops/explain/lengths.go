package explain

import (
	"fmt"

	"github.com/dustin/go-humanize/english"
)

// Lengths lists reading lengths, as in "24, 40 and 49".
func Lengths(lengths []uint32) string {
	var words []string
	for _, n := range lengths {
		words = append(words, fmt.Sprint(n))
	}
	return english.WordSeries(words, "and")
}
