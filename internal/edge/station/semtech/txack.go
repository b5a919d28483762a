package semtech

import "github.com/tidwall/gjson"

// CameLate reports whether the JSON of a TX_ACK says that its downlink missed its time.
//
// The packet forwarder says TOO_LATE only in the last milliseconds before that time. Its queue (jit_enqueue)
// subtracts without a sign, so a time that has passed seems over an hour ahead, and gets TOO_EARLY.
// A downlink that is really too early would have to come minutes before its time.
func CameLate(txAck []byte) bool {
	refusal := RefusalIn(txAck)
	return refusal == "TOO_LATE" || refusal == "TOO_EARLY"
}

// RefusalIn returns why the JSON of a TX_ACK refuses its downlink, or "" if the gateway has taken it.
func RefusalIn(txAck []byte) string {
	if refusal := gjson.GetBytes(txAck, "txpk_ack.error").Str; refusal != "NONE" {
		return refusal
	}
	return ""
}
