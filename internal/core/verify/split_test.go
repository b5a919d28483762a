package verify

import (
	"bytes"
	"testing"
	"time"
)

func TestTwoChildrenHaveNoMoreRiskToSpendThanTheirParent(t *testing.T) {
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

	wantHalf("in memory", balances(parent.Half(time.Second), time.Second), balances(parent, time.Second))
	wantHalf("as stored", restored(HalfOfPlain(saved)), restored(saved))
	wantHalf("if nothing was stored", restored(HalfOfPlain(nil)), restored(nil))
	if !bytes.Equal(HalfOfPlain(saved), parent.Half(time.Second).AppendPlain(nil, time.Second)) {
		t.Error("the stored half has another income or other debts than the one in memory")
	}
}
