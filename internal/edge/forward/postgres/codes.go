package postgres

import (
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// sqlState is one of PostgreSQL's error codes.
type sqlState string

const (
	untranslatableCharacter sqlState = "22P05"
	checkViolation          sqlState = "23514"
	transactionTimeout      sqlState = "25P04"
	insufficientPrivilege   sqlState = "42501"
	lockNotAvailable        sqlState = "55P03"
	queryCanceled           sqlState = "57014"
)

func hasCode(err error, codes ...sqlState) bool {
	refusal, is := errors.AsType[*pgconn.PgError](err)
	return is && slices.Contains(codes, sqlState(refusal.Code))
}
