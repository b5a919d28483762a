package intake

import (
	"bytes"
	"slices"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
)

// The agent's name decides whose share of the risk budget a report spends.
func FuzzAReportLosesADistrustedCRCAndKeepsItsPayer(f *testing.F) {
	f.Add([]byte{0x08, 0x01, 0x09, 0xb1, 0xcb, 0xd5, 0x82, 0x6a, 0xb4, 0x9a, 0xe7}, []byte{}, true) // it does not decode
	f.Add([]byte{0x10, 0x01, 0x08, 0x00}, []byte{0x18, 0x02}, false)                                // its fields are in another order
	f.Add([]byte{}, []byte{0x6d, 1, 2, 3, 4}, false)                                                // a field poses as an agent's name
	f.Fuzz(func(t *testing.T, before, after []byte, shared bool) {
		var agent record.Agent
		if shared {
			agent = record.AgentNamed("north")
		}
		r := &api.Report{Frame: []byte{1}, Crc: api.RadioCRC_RADIO_CRC_BAD, Radio: slices.Clone(before)}
		r.AddReceivedCRC(32)
		if r.Radio = append(r.Radio, after...); record.CheckReport(r) != nil || agent.Sign(r) != nil {
			return
		}
		payer := record.Report(record.AppendReport(nil, r, 7, 0)).Payer()
		new(crcCheck).vet(r)
		stored := record.Report(record.AppendReport(nil, r, 7, 0))
		if _, still := stored.ReceivedCRC(); still || stored.Payer() != payer {
			t.Errorf("the radio is now %x", r.Radio)
		}
	})
}

func TestTheOtherRadioDetailsStayByteForByte(t *testing.T) {
	for _, others := range [][]byte{
		{0x08, 0x01, 0x09, 0xb1, 0xcb, 0xd5, 0x82, 0x6a, 0xb4, 0x9a, 0xe7}, // which do not decode
		{0x10, 0x01, 0x08, 0x00}, // and which would be encoded otherwise
	} {
		r := &api.Report{Frame: []byte{1}, Crc: api.RadioCRC_RADIO_CRC_BAD, Radio: slices.Clone(others)}
		r.AddReceivedCRC(32)
		if new(crcCheck).vet(r) || !bytes.Equal(r.Radio, others) {
			t.Errorf("%x has become %x", others, r.Radio)
		}
	}
}
