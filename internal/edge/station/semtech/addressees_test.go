package semtech

import (
	"testing"

	"fernmoor.example/reweave/frame"
)

func TestATxAckIsTracedToItsMeter(t *testing.T) {
	var a Addressees
	for token, data := range []string{"YCofASYAAQAAAAAA", "oCsfASYAAQAAAAAAAA==", "oCwfASYAAQAAAAAAAA", "ICofASYAAQAAAAAA", "YCo", "!"} {
		a.Note(Datagram{Token: uint16(1 + token), JSON: []byte(`{"txpk":{"data":"` + data + `"}}`)})
	}
	for token, want := range []frame.DevAddr{0, 0x26011f2a, 0x26011f2b, 0x26011f2c, 0, 0, 0, 0} {
		if got := a.Of(uint16(token)); got != want {
			t.Errorf("token %d is for %s, want %s", token, got, want)
		}
	}
}
