package postgres

import "github.com/jackc/pgx/v5"

// beginRead opens every transaction that only reads the tables. It sets aside the role's timeouts, as pg_dump does:
// a read of all rows since a backup cannot be made smaller to fit them, and a restore pauses between shards.
// The caller's context is the limit. Only PostgreSQL 17 and later have transaction_timeout.
var beginRead = pgx.TxOptions{BeginQuery: `BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY;
SET LOCAL row_security = on;
SET LOCAL jit = off;
SET LOCAL statement_timeout = 0;
SET LOCAL idle_in_transaction_session_timeout = 0;
SELECT set_config('transaction_timeout', '0', true) WHERE current_setting('transaction_timeout', true) IS NOT NULL`}
