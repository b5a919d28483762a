package postgres

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/jackc/pgservicefile"
	"github.com/jackc/pgx/v5"
)

// settings are those of a connection, by libpq's names. pgx does not show them, and sends the server each one that it does not know.
type settings map[string]string

// libpqVariables has the settings that pgx does not know, or reads otherwise than libpq, and the variable for each if it has one.
// Those that nothing here reads choose only among things that all keep the connection as safe.
var libpqVariables = map[string]string{
	"hostaddr": "PGHOSTADDR", "load_balance_hosts": "", "requirepeer": "PGREQUIREPEER", "fallback_application_name": "",
	"keepalives": "", "keepalives_idle": "", "keepalives_interval": "", "keepalives_count": "", "tcp_user_timeout": "",
	"sslmode": "PGSSLMODE", "requiressl": "PGREQUIRESSL", "sslrootcert": "PGSSLROOTCERT", "sslcrl": "PGSSLCRL", "sslcrldir": "PGSSLCRLDIR",
	"sslcert": "PGSSLCERT", "sslkey": "PGSSLKEY", "sslpassword": "PGSSLPASSWORD", "sslcertmode": "PGSSLCERTMODE", "sslcompression": "", "sslkeylogfile": "",
	"ssl_min_protocol_version": "PGSSLMINPROTOCOLVERSION", "ssl_max_protocol_version": "PGSSLMAXPROTOCOLVERSION",
	"gssencmode": "PGGSSENCMODE", "gsslib": "", "gssdelegation": "", "service": "PGSERVICE", "servicefile": "PGSERVICEFILE",
	"scram_client_key": "", "scram_server_key": "", "oauth_issuer": "", "oauth_client_id": "", "oauth_client_secret": "", "oauth_scope": "",
	"authtype": "", "tty": "",
}

// parseConfig gives a connection string the meaning that it has for libpq.
func parseConfig(text string) (*pgx.ConnConfig, error) {
	s, err := settingsOf(text)
	if err != nil {
		return nil, err
	}
	if mode := s["gssencmode"]; mode != "" && mode != "disable" && mode != "prefer" {
		return nil, fmt.Errorf("gssencmode=%s cannot be heeded, since the forwarder has no GSSAPI: use sslmode=verify-full instead", mode)
	}
	if s["servicefile"] != "" {
		text = withSetting(text, "servicefile", s["servicefile"])
	}
	text, err = s.withHosts(s.withTLSFiles(text))
	if err != nil {
		return nil, err
	}
	config, err := pgx.ParseConfig(text)
	if err != nil {
		return nil, err
	}
	maps.DeleteFunc(config.RuntimeParams, func(key, _ string) bool { _, own := libpqVariables[key]; return own })
	if name := s["fallback_application_name"]; name != "" && config.RuntimeParams["application_name"] == "" {
		config.RuntimeParams["application_name"] = name
	}
	config.RuntimeParams["client_encoding"] = "UTF8" // or else the database takes Go's strings to be in its own encoding
	return config, cmp.Or(s.applyToSockets(config), s.applyToTLS(config))
}

// settingsOf ranks a connection string above its service, and that above the environment.
func settingsOf(text string) (settings, error) {
	s, given := settings{}, settingsIn(text)
	for key, variable := range libpqVariables {
		if value := os.Getenv(variable); value != "" {
			s[key] = value
		}
	}
	if s["sslmode"] == "" && strings.HasPrefix(s["requiressl"], "1") {
		s["sslmode"] = "require"
	}
	if name := cmp.Or(given["service"], s["service"]); name != "" {
		own := cmp.Or(given["servicefile"], s["servicefile"], inHome(".pg_service.conf"))
		service, file, err := findService(name, own, filepath.Join(cmp.Or(os.Getenv("PGSYSCONFDIR"), "/etc/postgresql-common"), "pg_service.conf"))
		if err != nil {
			return nil, err
		}
		maps.Copy(s, service)
		given["servicefile"] = file
	}
	maps.Copy(s, given)
	return s, nil
}

func findService(name string, files ...string) (_ settings, file string, _ error) {
	for _, file := range files {
		all, err := pgservicefile.ReadServicefile(file)
		if os.IsNotExist(err) {
			continue
		} else if err != nil {
			return nil, "", fmt.Errorf("%s cannot be read as a file of services", file) // err may quote a password
		}
		if service, err := all.GetService(name); err == nil {
			return service.Settings, file, nil
		}
	}
	return nil, "", fmt.Errorf("the service %q is not in %s", name, strings.Join(files, " or "))
}

var (
	keywordSetting = regexp.MustCompile(`(?s)([^\s=]+)\s*=\s*(?:'((?:[^'\\]|\\.)*)'|((?:[^\s\\]|\\.)*))`)
	escaped        = regexp.MustCompile(`(?s)\\(.)`)
)

// settingsIn passes over what is malformed, which pgx then refuses.
func settingsIn(text string) settings {
	s := settings{}
	set := func(key, value string) {
		switch s[key] = value; {
		case key == "requiressl" && strings.HasPrefix(value, "1"), key == "ssl" && value == "true":
			s["sslmode"] = "require"
		case key == "requiressl":
			s["sslmode"] = "prefer"
		}
	}
	if isURL(text) {
		_, query, _ := strings.Cut(text, "?")
		for pair := range strings.SplitSeq(query, "&") {
			key, value, _ := strings.Cut(pair, "=")
			key, _ = url.PathUnescape(strings.Trim(key, " "))
			value, _ = url.PathUnescape(strings.Trim(value, " "))
			set(key, value)
		}
		return s
	}
	for _, match := range keywordSetting.FindAllStringSubmatch(text, -1) {
		set(match[1], escaped.ReplaceAllString(match[2]+match[3], "$1"))
	}
	return s
}

func isURL(text string) bool {
	return strings.HasPrefix(text, "postgres://") || strings.HasPrefix(text, "postgresql://")
}

// withSetting overrides a setting in a connection string of either form.
func withSetting(text, key, value string) string {
	if !isURL(text) {
		if all := keywordSetting.FindAllStringSubmatch(text, -1); len(all) > 0 && all[len(all)-1][3] == "" && strings.HasSuffix(strings.TrimSpace(text), "=") {
			text += "''" // or the last setting would take the new one for its value
		}
		return fmt.Sprintf("%s %s='%s'", text, key, strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(value))
	}
	joint := "?"
	if text = strings.TrimRight(text, "?&"); strings.Contains(text, "?") {
		joint = "&"
	}
	return text + joint + key + "=" + strings.ReplaceAll(url.QueryEscape(value), "+", "%20")
}

// inHome returns a path that does not exist if there is no home.
func inHome(path string) string {
	home, _ := os.UserHomeDir()
	return filepath.Join(cmp.Or(home, os.DevNull), path)
}

// exists takes a closed folder for an empty one, as libpq does. A service's home may be closed to it.
func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
