// Package semtech reads and writes the UDP protocol between a LoRa packet
// forwarder and a network server, as PROTOCOL.md in Lora-net/sx1302_hal has it.
//
//	+---------+-------+------+-------------------+----------------+
//	| version | token | kind | gateway EUI       | JSON           |
//	| 1       | 2     | 1    | 8, if it sent it  | for some kinds |
//	+---------+-------+------+-------------------+----------------+
package semtech

import (
	"encoding/binary"
	"fmt"
)

// MaxDatagram is the most that UDP carries.
const MaxDatagram = 65535

// Version is the current protocol version. Version 1 differs only in having no
// TX_ACK, and is read too.
const Version = 2

// Kind says what a datagram is for.
type Kind byte

// The kinds of datagram. A gateway sends PushData, PullData and TxAck.
const (
	PushData Kind = iota // uplinks and status
	PushAck
	PullData // opens the route for downlinks
	PullResp // a downlink
	PullAck
	TxAck
)

var kindNames = [...]string{"PUSH_DATA", "PUSH_ACK", "PULL_DATA", "PULL_RESP", "PULL_ACK", "TX_ACK"}

func (k Kind) String() string {
	if int(k) >= len(kindNames) {
		return fmt.Sprintf("kind %d", byte(k))
	}
	return kindNames[k]
}

func (k Kind) fromGateway() bool { return k == PushData || k == PullData || k == TxAck }

// Datagram is one message in either direction.
type Datagram struct {
	Version byte
	Token   uint16
	Kind    Kind
	Gateway uint64 // only in the kinds that a gateway sends
	JSON    []byte
}

// Parse splits a datagram. The result's JSON aliases b, and is not checked.
func Parse(b []byte) (Datagram, error) {
	if len(b) < 4 {
		return Datagram{}, fmt.Errorf("%d bytes are too few for a Semtech UDP header", len(b))
	}
	d := Datagram{Version: b[0], Token: binary.BigEndian.Uint16(b[1:]), Kind: Kind(b[3]), JSON: b[4:]}
	if d.Version != 1 && d.Version != Version {
		return Datagram{}, fmt.Errorf("the first byte is 0x%02x, not Semtech UDP version 1 or 2", d.Version)
	}
	if d.Kind > TxAck {
		return Datagram{}, fmt.Errorf("unknown Semtech UDP datagram of %v", d.Kind)
	}
	if d.Kind.fromGateway() {
		if len(d.JSON) < 8 {
			return Datagram{}, fmt.Errorf("%v ends inside its gateway EUI", d.Kind)
		}
		d.Gateway, d.JSON = binary.BigEndian.Uint64(d.JSON), d.JSON[8:]
	}
	return d, nil
}

// Bytes is the datagram on the wire.
func (d Datagram) Bytes() []byte {
	b := append(make([]byte, 0, 12+len(d.JSON)), d.Version, byte(d.Token>>8), byte(d.Token), byte(d.Kind))
	if d.Kind.fromGateway() {
		b = binary.BigEndian.AppendUint64(b, d.Gateway)
	}
	return append(b, d.JSON...)
}

// Ack is the answer to a PushData or PullData.
func (d Datagram) Ack() Datagram {
	ack := Datagram{Version: d.Version, Token: d.Token, Kind: PushAck}
	if d.Kind == PullData {
		ack.Kind = PullAck
	}
	return ack
}
