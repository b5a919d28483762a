//go:build integration

package forward_test

import (
	"os"
	"os/exec"
	"testing"

	"fernmoor.example/reweave/internal/edge/forward/postgres"
)

const makeClientKeys = makeCertificates + `
openssl req -new $key -subj /CN=certified -keyout own.key | openssl x509 -req -CA ca.crt -CAkey ca.key -out own.crt
openssl pkey -in own.key -outform DER -out own.der
openssl pkey -in own.key -aes256 -passout pass:secret -out pkcs8.key
openssl ec -in own.key -aes256 -passout pass:secret -out legacy.key
cp own.key .postgresql/postgresql.key
chmod 600 own.der pkcs8.key legacy.key .postgresql/postgresql.key
printf 'hostssl all certified all cert\nhost all all all trust\nlocal all all trust\n' > hba
mkdir -m 777 sockets
printf '[pkcs8]\nsslkey=pkcs8.key\nsslpassword=secret\n[legacy]\nsslkey=legacy.key\nsslpassword=secret\n[wrong]\nsslkey=pkcs8.key\nsslpassword=other\n' > pg_service.conf`

func TestTheForwarderConnectsJustWhenPsqlDoes(t *testing.T) {
	dir := must(os.MkdirTemp("", "certificates")) // t.TempDir is closed to other users
	t.Cleanup(func() { os.RemoveAll(dir) })
	run(t, "sh", "-ec", makeClientKeys, dir)
	db := startPostgres(t, "-k", dir+"/sockets", "-c", "ssl=on", "-c", "ssl_cert_file="+dir+"/db.crt", "-c", "ssl_key_file="+dir+"/db.key",
		"-c", "ssl_ca_file="+dir+"/ca.crt", "-c", "ssl_max_protocol_version=TLSv1.2", "-c", "hba_file="+dir+"/hba")
	db.exec("CREATE ROLE certified LOGIN")
	plain := "host=127.0.0.1 port=" + startPostgres(t).port
	t.Chdir(dir)
	t.Setenv("HOME", dir)
	t.Setenv("PGSYSCONFDIR", dir)
	const local, certified = "host=127.0.0.1 ", "host=127.0.0.1 user=certified sslmode=require sslcert=own.crt "
	server := "root"
	if os.Geteuid() == 0 {
		server = "postgres"
	}
	var connections int
	cases := []string{
		local + "keepalives=1 keepalives_idle=30 keepalives_interval=10 keepalives_count=3 tcp_user_timeout=9000", local + "keepalives=0", local + "keepalives_idle=soon",
		local + "gssencmode=disable gsslib=gssapi sslcompression=0 fallback_application_name=meters client_encoding=auto options=", local + "gssencmode=require",
		local + "sslmode=require ssl_min_protocol_version=TLSv1.2", local + "sslmode=require ssl_min_protocol_version=TLSv1.3", local + "ssl_max_protocol_version=SSLv3",
		local + "requiressl=1", plain + " requiressl=1", plain + " requiressl=0", plain + " requiressl=1 sslmode=disable",
		"hostaddr=127.0.0.1", "host=, hostaddr=127.0.0.2,127.0.0.1", "host=localhost hostaddr=127.0.0.2", "host=a,b hostaddr=127.0.0.1", "hostaddr=localhost",
		"host=db.invalid hostaddr=127.0.0.1", "host=db.invalid hostaddr=127.0.0.1 sslmode=verify-full sslrootcert=ca.crt", "host=localhost hostaddr=127.0.0.1 sslmode=verify-full sslrootcert=ca.crt",
		"host=" + dir + "/sockets requirepeer=" + server, "host=" + dir + "/sockets requirepeer=nobody",
		local + "sslmode=require sslrootcert=missing.crt sslcert=missing.crt", local + "sslmode=verify-ca sslrootcert=missing.crt",
		certified, certified + "sslkey=own.der", certified + "service=pkcs8", certified + "service=legacy", certified + "service=wrong", certified + "service=none",
		certified + "sslkey=db.crt", certified + "sslcert=missing.crt",
	}
	for _, settings := range cases {
		text := "user=test dbname=postgres port=" + db.port + " " + settings
		said, refusal := exec.Command(find(t, "psql", "/usr/lib/postgresql/*/bin"), "-wc", "SELECT", text).CombinedOutput()
		table, err := postgres.New(text, "readings")
		if err == nil {
			err = table.Reach(t.Context())
		}
		if (err == nil) != (refusal == nil) {
			t.Errorf("%s: got %v, but psql says %s", settings, err, said)
		} else if err == nil {
			connections++
		}
	}
	if connections < len(cases)/3 {
		t.Errorf("only %d connections were made", connections)
	}
}
