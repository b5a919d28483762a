package record

import (
	"bytes"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/admit"
)

func TestAReportNamesItsAgentToTheBudgetAlone(t *testing.T) {
	t.Parallel()
	signed := func(a Agent, station uint64, radio []byte) (Report, error) {
		r := &api.Report{Frame: []byte{1}, Radio: slices.Clone(radio)}
		err := a.Sign(r)
		return AppendReport(nil, r, station, 2), err
	}
	north, south := AgentNamed("north"), AgentNamed("south")
	details, _ := (&api.Radio{Chan: 3, Crc: new(uint32(7))}).MarshalVT()
	for _, radio := range [][]byte{nil, details, make([]byte, api.MaxSharedRadioBytes)} {
		own, _ := signed(0, 1, radio)
		first, err := signed(north, 1, radio)
		second, _ := signed(north, 2, radio)
		other, _ := signed(south, 1, radio)
		holder := admit.HolderOf(first.Payer())
		if err != nil || own.Payer() != 1 || first.Payer() == second.Payer() || holder != admit.HolderOf(second.Payer()) || holder == admit.HolderOf(other.Payer()) {
			t.Errorf("the payers are %x, %x, %x and %x: %v", own.Payer(), first.Payer(), second.Payer(), other.Payer(), err)
		}
		if _, found := first.ReceivedCRC(); found != bytes.Equal(radio, details) || !bytes.Equal(message(nil).report(1, first), message(nil).report(1, own)) {
			t.Errorf("the agent's name changes the details %x", radio)
		}
		for _, a := range []Agent{0, north} {
			if _, err := signed(a, 1, other.Radio()); err == nil {
				t.Errorf("%v can pass for another agent", a)
			}
		}
	}
	if _, err := signed(north, 1, make([]byte, api.MaxSharedRadioBytes+1)); err == nil {
		t.Error("a radio outgrows its length")
	}
}
