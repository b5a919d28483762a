package consensus

import (
	"math"

	pb "go.etcd.io/raft/v3/raftpb"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

// Kind says what a Message is. The numbers are part of the wire format.
type Kind uint8

// All but Hello, Offer and those from Skip on are Raft's own messages.
const (
	// Hello tells of a replica that has no leader, or answers one.
	Hello Kind = iota
	// Offer opens a snapshot stream.
	Offer
	Append
	AppendReply
	Heartbeat
	HeartbeatReply
	PreVote
	PreVoteReply
	Vote
	VoteReply
	TimeoutNow
	// Skip has a follower leave a gap in its log, up to the Point in its only entry.
	Skip
	// Fetch asks for the entries after the index in its Hint. It goes only to a replica that has sent flagLends.
	Fetch
	// FetchReply is like an Append, and repeats the Hint. Its entries begin later if the sender's log does.
	FetchReply
	kinds
)

var raftTypes = [kinds]pb.MessageType{
	Offer: pb.MsgSnap, Append: pb.MsgApp, AppendReply: pb.MsgAppResp,
	Heartbeat: pb.MsgHeartbeat, HeartbeatReply: pb.MsgHeartbeatResp,
	PreVote: pb.MsgPreVote, PreVoteReply: pb.MsgPreVoteResp,
	Vote: pb.MsgVote, VoteReply: pb.MsgVoteResp, TimeoutNow: pb.MsgTimeoutNow,
}

// testifies says whether messages of this kind speak of pledges.
func (k Kind) testifies() bool { return k == Hello || PreVote <= k && k <= VoteReply }

// Flags qualify a Message or describe its sender.
type Flags uint8

const (
	flagReject   Flags = 1 << iota // a reply that refuses
	flagShedding                   // the sender would rather not lead
	flagStalled                    // the sender's disk is not taking writes
	flagAnswer                     // a Hello that needs none in return
	flagLed                        // a Hello from a replica that has a leader
	flagOutsider                   // a Hello from a leader whose group lacks the receiver
	flagForce                      // a Hello that passes on the operator's Force, or a request for the vote of every survivor
	flagLagging                    // a write has been waiting for the sender's disk; to a leader, also that one would

	flagBlank   = flagOutsider // a reply from a replica that remembers nothing of the group
	flagBridge  = flagForce    // a HeartbeatReply from a replica that is in touch with the other voters too
	flagFull    = flagLed      // a HeartbeatReply from a replica whose disk is full
	flagGap     = flagAnswer   // a reply to a leader, from a replica whose log has a gap
	flagLends   = flagReject   // a Hello from a replica with entries that the receiver may be the only one able to apply
	flagDamaged = flagLed      // a Skip from a leader whose snapshots would have holes
	flagSpared  = flagAnswer   // a Heartbeat to a replica, while the group can do without it

	// These four bits of a Fetch count its earlier tries, and its reply repeats them.
	flagsTry = flagAnswer | flagLed | flagOutsider | flagForce
	flagTry  = flagAnswer
)

// Message passes between two replicas of a group. On the wire it is the format
// version and then the fields in this order, as varints. A testimony travels as the
// data of the only entry.
type Message struct {
	Kind  Kind
	Flags Flags
	Trust quorum.Trust
	// Boot is the sender's nonce, drawn at each start.
	Boot uint64
	// Echo is a boot of the receiver. A leader gives the one that it knew before
	// its campaign, a voter the one that asked for its vote, and others the last that they know.
	Echo uint64
	Term uint64
	// Log is Raft's LogTerm and Index; in a Hello, the last entry that the sender could go on from alone.
	// Its Index is the last backed entry in a Heartbeat, and a whole sender's commit index in the reply.
	// In those two, its Term is the third voter, as an Absentee.
	Log EntryID
	// Commit is Raft's; in a Hello and in elections, 1 if the sender is intact.
	Commit uint64
	// Hint is Raft's RejectHint; in a Hello or a Heartbeat, the sender's own commit index; in a HeartbeatReply,
	// the end of a gap that no snapshot is filling yet.
	Hint uint64
	// Config is, in a Hello or a Heartbeat, the last membership change that the sender applied.
	// In a Fetch or a reply to a leader, its Term may be the sender's termInDoubt. In an Offer, a Skip or a FetchReply, it is the end of that term.
	Config  EntryID
	Entries []*pb.Entry
	// testimony is in a Hello and in elections, unless the sender's release has none.
	testimony *testimony
}

// testimony is what a replica says of pledges. Its encoded form is the format version and the fields.
type testimony struct {
	quorum.Roster
	// byPledge says that only its pledge shows the sender to be intact.
	byPledge bool
}

// AppendTo appends the wire form of m to b.
func (m *Message) AppendTo(b []byte) []byte {
	b = appendNumbers(b, formatVersion, uint64(m.Kind), uint64(m.Flags), uint64(m.Trust), m.Boot, m.Echo,
		m.Term, m.Log.Term, m.Log.Index, m.Commit, m.Hint, m.Config.Term, m.Config.Index)
	if t := m.testimony; t != nil {
		data := appendNumbers(appendRoster([]byte{formatVersion}, &t.Roster), bit(t.byPledge))
		return appendEntries(b, []*pb.Entry{{Data: data}})
	}
	return appendEntries(b, m.Entries)
}

// ParseMessage reads a message whose entries then alias b.
func ParseMessage(b []byte) (Message, error) {
	d := newDecoder(b)
	m := Message{
		Kind: Kind(d.atMost(uint64(kinds - 1))), Flags: Flags(d.atMost(math.MaxUint8)),
		Trust: quorum.Trust(d.atMost(uint64(quorum.Trusted))), Boot: d.number(), Echo: d.number(),
		Term: d.number(), Log: d.id(), Commit: d.number(), Hint: d.number(), Config: d.id(),
	}
	m.Entries = d.entries(m.Log.Index)
	if m.Kind.testifies() && len(m.Entries) == 1 {
		inner := newDecoder(m.Entries[0].Data)
		if t := (testimony{inner.roster(), inner.atMost(1) == 1}); inner.finish() == nil { // or else the sender is no witness
			m.Entries, m.testimony = nil, &t
		}
	}
	return m, d.finish()
}

func (m *Message) has(f Flags) bool { return m.Flags&f != 0 }

func fromRaft(r *pb.Message) Message {
	m := Message{
		Term: r.GetTerm(), Log: EntryID{r.GetLogTerm(), r.GetIndex()},
		Commit: r.GetCommit(), Hint: r.GetRejectHint(), Entries: r.Entries,
	}
	for m.Kind = Offer; raftTypes[m.Kind] != r.GetType(); {
		m.Kind++
	}
	if r.GetReject() {
		m.Flags = flagReject
	}
	return m
}

// toRaft makes Raft's form of m and the numbers it points to in one allocation.
func (m *Message) toRaft(from, to NodeID) *pb.Message {
	r := &struct {
		pb.Message
		from, to, term, commit, hint uint64
		log                          EntryID
		kind                         pb.MessageType
		reject                       bool
	}{
		from: uint64(from), to: uint64(to), term: m.Term, commit: m.Commit, hint: m.Hint,
		log: m.Log, kind: raftTypes[m.Kind], reject: m.has(flagReject),
	}
	r.Type, r.From, r.To, r.Term, r.Commit = &r.kind, &r.from, &r.to, &r.term, &r.commit
	r.LogTerm, r.Index, r.Reject, r.RejectHint, r.Entries = &r.log.Term, &r.log.Index, &r.reject, &r.hint, m.Entries
	return &r.Message
}
