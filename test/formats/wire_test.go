package formats

// These tests speak for a station and a node of version 1. They spell out names
// and bytes rather than use the packages' constants, which could change.

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/peerpb"
	"fernmoor.example/reweave/internal/cluster/quorum"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/replica/consensus"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

var le = binary.LittleEndian

func fromHex(text string) []byte { return must(hex.DecodeString(strings.ReplaceAll(text, " ", ""))) }

func (s *site) dial(address string, config *tls.Config) net.Conn {
	config.ServerName = "node.reweave.invalid"
	conn := must(tls.Dial("tcp", address, config))
	s.Cleanup(func() { conn.Close() })
	s.check(conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

// next reads a message that follows its length.
func (s *site) next(conn net.Conn, order binary.ByteOrder) []byte {
	var size uint32
	s.check(binary.Read(conn, order, &size))
	message := make([]byte, size)
	must(io.ReadFull(conn, message))
	return message
}

// awaitReading returns the reading with a session's next counter.
func (s *site) awaitReading(of session) *api.Reading {
	var found []*api.Reading
	await.Until(s, "the reading comes", func() bool {
		found = must(s.admin.Explain(s.ctx, &api.ExplainRequest{DevEui: of.eui, Fcnt: nextCounter})).Readings
		return len(found) > 0
	})
	if !bytes.Equal(found[0].Payload, of.payload(nextCounter)) {
		s.Errorf("the payload is %q", found[0].Payload)
	}
	return found[0]
}

// strongFrame is the next frame of session (0, 2, 0), whose shard is strongShard.
const (
	strongFrame = "d00700924cef689f63d52806dc6c2ac8b33d4c5b0f760d7831db131ff843ed2fb2161980a2a405c40af2c823ac0586446103657809d2958473c8ad9fcb35d605"
	strongShard = 0
)

// wantReport is what both the station and the node below send, less its frame.
func wantReport() *api.Report {
	return &api.Report{Id: 7, FrequencyHz: 868_100_000, DataRate: 9, RssiDbm: -110, SnrQuarterDb: -14, Tmst: 0x01020304}
}

func TestAStationOfVersion1IsServed(t *testing.T) {
	s := openStored(t, versions[0])
	conn := s.dial(s.Node(1).Address, s.credential("station.pem").ClientTLS("reweave-station/1"))
	receive := func() (*api.Receipt, []byte) {
		receipt, wire := new(api.Receipt), s.next(conn, binary.BigEndian)
		s.check(proto.Unmarshal(wire, receipt))
		return receipt, wire
	}
	if first, _ := receive(); !slices.Equal(first.Servers, s.Servers()) {
		t.Fatalf("the first receipt is %v", first)
	}
	batch := fromHex("00000057 0a55 0807 1240" + strongFrame + "2d a027be33 3009 38db01 401b 4d 04030201")
	for acked := false; !acked; {
		must(conn.Write(batch))
		receipt, wire := receive()
		for len(receipt.Acked)+len(receipt.Refused) == 0 {
			receipt, wire = receive()
		}
		acked = bytes.HasPrefix(wire, fromHex("0a01 07"))
		if !acked {
			if len(receipt.Refused) == 0 || receipt.Refused[0].RetryAfterMs == 0 {
				t.Fatalf("the receipt is %x: %v", wire, receipt)
			}
			time.Sleep(time.Duration(receipt.Refused[0].RetryAfterMs) * time.Millisecond)
		}
	}
	if got := s.awaitReading(newSession(0, 2, 0)).Receptions[0]; got.Station != gateway || !proto.Equal(got.Report, wantReport()) {
		t.Errorf("the reception is %v", got)
	}
}

// impostor stands in for node 3 on the mesh.
type impostor struct {
	*site
	to    map[string]net.Conn // by node id
	inbox chan meshMessage
}

type meshMessage struct {
	from string
	kind byte
	body []byte
}

func (s *site) replaceNode3(protocol string) *impostor {
	s.Node(3).Kill()
	credential := s.credential("node3/credential.pem")
	n := &impostor{site: s, to: map[string]net.Conn{}, inbox: make(chan meshMessage)}
	listener := must(tls.Listen("tcp", s.Node(3).Address, credential.ServerTLS(protocol)))
	s.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go n.listen(conn.(*tls.Conn))
		}
	}()
	for id, node := range map[string]uint32{"1": 1, "2": 2} {
		if s.Node(node).Running() {
			n.to[id] = s.dial(s.Node(node).Address, credential.ClientTLS(protocol))
			go keepOpen(n.to[id])
		}
	}
	return n
}

// keepOpen answers pings unasked. A node drops a silent link, and the test may be waiting for something else.
func keepOpen(conn net.Conn) {
	for err := error(nil); err == nil; time.Sleep(time.Second) {
		_, err = conn.Write([]byte{2, 0, 0, 0, 0, 1})
	}
}

func (n *impostor) listen(conn *tls.Conn) {
	defer conn.Close()
	for size := uint32(0); binary.Read(conn, le, &size) == nil; {
		message := make([]byte, size)
		if _, err := io.ReadFull(conn, message); err != nil {
			return
		}
		select {
		case n.inbox <- meshMessage{conn.ConnectionState().PeerCertificates[0].Subject.CommonName, message[0], message[1:]}:
		case <-n.ctx.Done():
			return
		}
	}
}

func (n *impostor) send(to string, kind byte, body []byte) {
	must(n.to[to].Write(slices.Concat(le.AppendUint32(nil, uint32(1+len(body))), []byte{kind}, body)))
}

// until answers pings, and shows the other messages to done until it says so.
func (n *impostor) until(what string, done func(meshMessage) bool) {
	n.Helper()
	for {
		select {
		case m := <-n.inbox:
			if m.kind == 0 && len(m.body) == 1 {
				n.send(m.from, 0, []byte{1})
			} else if done(m) {
				return
			}
		case <-n.ctx.Done():
			n.Fatal("never came: ", what)
		}
	}
}

// ask sends a request to whichever node's beacon claims the group, until it is served as wanted.
func (n *impostor) ask(group uint32, kind byte, body []byte, wanted func(reply []byte) bool) {
	id := []byte{kind, 7: 0}
	n.until("the wanted reply", func(m meshMessage) bool {
		if beacon := new(peerpb.Beacon); m.kind == 4 {
			n.check(proto.Unmarshal(m.body, beacon))
			for _, lead := range beacon.Leads {
				if lead.Group == group {
					n.send(m.from, 2, slices.Concat(id, le.AppendUint64(nil, lead.Term), le.AppendUint32(nil, group), []byte{kind}, body))
				}
			}
		}
		reply, served := bytes.CutPrefix(m.body, append(id, 1))
		return m.kind == 3 && served && wanted(reply)
	})
}

func TestANodeOfVersion1IsUnderstood(t *testing.T) {
	s := openStored(t, versions[0])
	n := s.replaceNode3("reweave-peer/6")
	n.until("a replication message", func(m meshMessage) bool {
		if m.kind == 1 && (len(m.body) < 5 || le.Uint32(m.body) > shards || m.body[4] != 1) {
			t.Fatalf("%x does not start with a group and version 1", m.body)
		}
		return m.kind == 1
	})
	n.until("the topology, in answer to a beacon with an older one", func(m meshMessage) bool {
		if m.kind == 4 {
			n.send(m.from, 4, fromHex("0801"))
		}
		top := new(api.Topology)
		return m.kind == 5 && proto.Unmarshal(m.body, top) == nil && len(top.Revoked) == 2
	})

	const store, execute = 1, 4
	report := fromHex("40 00 09 0000 92ff f2ff a027be33 04030201 0700000000000000 341200a000008000 0010a5d4e8000000" + strongFrame)
	n.ask(strongShard, store, report, func(reply []byte) bool { return bytes.Equal(reply, []byte{0}) })
	n.ask(strongShard, execute, fromHex("7801"), func(reply []byte) bool { // asks for the ends of the feeds
		result := new(commandpb.Result)
		return proto.Unmarshal(reply, result) == nil && int(result.End) == delivered(s.storedTotals()[strongShard:strongShard+1])+1
	})
	got := s.awaitReading(newSession(0, 2, 0))
	if got.TimeUnixMs != 1e12 || got.Receptions[0].Station != gateway || !proto.Equal(got.Receptions[0].Report, wantReport()) {
		t.Errorf("the reading is %v", got)
	}
}

func TestReplicationMessagesKeepTheirBytes(t *testing.T) {
	kinds := []consensus.Kind{
		consensus.Hello, consensus.Offer, consensus.Append, consensus.AppendReply, consensus.Heartbeat, consensus.HeartbeatReply,
		consensus.PreVote, consensus.PreVoteReply, consensus.Vote, consensus.VoteReply, consensus.TimeoutNow,
	}
	for number, kind := range kinds {
		wire := slices.Concat([]byte{1, byte(number)}, fromHex("03 02 e807 04 05 06 07 08 09 0a 0b 01 05 00 02 6869"))
		want := consensus.Message{
			Kind: kind, Flags: 3, Trust: quorum.Trusted, Boot: 1000, Echo: 4, Term: 5,
			Log: consensus.EntryID{Term: 6, Index: 7}, Commit: 8, Hint: 9, Config: consensus.EntryID{Term: 10, Index: 11},
		}
		entry := &pb.Entry{Term: new(uint64(5)), Index: new(uint64(8)), Type: pb.EntryNormal.Enum(), Data: []byte("hi")}
		got, err := consensus.ParseMessage(wire)
		if err != nil || len(got.Entries) != 1 || !proto.Equal(got.Entries[0], entry) {
			t.Fatalf("%x is read as %+v (%v)", wire, got, err)
		}
		want.Entries = got.Entries
		if !reflect.DeepEqual(got, want) || !bytes.Equal(want.AppendTo(nil), wire) {
			t.Errorf("%x is read as %+v, and %+v written as %x", wire, got, want, want.AppendTo(nil))
		}
	}
}
