package thingsstack

import (
	"net/http"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/ops/meterlist"
	"fernmoor.example/reweave/internal/ops/metersync"
)

// registries has the EUIs that the Identity, Network and Application Servers give a device.
type registries [3]string

func (euis registries) RoundTrip(r *http.Request) (*http.Response, error) {
	eui := euis[map[string]int{"ns": 1, "as": 2}[strings.Split(r.URL.Path, "/")[3]]]
	return answers(`{"ids":{"device_id":"m","dev_eui":"` + eui + `"},"session":{"dev_addr":"26011F2A"}}`).RoundTrip(r)
}

func TestKeysNeverComeUnderTheEUIOfAnEarlierDeviceWithTheSameID(t *testing.T) {
	listed := metersync.Device{Application: "water", ID: "m", Listed: &metersync.Listing{Device: meterlist.Device{EUI: "0A"}}}
	for euis, want := range map[registries]string{
		{"0A", "0a", "0A"}: "0A", {"0A", "", ""}: "0A", {"0B", "0B", "0B"}: "0B", {"", "", ""}: "", {"0A", "0B", "0B"}: "an error", {"0A", "0A", "0B"}: "an error",
	} {
		s, err := New(Config{URL: "https://lns.example"})
		if err != nil {
			t.Fatal(err)
		}
		s.client.Transport = euis
		device, err := s.Get(t.Context(), listed)
		if err != nil {
			device.EUI = "an error"
		}
		if device.EUI != want {
			t.Errorf("with %q, got %q, want %q", euis, device.EUI, want)
		}
	}
}
