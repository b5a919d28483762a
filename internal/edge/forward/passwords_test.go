package forward_test

import (
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/edge/forward/mqtt"
	"fernmoor.example/reweave/internal/edge/forward/postgres"
)

func TestAPasswordInAnArgumentIsRefusedAndNotRepeated(t *testing.T) {
	for _, url := range []string{
		"mqtt://ops:secret@broker.example", "mqtts://ops@broker.example:8883",
		"postgres://ops:secret@db.example/meters", "postgres://ops@db.example/meters?sslmode=require&password=secret",
		"host=db.example password = secret", "sslpassword=secret", "postgres://ops@db.example:5432/meters", "host=db.example user=ops",
	} {
		_, err := postgres.New(url, "readings")
		if strings.HasPrefix(url, "mqtt") {
			_, err = mqtt.New(mqtt.Config{URL: url, Application: "reweave"})
		}
		if (err != nil) != strings.Contains(url, "secret") || err != nil && strings.Contains(err.Error(), "secret") {
			t.Errorf("%s: %v", url, err)
		}
	}
}
