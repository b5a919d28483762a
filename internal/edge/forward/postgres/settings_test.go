package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func FuzzSettingsAreReadAsPgxReadsThem(f *testing.F) {
	for _, text := range []string{`host=a keepalives = '1\'' options=`, `options='keepalives=2' keepalives=3\ 4`, "postgres://a/b?keepalives=%31+&c=d", "postgres://a?"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		config, err := pgconn.ParseConfig(text)
		if err != nil {
			return
		}
		if got, want := settingsIn(text)["keepalives"], config.RuntimeParams["keepalives"]; got != want {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	})
}

func TestEachSecretIsRefusedWithItsOwnAdvice(t *testing.T) {
	for text, want := range map[string]string{
		"postgres://me:hidden@db/meters": "PGPASSWORD", "host=db password=hidden": "PGPASSWORD", "postgres://db?pass%77ord=hidden": "PGPASSWORD",
		"postgres://db?sslpassword=hidden": "PGSSLPASSWORD", "host=db scram_client_key=hidden": "PGPASSWORD",
	} {
		if _, err := New(text, "readings"); !strings.Contains(fmt.Sprint(err), want) || strings.Contains(fmt.Sprint(err), "hidden") {
			t.Errorf("%s: got %v", text, err)
		}
	}
}
