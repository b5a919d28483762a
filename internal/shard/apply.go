package shard

import (
	"fmt"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/effects"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
)

// Apply runs one committed entry. It tells the leader that wrote it what it does. An error
// means an entry that this release cannot read, after which the replica must not go on.
func (s *State) Apply(data []byte, leader effects.Listener) error {
	s.delivery.events = leader
	defer func() { s.delivery.events = effects.NoLeader }()
	return s.Follow(data)
}

// An entry of sweepFrom bytes has some dozens of readings.
const sweepFrom = 4 << 10

// Follow is Apply for a replica that does not lead.
func (s *State) Follow(data []byte) error {
	header, err := s.log.Open(data)
	if err != nil {
		return fmt.Errorf("log entry: %w", err)
	}
	if header.Fork {
		s.lifecycle.forkAfterLoss(header.Base)
		return nil
	}
	s.raiseTo(header.Level)
	s.begun = true
	before := s.clock
	s.clock = max(s.clock, header.Clock)
	holdThroughLeap(&s.parts, before)
	chill{&s.lifecycle}.freezeExpired(before)
	sessions.RecoveryOf(s.sessions).Reimports().Expire(s.clock)
	if s.repeats.Sweep(s.clock, s.closeWitnessed) {
		sessions.RecoveryOf(s.sessions).DropBackedUpKeys()
	}
	s.accounts.CountRescues(s.clock)
	s.accounts.Retries.Settle(s.clock)
	s.kept.Expire(s.clock)
	if len(data) >= sweepFrom {
		s.counters.Sweep(&s.delivery.ahead)
	}
	for {
		ops, err := s.log.Next()
		s.delivery.prefetch(ops)
		for i := 0; i < len(ops) && err == nil; i++ {
			err = s.delivery.apply(&ops[i], &s.lifecycle)
		}
		if s.accounts.Overview.Settle(); err != nil {
			return fmt.Errorf("log entry: %w", err)
		}
		if len(ops) == 0 {
			s.resolveErasures()
			s.delivery.stream, s.traced = frame.KeyStream{}, effects.Traced{Before: s.traced.Before}
			s.observer.Applied()
			return nil
		}
	}
}

// apply runs one operation, and passes a command on to commands.
func (d *delivery) apply(op *entry.Op, commands *lifecycle) error {
	if d.sealed() && op.Code != entry.Command {
		d.skip(op)
		return nil
	}
	switch op.Code {
	case entry.Clean:
		return d.clean(op.Proof, op.Reports, nil)
	case entry.CleanHeld:
		if h := d.held.Get(op.Number); h != nil {
			return d.clean(op.Proof, h.Report, h)
		}
	case entry.Recovered:
		return d.recovered(op)
	case entry.Judged:
		d.appendVerdict(op.Data, len(op.Reports), nil)
	case entry.Hold:
		if op.Reason == api.Reason_REASON_UNSPECIFIED {
			return codec.ErrMalformed
		}
		d.events.Held(d.held.Add(op.Reports, op.Reason, d.clock))
	case entry.Resolve:
		if h := d.held.Get(op.Number); h != nil {
			d.record = append(append(d.record[:0], h.Report...), op.Data...)
			d.appendVerdict(d.record, len(h.Report), h)
		}
	case entry.GiveUp:
		for h := d.held.Oldest(); h != nil && h.Number < op.Number; h = d.held.Oldest() {
			if h.Report.Late() {
				d.passes.NoteLate(d.totals.Verdicts())
			}
			d.judge(h.Report, &record.Finding{Reason: h.Reason}, h)
		}
	case entry.Kept:
		return d.step(op.Data)
	default:
		var command commandpb.Command
		if command.Borrow(op.Data) != nil {
			return codec.ErrMalformed
		}
		d.run(&command, commands)
		command.Return()
	}
	return nil
}
