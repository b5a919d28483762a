//go:build integration

package forward_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"fernmoor.example/reweave/internal/edge/forward/postgres"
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
openssl req -new -key db.key -subj /CN=::ffff:127.0.0.1 | openssl x509 -req -CA ca.crt -CAkey ca.key -out mapped.crt
openssl req -new -key db.key -subj /CN=127.0.0.1 | openssl x509 -req -CA ca.crt -CAkey ca.key -out address.crt
echo basicConstraints=CA:true > authority
for pair in upper:ca lower:upper; do
	own=${pair%:*} parent=${pair#*:}
	openssl req -new $key -subj /CN=$own -keyout $own.key | openssl x509 -req -CA $parent.crt -CAkey $parent.key -extfile authority -out $own.crt
	sed "s/=ca\./=$own./" ca.conf > $own.conf
done
openssl x509 -req -in db.csr -CA lower.crt -CAkey lower.key -out deep.crt
cat lower.crt upper.crt ca.crt > all.crt
touch index
for ca in lower upper; do openssl ca -config $ca.conf -gencrl; done > lower.crl
openssl ca -config lower.conf -gencrl -out other.crl
openssl ca -config ca.conf -gencrl -out clean.crl
openssl ca -config twin.conf -gencrl -out forged.crl
openssl ca -config ca.conf -gencrl -crl_lastupdate 20200101000000Z -crl_nextupdate 20200102000000Z -out old.crl
openssl ca -config ca.conf -revoke db.crt
openssl ca -config ca.conf -revoke upper.crt
cat lower.crl clean.crl > all.crl
openssl ca -config ca.conf -gencrl | cat lower.crl - > upper.crl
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
	expect("sslrootcert='' sslmode=verify-ca", "no root certificate")
	expect("sslrootcert='' sslmode=verify-full", "no root certificate")
	expect("sslrootcert='' sslmode=require", "")
	expect("port="+twoNames, "x509")
	expect("host=127.0.0.1 port="+serve("address.crt"), "")
	expect("host=127.0.0.1 port="+serve("mapped.crt"), "x509")
	deep := "sslrootcert=all.crt port=" + serve("deep.crt")
	expect(deep+" sslcrl=all.crl", "")
	expect(deep+" sslcrl=upper.crl", "CN=upper "+revoked)
	check(os.WriteFile(".postgresql/root.crl", nil, 0o600))
	expect("", "")
	check(os.Remove(".postgresql/root.crl"))
	t.Setenv("HOME", os.DevNull)
	expect("", "")
	t.Setenv("HOME", dir)
	check(os.Link("lists/revoked.crl", ".postgresql/root.crl"))
	expect("", revoked)
	t.Setenv("PGSSLCRL", "clean.crl")
	expect("", "")
}

func TestTheOlderVariableRequiresTLSUnlessAModeIsGiven(t *testing.T) {
	db := startPostgres(t)
	t.Setenv("PGSSLMODE", "")
	t.Setenv("PGREQUIRESSL", "1")
	for mode, connects := range map[string]bool{"": false, "?sslmode=prefer": true} {
		if err := must(postgres.New(db.url+mode, "readings")).Reach(t.Context()); (err == nil) != connects {
			t.Errorf("with %q, a server that has no TLS gives %v", mode, err)
		}
	}
}

// Only a new process reads the system's authorities anew.
func TestASystemsAuthorityNeedsNoListOfRevokedCertificates(t *testing.T) {
	t.Parallel()
	dir := must(os.MkdirTemp("", "certificates"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	run(t, "sh", "-ec", makeCertificates, dir)
	c, db := startCluster(t), startPostgres(t, "-c", "ssl=on", "-c", "ssl_cert_file="+dir+"/db.crt", "-c", "ssl_key_file="+dir+"/db.key")
	for _, step := range [][2]string{{"lists/revoked.crl", "has been revoked"}, {"other.crl", "forwarding"}} {
		url := "host=localhost port=" + db.port + " user=test dbname=postgres sslrootcert=system sslcrl=" + filepath.Join(dir, step[0])
		awaitLogged(t, start(t, append([]string{"env", "SSL_CERT_FILE=" + dir + "/ca.crt"}, c.forwardArgs("postgres", url)...)...), step[1])
	}
}
