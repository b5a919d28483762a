//go:build integration

package forward_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"fernmoor.example/reweave/api"
)

// job loads new rows by the manual's two queries, on one connection and with prepared statements.
type job struct {
	*testing.T
	conn    *pgx.Conn
	queries []string
	place   string
	loaded  []int
}

func newJob(t *testing.T, db *database) *job {
	_, recipe, _ := strings.Cut(string(must(os.ReadFile("../../../docs/forward.md"))), "    BEGIN;\n")
	j := &job{T: t, conn: must(pgx.Connect(t.Context(), db.url)), queries: strings.SplitN(recipe, ";", 4), place: "{}"}
	t.Cleanup(func() { j.conn.Close(t.Context()) })
	return j
}

func (j *job) run() {
	ctx, before := j.Context(), j.place
	check(pgx.BeginFunc(ctx, j.conn, func(tx pgx.Tx) error {
		must(tx.Exec(ctx, j.queries[0]))
		check(tx.QueryRow(ctx, j.queries[1], before).Scan(&j.place))
		offsets, err := pgx.CollectRows(must(tx.Query(ctx, "SELECT feed_offset FROM ("+j.queries[2]+") AS fresh", before, j.place)), pgx.RowTo[int])
		j.loaded = append(j.loaded, offsets...)
		return err
	}))
}

func (j *job) runAndWant(offsets ...int) {
	j.Helper()
	if j.run(); !slices.Equal(j.loaded, offsets) {
		j.Fatalf("the job has loaded %v, want %v", j.loaded, offsets)
	}
}

func TestAJobLoadsNoRowAgainAfterAFailover(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	job := newJob(t, db)
	storeUpTo := func(end uint64) {
		commit := connectTable(t, db.url)
		check(commit(&api.ReadingBatch{Readings: []*api.Reading{readingAt(0)}, Children: []uint32{1, 2}}))
		for offset := range end {
			check(commit(&api.ReadingBatch{Shard: 1, Readings: []*api.Reading{readingAt(offset)}}))
			job.run()
		}
	}
	storeUpTo(2)
	db.exec("DELETE FROM reweave_readings_cursors WHERE shard > 0; UPDATE reweave_readings_cursors SET next_offset = 0, inserted_at = NULL; DELETE FROM reweave_readings")
	job.runAndWant(0, 0, 1)
	storeUpTo(3)
	job.runAndWant(0, 0, 1, 2)
}

// The planner calls slowly once it has listed the partitions. It polls, since the forwarder would outwait a query that waits for a lock.
func TestAJobThatIsSlowToPlanMissesNoRowOfANewPartition(t *testing.T) {
	t.Parallel()
	db := startPostgres(t)
	commit, job, ran := connectTable(t, db.url), newJob(t, db), make(chan struct{})
	check(commit(batchAt(0)))
	db.exec(`CREATE FUNCTION slowly(n bigint) RETURNS bigint STABLE LANGUAGE plpgsql AS $$BEGIN
		WHILE NOT pg_try_advisory_xact_lock(7) LOOP PERFORM pg_sleep(0.05); END LOOP; RETURN n; END$$`)
	job.queries[2] = strings.Replace(job.queries[2], "WHERE", "WHERE feed_offset >= slowly(0) AND", 1)
	keeper := must(pgx.Connect(t.Context(), db.url))
	must(keeper.Exec(t.Context(), "SELECT pg_advisory_lock(7)"))
	go func() { job.run(); close(ran) }()
	db.awaitCount(t, 1, "pg_stat_activity WHERE wait_event = 'PgSleep' AND datname = current_database()")
	late := readingAt(1)
	late.TimeUnixMs -= 50 * 3600_000
	check(commit(&api.ReadingBatch{Readings: []*api.Reading{late, readingAt(2)}}))
	check(keeper.Close(t.Context()))
	<-ran
	job.runAndWant(0, 1, 2)
}
