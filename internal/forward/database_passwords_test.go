//go:build integration

package forward_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/internal/forward/postgres"
)

func TestEachHostGetsItsOwnLineOfThePasswordFile(t *testing.T) {
	dir := must(os.MkdirTemp("", "logins")) // t.TempDir is closed to other users
	t.Cleanup(func() { os.RemoveAll(dir) })
	rules, passwords := filepath.Join(dir, "hba"), filepath.Join(dir, "pgpass")
	check(os.Chmod(dir, 0o755))
	check(os.WriteFile(rules, []byte("local all all trust\nhost all test all trust\nhost all all all scram-sha-256\n"), 0o644))
	db := startPostgres(t, "-c", "hba_file="+rules)
	owner := must(pgx.Connect(t.Context(), db.url))
	defer owner.Close(t.Context())
	must(owner.Exec(t.Context(), "CREATE ROLE fw LOGIN PASSWORD 'second'"))
	must(owner.Exec(t.Context(), "CREATE DATABASE fw"))
	t.Setenv("PGPASSFILE", passwords)

	// The first host is a socket that does not exist.
	check(os.WriteFile(passwords, fmt.Appendf(nil, "localhost:1:*:fw:first\n127.0.0.1:%s:fw:fw:second\n", db.port), 0o600))
	reach := func(url string) error { return must(postgres.New(url, "readings")).Reach(t.Context()) }
	keywords := fmt.Sprintf("host=%s,127.0.0.1 port=1,%s user=fw dbname=fw", dir, db.port)
	for _, url := range []string{
		keywords,
		fmt.Sprintf("postgres://fw@%%2Fnowhere:1,127.0.0.1:%s/fw", db.port),
		fmt.Sprintf("postgres://fw@%%2Fnowhere:1,127.0.0.1:%s/fw?sslmode=disable", db.port),
		"postgres://fw@127.0.0.1:" + db.port, // the role's own database
	} {
		if err := reach(url); err != nil {
			t.Errorf("%s: %v", url, err)
		}
	}
	t.Setenv("PGPASSWORD", "wrong")
	if reach(keywords) == nil {
		t.Error("the file went before PGPASSWORD")
	}
}
