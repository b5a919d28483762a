package formats

import (
	"archive/zip"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
	"fernmoor.example/reweave/internal/node/mesh"
	"fernmoor.example/reweave/internal/pki"
	"fernmoor.example/reweave/internal/replica/consensus"
)

// From v3 on, snapshots.zip has what the stored cluster's leaders sent to a node that was wiped, for each group.
const snapshotProtocol = "reweave-snapshot/1"

func (s *site) nodeCredential(id uint32) *pki.Credential {
	return must(pki.LoadCredential(s.Dir.NodeCredential(id)))
}

// wipe leaves a stopped node only its topology.
func wipe(data string) (err error) {
	for _, dir := range []string{"replicas", "feeds", "tables", "tombstones", "cold"} {
		err = errors.Join(err, os.RemoveAll(filepath.Join(data, dir)))
	}
	return err
}

// relayTo puts a stopped node behind a relay, which gives record each snapshot that the node takes. If that is nil, it lets none through.
func (s *site) relayTo(n *localcluster.Node, record func(stream []byte)) io.Closer {
	behind := must(localcluster.FreeAddress())
	relay := func(front *tls.Conn) {
		defer front.Close()
		if front.Handshake() != nil {
			return
		}
		state := front.ConnectionState()
		caller, err := strconv.Atoi(state.PeerCertificates[0].Subject.CommonName)
		if err != nil || record == nil && state.NegotiatedProtocol == snapshotProtocol {
			return
		}
		config := s.nodeCredential(uint32(caller)).ClientTLS(state.NegotiatedProtocol)
		back, err := tls.Dial("tcp", behind, config)
		if err != nil {
			return
		}
		var sent bytes.Buffer
		var sending sync.WaitGroup
		sending.Go(func() {
			_, _ = io.Copy(back, io.TeeReader(front, &sent)) // until either side leaves
			back.Close()
		})
		answered, _ := io.Copy(front, back)
		front.Close()
		sending.Wait()
		if state.NegotiatedProtocol == snapshotProtocol && answered == answerBytes {
			record(sent.Bytes())
		}
	}
	listener := must(tls.Listen("tcp", n.Address, s.nodeCredential(n.ID).ServerTLS(snapshotProtocol, mesh.Protocol, "h2")))
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go relay(conn.(*tls.Conn))
		}
	}()
	n.Argv[slices.Index(n.Argv, "--listen")+1] = behind
	return listener
}

// recordSnapshots starts the stopped cluster, with node 3 wiped and behind a relay.
func (s *site) recordSnapshots(path string) {
	var (
		mu      sync.Mutex
		streams = map[uint32][]byte{} // by group
	)
	s.check(wipe(s.Node(3).Data))
	defer s.relayTo(s.Node(3), func(stream []byte) {
		mu.Lock()
		defer mu.Unlock()
		streams[le.Uint32(stream[8:])] = stream
	}).Close()
	for _, n := range s.Nodes() {
		s.check(n.Start())
	}
	await.Until(s, "a snapshot of each shard", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(streams) == shards
	})
	file := must(os.Create(path))
	w := zip.NewWriter(file)
	mu.Lock()
	defer mu.Unlock()
	for group := range uint32(shards) {
		must(must(w.Create(fmt.Sprint(group))).Write(streams[group]))
	}
	s.check(errors.Join(w.SetComment(notice), w.Close(), file.Close()))
}

// A shard's replica answers with a frame of what it has, and an empty one once it has the snapshot.
const haveBytes, answerBytes = 56, 8 + haveBytes + 8

// framed gives each payload its length, and a CRC that goes on from the one before.
func framed(payloads ...[]byte) (stream []byte) {
	crc := uint32(0)
	for _, payload := range payloads {
		length := le.AppendUint32(nil, uint32(len(payload)))
		crc = crc32.Update(crc, crc32.MakeTable(crc32.Castagnoli), slices.Concat(length, payload))
		stream = append(le.AppendUint32(append(stream, length...), crc), payload...)
	}
	return stream
}

func payloadsOf(stream []byte) (payloads [][]byte) {
	for len(stream) > 0 {
		end := 8 + le.Uint32(stream)
		payloads, stream = append(payloads, stream[8:end]), stream[end:]
	}
	return payloads
}

// The test is node 3, and the only other that runs is the wiped node 1.
func TestTheStoredSnapshotsAreInstalledUnlessTheyAreOlder(t *testing.T) {
	inEachVersion(t, func(t *testing.T, golden string) {
		if !hasLaterMeters(golden) {
			t.Skip("that release has no stored snapshots")
		}
		streams := must(zip.OpenReader(filepath.Join(golden, "snapshots.zip")))
		defer streams.Close()
		s := openStored(t, golden)
		for _, n := range s.Nodes() {
			n.Kill()
		}
		s.check(wipe(s.Node(1).Data))
		s.check(s.Node(1).Start())
		await.Until(s, "node 1 to listen", func() bool {
			conn, err := net.Dial("tcp", s.Node(1).Address)
			return err == nil && conn.Close() == nil
		})
		protocol := "reweave-peer/6"
		if atLevel7(golden) {
			protocol = "reweave-peer/7"
		}
		sender := s.replaceNode3(protocol)
		for group, stored := range s.storedTotals() {
			stream := must(fs.ReadFile(streams, fmt.Sprint(group)))
			var answer []byte
			sender.until("node 1 to answer the offer of a snapshot", func(m meshMessage) bool {
				if m.kind == 1 && int(le.Uint32(m.body)) == group {
					answer = s.sendSnapshot(stream, must(consensus.ParseMessage(m.body[4:])))
				}
				return len(answer) > 0
			})
			if installed := len(answer) == answerBytes; installed == needsMigration(golden) {
				t.Fatalf("the snapshot was installed: %t\n%s", installed, s.Node(1).LogTail())
			} else if !installed {
				continue
			}
			// It has no blocks of its feeds, its room for history, and no kept frames, tombstones or cold sessions.
			none := make([]byte, 16)
			if want := framed(slices.Concat(none, answer[8+16:][:16], none, none[:8]), nil); !bytes.Equal(answer, want) {
				s.Fatalf("the answer is %x, want %x", answer, want)
			}
			await.Until(s, "the stored totals, on node 1", func() bool {
				return slices.ContainsFunc(must(s.admin.GetStatus(s.ctx, &api.StatusRequest{})).Nodes[0].Replicas, func(r *api.ReplicaStatus) bool {
					return int(r.Group) == group && r.Totals.GetSessions() == stored.Sessions && r.Totals.ReadingsClean == stored.ReadingsClean
				})
			})
		}
		s.wantNoDamageLogged()
	})
}

// sendSnapshot returns the answer, which is empty if node 1 refuses the offer. Only its boot and term are changed, to suit what node 1 has said.
func (s *site) sendSnapshot(stream []byte, said consensus.Message) []byte {
	payloads := payloadsOf(stream)
	if !bytes.Equal(framed(payloads...), stream) {
		s.Fatal("the stored stream has other checksums")
	}
	offer := must(consensus.ParseMessage(payloads[0][4:]))
	offer.Echo, offer.Term = said.Boot, max(offer.Term, said.Term)
	payloads[0] = offer.AppendTo(slices.Clone(payloads[0][:4]))
	conn := s.dial(s.Node(1).Address, s.nodeCredential(3).ClientTLS(snapshotProtocol))
	go func() { _, _ = conn.Write(framed(payloads...)) }() // the answer tells
	answer := make([]byte, answerBytes)
	n, _ := io.ReadFull(conn, answer) // a short one says enough
	return answer[:n]
}
