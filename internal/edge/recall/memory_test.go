package recall

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/api"
)

var began = time.Now()

func report(id uint64) Report {
	return Report{ID: id, Wire: bytes.Repeat(binary.LittleEndian.AppendUint64(nil, id), 10), Heard: began.Add(-time.Duration(id) * time.Second), Uncertain: id%7 == 0}
}

// hear has the first cluster acknowledge some reports, one in each second of its clock. That is the report's id.
func hear(m *Memory, from, to uint64) {
	for id := from; id < to; id++ {
		m.Remember(report(id), Stamp{ClockS: uint32(id)}, began.Add(time.Duration(id)*time.Second))
	}
}

// resend has a restored cluster acknowledge up to so many of the reports that it is owed.
func resend(t rapid.TB, m *Memory, by Stamp, most int) (sent []Report) {
	var debts []Debt
	m.Take(func(r Report, d Debt) bool {
		if len(sent) == most {
			return false
		}
		if r.Wire = bytes.Clone(r.Wire); !bytes.Equal(r.Wire, report(r.ID).Wire) {
			t.Fatalf("report %d has changed", r.ID)
		}
		sent, debts = append(sent, r), append(debts, d)
		return true
	})
	for i, r := range sent {
		m.Remember(r, by, began)
		m.Settle(debts[i])
	}
	return sent
}

const all = -1

func lacks(sent []Report, from, to uint64) bool {
	had := map[uint64]bool{}
	for _, r := range sent {
		had[r.ID] = true
	}
	for id := from; id < to; id++ {
		if !had[id] {
			return true
		}
	}
	return false
}

func TestAnAnswerIsCompleteOnlyIfItHasAllSinceTheBackup(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limit := int64(rapid.IntRange(1, 60).Draw(t, "pages")) * pageBytes
		m, end := NewMemory(NewBudget(limit)), rapid.Uint64Range(2, 6000).Draw(t, "reports")
		since := rapid.Uint64Range(1, end).Draw(t, "since")
		if hear(m, 1, end); m.bytes > limit {
			t.Fatalf("it takes %d bytes", m.bytes)
		}
		m.Ask(&api.Recall{Restore: 7, SinceS: uint32(since)})
		owed, sent := m.Answer().Left, []Report(nil)
		for id := uint64(1 << 20); m.Owes(); id++ {
			m.Remember(report(id), Stamp{7, 1 << 20}, began.Add(time.Duration(id)*time.Hour)) // live ones push out none that is owed
			sent = append(sent, resend(t, m, Stamp{7, 1 << 20}, 50)...)
		}
		answer := m.Answer()
		if from := max(since, uint64(answer.WholeFromS)+1); lacks(sent, from, end) || answer.Sent != owed || answer.Left > 0 || len(sent) > int(end-since)+100 {
			t.Fatalf("it has sent %d of %d, and says %v", len(sent), owed, answer)
		}
		wanted := time.Duration(end-since) * time.Second
		if fits := since > 1 && wanted < For && int64(end-since)*90+2*pageBytes < limit; answer.Incomplete && fits || !answer.Incomplete && lacks(sent, since, end) {
			t.Fatalf("it says %v", answer)
		}
		for _, r := range sent {
			if want := report(r.ID); r.Heard.Sub(want.Heard).Abs() > time.Millisecond || r.Uncertain != want.Uncertain {
				t.Fatalf("report %d was heard at %v", r.ID, r.Heard)
			}
		}
	})
}

func TestAnHourIsRememberedHoweverLongTheOutage(t *testing.T) {
	m := NewMemory(NewBudget(1 << 30))
	hear(m, 1, 10_000)
	hear(m, 900_000, 900_200)
	m.Ask(&api.Recall{Restore: 7})
	if sent := resend(t, m, Stamp{Restore: 7}, all); lacks(sent, 10_000-3300, 10_000) || len(sent) > 3800 {
		t.Errorf("it has %d reports", len(sent))
	}
}

func TestASecondRestoreGetsWhatItsBackupLacks(t *testing.T) {
	for name, c := range map[string]struct {
		second   *api.Recall
		from, to uint64
	}{
		"of the same backup":                    {&api.Recall{Restore: 8, SinceS: 500}, 500, 1000},
		"of an older one":                       {&api.Recall{Restore: 8, SinceS: 200}, 200, 1000},
		"of one from the middle of the sending": {&api.Recall{Restore: 8, BackupOf: 7, SinceS: 5000}, 800, 1000},
	} {
		m := NewMemory(NewBudget(1 << 30))
		hear(m, 1, 1000)
		m.Ask(&api.Recall{Restore: 7, SinceS: 500})
		resend(t, m, Stamp{7, 4000}, 300)
		m.Ask(c.second)
		if sent := resend(t, m, Stamp{8, 6000}, all); lacks(sent, c.from, c.to) || m.Answer().Incomplete || m.Owes() {
			t.Errorf("%s: it has sent %d, and says %v", name, len(sent), m.Answer())
		}
		if m.Ask(c.second); m.Owes() {
			t.Errorf("%s: another node of that cluster is owed them again", name)
		}
	}
}

func TestWhatANodeWithNoClockAcknowledgedIsAlwaysOwed(t *testing.T) {
	m := NewMemory(NewBudget(1 << 30))
	m.Remember(report(1), Stamp{}, began)
	hear(m, 2, 5)
	m.Ask(&api.Recall{Restore: 7, SinceS: 100})
	if sent := resend(t, m, Stamp{Restore: 7}, all); len(sent) != 1 || sent[0].ID != 1 {
		t.Errorf("it has sent %v", sent)
	}
}

func TestALatecomerGetsItsShareOfABudget(t *testing.T) {
	const limit = 20 * pageBytes
	budget := NewBudget(limit)
	memories := []*Memory{NewMemory(budget), NewMemory(budget)}
	hear(memories[0], 1, 3000)
	for id := uint64(3000); id < 6000; id++ {
		hear(memories[0], id, id+1)
		hear(memories[1], id, id+1)
	}
	if sizes := []int64{memories[0].bytes, memories[1].bytes}; slices.Min(sizes) < limit/2-pageBytes || budget.used.Load() > limit {
		t.Errorf("they have %v bytes", sizes)
	}
}

func BenchmarkRemember(b *testing.B) {
	m, r := NewMemory(NewBudget(16<<20)), report(1)
	for b.Loop() {
		m.Remember(r, Stamp{ClockS: 1}, began)
	}
}
