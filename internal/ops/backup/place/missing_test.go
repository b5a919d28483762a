package place

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"
)

// reply is a status, with S3's code for an error or with no body.
type reply struct {
	status int
	code   string
}

// curt answers everything alike, but for a list of objects if it has one.
type curt struct {
	reply
	list string
}

func (c curt) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if r.URL.Query().Has("list-type") && c.list != "" {
		fmt.Fprint(w, c.list)
	} else if w.WriteHeader(c.status); c.code != "" && r.Method != http.MethodHead {
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", c.code)
	}
	return w.Result(), nil
}

func TestEveryWayToSayThatNothingIsThereIsUnderstood(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	t.Setenv("AWS_REGION", "us-east-1")
	const empty, listed = "<ListBucketResult></ListBucketResult>", "<ListBucketResult><Contents><Key>prod/label</Key></Contents></ListBucketResult>"
	at := func(server curt) Place {
		b, err := bucketThrough(server, "https://bucket.example/meters/prod")
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	for server, none := range map[curt]bool{
		{reply{404, "NoSuchUpload"}, empty}: true, {reply{404, "NoSuchKey"}, ""}: true, {reply{404, ""}, empty}: true, {reply{204, ""}, empty}: true, {reply{200, ""}, empty}: true,
		{reply{403, "AccessDenied"}, empty}: false, {reply{404, "NoSuchBucket"}, ""}: false, {reply{404, ""}, ""}: false,
	} {
		if err := at(server).Tidy(t.Context(), func(File) bool { return true }); (err == nil) != none {
			t.Errorf("uploads, %+v: got %v", server, err)
		}
	}
	for server, missing := range map[curt]bool{
		{reply{404, "NoSuchKey"}, ""}: true, {reply{403, "AccessDenied"}, empty}: true, {reply{400, "NoSuchObject"}, empty}: true,
		{reply{403, "AccessDenied"}, listed}: false, {reply{403, "AccessDenied"}, ""}: false,
	} {
		if _, err := at(server).Open(t.Context(), "label"); err == nil || errors.Is(err, fs.ErrNotExist) != missing {
			t.Errorf("reading, %+v: got %v", server, err)
		}
		if err := at(server).Remove(t.Context(), "label"); (err == nil) != missing {
			t.Errorf("removing, %+v: got %v", server, err)
		}
	}
}
