// Package admit decides how much of something scarce a station may have.
//
// Whatever stations share is divided by one rule: a station may have more only while
// it has less than is left. So one alone gets half, n greedy ones get 1/(n+1) each,
// and a part is always left for a newcomer. The rule needs no count of stations and no
// tuning. It is Choudhury and Hahne's dynamic threshold for the buffers of switches.
package admit

// Amount is a count, a size or a risk.
type Amount interface{ ~int | ~int64 | ~float64 }

// Quota is something shared, at one moment.
type Quota[N Amount] struct{ Limit, Used N }

// Allows reports whether a station that has own may have one more. The first half is
// open to all, even where own is weighted and so may exceed Used.
func (q Quota[N]) Allows(own N) bool { return 2*q.Used < q.Limit || own < q.Limit-q.Used }

// Room returns how much a station that has own may take at once, and still have no more than is left.
func (q Quota[N]) Room(own N) N { return max(0, q.Limit-q.Used-own) / 2 }
