package shard

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/entry"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/stats"
	"fernmoor.example/reweave/internal/shard/table"
)

// prefetch brings into the cache what a batch of operations will need. An entry finds nearly nothing there, and a miss that
// comes alone costs as much as ten that overlap. So whatever each reading visits belongs here: see journal/a-cold-apply.md.
func (d *delivery) prefetch(ops []entry.Op) {
	p := &d.ahead
	for i := range ops {
		switch op := &ops[i]; op.Code {
		case entry.Clean, entry.Recovered:
			if r := op.Proof.Session; int64(r) < int64(d.sessions.Rows()) && len(op.Reports) >= record.HeaderBytes {
				sessionRows{d.parts}.prefetch(p, r)
				d.coming.Reading(d.accounts, p, r, op.Proof.FCnt, op.Reports, op.Code == entry.Recovered, op.Proof.Usual.Header().Confirmed)
			}
		case entry.Judged:
			d.prefetchCopy(op.Data[len(op.Reports):])
		case entry.Resolve:
			if h := d.held.Get(op.Number); h != nil {
				table.AddWhole(p, h)
			}
			d.prefetchCopy(op.Data)
		default:
		}
	}
	d.coming.First(d.accounts, p)
	p.Read()

	for i := range ops {
		switch op := &ops[i]; op.Code {
		case entry.Resolve:
			if h := d.held.Get(op.Number); h != nil {
				p.AddBytes(h.Report)
			}
		case entry.Judged:
			d.prefetchUnnoted(op.Reports, op.Data[len(op.Reports):])
		default:
		}
	}
	d.coming.Second(d.accounts, p)
	p.Read()

	for _, addr := range d.unnoted {
		p.AddRowsOf(d.sessions.Table(), addr)
	}
	d.unnoted = d.unnoted[:0]
	d.coming.Third(d.accounts, p)
	p.Read()
}

// prefetchUnnoted is for a copy whose session heardClean may have to find by its address.
func (d *delivery) prefetchUnnoted(r record.Report, finding []byte) {
	if reason, session, fcnt, rebuilt := record.Peek(finding); rebuilt || reason != api.Reason_REASON_UNSPECIFIED || !stats.NeedsSession(d.accounts, session, fcnt, r) {
		return
	}
	if layout := r.Layout(d.format); layout != nil {
		addr := uint64(layout.Addr(r.Frame()))
		d.ahead.AddKey(d.sessions.Table(), addr)
		d.unnoted = append(d.unnoted, addr)
	}
}

func (d *delivery) prefetchCopy(finding []byte) {
	if reason, session, fcnt, rebuilt := record.Peek(finding); reason == api.Reason_REASON_UNSPECIFIED {
		d.coming.Copy(d.accounts, &d.ahead, session, fcnt, !rebuilt)
	}
}
