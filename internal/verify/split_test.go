package verify

import (
	"bytes"
	"math"
	"testing"
	"time"
)

func TestTwoChildrenHaveNoMoreRiskToSpendThanTheirParent(t *testing.T) {
	const of = 2 * fundedShards // from where on nothing is topped up
	balances := func(b *Budget, now time.Duration) (all []float64) {
		for i := range b.tagged {
			all = append(all, b.tagged[i].available(now, 7, 0))
		}
		for i := range b.plain.risk {
			all = append(all, b.plain.risk[i].available(now, 7, 0))
		}
		return all
	}
	wantHalf := func(what string, child, parent []float64) {
		for i := range parent {
			if 2*child[i] != parent[i] || parent[i] == 0 {
				t.Errorf("%s: bucket %d has %g of %g", what, i, child[i], parent[i])
			}
		}
	}
	restored := func(saved []byte) []float64 {
		b := NewBudget(0, 0)
		b.RestorePlain(saved, 0, 0)
		return balances(b, 0)[bucketCount:]
	}
	parent := NewBudget(0, 2500)
	parent.tagged[searchBucket].spend(7, 1e-12)
	parent.plain.enter(debit{bucket: expected, station: 7})
	saved := parent.AppendPlain(nil, time.Second)
	parent.plain.enter(debit{bucket: skipped, station: 7})
	saved = parent.AppendCharges(saved)

	wantHalf("in memory", balances(parent.Half(time.Second, of), time.Second), balances(parent, time.Second))
	wantHalf("as stored", restored(HalfOfPlain(saved, of)), restored(saved))
	wantHalf("if nothing was stored", restored(HalfOfPlain(nil, of)), restored(nil))
	if !bytes.Equal(HalfOfPlain(saved, of), parent.Half(time.Second, of).AppendPlain(nil, time.Second)) {
		t.Error("the stored half has another income or other debts than the one in memory")
	}
}

func TestSplitsGiveAClusterAtMostTheOpeningsOfTheFundedShards(t *testing.T) {
	for first := 1; first <= 2*fundedShards; first++ {
		b := NewBudget(0, 0)
		for of := 2 * first; of < 2000; of *= 2 {
			b = b.Half(0, of)
			if got, want := float64(of)*b.plain.risk[expected].level/plainOpening, float64(max(first, min(of, fundedShards))); math.Abs(got-want) > 1e-9 {
				t.Fatalf("%d shards that were %d have %v openings, want %v", of, first, got, want)
			}
		}
	}
}

func TestNoNewClusterOpensWithMoreThanTheFundedShards(t *testing.T) {
	for _, shards := range []int{1, 12, fundedShards, 96, 1000} {
		first, child := NewBudget(0, 0), NewBudget(0, 0)
		first.Open(shards)
		child.RestorePlain(HalfOfPlain(nil, 2*shards), 0, 0)
		for count, b := range map[int]*Budget{shards: first, 2 * shards: child} {
			if got := float64(count) * b.plain.risk[expected].level / plainOpening; math.Abs(got-float64(min(count, fundedShards))) > 1e-9 {
				t.Errorf("%d shards, of which %d were first, have %g opening balances", count, shards, got)
			}
		}
	}
}
