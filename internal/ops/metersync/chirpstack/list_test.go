package chirpstack

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"fernmoor.example/reweave/internal/ops/metersync"
)

// namesakes is an application whose devices all have one name.
type namesakes struct {
	count, total int
	heedsOrder   bool
	longestList  int
}

func (n *namesakes) answer(_ context.Context, _ string, request, reply any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
	asked, answer := request.(*ListRequest), reply.(*ListResponse)
	order := rand.New(rand.NewPCG(uint64(asked.Offset), uint64(asked.Limit))).Perm(n.count)
	if n.heedsOrder || asked.Offset == 0 && asked.Limit <= pageSize { // so that a first page looks sound
		slices.Sort(order)
	}
	if n.heedsOrder && asked.OrderByDesc {
		slices.Reverse(order)
	}
	for _, number := range order[min(int(asked.Offset), n.count):min(int(asked.Offset+asked.Limit), n.count)] {
		answer.Result = append(answer.Result, &ListResponse_Item{DevEui: fmt.Sprintf("%016x", number)})
	}
	answer.TotalCount, n.longestList = uint32(max(n.count, n.total)), max(n.longestList, len(answer.Result))
	return nil
}

func (n *namesakes) server(t *testing.T) *Server {
	conn, err := grpc.NewClient("passthrough:///server.invalid", grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithUnaryInterceptor(n.answer))
	if err != nil {
		t.Fatal(err)
	}
	s := &Server{conn: conn}
	t.Cleanup(s.Close)
	return s
}

func TestEveryDeviceIsListedWhetherOrNotTheServerSortsByEUI(t *testing.T) {
	for _, heedsOrder := range []bool{false, true} {
		application := &namesakes{heedsOrder: heedsOrder}
		s := application.server(t)
		for _, application.count = range []int{0, 1, 2, 2*pageSize + 7} {
			listed := map[string]bool{}
			for offset, more := 0, true; more; {
				page, err := s.List(t.Context(), "water", offset)
				if err != nil {
					t.Fatal(err)
				}
				for _, d := range page {
					listed[d.ID] = true
				}
				offset, more = offset+len(page), len(page) > 0
			}
			if len(listed) != application.count || heedsOrder && application.longestList > pageSize {
				t.Errorf("%d devices were listed of %+v", len(listed), application)
			}
		}
	}
}

func TestAListThatCanBeNeitherPagedNorReadWholeIsRefused(t *testing.T) {
	if _, err := (&namesakes{count: 5, total: mostInOneList + 1}).server(t).List(t.Context(), "water", 0); !errors.Is(err, metersync.ErrRefused) {
		t.Errorf("it gave %v", err)
	}
}
