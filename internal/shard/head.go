package shard

import (
	"slices"
	"time"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/sessions"
)

// sections end a head, and take all that is new. A tag is never used for anything else.
func (p *parts) sections() codec.Sections {
	return codec.Sections{
		{Tag: 1, Append: p.appendSplit, Read: p.readSplit},
		{Tag: 20, Append: p.passes.AppendHead, Read: p.passes.ReadHead},
		{Tag: 21, Append: p.erased.Epochs().AppendHead, Read: p.erased.Epochs().ReadHead},
		erased.LimitsSection(22, p.erased),
		{Tag: 30, Append: p.cold.AppendHead, Read: p.cold.ReadHead},
		{Tag: 31, Append: p.sessions.Lapses().AppendHead, Read: sessions.ChillOf(p.sessions).ReadHead},
		{Tag: 32, Append: p.sessions.FormerKeys().AppendHead, Read: p.sessions.FormerKeys().ReadHead},
		{Tag: 38, Append: kept.RangesOf(p.kept).AppendHead, Read: kept.RangesOf(p.kept).ReadHead},
		{Tag: 39, Append: p.kept.ShutOut().AppendHead, Read: p.kept.ShutOut().ReadHead},
		{Tag: 40, Append: p.counters.AppendPace, Read: p.counters.ReadPace},
		{Tag: 41, Append: p.accounts.Bequests.AppendHead, Read: p.accounts.Bequests.ReadHead},
		{Tag: 42, Append: p.accounts.Retries.AppendHead, Read: p.accounts.Retries.ReadHead},
		{Tag: 43, Append: p.accounts.Schedule.Present.AppendHead, Read: p.accounts.Schedule.Present.ReadHead},
		{Tag: 90, Append: p.consumers.Removed.AppendHead, Read: p.consumers.Removed.ReadHead},
		{Tag: 91, Append: p.repeats.AppendHead, Read: p.repeats.ReadHead},
		{Tag: 92, Append: p.consumers.Withheld.AppendHead, Read: p.consumers.Withheld.ReadHead},
		{Tag: 93, Append: p.repeats.AppendAppKeys, Read: p.repeats.ReadAppKeys},
		{Tag: 94, Append: sessions.RecoveryOf(p.sessions).Reimports().AppendHead, Read: sessions.RecoveryOf(p.sessions).Reimports().ReadHead},
		{Tag: 95, Append: p.firstHold.appendHead, Read: p.firstHold.readHead},
		{Tag: 96, Append: p.consumers.Exact.AppendHead, Read: p.consumers.Exact.ReadHead},
	}
}

// headParts are all of a head before its sections, in their order.
func (p *parts) headParts() []headPart {
	// The counts of live sessions and held copies follow from the rest.
	counts := words(slices.Concat(p.consumers.Fields(), []*uint64{new(p.sessions.Live()), new(uint64(p.held.Count()))}, p.totals.Fields())...)
	return []headPart{
		{func(head []byte) []byte { return codec.AppendWords(head, uint64(p.clock)) }, func(c *codec.Cursor) { p.clock = time.Duration(c.U64()) }},
		counts,
		{p.sessions.AppendExpiries, p.sessions.ReadExpiries},
		{p.consumers.AppendHead, p.consumers.ReadHead},
		{p.held.AppendHead, p.held.ReadHead},
		{p.appendForks, func(c *codec.Cursor) { c.Counted(func() { p.addFork(c.U64(), c.U64(), c.U64()) }) }},
		{p.sessions.AppendKinds, p.sessions.ReadKinds},
		{p.kept.AppendHead, p.kept.ReadHead},
		{p.counters.AppendOpenToKept, p.counters.ReadOpenToKept},
		{p.kept.AppendUnconfirmed, p.kept.ReadUnconfirmed},
		{p.counters.AppendHead, p.counters.ReadHead},
		{p.accounts.AppendHead, p.accounts.ReadHead},
		{p.traces.AppendHead, p.traces.ReadHead},
		{p.log.AppendHead, p.log.ReadHead},
		{p.sessions.AppendIntervals, p.sessions.ReadIntervals},
		{p.accounts.Schedule.AppendHead, p.accounts.Schedule.ReadHead},
		words(slices.Concat([]*uint64{&p.tombstones.Batches, &p.totals.AppKeyChanges}, p.kept.Fields(), p.counters.Fields())...),
		{p.appendRange, p.readRange},
		// The list is replaced as it is read, so its methods cannot be bound before.
		{func(head []byte) []byte { return p.erased.AppendHead(head) }, func(c *codec.Cursor) { p.erased = erased.ReadHead(c) }},
		{p.sessions.Doubts().AppendHead, p.sessions.Doubts().ReadHead},
		{p.consumers.AppendMarks, p.consumers.ReadMarks},
		{p.kept.Rebuilt().AppendHead, p.kept.Rebuilt().ReadHead},
		{p.accounts.AppendTimes, p.accounts.ReadTimes},
		{func(head []byte) []byte { return p.erased.AppendTimes(head) }, func(c *codec.Cursor) { p.erased.ReadTimes(c) }},
		words(&p.regainedFor),
	}
}

type headPart struct {
	append func([]byte) []byte
	read   func(*codec.Cursor)
}

func words(fields ...*uint64) headPart {
	return headPart{func(head []byte) []byte { return codec.AppendFields(head, fields...) }, func(c *codec.Cursor) { c.Words(fields...) }}
}

func (p *parts) appendForks(head []byte) []byte {
	head = codec.AppendWords(head, uint64(len(p.readingForks)))
	for i, fork := range p.readingForks {
		head = codec.AppendWords(head, fork.Base, fork.At, p.verdictForks[i].At)
	}
	return head
}

// appendHead appends all but the tables.
func (p *parts) appendHead(head []byte) []byte {
	for _, part := range p.headParts() {
		head = part.append(head)
	}
	return p.sections().Append(head)
}

func (p *parts) readHead(c *codec.Cursor) error {
	for _, part := range p.headParts() {
		part.read(c)
	}
	p.sections().Read(c)
	return c.Err()
}
