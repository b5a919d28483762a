package consensus

import (
	"math"
	"testing"

	"fernmoor.example/reweave/internal/cluster/quorum"
)

func FuzzPledge(f *testing.F) {
	f.Add((&Pledge{Promises: Promises{Term: 7, Vote: 2}, At: 9}).AppendTo(nil))
	f.Add(largestPledge().AppendTo(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := ParsePledge(b)
		if again, againErr := ParsePledge(m.AppendTo(nil)); err == nil && (againErr != nil || again != m) {
			t.Fatalf("%+v became %+v, %v", m, again, againErr)
		}
	})
}

func largestPledge() *Pledge {
	const most, first = math.MaxUint64, math.MaxUint64 >> lineageShift << lineageShift
	m := &Pledge{Promises: Promises{most, math.MaxUint32, EntryID{most, most}}, Last: EntryID{most, most}, At: most, proven: most, backed: most, roster: unwitting(first)}
	for i := range m.lives {
		m.lives[i] = math.MaxUint32
	}
	m.roster.Told = most
	for i := range NodeID(quorum.RosterLength) {
		m.roster.Add(quorum.Admission{Node: math.MaxUint32 - i, Life: math.MaxUint32, Term: most})
	}
	return m
}

func TestEveryPledgeFitsItsSlot(t *testing.T) {
	if n := len(largestPledge().AppendTo(nil)); n > 255 {
		t.Errorf("a mark takes %d bytes", n)
	}
}

func TestPledgeOfVersion1IsRead(t *testing.T) {
	m, err := ParsePledge([]byte{1, 7, 2, 0, 0, 6, 40, 9, 0x11, 3, 0x33, 0x21, 0, 0, 0, 0, 0, 0, 0, 0})
	want := Pledge{Promises: Promises{Term: 7, Vote: 2}, Last: EntryID{6, 40}, At: 9, proven: 6, lives: [pledgedLives]quorum.Life{0x11, 0x21}, roster: unwitting(7)}
	if err != nil || m != want {
		t.Errorf("read %+v, %v", m, err)
	}
}

// The release before rosters parses a testimony as an entry, which it ignores in messages of these kinds.
func TestTestimonyIsAnEntryOfVersion1(t *testing.T) {
	sent := Message{Kind: Vote, Boot: 1, Term: 9, Log: EntryID{8, 70}, testimony: &testimony{quorum.Roster{From: 3, Told: 8}, true}}
	sent.testimony.Add(quorum.Admission{Node: 2, Life: 0x55, Term: 9})
	wire := sent.AppendTo(nil)
	if got, err := ParseMessage(wire); err != nil || len(got.Entries) > 0 || *got.testimony != *sent.testimony {
		t.Errorf("read %+v, %v", got, err)
	}
	wire[1] = byte(Append) // whose entries this release reads as that one does
	if got, err := ParseMessage(wire); err != nil || len(got.Entries) != 1 {
		t.Errorf("read as entries: %+v, %v", got, err)
	}
}

// A pledge of an earlier term leaves room for a life elsewhere that began the child. One of a later term may be of a restored disk.
func TestOnlyAPledgeOfTheEntrysTermPassesToAChild(t *testing.T) {
	for recalled, want := range map[uint64]bool{0: false, 6: false, 7: true, 8: false} {
		c := Core{boot: 3, fencedAt: 9, applied: EntryID{7, 40}, memory: memory{intact: true, recalled: recalled}}
		if got := c.birthPledge(EntryID{1, 1}) != nil; got != want {
			t.Errorf("a mark of term %d passes on: %t", recalled, got)
		}
	}
}

func TestAMissedChildIsMarkedOnlyIfNoLifeCanHaveBegunIt(t *testing.T) {
	const later = 1 << lineageShift
	for name, c := range map[string]struct {
		applied, fencedAt uint64
		memory
		want bool
	}{
		"a confirmed mark":           {7, 9, memory{recalled: 7, confirmed: true}, true},
		"no restart":                 {7, 7, memory{}, true},
		"no mark, or one given up":   {7, 9, memory{confirmed: true}, false},
		"a mark that is in doubt":    {7, 9, memory{recalled: 7}, false},
		"a mark from past the entry": {7, 9, memory{recalled: 8, confirmed: true}, false},
		"another lineage":            {later + 7, later + 7, memory{}, false},
	} {
		core := Core{boot: 3, fencedAt: c.fencedAt, applied: EntryID{c.applied, 40}, memory: c.memory}
		if core.Term = c.fencedAt; (core.MissedPledge() != nil) != c.want {
			t.Errorf("%s: the child has a mark: %t", name, !c.want)
		}
	}
}
