package health

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/pki"
)

// Credentials are those that a cluster knows of. The authority keeps no record of what it has issued.
type Credentials struct {
	// Seen have connected in the last 30 days. They are in the order of their identities.
	Seen        []Credential `json:"credentials"`
	Revocations []Revocation `json:"revocations"`
}

// Credential is one file's.
type Credential struct {
	Identity  string          `json:"identity"`
	Serial    string          `json:"serial"`
	State     CredentialState `json:"state"`
	Expires   time.Time       `json:"expires,omitzero"`
	Connected bool            `json:"connected"`
	LastSeen  time.Time       `json:"last_seen"`
}

// CredentialState says whether the nodes let a credential in.
type CredentialState string

// The states of a credential.
const (
	Valid       CredentialState = "valid"
	Revoked     CredentialState = "revoked"
	Expired     CredentialState = "expired"
	Retired     CredentialState = "retired"    // by a rotation of the authority
	NotAdmitted CredentialState = "unadmitted" // since a restore or an accepted loss
)

// Revocation names a serial number, or else all that were issued to an identity up to some time.
type Revocation struct {
	Serial     string    `json:"serial,omitempty"`
	Identity   string    `json:"identity,omitempty"`
	IssuedUpTo time.Time `json:"issued_up_to,omitzero"`
}

// ListCredentials takes a status with detail.
func ListCredentials(status *api.ClusterStatus, now time.Time) Credentials {
	bySerial := map[[2]string]Credential{}
	for _, n := range status.Nodes {
		for _, h := range n.Credentials.GetHolders() {
			key := [2]string{h.Identity, h.Serial}
			was, is := bySerial[key], Credential{h.Identity, h.Serial, stateOf(status, h, now), timeOrZero(h.ExpiresUnix), h.Connected, timeOrZero(h.LastSeenUnixMs / 1000)}
			if is.Connected = is.Connected || was.Connected; was.LastSeen.After(is.LastSeen) {
				is.LastSeen = was.LastSeen
			}
			bySerial[key] = is
		}
	}
	list := Credentials{slices.AppendSeq([]Credential{}, maps.Values(bySerial)), []Revocation{}}
	slices.SortFunc(list.Seen, func(a, b Credential) int {
		return cmp.Or(cmp.Compare(a.Identity, b.Identity), a.Expires.Compare(b.Expires), cmp.Compare(a.Serial, b.Serial))
	})
	for _, r := range status.Topology.GetRevoked() {
		list.Revocations = append(list.Revocations, Revocation{r.Serial, r.Identity, timeOrZero(r.IssuedUpToUnix)})
	}
	return list
}

// Match returns the credentials that a revocation names, whenever they were issued. near has those that can still
// be used, and that it misses only by their role, by the case of their name, or by the ends of their serial number.
func (l Credentials) Match(r *api.Revocation) (named, near []Credential) {
	serial := strings.TrimLeft(strings.ToLower(r.Serial), "0")
	_, name, _ := strings.Cut(r.Identity, ":")
	for _, c := range l.Seen {
		_, own, _ := strings.Cut(c.Identity, ":")
		switch {
		case c.Identity == r.Identity || c.Serial == serial:
			named = append(named, c)
		case c.State != Valid && c.State != NotAdmitted:
		case strings.EqualFold(own, name), serial != "" && (strings.Contains(c.Serial, serial) || strings.Contains(serial, c.Serial)):
			near = append(near, c)
		}
	}
	return named, near
}

func timeOrZero(unix int64) time.Time {
	if unix == 0 {
		return time.Time{}
	}
	return time.Unix(unix, 0).UTC()
}

func stateOf(status *api.ClusterStatus, h *api.Holder, now time.Time) CredentialState {
	top := status.Topology
	// A node that does not answer may still be at any step.
	letsIn := func(n *api.NodeStatus) bool { return pki.Trusts(n.Credentials.GetOwnStep(), h.Step) }
	switch id, _ := pki.ParseIdentity(h.Identity); {
	case pki.HolderRevoked(top.GetRevoked(), h):
		return Revoked
	case h.ExpiresUnix != 0 && h.ExpiresUnix < now.Unix():
		return Expired
	case !slices.ContainsFunc(status.Nodes, letsIn):
		return Retired
	case topology.Doubts(top, id, h.Serial):
		return NotAdmitted
	}
	return Valid
}

func (c Credential) cells(layout string) []string {
	expires := ""
	if !c.Expires.IsZero() {
		expires = c.Expires.Format(layout)
	}
	return []string{c.Identity, c.Serial, string(c.State), expires, fmt.Sprint(c.Connected), c.LastSeen.Format(layout)}
}

// WriteCSV leaves out the revocations.
func (l Credentials) WriteCSV(w io.Writer) error {
	rows := [][]string{{"identity", "serial", "state", "expires", "connected", "last_seen"}}
	for _, c := range l.Seen {
		rows = append(rows, c.cells(time.RFC3339))
	}
	return csv.NewWriter(w).WriteAll(rows)
}

func (l Credentials) String() string {
	var b strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "IDENTITY\tSERIAL\tSTATE\tEXPIRES (UTC)\tCONNECTED\tLAST SEEN (UTC)")
	for _, c := range l.Seen {
		fmt.Fprintln(table, strings.Join(c.cells(time.DateTime), "\t"))
	}
	_ = table.Flush() // a Builder takes all
	for _, r := range l.Revocations {
		if r.Serial != "" {
			fmt.Fprintf(&b, "Revoked: the serial number %s\n", r.Serial)
		} else {
			fmt.Fprintf(&b, "Revoked: %s, as issued up to %s UTC\n", r.Identity, r.IssuedUpTo.Format(time.DateTime))
		}
	}
	return b.String()
}
