package recall

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

var firstBoot = Boot{"first", began.Round(0).Add(-time.Hour)}

// run is one of an agent's.
type run struct {
	*Memory
	shelf *Shelf
}

func startRun(dir string, boot Boot, now time.Time) (run, error) {
	m := NewMemory(NewBudget(1 << 30))
	shelf := NewShelf(m, dir, func() Boot { return boot })
	return run{m, shelf}, shelf.Open(1, now)
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const ample = 1 << 30

func (r run) save(t testing.TB, room int64) {
	for more := true; more; {
		var err error
		more, err = r.shelf.Save(room)
		check(t, err)
	}
}

// saved returns a directory with the reports from 1 up to 1,000, and the run that saved them.
func saved(t testing.TB) (string, run) {
	dir := filepath.Join(t.TempDir(), "shelf")
	r, err := startRun(dir, firstBoot, began)
	check(t, err)
	hear(r.Memory, 1, 600)
	r.save(t, ample)
	hear(r.Memory, 600, 1000)
	r.save(t, ample)
	check(t, r.shelf.Tidy(ample))
	return dir, r
}

func filesIn(dir string) []string {
	files, _ := filepath.Glob(filepath.Join(dir, "*"+fileSuffix))
	return files
}

var asked = &api.Recall{Restore: 7, SinceS: 300}

func TestSavedReportsOutliveTheAgentAndKeepTheirAges(t *testing.T) {
	for name, c := range map[string]struct {
		boot    Boot
		jump    time.Duration // of the wall clock
		guessed bool
	}{
		"a restart":                   {boot: firstBoot},
		"a restart with another time": {boot: Boot{"first", firstBoot.Began.Add(100 * time.Hour)}, jump: 100 * time.Hour},
		"a reboot":                    {boot: Boot{"second", began}, guessed: true},
	} {
		dir, _ := saved(t)
		now := began.Add(c.jump)
		r, err := startRun(dir, c.boot, now)
		check(t, err)
		r.Ask(asked)
		sent := resend(t, r.Memory, Stamp{7, 5000}, all)
		if lacks(sent, 300, 1000) || r.Answer().Incomplete {
			t.Errorf("after %s it has sent %d, and says %v", name, len(sent), r.Answer())
		}
		for _, got := range sent {
			if want := report(got.ID); (now.Sub(got.Heard)-began.Sub(want.Heard)).Abs() > time.Second || got.Uncertain != (want.Uncertain || c.guessed) {
				t.Fatalf("after %s, report %d is %v old, and uncertain: %v", name, got.ID, now.Sub(got.Heard), got.Uncertain)
			}
		}
	}
}

func TestAnAgentThatWentOnAfterItsSaveAndWasKilledSaysThatItLacksSome(t *testing.T) {
	dir, first := saved(t)
	hear(first.Memory, 1000, 1100)
	check(t, first.shelf.Tidy(ample))
	r, err := startRun(dir, firstBoot, began)
	check(t, err)
	hear(r.Memory, 1200, 1300)
	r.Ask(asked)
	if sent := resend(t, r.Memory, Stamp{7, 5000}, all); lacks(sent, 300, 1000) || !r.Answer().Incomplete || r.Answer().WholeFromS != 1200 {
		t.Errorf("it has sent %d, and says %v", len(sent), r.Answer())
	}
}

func TestAnAgentThatIsKilledWhileItSendsGoesOn(t *testing.T) {
	dir, first := saved(t)
	first.Ask(asked)
	sent := resend(t, first.Memory, Stamp{7, 5000}, 500)
	check(t, first.shelf.Tidy(ample))
	r, err := startRun(dir, firstBoot, began)
	check(t, err)
	r.Ask(asked)
	if sent = append(sent, resend(t, r.Memory, Stamp{7, 5000}, all)...); lacks(sent, 300, 1000) || r.Answer().Incomplete {
		t.Errorf("it has sent %d, and says %v", len(sent), r.Answer())
	}
}

func TestNoPageIsWrittenTwiceAndForgottenOnesLeaveTheDisk(t *testing.T) {
	dir, r := saved(t)
	var stored int64
	for _, file := range filesIn(dir) {
		info, err := os.Stat(file)
		check(t, err)
		stored += info.Size()
	}
	if stored > 1000*90 {
		t.Errorf("the files have %d bytes", stored)
	}
	hear(r.Memory, 1000, 5000)
	if check(t, r.shelf.Tidy(ample)); len(filesIn(dir)) > 0 {
		t.Errorf("%v are left", filesIn(dir))
	}
}

func TestAShelfWithLittleRoomKeepsTheNewestAndSaysFromWhen(t *testing.T) {
	for name, squeeze := range map[string]func(run){
		"as it saves": func(r run) { hear(r.Memory, 1000, 1010); r.save(t, 40_000) },
		"afterwards":  func(r run) { check(t, r.shelf.Tidy(20_000)) },
	} {
		dir, first := saved(t)
		if name == "as it saves" {
			check(t, first.shelf.Tidy(0))
		}
		squeeze(first)
		r, err := startRun(dir, firstBoot, began)
		check(t, err)
		r.Ask(asked)
		sent, answer := resend(t, r.Memory, Stamp{7, 5000}, all), r.Answer()
		if from := uint64(answer.WholeFromS); !answer.Incomplete || from < 500 || from > 700 || lacks(sent, from+1, 1000) || len(sent) > 470 {
			t.Errorf("%s: it has sent %d, and says %v", name, len(sent), answer)
		}
	}
}

func TestADamagedByteCostsAPageAndIsOwnedUpTo(t *testing.T) {
	dir, _ := saved(t)
	file, err := os.ReadFile(filesIn(dir)[1])
	check(t, err)
	file[1000] ^= 1
	check(t, os.WriteFile(filesIn(dir)[1], file, 0o600))
	r, err := startRun(dir, firstBoot, began)
	r.Ask(asked)
	if sent := resend(t, r.Memory, Stamp{7, 5000}, all); err == nil || lacks(sent, 300, 600) || lacks(sent, 700, 1000) || !r.Answer().Incomplete {
		t.Errorf("it has sent %d, and says %v, with the error %v", len(sent), r.Answer(), err)
	}
}

func TestNoAnswerIsGivenBeforeTheFilesAreRead(t *testing.T) {
	dir, _ := saved(t)
	m := NewMemory(NewBudget(1 << 30))
	shelf := NewShelf(m, dir, func() Boot { return firstBoot })
	if m.Ask(asked); m.Answer() != nil {
		t.Errorf("it says %v", m.Answer())
	}
	m.Remember(report(2000), Stamp{7, 5000}, began)
	if check(t, shelf.Open(1, began)); m.Answer().Left < 700 || m.Answer().Incomplete {
		t.Errorf("it says %v", m.Answer())
	}
}

func FuzzPages(f *testing.F) {
	m := NewMemory(NewBudget(1 << 20))
	hear(m, 1, 4)
	f.Add(m.pages[0].data)
	f.Add(appendPage(nil, m.pages[0], firstBoot, began))
	f.Fuzz(func(t *testing.T, data []byte) {
		sealed := appendPage(nil, &page{data: data, base: began}, firstBoot, began) // which gets past the checksum
		for _, file := range [][]byte{data, sealed} {
			pages, _ := parsePages(file, firstBoot, began)
			for _, p := range pages {
				for range p.count {
					if _, p.next = p.read(p.next); p.next == 0 {
						t.Fatal("a page that was taken has no such report")
					}
				}
				p.apart()
			}
		}
	})
}
