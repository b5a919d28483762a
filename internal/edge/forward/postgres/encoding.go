package postgres

import (
	"context"
	"strconv"
	"strings"
	"unicode"

	"fernmoor.example/reweave/api"
)

// tryCharacters finds which characters of the batches' types, external ids and tags the database's encoding cannot
// hold. One would fail every transaction, so its text is stored with escapes. No transaction may be open.
func (c *connection) tryCharacters(ctx context.Context, batches []*api.ReadingBatch) (err error) {
	if c.conn.PgConn().ParameterStatus("server_encoding") == "UTF8" {
		return nil
	}
	try := func(text string) {
		for _, char := range text {
			if _, tried := c.unstorable[char]; tried || char <= unicode.MaxASCII || err != nil {
				continue
			}
			_, err = c.conn.Exec(ctx, "SELECT $1::text", string(char))
			if c.unstorable[char] = hasCode(err, untranslatableCharacter); c.unstorable[char] {
				c.log.Warn("the database's encoding cannot hold a character of a meter's type, external id or tag, so such a text is stored with escapes", "character", strconv.QuoteRuneToASCII(char))
				err = nil
			}
		}
	}
	for _, batch := range batches {
		for i, r := range batch.Readings {
			try(batch.TypeOf(i))
			try(r.Labels.GetExternalId())
			for _, tag := range r.Labels.GetTags() {
				try(tag.Name)
				try(tag.Value)
			}
		}
	}
	return err
}

// spell returns a text as it is stored.
func (c *connection) spell(text string) string {
	if len(c.unstorable) == 0 || !strings.ContainsFunc(text, func(char rune) bool { return c.unstorable[char] }) {
		return text
	}
	quoted := strconv.QuoteToASCII(text)
	return quoted[1 : len(quoted)-1]
}

func (c *connection) rowOf(batch *api.ReadingBatch, i int) row {
	r := batch.Readings[i]
	tags := r.Labels.GetTags()
	if len(c.unstorable) > 0 {
		tags = nil
		for _, tag := range r.Labels.GetTags() {
			tags = append(tags, &api.Tag{Name: c.spell(tag.Name), Value: c.spell(tag.Value)})
		}
	}
	return row{Reading: r, shard: batch.Shard, meterType: c.spell(batch.TypeOf(i)), externalID: c.spell(r.Labels.GetExternalId()), tags: api.TagsAsJSON(tags), keepsRescues: c.verdicts != nil}
}
