//go:build integration

package forward_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/internal/edge/forward/postgres"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// startWithPasswords starts a database that asks for every role's but its owner's, and returns a folder for other files too.
func startWithPasswords(t *testing.T) (db *database, dir string) {
	dir = must(os.MkdirTemp("", "logins")) // t.TempDir is closed to other users
	t.Cleanup(func() { os.RemoveAll(dir) })
	rules := filepath.Join(dir, "hba")
	check(os.Chmod(dir, 0o755))
	check(os.WriteFile(rules, []byte("local all all trust\nhost all test all trust\nhost all +hashed all md5\nhost all all all scram-sha-256\n"), 0o644))
	return startPostgres(t, "-c", "hba_file="+rules), dir
}

func TestEachHostGetsItsOwnLineOfThePasswordFile(t *testing.T) {
	db, dir := startWithPasswords(t)
	passwords := filepath.Join(dir, "pgpass")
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

func TestTheForwarderLogsInWhereverLibpqOrRelease06Does(t *testing.T) {
	db, dir := startWithPasswords(t)
	db.exec("CREATE ROLE hashed")
	passwords := filepath.Join(dir, "pgpass")
	for i, c := range []struct {
		name, stored, written string
		md5, refused          bool
	}{
		{name: "compatibility characters", stored: "m²ﬁ", written: "m²ﬁ"},
		{name: "a soft hyphen", stored: "pass\u00adword", written: "pass\u00adword"},
		{name: "a space of no width", stored: "pass\u200bword", written: "pass\u200bword"},
		{name: "one that SASLprep forbids", stored: "m²🙂", written: "m²🙂"},
		{name: "MD5, which prepares nothing", stored: "m²ﬁ", written: "m²ﬁ", md5: true},
		{name: "a last blank", stored: "pass ", written: "pass "},
		{name: "all at once", stored: "m²:\\ \t", written: "m²\\:\\\\ \t\r"},
		{name: "a stray blank, which only 0.6 forgives", stored: "pass", written: "pass "},
		{name: "a blank that the file lacks", stored: "pass ", written: "pass", refused: true},
		{name: "another password", stored: "m³", written: "m² ", refused: true},
	} {
		create := "CREATE ROLE fw%d LOGIN PASSWORD '%s'"
		if c.md5 {
			create = "SET password_encryption = md5; " + create + " IN ROLE hashed"
		}
		db.exec(create, i, c.stored)
		check(os.WriteFile(passwords, fmt.Appendf(nil, "*:*:*:other:secret \n*:*:*:fw%d:%s\n", i, c.written), 0o600))
		plain := fmt.Sprintf("postgres://fw%d@127.0.0.1:%s/postgres", i, db.port)
		for url, variable := range map[string]string{
			plain: passwords, plain + "?passfile=" + passwords: "/nowhere",
			fmt.Sprintf("passfile = '%s' host=127.0.0.1 port=%s user=fw%d dbname=postgres", passwords, db.port, i): "/nowhere",
		} {
			t.Setenv("PGPASSFILE", variable)
			if err := must(postgres.New(url, "readings")).Reach(t.Context()); (err != nil) != c.refused {
				t.Errorf("%s, with %s: %v", c.name, url, err)
			}
		}
	}
}

// startPoolerFor starts a PgBouncer that takes a password from the role fw.
func startPoolerFor(t *testing.T, password string) (pooled string, pooler *localcluster.Process) {
	db, dir := startWithPasswords(t)
	pooled, users := must(localcluster.FreeAddress()), filepath.Join(dir, "users")
	host, port, _ := strings.Cut(pooled, ":")
	check(os.WriteFile(users, []byte(`"fw" "`+password+`"`+"\n"), 0o644))
	config := fmt.Sprintf("[databases]\n* = host=%s port=%s user=test\n[pgbouncer]\nlisten_addr = %s\nlisten_port = %s\n"+
		"unix_socket_dir =\nauth_type = scram-sha-256\nauth_file = %s\n", host, db.port, host, port, users)
	argv := []string{find(t, "pgbouncer", "/usr/sbin"), file(t, "pgbouncer.ini", config)}
	if os.Geteuid() == 0 { // it refuses to run as root
		argv = append(argv, "--user", "postgres")
	}
	pooler = start(t, argv...)
	awaitLogged(t, pooler, "process up")
	return pooled, pooler
}

// PgBouncer has one code for all its refusals, so the other spellings are tried after the right one too.
func TestAnotherSpellingsRefusalDoesNotHideWhyALoginFailed(t *testing.T) {
	pooled, _ := startPoolerFor(t, "pass")
	passwords := filepath.Join(t.TempDir(), "pgpass")
	check(os.WriteFile(passwords, []byte("*:*:*:fw:pass \n"), 0o600))
	t.Setenv("PGPASSFILE", passwords)
	err := must(postgres.New("postgres://fw@"+pooled+"/missing?sslmode=disable", "readings")).Reach(t.Context())
	if !strings.Contains(fmt.Sprint(err), `"missing" does not exist`) {
		t.Errorf("the reason is given as: %v", err)
	}
}

func TestAPoolerIsSentARefusedSpellingOnlyOnce(t *testing.T) {
	pooled, pooler := startPoolerFor(t, "m²ﬁ")
	t.Setenv("PGPASSWORD", "m²ﬁ")
	table := must(postgres.New("postgres://fw@"+pooled+"/postgres?sslmode=disable", "readings"))
	for range 3 {
		if err := table.Reach(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	const refusal = "pooler error: SASL authentication failed"
	awaitLogged(t, pooler, refusal)
	if n := strings.Count(logOf(pooler), refusal); n != 1 {
		t.Errorf("it refused %d logins", n)
	}
}
