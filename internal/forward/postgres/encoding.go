package postgres

import (
	"context"
	"strconv"
	"strings"
	"unicode"

	"fernmoor.example/reweave/api"
)

// spellTypes finds how the database can store the batches' types. One that its encoding cannot
// hold would fail every transaction, so it is stored with escapes. No transaction may be open.
func (c *connection) spellTypes(ctx context.Context, batches []*api.ReadingBatch) error {
	for _, batch := range batches {
		for _, name := range batch.Types {
			if _, known := c.spellings[name]; known {
				continue
			}
			var err error
			if strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII }) {
				_, err = c.conn.Exec(ctx, "SELECT $1::text", name)
			}
			spelling := name
			if hasCode(err, untranslatableCharacter) {
				quoted := strconv.QuoteToASCII(name)
				spelling = quoted[1 : len(quoted)-1]
				c.log.Warn("the database's encoding cannot hold a meter's type, so it is stored with escapes", "type", name, "stored", spelling)
			} else if err != nil {
				return err
			}
			c.spellings[name] = spelling
		}
	}
	return nil
}
