//go:build !amd64 || purego

package infer

var widest = portable

func (width) weigh(moves []move, doubts []doubt, erased []float32) {
	weighPortably(moves, doubts, erased)
}

func (width) above(set *bitset, values []float32, limit float32) {
	abovePortably(set, values, 0, limit)
}
