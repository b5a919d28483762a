// Package entry is the format of a shard's log.
//
//	| version (1) | the shard's clock, ns (8) | operations, after their size (4) | phrases | headers |
//
// Most of an entry has been in the log shortly before: a further copy's frame and finding, a station,
// a channel. So frames and findings are phrases, which name earlier ones, and reports' headers are
// steps from their stations' last. Neither takes room among the operations. Each of those is a code (1), and then:
//
//	Clean      proof | frame | report
//	Recovered  Came, if any | proof | frame | count of reports | for each, report | heard
//	Inferred   the reading that history expected, after its length (1) | as Recovered
//	Judged     frame as sent | finding | report | heard, if the finding has a frame
//	Hold       reason if it stays unexplained (1) | frame, after its length (1) | report
//	Resolve    held copy's number | frame, or an empty one | finding
//	0          operations in their plain form, after their length (4): see plain.go
//
//	proof      session row | counter | usual header (2)
//	finding    reason, EUI, session and counter | standard frame, if any
//	report     radio, if it has one
//	heard      bytes as in the frame at the start (1) and the end (1) | the rest, after its length (1)
//
// Numbers without a size are varints. The frames that have no length here are phrases, and so are both parts of a finding.
//
// What entries refer to is part of the replicated state. So a Reader must be given each
// entry of a Writer, in order, or else none after the first that it lacks. It refuses one that follows a gap.
package entry

import (
	"encoding/binary"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

var le = binary.LittleEndian

// An entry's version says its level. A fork is an entry of its own, at any level: | version (1) | base (8) |.
const forkVersion, headerBytes = 2, 9

// Header is what an entry says before its operations.
type Header struct {
	Level levels.Level
	Clock time.Duration
	// A fork has only a base, from which both feeds' offsets go on.
	Fork bool
	Base uint64
}

// Fork returns a fork's entry.
func Fork(base uint64) []byte { return le.AppendUint64([]byte{forkVersion}, base) }

// Code says what an operation does.
type Code uint8

// The codes, with the fields of Op that each has.
const (
	Clean     Code = iota + 1 // Proof, Reports: one, which is delivered
	Recovered                 // Came, Proof, Frame, Reports, and Expected if history helped
	Judged                    // Data: a whole verdict, which begins with Reports
	Hold                      // Reason, Reports: one
	Resolve                   // Number, Data: the held copy's finding
	GiveUp                    // Number: the held copies before it are given up
	Command                   // Data: a commandpb.Command
	CleanHeld                 // Proof, Number: a held copy, which is delivered
	inferred                  // which is read as Recovered
	Kept                      // Data: a step, for ReadStep
)

// Op is one operation. Its memory is valid until the next call of Reader.Next.
type Op struct {
	Code            Code
	Reason          api.Reason
	Proof           Proof
	Came            Came
	Number          uint64
	Reports, Data   []byte
	Frame, Expected []byte
}

// Proof is the leader's word that a frame's tag holds. It carries the header
// that the tag covered, in case the meter's usual one changes on the way.
type Proof struct {
	Session table.Row
	FCnt    uint32
	Usual   record.Usual
}

const (
	plainCode = 0

	// The rest of the code's byte describes a finding.
	codeBits        = 0x0f
	findingHasFrame = 0x10
	// It may have a standard frame: whole, or less the payload that the frame has in one of the repeatProfiles.
	repeatShift                        = 5
	noRepeat, wholeRepeat, shortRepeat = 0, 1, 2
	// fullRepeat is a short one for the full profile. It begins with the payload's length (1).
	fullRepeat = 5
)

var repeatProfiles = [...]frame.Profile{frame.Lean, frame.Spread, frame.Strong}

// fullLayouts has the last few that a standard frame was taken from. A fleet's frames have a handful of sizes, and to look one up costs more than to use it.
type fullLayouts [8]*frame.Layout

// of returns nil if there are no such frames.
func (ls *fullLayouts) of(size, readingLen int) *frame.Layout {
	l := &ls[size%len(ls)]
	if *l == nil || (*l).Size() != size || (*l).ReadingLen() != readingLen {
		*l = frame.FullLayout(size, readingLen, 0)
	}
	return *l
}
