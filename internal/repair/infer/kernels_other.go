//go:build !amd64 || purego

package infer

var widest = portable

func (width) weigh(moves []move, doubts []doubt, erased []float32) {
	weighPortably(moves, doubts, erased)
}

func (width) above(set *bitset, values []float32, limit float32) {
	abovePortably(set, values, 0, limit)
}

func (width) reduce(c *columns, pivots *[maxMoves]uint8, n int, wide bool) vec {
	return reducePortably(c, pivots, n, wide)
}
