package pack

import (
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
)

func TestAPresumedCopyIsFiledWithItsReading(t *testing.T) {
	f := record.Finding{Presumed: true, EUI: 1, Session: 2, FCnt: 3, Frame: []byte{4}}
	stored := f.Append(record.AppendReport(nil, &api.Report{Frame: []byte{5}}, 1, 0))
	if got := (KeyedVerdicts{}).Key(stored); got != CopyKey(2, 3) {
		t.Errorf("its key is %x", got)
	}
}
