package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const defaultRegion = "us-east-1"

// S3Config locates a bucket in an S3-compatible store.
type S3Config struct {
	// URL has the form https://HOST[:PORT]/BUCKET[/PREFIX].
	URL string
	// Region defaults to the one in an Amazon host name, or else to us-east-1.
	Region string
	// ReadCredentials is called for each request, so that a temporary key can be replaced.
	ReadCredentials func() (S3Credentials, error)
	// RootCAs, unless nil, replace the system's certificate authorities.
	RootCAs *x509.CertPool
}

type s3Bucket struct {
	client       minio.Core
	name, prefix string
}

// NewS3Bucket validates config, and makes no request. The bucket uses only config's
// credentials: never the environment, a profile or an instance metadata service.
func NewS3Bucket(config S3Config) (Bucket, error) {
	transport, err := newDirectTransport(config.RootCAs)
	if err != nil {
		return nil, err
	}
	return newS3Bucket(config, transport)
}

// newDirectTransport ignores HTTP_PROXY and HTTPS_PROXY, which would get the requests and their token.
func newDirectTransport(rootCAs *x509.CertPool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(true)
	if err != nil {
		return nil, err
	}
	transport.TLSClientConfig.RootCAs = cmp.Or(rootCAs, transport.TLSClientConfig.RootCAs)
	transport.Proxy = nil
	return transport, nil
}

func newS3Bucket(config S3Config, transport http.RoundTripper) (Bucket, error) {
	// The URL is left out of the error, because it may hold a password.
	endpoint, err := url.Parse(config.URL)
	if err != nil || (endpoint.Scheme != "https" && endpoint.Scheme != "http") || endpoint.User != nil || endpoint.RawQuery+endpoint.Fragment != "" {
		return nil, errors.New("expected a URL of the form https://HOST/BUCKET[/PREFIX], without credentials or a query")
	}
	name, prefix, _ := strings.Cut(strings.Trim(endpoint.Path, "/"), "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("bucket %q in https://HOST/BUCKET[/PREFIX]: %w", name, err)
	}
	region := cmp.Or(config.Region, s3utils.GetRegionFromURL(*endpoint), defaultRegion)
	// The client is anonymous, because s3Transport signs.
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4("", "", ""), Secure: endpoint.Scheme == "https", Region: region,
		BucketLookup: minio.BucketLookupPath, MaxRetries: maxAttempts,
		Transport: &s3Transport{transport, endpoint.Host, region, config.ReadCredentials},
	})
	if err != nil {
		return nil, err
	}
	return &s3Bucket{minio.Core{Client: client}, name, prefix}, nil
}

func (b *s3Bucket) PutObject(ctx context.Context, name string, data []byte) error {
	return b.putWithOptions(ctx, name, data, minio.PutObjectOptions{})
}

func (b *s3Bucket) CreateObject(ctx context.Context, name string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	err := b.putWithOptions(ctx, name, data, options)
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusPreconditionFailed:
		return nil
	case http.StatusNotImplemented:
		return errors.ErrUnsupported
	}
	return err
}

func (b *s3Bucket) putWithOptions(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	// With the MD5 the server refuses a body that was damaged in transit. Object Lock requires it.
	options.DisableMultipart, options.SendContentMd5 = true, true
	_, err := b.client.Client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (b *s3Bucket) GetRange(ctx context.Context, name string, offset, length int) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(int64(offset), int64(offset+max(length, 1)-1)); err != nil {
		return nil, err
	}
	body, _, header, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, name), options)
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey:
		return nil, fs.ErrNotExist
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return nil, nil
	case err != nil:
		return nil, err
	}
	defer body.Close()
	if header.Get("Content-Range") == "" {
		// HTTP lets a server ignore Range, and answer with the whole object.
		if _, err := io.Copy(io.Discard, io.LimitReader(body, int64(offset))); err != nil {
			return nil, err
		}
	}
	return readAtMost(body, length)
}
