package entry

import (
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// StepCode says what a Kept operation does.
type StepCode uint8

// Each step is its code (1) and the fields of Step that are named here. The
// Report of a frame that was rebuilt is followed by Data, the damaged reports that it came from. The code of a
// KeepFrame, a DeliverAgain or a KeepAgain may be followed by a Came.
const (
	// KeepFrame adds one: Follows, with Lookalike in the top bit (1) | Changes (4) | Report.
	KeepFrame StepCode = iota + 1
	// DropFrame says that one found no room.
	DropFrame
	// MoveFrame takes one to the feed's end: Number, its offset (8) | Report.
	MoveFrame
	// DeliverFrame offers one: Number, its offset (8) | Proof (10) | Report.
	DeliverFrame
	// MarkDue adds an address: Number, a kept.Due (8).
	MarkDue
	// Tried removes due addresses: Number, the position before which they are done (8).
	Tried
	// SetPlainRisk stores the budget's buckets for plain frames: Data.
	SetPlainRisk
	// PlainDelivered says that kept plain frames were: Number, their address (4).
	PlainDelivered
	// AddPlainRisk stores what has been charged since SetPlainRisk: Data.
	AddPlainRisk
	// NoteUnconfirmed says that a plain frame waits for a second: the Proof's row (4) and counter (4).
	NoteUnconfirmed
	_ // never used again
	// Surveyed lists the frames that waited at some addresses: Number, the
	// feed's end at that time (8) | Data, for each | address (4) | count (8) | offsets (8 each) |.
	Surveyed
	// Sorted says which child of a split gets each of some frames: Number, the first one's offset (8) | Data, from kept.AppendSides.
	Sorted
	// RenewFrame is MoveFrame, and begins the frame's wait afresh.
	RenewFrame
	// NoteShutOut adds to kept.ShutOut: Number, the address (4).
	NoteShutOut
	// NoteReadmitted says there that some station is no longer shut out.
	NoteReadmitted
	// NoteShut says that the shard still takes no reports.
	NoteShut
	// RenewOwnFrame is RenewFrame for one that bears some session's MIC. It is written as DeliverFrame is.
	RenewOwnFrame
)

// The steps of second passes.
const (
	// NoteDropped says that an intact frame found no room: Number, its address (8).
	NoteDropped StepCode = iota + 32
	// BoundPasses lets the passes for new keys note where those came.
	BoundPasses
	// BeginPasses begins those that have room.
	BeginPasses
	// AdvancePass moves one on: Number, its ID (8) | Data, a passes.Cursor.
	AdvancePass
	// FinishPass removes one: Number, its ID (8).
	FinishPass
	// DeliverAgain offers an intact frame that has had its verdict: Proof (10) | Report.
	DeliverAgain
	// KeepAgain keeps a frame whose reports have: Number (8) | Report. In a step that has no Came, Number is its Earliest, or CameLongAgo.
	KeepAgain
	// NoteSweep says that keys have come to some shard: Data, their addresses, from passes.AppendAddrs.
	NoteSweep
	// BeginSweep begins the pass for those.
	BeginSweep
	// NoteSpoilt says that the end of an outage spoils the searches of live copies, so that the next pass for late ones is for those too.
	NoteSpoilt
)

// OfSecondPass reports whether it is one of those.
func (c StepCode) OfSecondPass() bool { return c >= NoteDropped && c <= NoteSpoilt }

// Follows is what is due once a frame has been kept.
type Follows uint8

// Nothing is, or a search that the leader has in hand, or a retry.
const (
	FollowsNothing Follows = iota
	FollowsSearch
	FollowsRetry
)

const isLookalike = 0x80

// Step is one step of the kept frames.
type Step struct {
	Code    StepCode
	Follows Follows
	// Lookalike says that the frame takes the room which is kept for those, from the seventh level on.
	Lookalike bool
	Changes   uint32 // at the frame's address, as the leader saw them
	Number    uint64
	Proof     Proof
	Came      Came
	Report    record.Report
	Data      []byte
}

func (s *Step) append(dst []byte) []byte {
	dst = s.Came.append(append(dst, byte(s.Code)))
	switch s.Code {
	case KeepFrame:
		flags := byte(s.Follows)
		if s.Lookalike {
			flags |= isLookalike
		}
		dst = le.AppendUint32(append(dst, flags), s.Changes)
	case MoveFrame, RenewFrame, MarkDue, Tried, Surveyed, Sorted, NoteDropped, AdvancePass, FinishPass, KeepAgain:
		dst = le.AppendUint64(dst, s.Number)
	case DeliverFrame, RenewOwnFrame:
		dst = s.Proof.appendPlain(le.AppendUint64(dst, s.Number))
	case DeliverAgain:
		dst = s.Proof.appendPlain(dst)
	case PlainDelivered, NoteShutOut:
		dst = le.AppendUint32(dst, uint32(s.Number))
	case NoteUnconfirmed:
		dst = le.AppendUint32(le.AppendUint32(dst, uint32(s.Proof.Session)), s.Proof.FCnt)
	default:
	}
	return append(append(dst, s.Report...), s.Data...)
}

// ReadStep reads the data of a Kept operation, and shares it.
func ReadStep(data []byte) (Step, error) {
	c := &codec.Cursor{Data: data}
	code := c.U8()
	s := Step{Code: StepCode(code &^ hasCame), Came: readCame(c, code)}
	switch s.Code {
	case KeepFrame:
		flags := c.U8()
		s.Follows, s.Lookalike, s.Changes, s.Report = Follows(flags&^isLookalike), flags&isLookalike != 0, c.U32(), record.NextReport(c)
	case DeliverAgain:
		s.Proof, s.Report = readPlainProof(c), record.NextReport(c)
	case MoveFrame, RenewFrame, KeepAgain:
		s.Number, s.Report = c.U64(), record.NextReport(c)
	case DeliverFrame, RenewOwnFrame:
		s.Number, s.Proof, s.Report = c.U64(), readPlainProof(c), record.NextReport(c)
	case MarkDue, Tried, Surveyed, Sorted, NoteDropped, AdvancePass, FinishPass:
		s.Number = c.U64()
	case PlainDelivered, NoteShutOut:
		s.Number = uint64(c.U32())
	case NoteUnconfirmed:
		s.Proof = Proof{Session: table.Row(c.U32()), FCnt: c.U32()}
	case DropFrame, NoteReadmitted, NoteShut, SetPlainRisk, AddPlainRisk, BoundPasses, BeginPasses, NoteSweep, BeginSweep, NoteSpoilt:
	default:
		c.Fail()
	}
	s.Data = c.Data
	return s, c.Err()
}

// AppendSurvey adds an address to the data of a Surveyed step.
func AppendSurvey(data []byte, addr frame.DevAddr, offsets ...uint64) []byte {
	return codec.AppendWords(codec.AppendWords(le.AppendUint32(data, uint32(addr)), uint64(len(offsets))), offsets...)
}

// EachSurvey visits each address of a Surveyed step, with offsets that are valid during the call.
func EachSurvey(data []byte, visit func(addr frame.DevAddr, offsets []uint64)) error {
	c := codec.Cursor{Data: data}
	var offsets []uint64
	for len(c.Data) > 0 {
		addr := frame.DevAddr(c.U32())
		offsets = offsets[:0]
		if c.Counted(func() { offsets = append(offsets, c.U64()) }); !c.Short {
			visit(addr, offsets)
		}
	}
	return c.Err()
}
