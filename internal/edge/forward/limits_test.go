//go:build integration

package forward_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/internal/edge/forward"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// storedAfterErasure erases meters and deletes their rows while a transaction waits, which hold and release see to. It counts the rows that come all the same.
func storedAfterErasure(t *testing.T, waitEvent string, hold, release []string) int {
	c, db := startCluster(t), startPostgres(t)
	c.forward("postgres", db.url)
	send := c.fiveMeters()
	send(0)
	await.Until(t, "the first readings, and their partition", func() bool { return db.stored() == 5 })
	check(db.with(func(ctx context.Context, owner *pgx.Conn) error {
		for _, statement := range hold {
			must(owner.Exec(ctx, statement))
		}
		send(1)
		await.Until(t, "a transaction to wait", func() bool {
			return db.count("SELECT count(*) FROM pg_stat_activity WHERE wait_event = '"+waitEvent+"'") > 0
		})
		c.erase(5)
		time.Sleep(forward.TrustedFor)
		must(owner.Exec(ctx, "DELETE FROM reweave_readings"))
		for _, statement := range release {
			must(owner.Exec(ctx, statement))
		}
		return nil
	}))
	await.Until(t, "every reading", func() bool { return c.unconfirmed("postgres") == 0 })
	return db.count("SELECT count(*) FROM reweave_readings")
}

func TestADeferredTriggerLetsInNothingThatWasErasedMeanwhile(t *testing.T) {
	t.Parallel()
	hold := []string{`CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_advisory_xact_lock(7, 7); RETURN NULL; END$$;
		CREATE CONSTRAINT TRIGGER hold AFTER INSERT ON reweave_readings INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hold()`, "SELECT pg_advisory_lock(7, 7)"}
	if n := storedAfterErasure(t, "advisory", hold, []string{"SELECT pg_advisory_unlock(7, 7)"}); n > 0 {
		t.Errorf("%d readings were stored after their erasure", n)
	}
}

func TestACommitThatIsHeldUpStoresNothingThatWasErasedMeanwhile(t *testing.T) {
	t.Parallel()
	const reload = "SELECT pg_reload_conf()"
	hold := []string{"SET synchronous_commit = local", "ALTER SYSTEM SET synchronous_standby_names = 'away'", reload}
	n := storedAfterErasure(t, "SyncRep", hold, []string{"ALTER SYSTEM RESET synchronous_standby_names", reload})
	knownbug.Expect(t, "held-commit-outlasts-erasure", func() error {
		if n > 0 {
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
