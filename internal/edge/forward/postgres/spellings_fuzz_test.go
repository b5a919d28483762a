package postgres

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func FuzzAPasswordIsTriedAsItsFileHasIt(f *testing.F) {
	f.Add("pass", "")
	f.Add("m²:\\ \t", "*:*:*:other:secret \n")
	f.Add("pass\u00ad\u00a0", "#*:*:*:fw:pass \r\n")
	f.Add("\xff ", ": \n")
	path := filepath.Join(f.TempDir(), "pgpass")
	f.Setenv("PGPASSWORD", "")
	f.Setenv("PGPASSFILE", path)
	f.Fuzz(func(t *testing.T, password, laterLines string) {
		if strings.ContainsAny(password, "\r\n") || len(password)+len(laterLines) > 10_000 {
			t.Skip("no line of the file can hold it")
		}
		escaped := strings.NewReplacer(`\`, `\\`, ":", `\:`).Replace(password)
		if err := os.WriteFile(path, []byte("*:*:*:fw:"+escaped+"\n"+laterLines), 0o600); err != nil {
			t.Fatal(err)
		}
		config, err := parseConfig("host=localhost user=fw sslmode=disable")
		if err != nil {
			t.Fatal(err)
		}
		all := spellingsOf(config)
		if all[0] != config.Password || !slices.Contains(all, password) || !slices.Contains(all, saslPrepared(password)) {
			t.Errorf("%q is tried as %q", password, all)
		}
		for _, spelling := range all {
			if strings.TrimSpace(saslPrepared(spelling)) != strings.TrimSpace(saslPrepared(password)) {
				t.Errorf("%q is tried as another password, %q", password, spelling)
			}
		}
	})
}
