//go:build integration

package forward_test

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

func TestAReaderThatIsNoWitnessGetsANewerBackupsReadings(t *testing.T) {
	t.Parallel()
	const meters = 100
	c, db, dir := startCluster(t), startPostgres(t), t.TempDir()
	older, newer := filepath.Join(dir, "older"), filepath.Join(dir, "newer")
	store := func(fcnt uint32) {
		c.sendRound(meters, fcnt)
		defer c.forward("postgres", db.url).Kill()
		await.Until(t, "the readings", func() bool { return db.count("SELECT count(*) FROM reweave_readings") == int(fcnt)*meters })
	}
	read := func() int {
		return strings.Count(c.reweave("tail", "--no-follow", "--cursors", filepath.Join(dir, "cursors")), `"dev_eui"`)
	}
	c.register(meters)
	c.reweave("consumers", "register", "job")
	store(1)
	got := read()
	c.reweave("backup", older)
	store(2)
	c.reweave("backup", newer)
	for _, n := range c.nodes {
		n.Kill()
	}
	_, nodes := c.restore(older, "--postgres", db.url)
	store(3)
	if got += read(); got != 2*meters {
		t.Fatalf("the reader has had %d readings of the first and third rounds", got)
	}
	for _, n := range nodes {
		n.Kill()
	}
	c.restore(newer, "--postgres", db.url)
	if got := read(); got != meters {
		t.Errorf("the reader got %d readings, and %d are only in the newer backup", got, meters)
	}
	store(4)
}

func TestATableThatIsNoWitnessSkipsNoneOfANewerBackupsReadings(t *testing.T) {
	t.Run("stopped", func(t *testing.T) {
		restoreNewerBackupBesideASecondTable(t, func(forwarder *localcluster.Process, _ *database) { forwarder.Kill() })
	})
	t.Run("about to confirm", func(t *testing.T) { restoreNewerBackupBesideASecondTable(t, func(*localcluster.Process, *database) {}) })
	t.Run("with the cursors of the release before", func(t *testing.T) {
		restoreNewerBackupBesideASecondTable(t, func(forwarder *localcluster.Process, db *database) {
			forwarder.Kill()
			db.exec("ALTER TABLE other_cursors DROP feed_eras, DROP feed_consumer")
		})
	})
}

func restoreNewerBackupBesideASecondTable(t *testing.T, beforeTheRestore func(*localcluster.Process, *database)) {
	t.Parallel()
	const meters = 100
	c, db, dir := startCluster(t), startPostgres(t), t.TempDir()
	older, newer := filepath.Join(dir, "older"), filepath.Join(dir, "newer")
	forward := func(table string) *localcluster.Process {
		return c.forward("postgres", db.url, "--table", table, "--name", consumerName+"/"+table)
	}
	fill := func(table string, rounds int) {
		defer forward(table).Kill()
		await.Until(t, "the readings", func() bool { return db.count("SELECT count(*) FROM "+table) == rounds*meters })
	}
	c.register(meters)
	c.reweave("consumers", "register", consumerName+"/other")
	c.sendRound(meters, 1)
	fill("witness", 1)
	fill("other", 1)
	c.reweave("backup", older)
	c.sendRound(meters, 2)
	fill("witness", 2)
	c.reweave("backup", newer)
	for _, n := range c.nodes {
		n.Kill()
	}
	_, nodes := c.restore(older, "--postgres", db.url, "--table", "witness")
	c.sendRound(meters, 3)
	fill("witness", 3)
	refused := forward("other")
	db.awaitCount(t, 2*meters, "other")
	beforeTheRestore(refused, db)
	for _, n := range nodes {
		n.Kill()
	}
	c.restore(newer, "--postgres", db.url, "--table", "witness")
	if !refused.Running() {
		refused = forward("other")
	}
	await.Until(t, "the forwarder's end", func() bool { return !refused.Running() })
	if err := refused.Crash(); !strings.Contains(err.Error(), "is of a history that") {
		t.Fatal(err)
	}
	db.exec("DELETE FROM other_cursors")
	c.sendRound(meters, 4)
	fill("other", 4)
	fill("witness", 4)

	db.exec("DELETE FROM witness WHERE (shard, feed_offset) = (SELECT shard, feed_offset FROM witness WHERE fcnt = 2 ORDER BY 2 DESC LIMIT 1)")
	said, _ := exec.CommandContext(t.Context(), binary, "restore", older, filepath.Join(dir, "refused"), "--postgres", db.url, "--table", "witness").CombinedOutput()
	if !strings.Contains(string(said), "lacks 1 of") {
		t.Errorf("with an era's last reading deleted, restore said: %s", said)
	}
}

func TestACursorThatCannotKeepAHistorysNameDoesNotEnterIt(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	db.exec(secondTables + writerRole + "CREATE TABLE rest PARTITION OF reweave_readings DEFAULT")
	unnamed, named := batchAt(1<<api.EraShift), batchAt(2<<api.EraShift)
	named.History = 7
	commit := connectTable(t, db.writerURL())
	check(commit(unnamed))
	if err := commit(named); err == nil || !strings.Contains(err.Error(), "feed_eras") {
		t.Errorf("the commit gave %v", err)
	}
	connectTable(t, db.url) // which adds the columns
	check(connectTable(t, db.writerURL())(named))
	db.awaitCount(t, 2, "reweave_readings")
}

func TestAHolderConfirmsNothingInAHistoryThatItHasNotRead(t *testing.T) {
	t.Parallel()
	const meters, name = 100, consumerName + "/holder"
	c, db, dir := startCluster(t), startPostgres(t), t.TempDir()
	older, newer := filepath.Join(dir, "older"), filepath.Join(dir, "newer")
	store := func(fcnt uint32) {
		c.sendRound(meters, fcnt)
		defer c.forward("postgres", db.url).Kill()
		await.Until(t, "the readings", func() bool { return db.count("SELECT count(*) FROM reweave_readings") == int(fcnt)*meters })
	}
	c.register(meters)
	c.reweave("consumers", "register", name)
	store(1)
	c.reweave("backup", older)
	store(2)
	c.reweave("backup", newer)
	for _, n := range c.nodes {
		n.Kill()
	}
	_, nodes := c.restore(older, "--postgres", db.url)
	store(3)
	ended := make(chan error, 1)
	go func() {
		ended <- c.admin.NewSubscription(name, client.SubscribeOptions{}).Run(t.Context(), func(*api.ReadingBatch) error { return nil })
	}()
	await.Until(t, "the holder's confirmations", func() bool {
		return !slices.ContainsFunc(c.consumer("holder").Unconfirmed, func(s *api.Span) bool { return s.From < s.To })
	})
	for _, n := range nodes {
		n.Kill()
	}
	c.restore(newer, "--postgres", db.url)
	await.Until(t, "the holder's end", func() bool { return len(ended) > 0 })
	check(c.admin.NewSubscription(name, client.SubscribeOptions{ToEnd: true}).Run(t.Context(), func(*api.ReadingBatch) error { return nil }))
	var doubted uint64
	for _, span := range c.consumer("holder").InDoubt {
		doubted += span.To - span.From
	}
	if err := <-ended; doubted != 2*meters || !strings.Contains(err.Error(), "start it again") {
		t.Errorf("%d readings are in doubt, and the holder ended with %v", doubted, err)
	}
}

// The forwarder is down, so only the reader has had the second round when the site is lost.
func TestAReaderThatIsNoWitnessGetsNoRepeatAfterARestore(t *testing.T) {
	t.Parallel()
	const meters = 20
	c, db, dir := startCluster(t), startPostgres(t), t.TempDir()
	read := func(flags ...string) int {
		return strings.Count(c.reweave(append([]string{"tail", "--no-follow", "--cursors", filepath.Join(dir, "cursors")}, flags...)...), `"dev_eui"`)
	}
	c.register(meters)
	c.sendRound(meters, 1)
	forwarder := c.forward("postgres", db.url)
	await.Until(t, "the readings", func() bool { return db.count("SELECT count(*) FROM reweave_readings") == meters })
	forwarder.Kill()
	c.reweave("backup", filepath.Join(dir, "backup"))
	c.sendRound(meters, 2)
	if got := read(); got != 2*meters {
		t.Fatalf("the reader has had %d readings", got)
	}
	var heedless client.Place
	check(c.admin.ReadReadings(t.Context(), client.ReadOptions{ToEnd: true}, func(b *api.ReadingBatch) error {
		heedless.Move(b.Shard, b.NextOffset, b.History)
		return nil
	}))
	heard := time.Now()
	for _, n := range c.nodes {
		n.Kill()
	}
	c.restore(filepath.Join(dir, "backup"), "--postgres", db.url)
	c.sendRoundHeard(meters, 2, heard) // from the spool of a station that had been cut off
	if got := read(); got > 0 {
		t.Errorf("the reader got %d readings again", got)
	}
	if got := read("--replay"); got != meters {
		t.Errorf("its replay has %d readings", got)
	}
	count := func(options client.ReadOptions) (doubted int, _ error) {
		options.ToEnd = true
		err := c.admin.ReadReadings(t.Context(), options, func(b *api.ReadingBatch) error {
			doubted += len(slices.DeleteFunc(b.Readings, func(r *api.Reading) bool { return !r.InDoubt }))
			return nil
		})
		return doubted, err
	}
	if got, err := count(client.ReadOptions{Cursors: heedless.Cursors}); got > 0 || !errors.Is(err, client.ErrInDoubt) {
		t.Errorf("a program that does not heed in_doubt got %d readings again, and %v", got, err)
	}
	for name, options := range map[string]client.ReadOptions{"heeds it": {Cursors: heedless.Cursors, InDoubt: true}, "is new": {}} {
		if got, err := count(options); got != meters || err != nil {
			t.Errorf("a program that %s got %d readings in doubt, and %v", name, got, err)
		}
	}

	conn := must(grpc.NewClient(c.nodes[0].Address, grpc.WithTransportCredentials(credentials.NewTLS(c.Admin.ClientTLS())), grpc.WithNoProxy()))
	defer conn.Close()
	var again, flagged int
	for shard, offset := range heedless.Cursors {
		request := &api.ReadRequest{Cursors: []*api.Cursor{{Shard: shard, Offset: offset}}, FollowsSplits: true, LeadersEnd: true}
		await.Until(t, "this node to serve the shard", func() bool {
			for stream := must(api.NewFeedClient(conn).ReadReadings(t.Context(), request)); ; {
				b, err := stream.Recv()
				if status.Code(err) == codes.Unavailable { // as any client must, it asks again
					return false
				}
				check(err)
				for _, r := range b.Readings {
					if again++; r.InDoubt {
						flagged++
					}
				}
				if b.NextOffset >= b.EndOffset {
					return true
				}
			}
		})
	}
	if flagged != again {
		t.Errorf("%d of %d repeats are flagged", flagged, again)
	}
	knownbug.Expect(t, "restore-repeats-unwitnessed", func() error {
		if again > 0 {
			return fmt.Errorf("a program with a client of its own that does not heed in_doubt got %d readings again", again)
		}
		return nil
	})
}
