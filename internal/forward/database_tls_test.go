//go:build integration

package forward_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/forward/postgres"
)

// The certificates are made as in PostgreSQL's manual, so they name their hosts only in the Common Name.
const makeCertificates = `cd "$0"
key='-nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256'
for ca in ca twin; do
	openssl req -x509 $key -subj /CN=authority -keyout $ca.key -out $ca.crt
	printf '[ca]\ndefault_ca=own\n[own]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=2\ncertificate=%s.crt\nprivate_key=%s.key\n' $ca $ca > $ca.conf
done
openssl req -new $key -subj /CN=localhost -keyout db.key -out db.csr
openssl x509 -req -in db.csr -CA ca.crt -CAkey ca.key -CAcreateserial -out db.crt
echo subjectAltName=DNS:elsewhere > names
openssl x509 -req -in db.csr -CA ca.crt -CAkey ca.key -extfile names -out elsewhere.crt
openssl req -new -key db.key -subj /CN=elsewhere/CN=localhost | openssl x509 -req -CA ca.crt -CAkey ca.key -out two.crt
touch index
openssl ca -config ca.conf -gencrl -out clean.crl
openssl ca -config twin.conf -gencrl -out forged.crl
openssl ca -config ca.conf -gencrl -crl_lastupdate 20200101000000Z -crl_nextupdate 20200102000000Z -out old.crl
openssl ca -config ca.conf -revoke db.crt
mkdir lists .postgresql
openssl ca -config ca.conf -gencrl -out lists/revoked.crl
openssl rehash lists
chmod 755 .
[ "$(id -u)" != 0 ] || chown postgres db.key`

func TestADatabasesCertificateIsJudgedAsLibpqDoes(t *testing.T) {
	dir := must(os.MkdirTemp("", "certificates")) // t.TempDir is closed to other users
	t.Cleanup(func() { os.RemoveAll(dir) })
	run(t, "sh", "-ec", makeCertificates, dir)
	serve := func(cert string) string {
		return startPostgres(t, "-c", "ssl=on", "-c", "ssl_cert_file="+filepath.Join(dir, cert), "-c", "ssl_key_file="+dir+"/db.key").port
	}
	port, elsewhere, twoNames := serve("db.crt"), serve("elsewhere.crt"), serve("two.crt")
	t.Chdir(dir)
	t.Setenv("HOME", dir)
	expect := func(settings, refusal string) {
		t.Helper()
		table := must(postgres.New("host=localhost port="+port+" user=test dbname=postgres sslmode=verify-full sslrootcert=ca.crt "+settings, "readings"))
		if err := table.Reach(t.Context()); (err == nil) != (refusal == "") || !strings.Contains(fmt.Sprint(err), refusal) {
			t.Errorf("%s: got %v, want %q", settings, err, refusal)
		}
	}
	const revoked = "has been revoked"
	for settings, refusal := range map[string]string{
		"":                                       "",
		"host=127.0.0.1":                         "x509",
		"host=127.0.0.1 sslmode=verify-ca":       "",
		"port=" + elsewhere:                      "valid for elsewhere",
		"sslrootcert=twin.crt":                   "unknown authority",
		"sslrootcert=twin.crt sslmode=verify-ca": "unknown authority",
		"sslcrl=clean.crl":                       "",
		"sslcrl=old.crl":                         "is current",
		"sslcrl=forged.crl":                      "is current",
		"sslcrl=names":                           "holds no list",
		"sslcrldir=nowhere":                      "is current",
		"sslcrldir=lists":                        revoked,
		"sslcrl=lists/revoked.crl sslmode=require":          revoked,
		"sslcrl=lists/revoked.crl host=localhost,localhost": revoked,
	} {
		expect(settings, refusal)
	}
	expect("port="+twoNames, "x509")
	t.Setenv("HOME", os.DevNull)
	expect("", "")
	t.Setenv("HOME", dir)
	check(os.Link("lists/revoked.crl", ".postgresql/root.crl"))
	expect("", revoked)
	t.Setenv("PGSSLCRL", "clean.crl")
	expect("", "")
}
