package verify

import (
	"bytes"
	"testing"

	"fernmoor.example/reweave/internal/base/admit"
)

func TestAnElectionChangesNoDebtOfASharedAgent(t *testing.T) {
	b, next := NewBudget(0, 0), NewBudget(0, 0)
	for _, bucket := range []int{expected, repairBucket} {
		b.pay(debit{bucket: bucket, station: admit.AtAgent(7, 1)})
	}
	saved := b.AppendPlain(nil, 0)
	if next.RestorePlain(saved, 0, 0); !bytes.Equal(next.AppendPlain(nil, 0), saved) {
		t.Errorf("the debts are now %v and %v", next.plain.risk[expected].debts, next.plain.repairs.debts)
	}
}
