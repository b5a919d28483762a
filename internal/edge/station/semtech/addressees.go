package semtech

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/tidwall/gjson"

	"fernmoor.example/reweave/frame"
)

// Addressees remembers whom one gateway's latest downlinks were for, since a TX_ACK has only its token. It is safe for concurrent use.
type Addressees struct {
	latest [16]atomic.Uint64 // token above address
	added  atomic.Uint32
}

// Note is for a PULL_RESP.
func (a *Addressees) Note(d Datagram) {
	const unconfirmedDown, confirmedDown = 3, 5
	addr, _ := addressIn(gjson.GetBytes(d.JSON, "txpk.data").Str, unconfirmedDown, confirmedDown)
	a.latest[a.added.Add(1)%uint32(len(a.latest))].Store(uint64(d.Token)<<32 | uint64(addr))
}

// SenderOf returns the address in an rxpk, if that has a data uplink.
func SenderOf(rxpk string) (frame.DevAddr, bool) {
	const unconfirmedUp, confirmedUp = 2, 4
	return addressIn(gjson.Get(rxpk, "data").Str, unconfirmedUp, confirmedUp)
}

// addressIn reads a frame in base64, if its top three bits are one of some types.
func addressIn(data string, types ...byte) (frame.DevAddr, bool) {
	phy, _ := base64.RawStdEncoding.DecodeString(strings.TrimRight(data, "="))
	if len(phy) <= 4 || !slices.Contains(types, phy[0]>>5) {
		return 0, false
	}
	return frame.DevAddr(binary.LittleEndian.Uint32(phy[1:])), true
}

// Of returns the address in the downlink that a TX_ACK answers. It is 0 for a join's, which is encrypted, and for one that is forgotten.
func (a *Addressees) Of(token uint16) frame.DevAddr {
	newest := a.added.Load()
	for back := range uint32(len(a.latest)) {
		if noted := a.latest[(newest-back)%uint32(len(a.latest))].Load(); uint16(noted>>32) == token {
			return frame.DevAddr(noted)
		}
	}
	return 0
}
