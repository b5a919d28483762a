package report

import (
	"strings"
	"testing"
)

func TestABatteryLastsAsMuchLongerAsItSavesEnergy(t *testing.T) {
	// In ten years the readings take 8,766 J of 36,000. With a tenth of that spared, the battery lasts 36,000 / 35,123.4 times as long.
	var water, others Battery
	if water.UnmarshalText([]byte("a=b=0.1 J, 10Wh, 10y, 1h")) != nil || others.UnmarshalText([]byte("0.2j,10wh,10y,1h")) != nil {
		t.Fatal("refused")
	}
	tenth := Figures{Delivered: 900, Lost: 100, RetriesSaved: 100}
	r := Report{Types: []Row{{Name: "a=b", Figures: tenth}, {Name: "gas", Figures: tenth}, {Name: "idle"}}}
	if err := r.AddBatteries([]Battery{water, others}); err != nil || r.Types[0].gain() != "91.2" || r.Types[1].gain() != "187.0" || r.Types[2].gain() != "0.0" {
		t.Errorf("%v: %s", err, r)
	}
	if text := r.String(); !strings.Contains(text, "A battery of the type a=b lasts 91.2 days longer") {
		t.Error(text)
	}
	if err := new(Report).AddBatteries([]Battery{water}); err == nil {
		t.Error("a mistyped type passes")
	}
}

func TestABatteryIsReadAsPeopleWriteIt(t *testing.T) {
	var got, want Battery
	if got.UnmarshalText([]byte("cold water = 0.1 J, 19 Wh, 12 y, 1 d")) != nil || want.UnmarshalText([]byte("cold water=0.1J,19Wh,12y,24h")) != nil || got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func FuzzABatteryIsRefusedOrGainsFiniteDays(f *testing.F) {
	for _, text := range []string{"", "=", "0.1,19,12,1", "0,1J,19Wh,12y,1h", "NaNJ,19Wh,12y,1h", "1J,1e308Wh,1e308y,1h", "9J,1Wh,12y,1h", "-1J,19Wh,12y,1h", "0.1J,19Wh,12y,1h"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var b Battery
		if b.UnmarshalText([]byte(text)) == nil {
			if days := b.daysGained(Figures{Delivered: 1, RetriesSaved: 1}); days-days != 0 || days < 0 {
				t.Errorf("%q gains %v days", text, days)
			}
		}
	})
}
