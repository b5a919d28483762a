package semtech

import (
	"encoding/base64"
	"encoding/binary"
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
	const unconfirmedDown, confirmedDown = 3, 5 // in the top three bits
	phy, _ := base64.RawStdEncoding.DecodeString(strings.TrimRight(gjson.GetBytes(d.JSON, "txpk.data").Str, "="))
	var addr uint32
	if len(phy) > 4 && (phy[0]>>5 == unconfirmedDown || phy[0]>>5 == confirmedDown) {
		addr = binary.LittleEndian.Uint32(phy[1:])
	}
	a.latest[a.added.Add(1)%uint32(len(a.latest))].Store(uint64(d.Token)<<32 | uint64(addr))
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
