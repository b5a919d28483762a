//go:build integration

package forward_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// find looks on the PATH, and then where Debian puts the program.
func find(t testing.TB, program, debian string) string {
	if path, err := exec.LookPath(program); err == nil {
		return path
	}
	paths := must(filepath.Glob(filepath.Join(debian, program)))
	if len(paths) == 0 {
		t.Fatalf("%s is not installed", program)
	}
	return paths[len(paths)-1]
}

type mosquitto struct {
	*localcluster.Process
	address    string
	subscriber string // its user name, if it needs one
}

func startMosquitto(t testing.TB, settings ...string) *mosquitto {
	m := &mosquitto{address: must(localcluster.FreeAddress())}
	host, port, _ := strings.Cut(m.address, ":")
	config := file(t, "mosquitto.conf", fmt.Sprintf("user %s\nlistener %s %s\nallow_anonymous true\nmax_queued_messages 0\nsys_interval 1\n%s\n",
		must(user.Current()).Username, port, host, strings.Join(settings, "\n")))
	m.Process = start(t, find(t, "mosquitto", "/usr/sbin"), "-c", config)
	await.Until(t, "Mosquitto", func() bool {
		conn, err := net.Dial("tcp", m.address)
		return err == nil && conn.Close() == nil
	})
	return m
}

func (m *mosquitto) url() string { return "mqtt://" + m.address }

// subscribe collects what is published from now on.
func (m *mosquitto) subscribe(t testing.TB) (received func() []*paho.Publish) {
	var mu sync.Mutex
	var messages []*paho.Publish
	subscriber := paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(must(net.Dial("tcp", m.address))),
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(p paho.PublishReceived) (bool, error) {
			mu.Lock()
			defer mu.Unlock()
			messages = append(messages, p.Packet)
			return true, nil
		}}})
	must(subscriber.Connect(context.Background(), &paho.Connect{ClientID: "test", Username: m.subscriber, UsernameFlag: m.subscriber != "", CleanStart: true}))
	t.Cleanup(func() { _ = subscriber.Disconnect(&paho.Disconnect{}) })
	must(subscriber.Subscribe(t.Context(), &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: "application/+/device/+/event/up"}}}))
	return func() []*paho.Publish {
		mu.Lock()
		defer mu.Unlock()
		return messages
	}
}

type database struct {
	*localcluster.Process
	url, port string
}

func startPostgres(t testing.TB, settings ...string) *database {
	dir := must(os.MkdirTemp("", "postgres")) // t.TempDir is closed to other users
	t.Cleanup(func() { os.RemoveAll(dir) })
	var as []string
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root
		as = []string{"setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups", "--pdeathsig=QUIT"}
		run(t, "chown", "postgres", dir)
	}
	const debian = "/usr/lib/postgresql/*/bin"
	run(t, append(as, find(t, "initdb", debian), "--no-sync", "--auth=trust", "--username=test", dir)...)
	address := must(localcluster.FreeAddress())
	host, port, _ := strings.Cut(address, ":")
	db := &database{start(t, append(append(as, find(t, "postgres", debian), "-D", dir, "-h", host, "-p", port, "-k", ""), settings...)...),
		"postgres://test@" + address + "/postgres", port}
	t.Cleanup(func() { db.crash(t) })
	await.Until(t, "PostgreSQL", func() bool { return db.count("SELECT 1") == 1 })
	return db
}

// crash ends all the server's processes at once, with no checkpoint.
func (db *database) crash(t testing.TB) {
	if db.Running() {
		check(must(os.FindProcess(db.PID())).Signal(syscall.SIGQUIT))
		await.Until(t, "PostgreSQL to end", func() bool { return !db.Running() })
	}
}

func (db *database) with(use func(context.Context, *pgx.Conn) error) error {
	ctx := context.Background()
	conn, err := pgx.Connect(ctx, db.url)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return use(ctx, conn)
}

// count gives -1 if the query fails.
func (db *database) count(query string, args ...any) (n int) {
	if db.with(func(ctx context.Context, conn *pgx.Conn) error { return conn.QueryRow(ctx, query, args...).Scan(&n) }) != nil {
		return -1
	}
	return n
}

func (db *database) stored() int {
	return db.count("SELECT sum(next_offset) FROM reweave_readings_cursors")
}

// reload makes the broker read its access rules again.
func (m *mosquitto) reload() { check(must(os.FindProcess(m.PID())).Signal(syscall.SIGHUP)) }

func (db *database) texts(query string, args ...any) (texts []string) {
	check(db.with(func(ctx context.Context, conn *pgx.Conn) (err error) {
		rows, _ := conn.Query(ctx, query, args...) // CollectRows has the error
		texts, err = pgx.CollectRows(rows, pgx.RowTo[string])
		return err
	}))
	return texts
}
