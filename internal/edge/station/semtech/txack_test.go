package semtech

import "testing"

func TestOnlyADownlinkThatMissedItsTimeCameLate(t *testing.T) {
	for txAck, want := range map[string]bool{
		`{"txpk_ack":{"error":"TOO_LATE"}}`:           true,
		`{"txpk_ack":{"error":"TOO_EARLY"}}`:          true,
		`{"txpk_ack":{"error":"COLLISION_PACKET"}}`:   false,
		`{"txpk_ack":{"error":"NONE"}}`:               false,
		`{"txpk_ack":{"warn":"TX_POWER","value":20}}`: false,
		"":     false,
		"\x00": false,
	} {
		if got := CameLate([]byte(txAck)); got != want {
			t.Errorf("%q came late: %v", txAck, got)
		}
	}
}
