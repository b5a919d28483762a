//go:build integration

package forward_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

func awaitLogged(t testing.TB, p *localcluster.Process, text string) {
	t.Helper()
	await.Until(t, "the log to say: "+text, func() bool { return strings.Contains(logOf(p), text) })
}

func TestMQTTMakesDoWithTheConnectionsThatABrokerAllows(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for i, setting := range []string{"use_username_as_clientid true", "max_connections 3"} {
		broker, name := startMosquitto(t, setting), fmt.Sprint("mqtt", i)
		broker.subscriber = "application"
		received := broker.subscribe(t)
		forwarder := c.forward("mqtt", "mqtt://meters@"+broker.address, "--name", consumerName+"/"+name)
		if i == 0 {
			stop := c.load(1000, 500)
			c.reweave("consumers", "register", consumerName+"/mqtt1")
			await.Until(t, "some readings", func() bool { return len(received()) > 200 })
			stop()
		}
		await.Until(t, "each reading once", func() bool { return c.unconfirmed(name) == 0 && len(received()) > 0 })
		if log := logOf(forwarder); !strings.Contains(log, "using fewer") || strings.Contains(log, "has failed") || len(c.inDoubt(name)) > 0 {
			t.Errorf("%s:\n%s", setting, log)
		}
	}
}

func TestMQTTBacksOffAndSaysWhy(t *testing.T) {
	t.Parallel()
	c, broker := startCluster(t), startMosquitto(t, "use_username_as_clientid true")
	began := time.Now()
	first := c.forward("mqtt", "mqtt://meters@"+broker.address, "--lossy-broker") // since each would end the other's probe
	c.forward("mqtt", "mqtt://meters@"+broker.address, "--name", consumerName+"/rival", "--lossy-broker")
	await.Until(t, "the cause, three times", func() bool { return strings.Count(logOf(first), "connection to the broker is lost: it ") >= 3 })
	if logins := strings.Count(logOf(broker.Process), "New client connected"); float64(logins) > 20+4*time.Since(began).Seconds() {
		t.Errorf("%d logins in %v", logins, time.Since(began))
	}
}

func TestMQTTShowsAClientCertificate(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	cert, key := filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")
	run(t, "openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=meters", "-addext", "subjectAltName=IP:127.0.0.1", "-out", cert, "-keyout", key)
	secure := must(localcluster.FreeAddress())
	host, port, _ := strings.Cut(secure, ":")
	c, broker := startCluster(t), startMosquitto(t, "listener "+port+" "+host, "cafile "+cert, "certfile "+cert, "keyfile "+key, "require_certificate true")
	received := broker.subscribe(t)
	awaitLogged(t, start(t, c.forwardArgs("mqtt", "mqtts://"+secure, "--ca", cert)...), "was not registered")
	c.forward("mqtt", "mqtts://"+secure, "--ca", cert, "--cert", cert, "--key", key)
	stop := c.load(100, 100)
	await.Until(t, "a reading", func() bool { return len(received()) > 0 })
	stop()
}

func TestStoppingLeavesNoUnsentReadingInDoubt(t *testing.T) {
	t.Parallel()
	c, broker := startCluster(t), startMosquitto(t)
	forwarder := c.forward("mqtt", broker.url())
	stop := c.load(1000, 1000)
	awaitLogged(t, forwarder, "nobody subscribes")
	sent := stop()
	check(forwarder.Stop(t.Context()))
	if doubtful := len(c.inDoubt("mqtt")); doubtful > 0 || c.unconfirmed("mqtt") != uint64(sent) {
		t.Errorf("of %d readings, %d are in doubt and %d wait", sent, doubtful, c.unconfirmed("mqtt"))
	}
	received := broker.subscribe(t)
	check(forwarder.Start())
	await.Until(t, "each reading once", func() bool { return c.unconfirmed("mqtt") == 0 && len(received()) == sent })
}

func TestPostgresBehindATransactionPooler(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	pooled := must(localcluster.FreeAddress())
	host, port, _ := strings.Cut(pooled, ":")
	config := fmt.Sprintf("[databases]\npostgres = host=%s port=%s user=test\n[pgbouncer]\nlisten_addr = %s\nlisten_port = %s\n"+
		"unix_socket_dir =\nauth_type = any\npool_mode = transaction\ndefault_pool_size = 2\nserver_round_robin = 1\n", host, db.port, host, port)
	argv := []string{find(t, "pgbouncer", "/usr/sbin"), file(t, "pgbouncer.ini", config)}
	if os.Geteuid() == 0 { // it refuses to run as root
		argv = append(argv, "--user", "postgres")
	}
	awaitLogged(t, start(t, argv...), "process up")
	url := "postgres://test@" + pooled + "/postgres"
	first, second := c.forward("postgres", url), c.forward("postgres", url)
	stop := c.load(1000, faultRate)
	inTurn(t, db.stored, func() { restart(first) })
	sent := stop()
	await.Until(t, "every reading", func() bool { return db.count("SELECT count(*) FROM reweave_readings") == sent })
	if log := logOf(first) + logOf(second); strings.Contains(log, "has failed") {
		t.Error(log)
	}
}
