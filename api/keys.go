package api

import "slices"

// MaxCorrected is how many readings one call of CorrectReadings may bring.
const MaxCorrected = 4096

// Ciphertext returns the payload as the meter sent it, before decryption. It points into PhyPayload.
func (x *Reading) Ciphertext() []byte {
	const ctrlAt, afterPort, micLen = 5, 9, 4
	phy := x.GetPhyPayload()
	if len(phy) < afterPort+micLen {
		return nil
	}
	end := len(phy) - micLen
	return phy[min(afterPort+int(phy[ctrlAt]&0x0f), end):end:end]
}

// PayloadLen is the length of what the meter sent, also if that has not been decrypted.
func (x *Reading) PayloadLen() int {
	if x.GetNoAppSKey() {
		return len(x.Ciphertext())
	}
	return len(x.GetPayload())
}

// OwnReadings leaves out the frames in which relays pass on other devices' uplinks, and the places of erased readings. It does not change its argument.
func OwnReadings(all []*Reading) []*Reading {
	other := func(r *Reading) bool { return r.GetRelayed() || r.GetErased() }
	if !slices.ContainsFunc(all, other) {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), other)
}
