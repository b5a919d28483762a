package chirpstack

import (
	"context"
	"fmt"
	"math"
	"slices"

	"fernmoor.example/reweave/internal/ops/metersync"
)

// Before 4.12, ChirpStack sorts a list by the devices' names alone, and its database may order equal names
// differently for each page. Pages would then miss devices, so such a server's list is read in one request.

const (
	// pageSize is large because the server counts and sorts the whole application for each page.
	pageSize = 10_000
	// mostInOneList devices, of about 200 bytes each, are well within mostAnswerBytes.
	mostInOneList   = 1_000_000
	mostAnswerBytes = 1 << 30
	byEUI           = 1
)

// listing is how an application is being listed.
type listing struct {
	paged bool
	euis  []string // otherwise all of them, sorted
}

// List implements metersync.Server.
func (s *Server) List(ctx context.Context, application string, offset int) (devices []metersync.Device, err error) {
	stored, known := s.listings.Load(application)
	l, _ := stored.(listing)
	if !known || offset == 0 && !l.paged {
		if l, err = s.beginListing(ctx, application); err != nil {
			return nil, err
		}
		s.listings.Store(application, l)
	}
	page := l.euis[min(offset, len(l.euis)):min(offset+pageSize, len(l.euis))]
	if l.paged {
		page, _, err = s.list(ctx, &ListRequest{Limit: pageSize, Offset: uint32(offset), ApplicationId: application, OrderBy: byEUI})
	}
	for _, eui := range page {
		devices = append(devices, metersync.Device{Application: application, ID: eui})
	}
	return devices, err
}

// beginListing sees whether the server heeds the order that it is asked for. A page that is in order would not show that, since names often follow EUIs.
func (s *Server) beginListing(ctx context.Context, application string) (listing, error) {
	lowest, total, err := s.list(ctx, &ListRequest{Limit: 2, ApplicationId: application, OrderBy: byEUI})
	if err != nil || len(lowest) < 2 {
		return listing{euis: lowest}, err
	}
	highest, _, err := s.list(ctx, &ListRequest{Limit: 2, ApplicationId: application, OrderBy: byEUI, OrderByDesc: true})
	switch {
	case err != nil:
		return listing{}, err
	case lowest[0] < lowest[1] && len(highest) == 2 && highest[0] > highest[1]:
		return listing{paged: true}, nil
	case total > mostInOneList:
		return listing{}, fmt.Errorf("%w to sort its %d devices by EUI, and only %d can be read without that: upgrade ChirpStack to 4.12 or later", metersync.ErrRefused, total, mostInOneList)
	}
	all, _, err := s.list(ctx, &ListRequest{Limit: math.MaxInt32, ApplicationId: application})
	slices.Sort(all)
	return listing{euis: all}, err
}

func (s *Server) list(ctx context.Context, request *ListRequest) (euis []string, total uint32, _ error) {
	answer := new(ListResponse)
	if err := s.call(ctx, "DeviceService/List", request, answer); err != nil {
		return nil, 0, err
	}
	for _, item := range answer.Result {
		euis = append(euis, item.DevEui)
	}
	return euis, answer.TotalCount, nil
}
