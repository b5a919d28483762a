package stats

import (
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
)

// Reasons leaves room for new ones. The totals always list the first leastReasons.
const (
	Reasons      = 16
	leastReasons = int(api.Reason_REASON_COUNTER_RESET) + 1
)

// Totals count all that a shard has ever put out. Readings and Verdicts are the ends of its feeds.
type Totals struct {
	clean, recovered, verdicts              uint64
	airtime, airtimeRecovered, airtimePlain uint64 // µs
	unrecoverable                           [Reasons]uint64
	// AppKeyChanges counts the puts that gave a live session another AppSKey.
	AppKeyChanges uint64
}

// Airtime is that of one transmission, in µs.
type Airtime struct{ spent, asPlain uint64 }

// AirtimeOf measures a transmission whose standard frame has some size, and would have been shorter by any tag in its payload.
func AirtimeOf(layout *frame.Layout, phyBytes, tagBytes int, heard record.Report) (air Airtime) {
	const radioCRC = 2
	if sf := int(heard.SF()); sf >= 7 && sf <= 12 {
		air.asPlain = uint64(frame.Airtime(phyBytes+radioCRC, sf).Microseconds())
		air.spent = air.asPlain
		if !layout.HasRadioCRC() {
			air.spent = uint64(layout.Airtime(sf).Microseconds())
		} else if tagBytes > 0 {
			air.asPlain = uint64(frame.Airtime(phyBytes-tagBytes+radioCRC, sf).Microseconds())
		}
	}
	return air
}

// Readings returns how many there have been.
func (t *Totals) Readings() uint64 { return t.clean + t.recovered }

// Verdicts returns how many there have been.
func (t *Totals) Verdicts() uint64 { return t.verdicts }

// CountReading adds one.
func (t *Totals) CountReading(air Airtime, rebuilt bool) {
	t.airtime += air.spent
	t.airtimePlain += air.asPlain
	if rebuilt {
		t.recovered++
		t.airtimeRecovered += air.spent
	} else {
		t.clean++
	}
}

// CountVerdict adds one.
func (t *Totals) CountVerdict(reason api.Reason) {
	t.verdicts++
	if reason != api.Reason_REASON_UNSPECIFIED && int(reason) < Reasons {
		t.unrecoverable[reason]++
	}
}

// Fields are the totals as an image has them.
func (t *Totals) Fields() []*uint64 {
	fields := []*uint64{&t.clean, &t.recovered, &t.verdicts, &t.airtime, &t.airtimeRecovered, &t.airtimePlain}
	for i := range Reasons {
		fields = append(fields, &t.unrecoverable[i])
	}
	return fields
}

// Describe fills in its part of a shard's totals.
func (t *Totals) Describe(all *api.ShardTotals) {
	reasons := Reasons
	for reasons > leastReasons && t.unrecoverable[reasons-1] == 0 {
		reasons--
	}
	all.ReadingsClean, all.ReadingsRecovered, all.Verdicts, all.Unrecoverable = t.clean, t.recovered, t.verdicts, slices.Clone(t.unrecoverable[:reasons])
	all.AirtimeUs, all.AirtimeRecoveredUs, all.AirtimeAsPlainUs = t.airtime, t.airtimeRecovered, t.airtimePlain
}
