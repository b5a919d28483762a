package commandpb

import (
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
)

// SentAt dates a command that erases meters, or may pass their keys on. It takes the earliest time of day of
// any node, since a clock that is ahead must not make an erasure cover later reports.
func (c *Command) SentAt(earliest time.Time) *Command {
	switch c.Op.(type) {
	case *Command_Erase:
		return &Command{Op: c.Op, Ticket: c.Ticket, UnixMs: earliest.UnixMilli()}
	case *Command_Put, *Command_End, *Command_Wake, *Command_DestroyKeys:
		return &Command{Op: c.Op, Ticket: c.Ticket, UnixMs: c.UnixMs, SentUnixMs: earliest.UnixMilli()}
	}
	return c
}

// Sorted reports whether a command is for the shard that has some addresses or EUIs. A sealed shard serves only the others.
func (c *Command) Sorted() bool {
	switch c.Op.(type) {
	case *Command_Enrol, *Command_Strike, *Command_List, *Command_CheckAlone, *Command_Unlist, *Command_Forget, *Command_Regain, *Command_Census, *Command_SurveyLengths,
		*Command_Put, *Command_Supersede, *Command_Suspend, *Command_End, *Command_Describe,
		*Command_Configure, *Command_SupersedeSuspended, *Command_Wake, *Command_Relist,
		*Command_Reprieve, *Command_DescribeFormer, *Command_NoteOffers, *Command_DestroyKeys, *Command_InheritTrouble, *Command_TroublePassed,
		*Command_ReadIds, *Command_WriteIds, *Command_NoteReimports, *Command_Hear, *Command_HearingsPassed:
		return true
	}
	return false
}

// AsksAboutCold reports whether what a command does may depend on the archive of cold sessions.
func (c *Command) AsksAboutCold() bool {
	switch op := c.Op.(type) {
	case *Command_Put, *Command_Wake, *Command_Thaw, *Command_Reprieve, *Command_DescribeFormer, *Command_DestroyKeys, *Command_ReadIds:
		return true
	case *Command_Erase:
		return !op.Erase.GetOnlyCheck()
	case *Command_List:
		return op.List.GetWithRemovals()
	}
	return false
}

// IsSplit reports whether an encoded command is a Split, without reading the rest.
func IsSplit(encoded []byte) bool {
	number, _, _ := protowire.ConsumeTag(encoded)
	return number == splitField()
}

var splitField = sync.OnceValue(func() protowire.Number {
	return new(Command).ProtoReflect().Descriptor().Fields().ByName("split").Number()
})

// Moved is the error of a command that was sorted before a split. It asks for a repeat in the way that callers know.
func Moved(command *Command) error {
	code := codes.Unavailable
	if command.Ticket != nil {
		code = codes.Aborted
	}
	return status.Error(code, "a shard has just been split: try again")
}
