package postgres

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// connect gives each host its own line of the password file, as libpq does. pgx alone gives all of them the first one's.
func (t *Table) connect(ctx context.Context, config *pgx.ConnConfig) (_ *pgx.Conn, failures error) {
	for _, part := range byPassword(config) {
		conn, err := t.logIn(ctx, part)
		if err == nil {
			return conn, nil
		}
		if failures = errors.Join(failures, err); ctx.Err() != nil {
			break
		}
	}
	return nil, failures
}

// logIn begins with the spelling that was last accepted, since a server logs each refusal, and may lock the role after some.
// It returns each different failure, since a pooler may have refused the right spelling for another reason.
func (t *Table) logIn(ctx context.Context, config *pgx.ConnConfig) (*pgx.Conn, error) {
	spellings := spellingsOf(config)
	if last := t.accepted.Load(); last != nil {
		if at := slices.Index(spellings, *last); at > 0 {
			spellings[0], spellings[at] = spellings[at], spellings[0]
		}
	}
	var failures []error
	for _, password := range spellings {
		config.Password = password
		conn, err := pgx.ConnectConfig(ctx, config)
		if err == nil {
			t.accepted.Store(&password)
			return conn, nil
		}
		if !slices.ContainsFunc(failures, func(earlier error) bool { return earlier.Error() == err.Error() }) {
			failures = append(failures, err)
		}
		if !refusesPassword(err) {
			break
		}
	}
	return nil, errors.Join(failures...)
}

// byPassword cuts the list of hosts wherever the password changes. A host with no line gets the first one's.
func byPassword(config *pgx.ConnConfig) (parts []*pgx.ConnConfig) {
	first := &pgconn.FallbackConfig{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}
	for _, host := range append([]*pgconn.FallbackConfig{first}, config.Fallbacks...) {
		password := cmp.Or(passwordAt(config, host), config.Password)
		if n := len(parts); n > 0 && parts[n-1].Password == password {
			parts[n-1].Fallbacks = append(parts[n-1].Fallbacks, host)
			continue
		}
		part := config.Copy()
		part.Host, part.Port, part.TLSConfig, part.Password, part.Fallbacks = host.Host, host.Port, host.TLSConfig, password, nil
		parts = append(parts, part)
	}
	return parts
}

// passwordAt has pgx parse the settings as if they named one host, since it does not tell which file it reads, or whether PGPASSWORD goes first.
func passwordAt(config *pgx.ConnConfig, host *pgconn.FallbackConfig) string {
	text := withSetting(config.ConnString(), "host", host.Host)
	text = withSetting(text, "port", strconv.Itoa(int(host.Port)))
	text = withSetting(text, "dbname", cmp.Or(config.Database, config.User))
	alone, err := pgconn.ParseConfig(text)
	if err != nil {
		return ""
	}
	return alone.Password
}
