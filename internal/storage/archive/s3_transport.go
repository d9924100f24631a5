package archive

import (
	"errors"
	"net/http"

	"github.com/minio/minio-go/v7/pkg/signer"
)

// S3Credentials sign a request. SessionToken is empty unless the key is temporary.
type S3Credentials struct{ AccessKeyID, SecretAccessKey, SessionToken string }

// s3Transport sends each request to the configured host, and signs it. minio.Client has no option
// for that: it replaces every Amazon host with one from its own table, or else with us-east-1's.
type s3Transport struct {
	base            http.RoundTripper
	host, region    string
	readCredentials func() (S3Credentials, error)
}

func (t *s3Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	key, err := t.readCredentials()
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close() // The body is in memory.
		}
		// The cause is not wrapped: a missing credentials file does not mean that the object is absent.
		return nil, errors.New(err.Error())
	}
	request = request.Clone(request.Context())
	request.URL.Host, request.Host = t.host, t.host
	// The signature covers the body through Content-MD5.
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	return t.base.RoundTrip(signer.SignV4(*request, key.AccessKeyID, key.SecretAccessKey, key.SessionToken, t.region))
}
