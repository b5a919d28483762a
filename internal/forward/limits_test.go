//go:build integration

package forward_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/internal/forward"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

func TestACommitThatIsHeldUpStoresNothingThatWasErasedMeanwhile(t *testing.T) {
	t.Parallel()
	c, db := startCluster(t), startPostgres(t)
	c.forward("postgres", db.url)
	db.exec(`CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_advisory_xact_lock(7, 7); RETURN NULL; END$$;
		CREATE CONSTRAINT TRIGGER hold AFTER INSERT ON reweave_readings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hold()`)
	check(db.with(func(ctx context.Context, owner *pgx.Conn) error {
		must(owner.Exec(ctx, "BEGIN; SELECT pg_advisory_xact_lock(7, 7)"))
		c.fiveMeters()(0)
		await.Until(t, "a commit to wait", func() bool {
			return db.count("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'advisory'") > 0
		})
		c.erase(5)
		time.Sleep(forward.TrustedFor)
		_, err := owner.Exec(ctx, "DELETE FROM reweave_readings; COMMIT")
		return err
	}))
	await.Until(t, "every reading", func() bool { return c.unconfirmed("postgres") == 0 })
	knownbug.Expect(t, "held-commit-outlasts-erasure", func() error {
		if n := db.count("SELECT count(*) FROM reweave_readings"); n > 0 {
			return fmt.Errorf("%d readings were stored after their erasure", n)
		}
		return nil
	})
}

func TestAConnectionThatAnotherRolesRestoreHasLeftIdleHoldsNoReadings(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	db.exec("CREATE ROLE writer LOGIN; GRANT CREATE ON SCHEMA public TO writer")
	commit := connectTable(t, db.writerURL())
	pooled := must(pgx.Connect(t.Context(), db.url+"?application_name=pg_restore"))
	defer pooled.Close(t.Context())
	await.Until(t, "the session to be long idle", func() bool {
		return db.count("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pg_restore' AND state_change < now() - interval '16 seconds'") == 1
	})
	knownbug.Expect(t, "other-roles-pooled-restore-holds-readings", func() error { return commit(batchAt(0)) })
	db.exec("GRANT pg_read_all_stats TO writer")
	check(commit(batchAt(0)))
}
