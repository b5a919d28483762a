package api

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/proto"
)

func FuzzMetersAreReadTogetherAsTheyAreOneByOne(f *testing.F) {
	request := &PutMetersRequest{Ticket: []byte{1}}
	for size := range 20 {
		request.Meters = append(request.Meters, &Meter{DevEui: uint64(size), NwkSKey: bytes.Repeat([]byte{1}, size), AppSKey: bytes.Repeat([]byte{2}, 19-size), Type: new("gas")})
	}
	encoded, _ := request.MarshalVT()
	f.Add(encoded)
	f.Add(append(encoded, encoded...))
	f.Add(encoded[:99])
	f.Fuzz(func(t *testing.T, data []byte) {
		var got, want PutMetersRequest
		err, wantErr := got.unmarshalTogether(data), want.UnmarshalVT(data)
		if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(&got, &want) {
			t.Errorf("got %v (%v), want %v (%v)", &got, err, &want, wantErr)
		}
	})
}
