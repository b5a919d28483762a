package postgres

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestOnlyAnOddPasswordHasOtherSpellings(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("PGPASSFILE", "")
	for _, c := range []struct {
		file, variable string
		want           []string
	}{
		{"", "", []string{""}},
		{"*:*:*:fw:pass\r\n*:*:*:other:surpass \n#*:*:*:fw:pass \n", "", []string{"pass"}},
		{"*:*:*:fw:m² ", "", []string{"m²", "m2", "m² ", "m2 "}},
		{"*:*:*:fw:pass \n", "pass", []string{"pass"}},
	} {
		t.Setenv("PGPASSWORD", c.variable)
		if err := os.WriteFile(filepath.Join(home, ".pgpass"), []byte(c.file), 0o600); err != nil {
			t.Fatal(err)
		}
		config, err := parseConfig("host=localhost user=fw")
		if err != nil {
			t.Fatal(err)
		}
		if got := spellingsOf(config); !slices.Equal(got, c.want) {
			t.Errorf("the file %q gives %q", c.file, got)
		}
	}
}
