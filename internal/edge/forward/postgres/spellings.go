package postgres

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/text/unicode/norm"
)

// spellingsOf returns a password as pgx has it, and then as libpq may send it. Nothing tells beforehand which one the server
// wants: only SCRAM prepares a password, and a setup that works with pgx may have a stray blank in its file.
func spellingsOf(config *pgx.ConnConfig) (all []string) {
	for _, written := range append([]string{config.Password}, withBlanks(config)...) {
		for _, spelling := range []string{written, saslPrepared(written)} {
			if !slices.Contains(all, spelling) {
				all = append(all, spelling)
			}
		}
	}
	return all
}

// refusesPassword knows PostgreSQL's code for that, and the one that PgBouncer gives for any refusal.
func refusesPassword(err error) bool {
	const invalidPassword, protocolViolation = "28P01", "08P01"
	switch err := err.(type) { //nolint:errorlint // errors.As would stop at the first host's refusal
	case *pgconn.PgError:
		return err.Code == invalidPassword || err.Code == protocolViolation
	case interface{ Unwrap() []error }:
		return slices.ContainsFunc(err.Unwrap(), refusesPassword)
	}
	return err != nil && refusesPassword(errors.Unwrap(err))
}

// saslPrepared maps and normalizes as RFC 4013 does. pgx follows the later RFC 8265, which keeps "²" and the soft hyphen.
// It need not look for forbidden characters: PostgreSQL takes such a password as it is written, and that is tried too.
func saslPrepared(password string) string {
	return norm.NFKC.String(strings.Map(func(r rune) rune {
		switch {
		case r == 0x1680, r == 0x200b: // the spaces that NFKC leaves
			return ' '
		case r == 0xad, r == 0x34f, r == 0x1806, 0x180b <= r && r <= 0x180d, r == 0x200c, r == 0x200d, r == 0x2060, 0xfe00 <= r && r <= 0xfe0f, r == 0xfeff:
			return -1
		}
		return r
	}, password))
}

// withBlanks returns the password with the white space that follows it in the password file, which pgx drops.
func withBlanks(config *pgx.ConnConfig) (passwords []string) {
	if os.Getenv("PGPASSWORD") != "" {
		return nil
	}
	text, _ := os.ReadFile(passwordFile(config)) // there may be none
	unescape := strings.NewReplacer(`\\`, `\`, `\:`, ":")
	for line := range strings.Lines(string(text)) {
		line = strings.TrimRight(line, "\r\n")
		trimmed := strings.TrimRightFunc(line, unicode.IsSpace)
		if trimmed != line && !strings.HasPrefix(line, "#") && strings.HasSuffix(unescape.Replace(trimmed), ":"+config.Password) {
			passwords = append(passwords, config.Password+line[len(trimmed):])
		}
	}
	return passwords
}

var passfileKey = regexp.MustCompile(`(^|[\s?&])passfile(\s*=)`)

// passwordFile has pgx parse that setting under another name, since it hands on only those that it does not know.
func passwordFile(config *pgx.ConnConfig) string {
	var named string
	if renamed, err := pgconn.ParseConfig(passfileKey.ReplaceAllString(config.ConnString(), "${1}named_passfile${2}")); err == nil {
		named = renamed.RuntimeParams["named_passfile"]
	}
	home, _ := os.UserHomeDir()
	return cmp.Or(named, os.Getenv("PGPASSFILE"), filepath.Join(home, ".pgpass"))
}
