package place

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// partBytes is sent, and fetched, in one request. S3's 10,000 parts then hold 160 GiB.
const partBytes = 16 << 20

type bucket struct {
	client                *minio.Client
	address, name, prefix string
}

// bucketAt takes its keys from the environment alone. It talks to no host but the one named: it reads no profile, and asks no metadata service.
func bucketAt(address string) (Place, error) {
	transport, err := minio.DefaultTransport(true)
	if err != nil {
		return nil, err
	}
	return bucketThrough(endStalls(transport, stallAfter), address)
}

func bucketThrough(transport http.RoundTripper, address string) (Place, error) {
	u, err := url.Parse(address)
	if err != nil || u.User != nil || u.RawQuery != "" { // and the address is not quoted, since it may have a secret
		return nil, errors.New("give a bucket as https://HOST/BUCKET or https://HOST/BUCKET/PREFIX, and its keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	name, prefix, _ := strings.Cut(strings.Trim(u.Path, "/"), "/")
	if u.Scheme != "https" && u.Scheme != "http" || name == "" {
		return nil, fmt.Errorf("%s names no server and bucket: give them as https://HOST/BUCKET or https://HOST/BUCKET/PREFIX", address)
	}
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, errors.New("put the bucket's keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	if prefix != "" {
		prefix += "/"
	}
	client, err := minio.New(u.Host, &minio.Options{
		Creds: credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), Secure: u.Scheme == "https", Region: os.Getenv("AWS_REGION"),
		Transport: transport,
	})
	return &bucket{client, address, name, prefix}, err
}

func (b *bucket) String() string { return b.address }

func (b *bucket) failed(err error) error {
	if err == nil {
		return nil
	} else if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s: %w", b.address, err)
}

// failedOn lets the list settle whether a file is missing. Servers say so in many ways, and S3 answers 403 to keys that may list only the prefix.
func (b *bucket) failedOn(ctx context.Context, name string, err error) error {
	if refusal := minio.ToErrorResponse(err); refusal.StatusCode != 0 && refusal.Code != minio.NoSuchKey {
		if files, unlisted := b.List(ctx); unlisted == nil && !slices.ContainsFunc(files, func(f File) bool { return f.Name == name }) {
			err = fs.ErrNotExist
		}
	}
	return b.failed(err)
}

func (b *bucket) Put(ctx context.Context, name string, fill func(io.Writer) error) error {
	in, out := io.Pipe()
	filled := make(chan error, 1)
	go func() {
		err := fill(out)
		if filled <- err; err != nil {
			err = errFill // the library would take an unexpected EOF for the end
		}
		out.CloseWithError(err)
	}()
	err := b.upload(ctx, name, in)
	in.Close()
	if unfilled := <-filled; err == nil || errors.Is(err, errFill) {
		return cmp.Or(unfilled, err)
	}
	return b.failed(err)
}

var errFill = errors.New("the file's content has failed")

// upload sends a small file in one request, and a large one in parts. The library would do so too, but for
// Google Cloud Storage, to which it sends nothing of an unknown size with a checksum.
func (b *bucket) upload(ctx context.Context, name string, content io.Reader) (err error) {
	core, key := minio.Core{Client: b.client}, b.prefix+name
	var part bytes.Buffer
	if _, err := io.CopyN(&part, content, partBytes); errors.Is(err, io.EOF) {
		_, err = b.client.PutObject(ctx, b.name, key, bytes.NewReader(part.Bytes()), int64(part.Len()), minio.PutObjectOptions{SendContentMd5: true})
		return err
	} else if err != nil {
		return err
	}
	id, err := core.NewMultipartUpload(ctx, b.name, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			_ = core.AbortMultipartUpload(ctx, b.name, key, id) // or else Tidy does
		}
	}()
	var sent []minio.CompletePart
	var ahead bytes.Buffer
	for part.Len() > 0 {
		sum, stop := md5.Sum(part.Bytes()), trickle(&ahead, content)
		stored, err := core.PutObjectPart(ctx, b.name, key, id, len(sent)+1, bytes.NewReader(part.Bytes()), int64(part.Len()),
			minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(sum[:])})
		if err := cmp.Or(stop(), err); err != nil {
			return err
		}
		sent = append(sent, minio.CompletePart{PartNumber: len(sent) + 1, ETag: stored.ETag})
		part.Reset()
		if _, err := io.CopyN(&part, io.MultiReader(&ahead, content), partBytes); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	_, err = core.CompleteMultipartUpload(ctx, b.name, key, id, sent, minio.PutObjectOptions{})
	return err
}

// trickle reads on slowly while a part is sent, since a node ends an export that has not moved for a minute. It holds two parts at most.
func trickle(ahead *bytes.Buffer, content io.Reader) (stop func() error) {
	const step, every = 1 << 20, 15 * time.Second
	stopped, done := make(chan struct{}), make(chan error, 1)
	go func() {
		var err error
		for err == nil && ahead.Len() < 2*partBytes {
			select {
			case <-time.After(every):
				_, err = io.CopyN(ahead, content, step)
			case <-stopped:
				err = io.EOF
			}
		}
		done <- err
	}()
	return func() error {
		close(stopped)
		if err := <-done; !errors.Is(err, io.EOF) {
			return err
		}
		return nil
	}
}

// Open fetches ranges, since a server ends a response that is not read for a while.
func (b *bucket) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	info, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	if err != nil {
		return nil, b.failedOn(ctx, name, err)
	}
	return io.NopCloser(bufio.NewReaderSize(io.NewSectionReader(object{ctx, b, info}, 0, info.Size), int(min(info.Size, partBytes)))), nil
}

type object struct {
	ctx  context.Context
	in   *bucket
	info minio.ObjectInfo
}

// ReadAt repeats a response that is cut off or stalls, which the library does not.
func (o object) ReadAt(p []byte, offset int64) (n int, err error) {
	const tries = 3
	var options minio.GetObjectOptions
	if err := errors.Join(options.SetRange(offset, offset+int64(len(p))-1), options.SetMatchETag(o.info.ETag)); err != nil {
		return 0, err
	}
	for range tries {
		var body io.ReadCloser
		if body, _, _, err = (minio.Core{Client: o.in.client}).GetObject(o.ctx, o.in.name, o.info.Key, options); err != nil {
			break
		}
		n, err = io.ReadFull(body, p)
		if body.Close(); err == nil {
			return n, nil
		}
	}
	return 0, o.in.failed(err)
}

func (b *bucket) List(ctx context.Context) (files []File, _ error) {
	for o := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if len(files) == 0 && minio.ToErrorResponse(o.Err).Code == minio.NoSuchKey { // from a server for which the prefix is a folder
			break
		} else if o.Err != nil {
			return nil, b.failed(o.Err)
		}
		if name := strings.TrimPrefix(o.Key, b.prefix); name != "" && !strings.HasSuffix(name, "/") {
			files = append(files, File{name, o.Size, o.LastModified})
		}
	}
	return files, ctx.Err() // the library would end the list in silence
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	err := b.failedOn(ctx, name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
	if errors.Is(err, fs.ErrNotExist) { // which S3 itself calls a success
		return nil
	}
	return err
}

func (b *bucket) Tidy(ctx context.Context, abandoned func(File) bool) (err error) {
	for upload := range b.client.ListIncompleteUploads(ctx, b.name, b.prefix, false) {
		failure := upload.Err
		if failure == nil && abandoned(File{Name: strings.TrimPrefix(upload.Key, b.prefix)}) {
			failure = minio.Core{Client: b.client}.AbortMultipartUpload(ctx, b.name, upload.Key, upload.UploadID)
		}
		if saysNoUpload(failure) { // unless it is the bucket that is missing
			if _, unlisted := b.List(ctx); unlisted == nil {
				continue
			}
		}
		err = errors.Join(err, failure)
	}
	return b.failed(err)
}

// saysNoUpload knows the answers that servers give in place of an empty list of uploads. io.EOF is of an empty body.
func saysNoUpload(err error) bool {
	answer := minio.ToErrorResponse(err)
	return answer.Code == minio.NoSuchUpload || answer.StatusCode == http.StatusNotFound || answer.StatusCode == http.StatusNoContent || errors.Is(err, io.EOF) && !errors.As(err, new(*url.Error))
}
