package leader

import (
	"cmp"
	"slices"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/sessions"
)

// Inquiry is what a command must know of a shard's archives.
type Inquiry struct {
	command    []byte
	tombstones *sessions.Inquiry
	cold       *cold.Search
}

// Inquire returns nil if an encoded command is ready for Execute.
func (l *Leader) Inquire(encoded []byte) *Inquiry {
	var command commandpb.Command
	defer command.Return()
	spills, coldBatches := l.shard.Archived(), l.shard.Cold.Batches()
	if spills+coldBatches == 0 || command.Borrow(encoded) != nil || command.Exhumed != nil {
		return nil
	}
	if (spills == 0 || !sessions.AsksAboutTombstones(&command)) && (coldBatches == 0 || !l.shard.Cold.Concerns(&command, l.shard.Level())) {
		return nil
	}
	q := &Inquiry{command: encoded, tombstones: l.shard.Sessions.Inquire(&command, spills)}
	sought := cold.Sought{SessionsOf: slices.Concat(command.GetDestroyKeys().GetDevEuis(), command.GetErase().GetDevEuis()), IDs: command.GetReadIds()}
	if list := command.GetList(); list.GetWithRemovals() {
		sought.RemovalsOf = list.DevEuis
	}
	if erase := command.GetErase(); erase.GetAtUnixMs() != 0 {
		sought.ErasuresOf = slices.Clone(erase.DevEuis)
	}
	for _, m := range q.tombstones.Starting {
		sought.Addrs, sought.ErasuresOf = append(sought.Addrs, frame.DevAddr(m.DevAddr)), append(sought.ErasuresOf, m.DevEui)
	}
	for _, ref := range cmp.Or(command.GetWake(), command.GetReprieve(), command.GetDescribeFormer()).GetRefs() {
		sought.Addrs = append(sought.Addrs, frame.DevAddr(ref.DevAddr))
	}
	q.cold = l.shard.Cold.Search(l.shard.Range(), sought)
	return q
}

// Answer returns the command, ready for Execute. It may run on any goroutine.
func (q *Inquiry) Answer(tombstones sessions.Finder) ([]byte, error) {
	found, err := q.tombstones.Answer(tombstones)
	if err == nil {
		err = q.cold.Run()
	}
	if err != nil {
		return nil, err
	}
	found.ColdBatches = q.cold.Batches()
	// Encoded messages, one after the other, are read as one, which has the last of their operations.
	return slices.Concat(q.cold.Recalls(func(uint32) bool { return true }), q.command, commandpb.Encode(&commandpb.Command{Exhumed: found})), nil
}
