package audit

import "sync/atomic"

// apart keeps what different cores write out of one another's cache lines.
type apart [128]byte

// count is a total in stripes. A single word that twenty cores add to several times for each report limits the whole audit.
type count [stripes]struct {
	n atomic.Int64
	_ apart
}

// add takes a number that picks the stripe. Calls that follow one another should give the same.
func (c *count) add(spread uint64, n int64) { c[spread%stripes].n.Add(n) }

func (c *count) Load() (total int64) {
	for i := range c {
		total += c[i].n.Load()
	}
	return total
}
