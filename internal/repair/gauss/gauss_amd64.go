//go:build !purego

package gauss

import (
	"golang.org/x/sys/cpu"

	"fernmoor.example/reweave/frame"
)

var widest = func() width {
	switch x := cpu.X86; {
	case !x.HasAVX2 || !x.HasBMI1:
		return portable
	case x.HasAVX512F:
		return avx512
	}
	return avx2
}()

func (w width) reduce(c *Columns, pivots *Pivots, n int, wide bool) (settled frame.Syndrome) {
	switch w {
	case avx512:
		settled.Lo, settled.Hi = reduce512(c, pivots, n, wide)
	case avx2:
		settled.Lo, settled.Hi = reduce256(c, pivots, n, wide)
	default:
		settled = reducePortably(c, pivots, n, wide)
	}
	return settled
}

//go:noescape
func reduce256(c *Columns, pivots *Pivots, n int, wide bool) (lo, hi uint64)

//go:noescape
func reduce512(c *Columns, pivots *Pivots, n int, wide bool) (lo, hi uint64)
