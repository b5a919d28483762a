// Command buckets counts the entries that the index of senders ousts, for five ways to choose a bucket. See journal/two-buckets.md.
package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

const meters, slots, metersPerBucket = 73_728, 14, 3.6

type table struct {
	buckets [][]uint64 // the oldest first
	way     string
}

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (t *table) of(e uint64) (first, second *[]uint64) {
	i := e % uint64(len(t.buckets))
	switch t.way {
	case "one":
		return &t.buckets[i], &t.buckets[i]
	case "neighbour":
		return &t.buckets[i], &t.buckets[i^1]
	case "page":
		return &t.buckets[i], &t.buckets[i^max(mix(e)%64, 1)]
	}
	return &t.buckets[i], &t.buckets[mix(e)%uint64(len(t.buckets))]
}

func (t *table) has(e uint64) bool {
	first, second := t.of(e)
	return slices.Contains(*first, e) || slices.Contains(*second, e)
}

func (t *table) insert(e uint64) {
	if t.has(e) {
		return
	}
	b, other := t.of(e)
	if len(*other) < len(*b) && (t.way == "emptier" || t.way == "page" || len(*b) == slots) {
		b = other
	}
	*b = append(slices.Delete(*b, 0, max(0, len(*b)+1-slots)), e)
}

func (t *table) remove(e uint64) {
	first, second := t.of(e)
	for _, b := range []*[]uint64{first, second} {
		*b = slices.DeleteFunc(*b, func(other uint64) bool { return other == e })
	}
}

func entry(meter, counter, mask int) uint64 { return mix(uint64(meter<<20|counter<<2|mask) + 1<<60) }

// A traffic has groups of meters, each of which sends all its rounds before the next begins. A share of the removals miss.
type traffic struct {
	name          string
	group, rounds int
	missed        float64
	steady        bool // entries are counted as they are needed, and not at the end
}

// ousted returns the share of the entries for the meters' next counters that are gone.
func (tr traffic) ousted(t *table) (share float64) {
	random := rand.New(rand.NewPCG(1, 2))
	count := func(meter, counter int) {
		for mask := range 2 {
			if !t.has(entry(meter, counter, mask)) {
				share += 0.5 / meters
			}
		}
	}
	for first := 0; first < meters; first += tr.group {
		for round := range tr.rounds {
			for meter := first; meter < first+tr.group; meter++ {
				if tr.steady && round == tr.rounds-1 {
					count(meter, round)
				}
				if round > 0 && random.Float64() >= tr.missed {
					t.remove(entry(meter, round, 0))
					t.remove(entry(meter, round, 1))
				}
				t.insert(entry(meter, round+1, 0))
				t.insert(entry(meter, round+1, 1))
				t.insert(entry(meter, round+2, 0))
			}
		}
	}
	for meter := 0; meter < meters && !tr.steady; meter++ {
		count(meter, tr.rounds)
	}
	return share
}

func main() {
	for _, tr := range []traffic{
		{"filled once", meters, 1, 0, false}, {"a rush of 2", meters / 16, 2, 0, false}, {"a rush of 12", meters / 16, 12, 0, false},
		{"steady", meters, 8, 0, true}, {"5% not removed", meters, 12, 0.05, true}, {"30% not removed", meters, 8, 0.3, true},
	} {
		fmt.Printf("%-16s", tr.name)
		for _, way := range []string{"one", "neighbour", "overflow", "emptier", "page"} {
			fmt.Printf("  %s %.1f%%", way, 100*tr.ousted(&table{make([][]uint64, meters/metersPerBucket), way}))
		}
		fmt.Println()
	}
}
