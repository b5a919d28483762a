package stats

import (
	"errors"
	"fmt"
	"math"

	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/table"
)

// Tables returns those that an image holds.
func (as *Accounts) Tables() []*table.Table {
	return []*table.Table{
		as.types.Table, as.stations.Table, as.rescues.Table, as.losses.Table, as.unheard.Table,
		as.Ledgers.Table, as.Schedule.belated.types.Table, as.Schedule.belated.stations.Table,
		as.Retries.types.Table, as.Retries.stations.Table, as.Retries.watches.Table,
	}
}

func (as *Accounts) fields() []*uint64 {
	return []*uint64{
		&as.rescued.counted, &as.rescued.back, &as.lost.counted, &as.lost.back, &as.retryAirtime,
		&as.counted, &as.rescues.added, &as.losses.added, &as.unheard.added,
	}
}

// AppendHead appends the words of Accounts.fields, each table's merged day and hand (8 each), and a counted list of the types.
func (as *Accounts) AppendHead(head []byte) []byte {
	head = codec.AppendFields(head, as.fields()...)
	for _, b := range []*dailyTotals{&as.types, &as.stations} {
		head = codec.AppendWords(head, uint64(b.merged), uint64(b.hand))
	}
	head = codec.AppendWords(head, uint64(len(as.typeNames)))
	for _, name := range as.typeNames {
		head = codec.AppendSmall(head, []byte(name))
	}
	return head
}

// ReadHead reads what AppendHead wrote.
func (as *Accounts) ReadHead(c *codec.Cursor) {
	c.Words(as.fields()...)
	for _, b := range []*dailyTotals{&as.types, &as.stations} {
		b.merged, b.hand = day(min(c.U64(), math.MaxUint16)), table.Row(c.U64())
	}
	c.Counted(func() { as.typeNames = append(as.typeNames, string(c.Small())) })
}

// AppendTimes appends Accounts.rebuiltMs and the merged day of each table of belated readings (8 each).
func (as *Accounts) AppendTimes(head []byte) []byte {
	b := &as.Schedule.belated
	return codec.AppendWords(codec.AppendWords(head, as.rebuiltMs[:]...), uint64(b.types.merged), uint64(b.stations.merged))
}

// ReadTimes reads what AppendTimes wrote.
func (as *Accounts) ReadTimes(c *codec.Cursor) {
	c.Words(&as.rebuiltMs[0], &as.rebuiltMs[1], &as.rebuiltMs[2])
	b := &as.Schedule.belated
	b.types.merged, b.stations.merged = day(min(c.U64(), math.MaxUint16)), day(min(c.U64(), math.MaxUint16))
}

// Loaded works out what follows from tables that have just been read.
func (as *Accounts) Loaded() {
	as.types.survey()
	as.stations.survey()
	as.Schedule.belated.types.survey()
	as.Schedule.belated.stations.survey()
	as.Schedule.Hearings().loaded()
	as.Retries.loaded()
	as.losses.reindex()
	if !as.rescues.reindex() {
		as.counted = 0
	}
}

// Check returns an error unless each table adds up to the totals, and only sessions with an interval have a beat.
func (as *Accounts) Check(t *Totals) error {
	want := [...]uint64{t.Readings(), as.rescued.counted - as.rescued.back, as.lost.counted - as.lost.back, t.airtime, t.airtimePlain + as.retryAirtime, as.Schedule.unheard}
	for _, b := range []*dailyTotals{&as.types, &as.stations} {
		var sums [len(want)]uint64
		negative := false
		b.between(0, 0, func(a account) {
			for i := range sums {
				n := a.get(deliveredAt + figure(8*i))
				sums[i], negative = sums[i]+n, negative || int64(n) < 0
			}
		})
		if negative {
			return errors.New("more has been taken from an account than it had")
		}
		if sums != want {
			return fmt.Errorf("a table of accounts adds up to %v, and the totals are %v", sums, want)
		}
	}
	if err := errors.Join(as.Schedule.check(), as.Overview.check(), Rescued(as).check()); err != nil {
		return err
	}
	for _, one := range as.Tables() {
		if err := one.Check(); err != nil {
			return err
		}
	}
	return nil
}
