package stats

// This file is frozen: it has the rules of earlier levels, by which their logs must be applied for ever.

// earlyLeastDays stands for leastDays before the third level.
const earlyLeastDays = 2

// LegacyOpen enters what the first level delivered, as of no day, type or station.
func (as *Accounts) LegacyOpen(t *Totals) {
	if t.Readings() == 0 {
		return
	}
	for _, a := range as.open(origin{}) {
		a.add(deliveredAt, t.Readings())
		a.add(airtimeAt, t.airtime)
		a.add(airtimeWithoutAt, t.airtimePlain)
	}
}

// LegacyUpgrade takes the accounts from the second level to the third.
func (as *Accounts) LegacyUpgrade() { as.types.leastDays, as.stations.leastDays = leastDays, leastDays }
