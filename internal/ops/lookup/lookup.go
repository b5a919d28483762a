// Package lookup turns what a person calls a meter into its EUI.
package lookup

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// Name is an EUI if it can be read as one, and otherwise an external id. The prefixes "eui:" and "id:" say which is meant.
type Name string

// Finder is a *client.Client.
type Finder interface {
	FindMeters(ctx context.Context, externalIDs ...string) ([]*api.MeterInfo, error)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Name) UnmarshalText(text []byte) error {
	*n = Name(api.TidyExternalID(string(text)))
	if id := n.id(); id == "" || api.CheckExternalID(id) != nil {
		return fmt.Errorf("a meter is named by its EUI of 16 hex digits, or by its external id of up to %d bytes", api.MaxExternalIDBytes)
	}
	return nil
}

// EUI reports false for an external id.
func (n Name) EUI() (frame.EUI64, bool) {
	eui, err := frame.ParseEUI64(strings.TrimPrefix(string(n), "eui:"))
	return eui, err == nil
}

func (n Name) id() string { return strings.TrimPrefix(string(n), "id:") }

// Unknown is the error for a name that is not exactly one meter's.
type Unknown string

func (u Unknown) Error() string { return string(u) }

// Meters returns the EUIs in the order of their names. If all are EUIs, it asks nothing.
func Meters(ctx context.Context, cluster Finder, names ...Name) ([]frame.EUI64, error) {
	var ids []string
	for _, name := range names {
		if _, is := name.EUI(); !is {
			ids = append(ids, name.id())
		}
	}
	bearers := map[string][]frame.EUI64{}
	if len(ids) > 0 {
		found, err := cluster.FindMeters(ctx, ids...)
		if code := status.Code(err); code == codes.PermissionDenied || code == codes.Unimplemented {
			return nil, fmt.Errorf("%q is no EUI of 16 hex digits, and cannot be looked up as an external id: %w", ids[0], err)
		} else if err != nil {
			return nil, err
		}
		for _, m := range found {
			id := api.FoldExternalID(m.ExternalId)
			bearers[id] = append(bearers[id], frame.EUI64(m.DevEui))
		}
	}
	euis, problems := make([]frame.EUI64, len(names)), []error{}
	for i, name := range names {
		switch eui, is := name.EUI(); {
		case is:
			euis[i] = eui
		case len(bearers[api.FoldExternalID(name.id())]) == 1:
			euis[i] = bearers[api.FoldExternalID(name.id())][0]
		default:
			problems = append(problems, unknown(name, bearers[api.FoldExternalID(name.id())]))
		}
	}
	return euis, errors.Join(problems...)
}

func unknown(name Name, bearers []frame.EUI64) Unknown {
	if len(bearers) == 0 {
		return Unknown(fmt.Sprintf("no meter has the external id %q, and an EUI must be 16 hex digits", name.id()))
	}
	return Unknown(fmt.Sprintf("the meters %s all have the external id %q: name one by its EUI, or take the id from the others with `reweave meters set EUI --external-id none`",
		strings.Trim(fmt.Sprint(bearers), "[]"), name.id()))
}

// Meter is Meters for one.
func Meter(ctx context.Context, cluster Finder, name Name) (frame.EUI64, error) {
	euis, err := Meters(ctx, cluster, name)
	if err != nil {
		return 0, err
	}
	return euis[0], nil
}

// CheckNoneIsAnID fails if a name that Meters takes for an EUI is also another meter's external id. It is
// for a command that would otherwise succeed on a meter that does not exist, and leave the one that was meant.
func CheckNoneIsAnID(ctx context.Context, cluster Finder, names ...Name) error {
	var euis []string
	for _, name := range names {
		if _, is := name.EUI(); is {
			euis = append(euis, string(name))
		}
	}
	found, err := cluster.FindMeters(ctx, euis...)
	for _, m := range found {
		if eui, _ := Name(m.ExternalId).EUI(); uint64(eui) != m.DevEui {
			return Unknown(fmt.Sprintf("%s could be an EUI, and is the external id of meter %s: write id: or eui: before it", m.ExternalId, frame.EUI64(m.DevEui)))
		}
	}
	return err
}
