package searcher

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/history"
	"fernmoor.example/reweave/internal/core/search"
	"fernmoor.example/reweave/internal/core/shard/arrivals"
	"fernmoor.example/reweave/internal/core/shard/codec"
	"fernmoor.example/reweave/internal/core/shard/record"
	"fernmoor.example/reweave/internal/server/mesh"
)

// A copy with a damaged address may be from a meter of any shard, and a node of a large cluster holds
// few of them. So once a pulse it sends every peer one list of the copies whose senders it does not know.
// A peer looks only for the shards that it leads. A copy is then referred once and not three times, the
// referral crosses no network, and the reading comes as soon as it would on three nodes.
//
// A mesh.Wanted is any number of these, little-endian:
//
//	| shard that holds the copy (4) | its number there (8) | size of the rest (2) | report | epoch (4) | seconds waited (4) |
const wantedHeader, wantedAge = 14, 8

// mostWanted bytes make a list that goes without waiting for the pulse.
const mostWanted = 64 << 10

// wanted is the list for the next pulse.
type wanted struct {
	mu   sync.Mutex
	list []byte
	// partial says that the node holds only some of the shards, as of the last pulse.
	partial atomic.Bool
}

func appendWanted(list []byte, stray *control.Stray) []byte {
	le := binary.LittleEndian
	list = le.AppendUint64(le.AppendUint32(list, stray.Shard), stray.Held)
	list = append(le.AppendUint16(list, uint16(len(stray.Report)+wantedAge)), stray.Report...)
	return le.AppendUint32(le.AppendUint32(list, stray.Epoch), stray.WaitedS)
}

// wantedCopy is one of a list, and shares its memory.
type wantedCopy struct {
	shard  uint32
	held   uint64
	report record.Report
	age    record.Age
}

// parseWanted returns a list's copies, up to any that is malformed.
func parseWanted(list []byte) (copies []wantedCopy) {
	for le := binary.LittleEndian; len(list) >= wantedHeader; {
		end := wantedHeader + int(le.Uint16(list[12:]))
		if end > len(list) {
			break
		}
		c := codec.Cursor{Data: list[wantedHeader:end]}
		if r := record.NextReport(&c); !c.Short {
			copies = append(copies, wantedCopy{le.Uint32(list), le.Uint64(list[4:]), r, record.Age{Epoch: record.Epoch(c.U32()), WaitedS: c.U32()}})
		}
		list = list[end:]
	}
	return copies
}

func (s *Searcher) advertise(stray *control.Stray) {
	s.wanted.mu.Lock()
	s.wanted.list = appendWanted(s.wanted.list, stray)
	full := len(s.wanted.list) >= mostWanted
	s.wanted.mu.Unlock()
	if full {
		s.SendWanted()
	}
}

// SendWanted passes on the copies that have been advertised. It is due once a pulse.
func (s *Searcher) SendWanted() {
	s.wanted.partial.Store(s.node.Historian.Replicas() < len(s.cfg.Shards().Live()))
	s.wanted.mu.Lock()
	defer s.wanted.mu.Unlock()
	if len(s.wanted.list) > 0 {
		s.askPeers(mesh.Wanted, s.wanted.list)
		s.wanted.list = s.wanted.list[:0]
	}
}

// HearWanted refers each copy of a peer's list to any shard, led here, that has delivered its frame or expects it.
func (s *Searcher) HearWanted(list []byte) {
	for copies := range slices.Chunk(parseWanted(list), lookUpAtOnce) {
		s.lookUp(copies)
	}
}

// lookUpAtOnce copies have their cache misses overlap.
const lookUpAtOnce = 16

func (s *Searcher) lookUp(copies []wantedCopy) {
	index, lengths := s.node.Historian.Index, s.node.Intake.Lengths()
	hashes, queries := make([]uint64, 0, 2*lookUpAtOnce), make([]history.Query, 0, 16*lookUpAtOnce)
	var ends [lookUpAtOnce + 1]int // of each copy's queries
	for i, c := range copies {
		hashes = arrivals.AppendHashes(hashes, c.report.Frame())
		if s.node.Historian.Predicts() {
			queries = search.Queries(queries, index, lengths, c.report)
		}
		ends[i+1] = len(queries)
	}
	s.cfg.Arrivals.Warm(hashes)
	index.Warm(queries)
	for i, c := range copies {
		layout := c.report.Layout(s.cfg.Format)
		if layout == nil {
			continue
		}
		senders := index.Senders(make([]frame.NwkAddr, 0, 4), queries[ends[i]:ends[i+1]])
		if addr, delivered := s.cfg.Arrivals.Sender(layout, c.report.Frame()); delivered && !slices.Contains(senders, addr) {
			senders = append(senders, addr)
		}
		for _, addr := range senders {
			if s.node.Router.Leads(s.cfg.Shards().OfAddr(addr)) {
				s.refer(&control.Stray{Shard: c.shard, Held: c.held, Report: c.report, Sender: uint32(addr), WaitedS: c.age.WaitedS, Epoch: uint32(c.age.Epoch)})
			}
		}
	}
}
